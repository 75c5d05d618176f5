package state

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
)

func (f *fixture) readFeed(feed string, afterNumber uint64) *catalog.LoadFeedPage {
	page, err := f.machine.ReadLoadFeed(f.store, &catalog.LoadFeedRequest{Table: testTable, Feed: feed, AfterNumber: afterNumber})
	require.NoError(f.t, err)
	return page
}

func TestFeedHasTheLatestChangeOfEachLoad(t *testing.T) {
	f := newFixture(t, 2, nil)
	commitRange := func(id string, offset uint64, attributes *catalog.LoadAttributes) {
		t.Helper()
		require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch(id, offset, 1, attributes)))
	}
	var lastNumber uint64
	checkNewChanges := func(expected ...catalog.LoadChange) {
		t.Helper()
		f.restart(t)
		page := f.readFeed("f", lastNumber)
		require.Equal(t, expected, page.Changes)
		lastNumber = page.LastNumber
	}
	commitRange("a", 0, &catalog.LoadAttributes{Feed: "f", Options: "1", State: catalog.LoadIncomplete})
	commitRange("other", 0, &catalog.LoadAttributes{Feed: "g", Options: "2"})
	commitRange("file", 0, &catalog.LoadAttributes{Options: "3"})
	checkNewChanges(catalog.LoadChange{LoadID: "a"})
	commitRange("a", 1, nil)
	require.Zero(t, f.commitLoadBatch(f.table, newLoadBatch("a", 9, 1, &catalog.LoadAttributes{Feed: "f"})))
	checkNewChanges()
	commitRange("a", 2, &catalog.LoadAttributes{Feed: "f", Options: "1"})
	checkNewChanges(catalog.LoadChange{LoadID: "a", Options: "1"})
	commitRange("b", 0, &catalog.LoadAttributes{Feed: "f", Options: "4", Replaces: "a"})
	checkNewChanges(catalog.LoadChange{LoadID: "b", Options: "4"}, catalog.LoadChange{LoadID: "a", IsRemoved: true})
	run[catalog.Retraction](f, &RetractLoad{Table: testTable, Load: "b"})
	commitRange("other", 1, &catalog.LoadAttributes{Feed: "f", Options: "2"})
	checkNewChanges(catalog.LoadChange{LoadID: "b", IsRemoved: true}, catalog.LoadChange{LoadID: "other", Options: "2"})

	require.Len(t, f.readFeed("f", 0).Changes, 3)
	require.Equal(t, []catalog.LoadChange{{LoadID: "other", IsRemoved: true}}, f.readFeed("g", 0).Changes)
	require.Empty(t, f.readFeed("f", math.MaxUint64).Changes)

	run[any](f, &DropTable{Name: testTable})
	f.now = f.now.Add(catalog.UndoPeriod)
	f.enforceRetention()
	run[any](f, &Sweep{})
	require.Zero(t, countKeys(f.store, loadFeedPrefix))
}

func TestFeedIsReadInPages(t *testing.T) {
	f := newFixture(t, 2, nil)
	var batches []catalog.BatchSummary
	for index := range catalog.MaxListedLoads + 1 {
		batches = append(batches, newLoadBatch(fmt.Sprint(index), 0, 1, &catalog.LoadAttributes{Feed: "f"}))
	}
	require.Equal(t, catalog.Committed, f.commit(f.openExtent(0).Extent, 0, batches...).Status)
	first := f.readFeed("f", 0)
	require.Len(t, first.Changes, catalog.MaxListedLoads)
	require.Equal(t, []catalog.LoadChange{{LoadID: fmt.Sprint(catalog.MaxListedLoads)}}, f.readFeed("f", first.LastNumber).Changes)
}
