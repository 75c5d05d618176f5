package state

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

func newTimes(oldestMinute, newestMinute int64) catalog.TimeRange {
	return catalog.TimeRange{Oldest: oldestMinute * time.Minute.Microseconds(), Newest: newestMinute * time.Minute.Microseconds()}
}

func newLogAttributes(log string, isFollowed bool) catalog.LoadAttributes {
	return catalog.LoadAttributes{Source: "host", Provenance: catalog.Provenance{Log: log, IsFollowed: isFollowed}}
}

func (f *fixture) requestClaim(id string, attributes catalog.LoadAttributes, times catalog.TimeRange) catalog.ClaimResult {
	return run[catalog.ClaimResult](f, &UpdateClaim{Update: catalog.ClaimUpdate{
		Table: testTable, Requested: &catalog.Claim{LoadID: id, Attributes: attributes, Times: times},
	}})
}

func (f *fixture) updateClaim(id catalog.ClaimID, isRelease bool) (isHeld bool) {
	return run[catalog.ClaimResult](f, &UpdateClaim{Update: catalog.ClaimUpdate{Table: testTable, ID: id, IsRelease: isRelease}}).ID == id
}

func (f *fixture) getLoad(id string) (load catalog.Load) {
	if record := getRecord[loadRecord](f.store, newLoadKey(f.table, id)); record != nil {
		load = record.Load
	}
	return load
}

// appendToLoad adds one record to a load, and reports whether the catalog has accepted it.
func (f *fixture) appendToLoad(id string, attributes catalog.LoadAttributes, times catalog.TimeRange, claim catalog.ClaimID) bool {
	batch := newLoadBatch(id, f.getLoad(id).Offset, 1, &attributes)
	batch.Identity.Load.Times, batch.Identity.Load.Claim = &times, claim
	return f.commitLoadBatch(f.table, batch) != catalog.BatchID{}
}

func (f *fixture) storeClaimedLoad(id string, attributes catalog.LoadAttributes, times catalog.TimeRange) {
	claim := f.requestClaim(id, attributes, times).ID
	require.NotZero(f.t, claim)
	require.True(f.t, f.appendToLoad(id, attributes, times, claim))
	f.updateClaim(claim, true)
}

func (f *fixture) listLoadIDs(filter catalog.LoadFilter) (ids []string) {
	loads, err := f.machine.ListLoads(f.store, testTable, filter)
	require.NoError(f.t, err)
	for _, load := range loads {
		ids = append(ids, load.ID)
	}
	return ids
}

func TestOnlyExemptLoadsCommitIntoARangeWithoutAClaim(t *testing.T) {
	tests := map[string]struct {
		change   func(*catalog.LoadAttributes)
		isExempt bool
		// sharesClaims is set if both loads can claim the range at once.
		sharesClaims bool
	}{
		"the same log":         {change: func(*catalog.LoadAttributes) {}},
		"a manual load":        {change: func(a *catalog.LoadAttributes) { a.Log, a.IsFollowed = "b", false }},
		"another followed log": {change: func(a *catalog.LoadAttributes) { a.Log = "b" }, isExempt: true, sharesClaims: true},
		"another source":       {change: func(a *catalog.LoadAttributes) { a.Source = "other" }, isExempt: true, sharesClaims: true},
		"a shard beside none":  {change: func(a *catalog.LoadAttributes) { a.Shard = "eu" }},
		"a proven rotation":    {change: func(a *catalog.LoadAttributes) { a.Lineage = "first" }, isExempt: true},
		"a replacement":        {change: func(a *catalog.LoadAttributes) { a.Replaces, a.State = "first", catalog.LoadIncomplete }, isExempt: true},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			f, first, second := newFixture(t, 2, nil), newLogAttributes("a", true), newLogAttributes("a", true)
			first.Lineage = "first"
			test.change(&second)
			f.storeClaimedLoad("first", first, newTimes(10, 20))
			require.Equal(t, test.isExempt, f.appendToLoad("second", second, newTimes(20, 21), 0), "the range of a load")
			require.True(t, f.appendToLoad("second", second, newTimes(21, 22), 0))
			require.NotZero(t, f.requestClaim("first", first, newTimes(30, 40)).ID)
			require.Equal(t, test.isExempt, f.appendToLoad("second", second, newTimes(40, 40), 0), "the range of a claim")
			require.Equal(t, test.sharesClaims, f.requestClaim("second", second, newTimes(40, 50)).ID != 0)
		})
	}
}

func TestRevokedClaimFailsItsCommitsAndItsRenewal(t *testing.T) {
	f, attributes, times := newFixture(t, 2, nil), newLogAttributes("a", false), newTimes(10, 20)
	claim := f.requestClaim("holder", attributes, times).ID
	require.False(t, f.appendToLoad("holder", attributes, newTimes(10, 21), claim), "a record outside the claim")
	require.False(t, f.appendToLoad("waiter", attributes, times, claim), "the claim of another load")
	f.now = f.now.Add(catalog.ClaimTimeout)
	require.True(t, f.updateClaim(claim, false))
	f.now = f.now.Add(catalog.ClaimTimeout)
	f.restart(t)
	require.Equal(t, catalog.ClaimResult{BlockingLoad: "holder"}, f.requestClaim("waiter", attributes, times))
	require.NotZero(t, f.requestClaim("holder", attributes, times).ID, "a restarted loader does not wait for its own claim")
	f.now = f.now.Add(catalog.ClaimTimeout + time.Second)
	require.True(t, f.appendToLoad("holder", attributes, times, claim), "a late claim is valid until it is revoked")

	revoking := f.requestClaim("waiter", attributes, times).ID
	require.Equal(t, []string{"holder"}, f.listLoadIDs(catalog.LoadFilter{Claim: revoking}))
	f.updateClaim(revoking, true)
	require.False(t, f.updateClaim(claim, false))
	require.False(t, f.appendToLoad("holder", attributes, times, claim))
	_, err := f.machine.ListLoads(f.store, testTable, catalog.LoadFilter{Claim: claim})
	require.Equal(t, errcode.Conflict, errcode.Get(err))
	require.Zero(t, countKeys(f.store, claimPrefix)+countKeys(f.store, sourceClaimPrefix))
}

func TestEarlyRangeIsNotRevealedInsideALaterClaim(t *testing.T) {
	f, followed := newFixture(t, 2, nil), newLogAttributes("a", true)
	f.storeClaimedLoad("followed", followed, newTimes(0, 1))
	commitPipelined := func(offset uint64, times catalog.TimeRange) {
		batch := newLoadBatch("followed", offset, 1, nil)
		batch.Identity.Load.Times, batch.Identity.Load.Pipeline = &times, 7
		require.NotZero(t, f.commitLoadBatch(f.table, batch))
	}
	commitPipelined(2, newTimes(20, 30))
	claim := f.requestClaim("manual", newLogAttributes("b", false), newTimes(25, 26)).ID
	require.Empty(t, f.listLoadIDs(catalog.LoadFilter{Claim: claim}))
	view, err := f.machine.RestrictView(f.store, f.getView(f.takeSnapshot()), []string{"followed"})
	require.NoError(t, err)
	require.Len(t, view.Manifest.Extents, 1, "no comparison reads the early range")
	commitPipelined(1, newTimes(2, 3))
	recordCount, _ := f.countRecords(f.takeSnapshot())
	require.EqualValues(t, 2, recordCount)
	require.Equal(t, new(newTimes(0, 3)), f.getLoad("followed").Times)
}

func TestFirstClaimsIndexTheLoadsOfEarlierReleases(t *testing.T) {
	f, attributes := newFixture(t, 2, nil), newLogAttributes("a", false)
	batches := []catalog.BatchSummary{newLoadBatch("version1", 0, 1, nil), newLoadBatch("version1-other", 0, 1, nil)}
	batches[0].Identity.Load.Name, batches[1].Identity.Load.Name = "host:/a", "other:/a"
	for index := range indexedLoadsPerCommand {
		batches = append(batches, newLoadBatch(fmt.Sprintf("old%04d", index), 0, 1, &catalog.LoadAttributes{Source: "host"}))
	}
	require.Equal(t, catalog.Committed, f.commit(f.openExtent(0).Extent, 0, batches...).Status)
	extentTimes := catalog.TimeRange{Oldest: f.now.UnixMicro(), Newest: f.now.UnixMicro()}
	require.False(t, f.appendToLoad("new", attributes, extentTimes, 0))
	require.Zero(t, f.requestClaim("new", attributes, extentTimes))
	require.False(t, f.appendToLoad("new", attributes, newTimes(0, 0), 0), "the index is incomplete")
	f.restart(t)
	filter := catalog.LoadFilter{Claim: f.requestClaim("new", attributes, extentTimes).ID}
	require.Len(t, f.listLoadIDs(filter), indexedLoadsPerCommand+1)
	filter.AfterID, filter.Limit = "old0998", 2
	require.Equal(t, []string{"old0999", "version1"}, f.listLoadIDs(filter))

	setTimes := func(offset uint64, times catalog.TimeRange) catalog.Load {
		run[any](f, &SetLoadTimes{Update: catalog.LoadTimesUpdate{Table: testTable, LoadID: "version1", Offset: offset, Times: &times}})
		return f.getLoad("version1")
	}
	require.True(t, setTimes(0, newTimes(1, 2)).IsTimeRangeEstimated, "the load has grown since it was measured")
	require.False(t, setTimes(1, newTimes(1, 2)).IsTimeRangeEstimated)
	require.Equal(t, new(newTimes(1, 2)), setTimes(1, newTimes(3, 4)).Times, "an exact range never shrinks")
	require.Equal(t, []string{"version1"}, f.listLoadIDs(catalog.LoadFilter{Source: "host", Times: new(newTimes(2, 3))}))
}

func TestClaimsAreNotBackedUpAndEndWithTheirTable(t *testing.T) {
	f, attributes := newFixture(t, 2, nil), newLogAttributes("a", true)
	attributes.FileID = "inode"
	f.storeClaimedLoad("a", attributes, newTimes(1, 2))
	require.Equal(t, []string{"a"}, f.listLoadIDs(catalog.LoadFilter{Tags: []string{catalog.FormatFileTag("inode")}}))
	require.Equal(t, []string{"a"}, f.listLoadIDs(catalog.LoadFilter{Tags: []string{catalog.FormatLogTag("host", "a")}}))
	claim := f.requestClaim("a", attributes, newTimes(1, 2)).ID
	for key := range f.store.Scan(nil, nil) {
		if prefix := keyPrefix(key[0]); prefix >= firstSweptPrefix && prefix != requestPrefix {
			require.Equal(t, prefix != claimPrefix && prefix != sourceClaimPrefix, IsExported(key), "key %q", key)
		}
	}
	run[any](f, &DropTable{Name: testTable})
	f.table = run[*catalog.Table](f, &CreateTable{Name: testTable, Columns: testColumns}).Schema.ID
	require.False(t, f.appendToLoad("a", attributes, newTimes(1, 2), claim))
}

// countingReader counts the records that are read from a store.
type countingReader struct {
	kv.Reader
	getCount int
}

func (r *countingReader) Get(key []byte) []byte {
	r.getCount++
	return r.Reader.Get(key)
}

func TestCommitOfAFollowerReadsNoOtherLoad(t *testing.T) {
	countReads := func(followerCount int) int {
		f := newFixture(t, 2, nil)
		for index := range followerCount {
			attributes := newLogAttributes(fmt.Sprint(index), true)
			f.storeClaimedLoad(fmt.Sprint("live", index), attributes, newTimes(1000, 1010))
			attributes.Log = "0"
			f.storeClaimedLoad(fmt.Sprint("rotated", index), attributes, newTimes(int64(index), int64(index)))
		}
		batch, store := newLoadBatch("live0", 1, 1, nil), &countingReader{Reader: f.store}
		batch.Identity.Load.Times = new(newTimes(1010, 1011))
		require.Equal(t, catalog.New, f.machine.CheckBatches(store, f.table, []catalog.BatchSummary{batch}, f.now)[0].Outcome)
		return store.getCount
	}
	require.Equal(t, countReads(1), countReads(200))
}

// modelLoader is a loader whose comparison is exact: it stores a request only if it has not seen it in another load.
type modelLoader struct {
	attributes catalog.LoadAttributes
	// storedMinutes are the requests of the load. Each minute has one request, which the logs of one family share.
	storedMinutes map[int64]bool
	claim         catalog.ClaimID
	// seenMinutes are the requests of other loads that the comparison under claim has found.
	seenMinutes map[int64]bool
}

// The model checks the purpose of claims. Whatever the order of claims, comparisons, commits, revocations and retractions,
// and even if a loader commits without a claim or with an old one, no two loads that are not exempt have the same request.
func TestNoInterleavingStoresARequestTwice(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		f, loaders, loadCount := newFixture(t, 2, new(newReplica(t))), map[string]*modelLoader{}, 0
		addLoader := func(r *rapid.T) {
			loadCount++
			attributes := newLogAttributes(rapid.SampledFrom([]string{"a", "b"}).Draw(r, "log"), rapid.Bool().Draw(r, "isFollowed"))
			loaders[fmt.Sprint("load", loadCount)] = &modelLoader{attributes: attributes, storedMinutes: map[int64]bool{}}
		}
		for range 4 {
			addLoader(r)
		}
		drawLoader := func(r *rapid.T) (string, *modelLoader) {
			id := rapid.SampledFrom(slices.Sorted(maps.Keys(loaders))).Draw(r, "load")
			return id, loaders[id]
		}
		drawMinute := func(r *rapid.T) int64 { return 40 * rapid.Int64Range(-2, 3).Draw(r, "minute") }
		r.Repeat(map[string]func(*rapid.T){
			"claim and compare": func(r *rapid.T) {
				id, loader := drawLoader(r)
				first, second := drawMinute(r), drawMinute(r)
				loader.claim, loader.seenMinutes = f.requestClaim(id, loader.attributes, newTimes(min(first, second), max(first, second))).ID, map[int64]bool{}
				if loader.claim != 0 {
					for _, other := range f.listLoadIDs(catalog.LoadFilter{Claim: loader.claim}) {
						maps.Copy(loader.seenMinutes, loaders[other].storedMinutes)
					}
				}
			},
			"commit": func(r *rapid.T) {
				id, loader := drawLoader(r)
				minute, claim := drawMinute(r), rapid.SampledFrom([]catalog.ClaimID{0, loader.claim, loader.claim}).Draw(r, "claim")
				if !loader.seenMinutes[minute] && f.appendToLoad(id, loader.attributes, newTimes(minute, minute), claim) {
					loader.storedMinutes[minute] = true
				}
			},
			"renew or release": func(r *rapid.T) {
				_, loader := drawLoader(r)
				f.updateClaim(loader.claim, rapid.Bool().Draw(r, "isRelease"))
			},
			"retract": func(r *rapid.T) {
				if id, loader := drawLoader(r); len(loader.storedMinutes) > 0 {
					run[catalog.Retraction](f, &RetractLoad{Table: testTable, Load: id})
					delete(loaders, id)
					addLoader(r)
				}
			},
			"time passes": func(*rapid.T) { f.now = f.now.Add(catalog.ClaimTimeout + time.Second) },
			"restart":     func(*rapid.T) { f.restart(t) },
			"":            func(r *rapid.T) { f.checkModelLoads(r, loaders) },
		})
	})
}

// checkModelLoads also compares the time index with a scan of all loads.
func (f *fixture) checkModelLoads(r *rapid.T, loaders map[string]*modelLoader) {
	queried, expectedIDs := newTimes(0, 40), []string(nil)
	for _, id := range slices.Sorted(maps.Keys(loaders)) {
		own, minutes := loaders[id].attributes, slices.Collect(maps.Keys(loaders[id].storedMinutes))
		if len(minutes) > 0 && slices.Min(minutes) <= 40 && slices.Max(minutes) >= 0 {
			expectedIDs = append(expectedIDs, id)
		}
		for otherID, other := range loaders {
			isExempt := id == otherID || own.IsFollowed && other.attributes.IsFollowed && own.Log != other.attributes.Log
			hasCommonRequest := slices.ContainsFunc(minutes, func(minute int64) bool { return other.storedMinutes[minute] })
			require.False(r, hasCommonRequest && !isExempt, "%s and %s have the same request", id, otherID)
		}
	}
	require.Equal(r, expectedIDs, f.listLoadIDs(catalog.LoadFilter{Source: "host", Times: &queried}))
}
