package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func newLoadIdentity(t testing.TB, id string, startOffset, endOffset uint64) catalog.Identity {
	identity, err := catalog.NewLoadIdentity(catalog.LoadRange{
		ID: id, Name: "/logs/" + id,
		StartOffset: startOffset, StartDigest: fmt.Sprintf("%08d", startOffset),
		EndOffset: endOffset, EndDigest: fmt.Sprintf("%08d and more", endOffset),
	})
	require.NoError(t, err)
	return identity
}

// writeIdentities commits one group to a new extent, checks that CheckBatches predicted
// the check results, and returns their outcomes.
func (f *fixture) writeIdentities(identities ...catalog.Identity) (outcomes []catalog.Outcome) {
	var batches []catalog.BatchSummary
	for _, identity := range identities {
		batches = append(batches, catalog.BatchSummary{Identity: identity, RecordCount: 10})
	}
	predicted := f.machine.CheckBatches(f.store, f.table, batches, f.now)
	actual := f.commit(f.openExtent(0).Extent, 0, batches...).CheckResults
	if actual == nil {
		actual = make([]catalog.IdentityCheckResult, len(batches))
	}
	require.Equal(f.t, actual, predicted)
	for _, result := range actual {
		outcomes = append(outcomes, result.Outcome)
	}
	return outcomes
}

func TestIdentities(t *testing.T) {
	key := func(name string, content byte) catalog.Identity {
		return catalog.NewKeyIdentity(name, [16]byte{content})
	}
	producer := func(sequence uint64, content byte) catalog.Identity {
		return catalog.NewProducerIdentity("shipper", sequence, [16]byte{content})
	}
	load := func(startOffset, endOffset uint64) catalog.Identity {
		return newLoadIdentity(t, "file", startOffset, endOffset)
	}
	diverged := load(10, 20)
	diverged.Load.StartDigest = "other"
	content := func(shard string) catalog.Identity { return catalog.NewContentIdentity([16]byte{1}, shard) }
	type (
		group    = []catalog.Identity
		outcomes = []catalog.Outcome
	)
	for name, test := range map[string]struct {
		earlier, last group
		expected      outcomes
	}{
		"equal records under two keys":  {group{key("a", 1)}, group{key("b", 1)}, outcomes{catalog.New}},
		"key again":                     {group{key("a", 1)}, group{key("b", 1), key("a", 1)}, outcomes{catalog.New, catalog.Duplicate}},
		"key with other records":        {group{key("a", 1)}, group{key("a", 2)}, outcomes{catalog.Conflict}},
		"key twice in a group":          {nil, group{key("a", 1), key("a", 2)}, outcomes{catalog.New, catalog.Deferred}},
		"content again":                 {group{content("")}, group{content("")}, outcomes{catalog.Duplicate}},
		"content again in its shard":    {group{content("w0")}, group{content("w0")}, outcomes{catalog.Duplicate}},
		"content in another shard":      {group{content("w0")}, group{content("b")}, outcomes{catalog.New}},
		"content again in second shard": {group{content("w0"), content("b")}, group{content("b")}, outcomes{catalog.Duplicate}},
		"content again without shard":   {group{content("w0")}, group{content("")}, outcomes{catalog.Duplicate}},
		"unscoped content, same shard":  {group{content("")}, group{content("w0")}, outcomes{catalog.Duplicate}},
		"unscoped content, other shard": {group{content("")}, group{content("b")}, outcomes{catalog.New}},
		"no identity":                   {group{{}}, group{{}, {}}, outcomes{catalog.New, catalog.New}},
		"key named like a producer":     {group{key("shipper", 1)}, group{producer(0, 2)}, outcomes{catalog.New}},
		"producer in order":             {group{producer(0, 1)}, group{producer(1, 1), producer(2, 1)}, outcomes{catalog.New, catalog.New}},
		"producer gap":                  {group{producer(1, 1)}, group{producer(3, 1)}, outcomes{catalog.Gap}},
		"producer starts late":          {nil, group{producer(2, 1)}, outcomes{catalog.Gap}},
		"producer 1 overtakes 0":        {group{producer(1, 1)}, group{producer(0, 1), producer(0, 1)}, outcomes{catalog.New, catalog.Deferred}},
		"producer retry":                {group{producer(0, 1), producer(1, 2)}, group{producer(0, 1)}, outcomes{catalog.Duplicate}},
		"producer restarts numbering":   {group{producer(0, 1), producer(1, 2)}, group{producer(0, 3)}, outcomes{catalog.Conflict}},
		"load continues":                {group{load(0, 10)}, group{load(10, 20), load(20, 30)}, outcomes{catalog.New, catalog.New}},
		"load retry":                    {group{load(0, 10)}, group{load(0, 10)}, outcomes{catalog.Duplicate}},
		"load overlaps":                 {group{load(0, 10)}, group{load(0, 15)}, outcomes{catalog.Conflict}},
		"load skips":                    {nil, group{load(10, 20)}, outcomes{catalog.Conflict}},
		"load of another file":          {group{load(0, 10)}, group{diverged}, outcomes{catalog.Conflict}},
		"two loaders in a group":        {nil, group{load(0, 10), load(0, 15)}, outcomes{catalog.New, catalog.Deferred}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, nil)
			for _, identity := range test.earlier {
				require.Equal(t, outcomes{catalog.New}, f.writeIdentities(identity))
			}
			f.restart(t)
			require.Equal(t, test.expected, f.writeIdentities(test.last...))
		})
	}
}

func TestRetryOfRetractedBatchIsConflict(t *testing.T) {
	for name, identity := range map[string]catalog.Identity{
		"key":              catalog.NewKeyIdentity("a", [16]byte{1}),
		"content":          catalog.NewContentIdentity([16]byte{1}, ""),
		"content in shard": catalog.NewContentIdentity([16]byte{1}, "w0"),
		"producer":         catalog.NewProducerIdentity("shipper", 0, [16]byte{1}),
		"load":             newLoadIdentity(t, "file", 0, 10),
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, nil)
			extent, batch := f.openExtent(0).Extent, catalog.BatchSummary{Identity: identity, RecordCount: 1}
			f.commit(extent, 0, catalog.BatchSummary{}, batch, catalog.BatchSummary{})
			run[catalog.Retraction](f, &RetractBatch{Table: testTable, Batch: catalog.BatchID{Extent: extent, Sequence: 1}})
			f.restart(t)
			result := f.commit(extent, 3, batch).CheckResults[0]
			require.Equal(t, catalog.Conflict, result.Outcome)
			require.Contains(t, result.Reason, fmt.Sprintf("batch %d.1, which was retracted", extent))
		})
	}
}

func TestRejectedGroupSealsItsExtentAndStoresNoKey(t *testing.T) {
	f := newFixture(t, 2, nil)
	first := catalog.BatchSummary{Identity: catalog.NewKeyIdentity("first", [16]byte{}), RecordCount: 7}
	second := catalog.BatchSummary{Identity: catalog.NewKeyIdentity("second", [16]byte{})}
	extent := f.openExtent(0).Extent
	f.commit(extent, 0, first)

	reply := f.commit(extent, 1, second, first)
	require.Equal(t, catalog.Rejected, reply.Status)
	require.Equal(t, catalog.IdentityCheckResult{Outcome: catalog.Duplicate, Original: catalog.BatchID{Extent: extent}, RecordCount: 7}, reply.CheckResults[1])
	require.Equal(t, catalog.Sealed, f.commit(extent, 1, second).Status)
	require.Equal(t, []snapshot.Sequence{1}, run[[]snapshot.Sequence](f, &SealExtents{Extents: []snapshot.ExtentID{extent}}))
	require.Equal(t, []catalog.Outcome{catalog.New}, f.writeIdentities(second.Identity))
}

func TestGroupsOfOneCommandSeeEachOther(t *testing.T) {
	f := newFixture(t, 2, nil)
	batches := []catalog.BatchSummary{{Identity: catalog.NewKeyIdentity("a", [16]byte{})}}
	first := &catalog.Group{Extent: f.openExtent(0).Extent, Batches: batches}
	second := &catalog.Group{Extent: f.openExtent(1).Extent, Batches: batches}
	skipping := &catalog.Group{Extent: first.Extent, Start: 2, Batches: make([]catalog.BatchSummary, 1)}
	var statuses []catalog.CommitStatus
	for _, reply := range run[[]*catalog.CommitReply](f, &CommitGroups{Groups: []*catalog.Group{first, second, first, skipping}}) {
		statuses = append(statuses, reply.Status)
	}
	require.Equal(t, []catalog.CommitStatus{catalog.Committed, catalog.Rejected, catalog.Committed, catalog.Sealed}, statuses)
}

func TestKeysAreScopedToTheirTable(t *testing.T) {
	f, key := newFixture(t, 2, nil), catalog.NewKeyIdentity("a", [16]byte{})
	f.writeIdentities(key)
	f.table = run[*catalog.Table](f, &CreateTable{Name: "other", Columns: testColumns}).Schema.ID
	require.Equal(t, []catalog.Outcome{catalog.New}, f.writeIdentities(key))
}

func TestKeysExpireButProducersDoNot(t *testing.T) {
	f := newFixture(t, 2, nil)
	key, producer := catalog.NewKeyIdentity("a", [16]byte{}), catalog.NewProducerIdentity("shipper", 0, [16]byte{})
	f.writeIdentities(key, producer)
	f.advanceUptime(catalog.KeyLifetime)
	run[any](f, &Sweep{})
	require.Zero(t, countKeys(f.store, identityPrefix))
	require.Equal(t, []catalog.Outcome{catalog.New, catalog.Conflict}, f.writeIdentities(key, producer))
}

func TestListLoadsByPrefix(t *testing.T) {
	f := newFixture(t, 2, nil)
	f.writeIdentities(newLoadIdentity(t, "ab", 0, 10), newLoadIdentity(t, "ab", 10, 25), newLoadIdentity(t, "abc", 0, 5), newLoadIdentity(t, "b", 0, 5))
	require.Equal(t, catalog.Retraction{BatchCount: 1, RecordCount: 10}, run[catalog.Retraction](f, &RetractLoad{Table: testTable, Load: "abc"}))
	loads, err := f.machine.ListLoads(f.store, testTable, catalog.LoadFilter{IDPrefix: "a"})
	require.NoError(t, err)
	require.Equal(t, []catalog.Load{{
		ID: "ab", Name: "/logs/ab", Offset: 25, Digest: "00000025 and more", RecordCount: 20,
		Freshness: catalog.Freshness{CommitTime: f.now.UnixMicro()},
	}}, loads)
}
