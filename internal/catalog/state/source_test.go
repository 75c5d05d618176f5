package state

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
)

// listFreshnessTimes returns the time that decides about the staleness of each source.
func (f *fixture) listFreshnessTimes() map[string]int64 {
	timeBySource := map[string]int64{}
	for _, source := range f.machine.ListSources(f.store) {
		if timeBySource[source.Source] = source.Freshness.NewestTime; source.Freshness.NewestTime == 0 {
			timeBySource[source.Source] = source.Freshness.CommitTime
		}
	}
	return timeBySource
}

func computeFreshnessTimes(loads []catalog.Load) map[string]int64 {
	commitTimes, newestTimes := map[string]int64{}, map[string]int64{}
	for _, load := range loads {
		source := load.Attributes.Source
		if load.Attributes.Replaces != "" {
			continue
		}
		commitTimes[source] = max(commitTimes[source], load.Freshness.CommitTime)
		if load.Freshness.NewestTime != 0 {
			newestTimes[source] = max(newestTimes[source], load.Freshness.NewestTime)
		}
	}
	maps.Copy(commitTimes, newestTimes)
	return commitTimes
}

func TestFreshnessOfASourceIsThatOfItsCurrentLoads(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		f := newFixture(t, 2, nil)
		for step := range 20 {
			f.now = f.now.Add(time.Second)
			loads := listLoads(f.store, f.table, catalog.LoadFilter{})
			attributes := &catalog.LoadAttributes{Source: rapid.SampledFrom([]string{"a", "ab", "b"}).Draw(r, "source")}
			batch, action := newLoadBatch(fmt.Sprint(step), 0, 1, attributes), "add"
			var chosen catalog.Load
			if len(loads) > 0 {
				action = rapid.SampledFrom([]string{"add", "extend", "replace", "begin replacement", "retract"}).Draw(r, "action")
				chosen = rapid.SampledFrom(loads).Draw(r, "load")
			}
			switch action {
			case "extend":
				batch = newLoadBatch(chosen.ID, chosen.Offset, 1, attributes)
			case "replace":
				attributes.Replaces = chosen.ID
			case "begin replacement":
				attributes.Replaces, attributes.State = chosen.ID, catalog.LoadIncomplete
			}
			if age := rapid.IntRange(0, 3).Draw(r, "age"); age > 0 {
				batch.Identity.Load.NewestTime = f.now.Truncate(time.Hour).Add(-time.Duration(age) * time.Hour).UnixMicro()
			}
			if action == "retract" {
				run[catalog.Retraction](f, &RetractLoad{Table: testTable, Load: chosen.ID})
			} else {
				f.commitLoadBatch(f.table, batch)
			}
			require.Equal(r, computeFreshnessTimes(listLoads(f.store, f.table, catalog.LoadFilter{})), f.listFreshnessTimes())
		}
	})
}

func TestSourcesOfFormatVersion4AreIndexedWhenMigratedOrImported(t *testing.T) {
	for name, convert := range map[string]func(*fixture){
		"migration": func(f *fixture) {
			f.machine.Version = version4
			f.machine.Flush(f.store)
			for isCurrent := false; !isCurrent; {
				isCurrent = migrateKeys(f.store, 1)
			}
		},
		"import": func(f *fixture) {
			for key, value := range kv.ScanPrefix(f.store, newKey(loadPrefix)) {
				for _, pair := range ConvertExportedPair(kv.Pair{Key: key, Value: value}) {
					f.store.Put(pair.Key, pair.Value)
				}
			}
		},
	} {
		f := newFixture(t, 2, nil)
		for _, source := range []string{"a", "b", "retracted"} {
			require.NotZero(t, f.commitLoadBatch(f.table, newLoadBatch(source, 0, 1, &catalog.LoadAttributes{Source: source})))
		}
		run[catalog.Retraction](f, &RetractLoad{Table: testTable, Load: "retracted"})
		for key := range kv.ScanPrefix(f.store, newKey(freshnessPrefix)) {
			f.store.Delete(key)
		}
		convert(f)
		require.Equal(t, []string{"a", "b"}, slices.Sorted(maps.Keys(f.listFreshnessTimes())), name)
	}
}
