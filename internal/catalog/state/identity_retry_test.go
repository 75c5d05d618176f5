package state

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
)

// identityMakers return an identity from stand-ins for the digests of the records and of the request. Request 0 is none.
var identityMakers = map[string]func(records, request byte) catalog.Identity{
	"key": func(records, request byte) catalog.Identity {
		return catalog.NewKeyIdentity("a", [16]byte{records}).WithRequestDigest([16]byte{0, request})
	},
	"producer": func(records, request byte) catalog.Identity {
		return catalog.NewProducerIdentity("shipper", 0, [16]byte{records}).WithRequestDigest([16]byte{0, request})
	},
	"content": func(records, request byte) catalog.Identity {
		return catalog.NewContentIdentity([16]byte{records}, "").WithRequestDigest([16]byte{0, request})
	},
	"content in shard": func(records, request byte) catalog.Identity {
		return catalog.NewContentIdentity([16]byte{records}, "w0").WithRequestDigest([16]byte{0, request})
	},
}

func (f *fixture) checkIdentity(identity catalog.Identity) catalog.IdentityCheckResult {
	return f.machine.CheckBatches(f.store, f.table, []catalog.BatchSummary{{Identity: identity}}, f.now)[0]
}

// deleteAllExtents lets every record expire, and purges it.
func (f *fixture) deleteAllExtents() {
	run[any](f, &SetRetention{Table: testTable, Retention: time.Minute})
	f.now = f.now.Add(2 * time.Minute)
	run[any](f, &PurgeTable{Name: testTable})
	f.enforceRetention()
	require.Empty(f.t, f.machine.extents)
}

func TestEqualRequestIsDuplicateAndEqualRecordsNeedAKey(t *testing.T) {
	for name, newIdentity := range identityMakers {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, new(newReplica(t)))
			f.writeIdentities(newIdentity(1, 1))
			f.restart(t)
			require.Equal(t, catalog.Duplicate, f.checkIdentity(newIdentity(2, 1)).Outcome)
			isKeyed := !strings.HasPrefix(name, "content")
			require.Equal(t, isKeyed, f.checkIdentity(newIdentity(1, 2)).Outcome == catalog.Duplicate, "equal records of another request")
			require.NotEqual(t, catalog.Duplicate, f.checkIdentity(newIdentity(2, 2)).Outcome)
			require.NotEqual(t, catalog.Duplicate, f.checkIdentity(newIdentity(1, 0)).Outcome, "a legacy digest matches only legacy batches")
		})
	}
}

func TestCommitOfRelease030StillMatchesContentByItsRecords(t *testing.T) {
	f, newIdentity := newFixture(t, 2, nil), identityMakers["content"]
	for request, expected := range []catalog.CommitStatus{catalog.Committed, catalog.Rejected} {
		group := &catalog.Group{Extent: f.openExtent(0).Extent, Batches: []catalog.BatchSummary{{Identity: newIdentity(1, byte(request+1))}}}
		proposal := Proposal{Time: f.now, Command: &CommitGroups{Groups: []*catalog.Group{group}}, Version: version3}
		require.Equal(t, expected, f.machine.Apply(f.store, proposal.Encode()).(Result).value.([]*catalog.CommitReply)[0].Status)
	}
	require.Equal(t, catalog.Duplicate, f.checkIdentity(newIdentity(2, 1)).Outcome, "a retry that this release parses differently")
	require.Equal(t, catalog.New, f.checkIdentity(newIdentity(1, 2)).Outcome)
}

func TestLegacyIdentitiesAreReportedUntilTheyExpire(t *testing.T) {
	hasLegacyIdentities := func(f *fixture) bool {
		list, err := f.machine.ListTables(testTable, f.now.UnixMicro())
		require.NoError(t, err)
		return list.Tables[0].HasLegacyIdentities
	}
	f, newIdentity := newFixture(t, 2, nil), identityMakers["content"]
	f.writeExtent(0)
	require.False(t, hasLegacyIdentities(f))

	f = newFixture(t, 2, nil)
	group := &catalog.Group{Extent: f.openExtent(0).Extent, Batches: []catalog.BatchSummary{{Identity: newIdentity(1, 0)}}}
	require.NoError(t, f.applyVersion2(0, &CommitGroups{Groups: []*catalog.Group{group}}).err)
	require.True(t, hasLegacyIdentities(f))
	f.writeExtent(0)
	f.restart(t)
	f.advanceUptime(catalog.KeyLifetime - time.Second)
	require.True(t, hasLegacyIdentities(f))
	require.Equal(t, catalog.Duplicate, f.checkIdentity(newIdentity(1, 1)).Outcome)
	f.now = f.now.Add(time.Second)
	require.False(t, hasLegacyIdentities(f))
}

func TestContentKeepsItsShardAfterItsExtentIsDeleted(t *testing.T) {
	f, identity := newFixture(t, 2, nil), identityMakers["content in shard"](1, 1)
	f.writeIdentities(identity)
	f.deleteAllExtents()
	require.Equal(t, catalog.Duplicate, f.checkIdentity(identity).Outcome)
	identity.Shard = "other"
	require.Equal(t, catalog.New, f.checkIdentity(identity).Outcome)
}

func TestRetractedBatchStaysRefused(t *testing.T) {
	for name, newIdentity := range identityMakers {
		for event, advance := range map[string]func(*fixture){
			"key lifetime": func(f *fixture) { f.advanceUptime(2 * catalog.KeyLifetime) },
			"deletion":     (*fixture).deleteAllExtents,
		} {
			t.Run(name+" after "+event, func(t *testing.T) {
				f, identity := newFixture(t, 2, nil), newIdentity(1, 1)
				f.writeIdentities(identity)
				run[catalog.Retraction](f, &RetractBatch{Table: testTable, Batch: f.checkIdentity(identity).Original})
				advance(f)
				run[any](f, &Sweep{})
				f.restart(t)
				require.Contains(t, f.checkIdentity(identity).Reason, "was retracted")

				f.deleteAllExtents()
				f.advanceUptime(catalog.KeyLifetime)
				run[any](f, &Sweep{})
				require.Zero(t, countKeys(f.store, identityPrefix)+countKeys(f.store, retractionsPrefix))
			})
		}
	}
}
