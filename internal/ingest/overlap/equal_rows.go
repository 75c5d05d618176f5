package overlap

import (
	"context"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// rowSet is the rows of some loads in a time range, which a masked copy would have too.
type rowSet struct {
	loads []client.Load
	times client.TimeRange
	// interior is set only for all rows of a load, and only if some time is strictly inside their range.
	interior *rowSet
	// mayBeEqual is set unless the totals prove that the rows differ, or there is none.
	mayBeEqual bool
}

func newRowSet(times client.TimeRange, loads ...client.Load) *rowSet {
	return &rowSet{loads: loads, times: times}
}

// hasEarlierLoad reports whether an earlier release, which may have parsed some lines differently, has stored any of the rows.
func (s *rowSet) hasEarlierLoad() bool {
	return slices.ContainsFunc(s.loads, func(load client.Load) bool { return load.Log == "" })
}

// compareRowSets applies rule 4. It looks for witnesses and compares totals first, so independent files rarely read a row.
func (c *comparison) compareRowSets(ctx context.Context) error {
	// The snapshot may hide expired rows that the file still has. Only a read tells its cutoff, so the first round may have used none.
	for {
		oldestTime := c.stored.getOldestRetainedTime()
		if err := c.compareRowSetsSince(ctx, oldestTime); err != nil || c.stored.getOldestRetainedTime() <= max(oldestTime, c.getFileTimes().Oldest) {
			return err
		}
	}
}

func (c *comparison) compareRowSetsSince(ctx context.Context, oldestTime int64) error {
	sets := c.listRowSets(oldestTime)
	if len(sets) == 0 {
		return nil
	}
	sliced, err := c.sliceFile(ctx, sets)
	if err != nil {
		return err
	}
	// Files with the same rows have the same interior, so an interior with a row decides for the whole file too.
	sets = slices.DeleteFunc(sets, func(set *rowSet) bool {
		return set.interior != nil && sliced.selectSlices(set.interior).findLargest() != nil
	})
	if sets, err = c.dropDistinctSets(ctx, sets, sliced); err != nil {
		return err
	}
	queries, queryCtx := panics.NewErrorGroupWithContext(ctx)
	queries.SetLimit(maxParallelReads)
	for _, set := range sets {
		queries.Go(func() error { return c.compareTotals(queryCtx, set, sliced.selectSlices(set).sumTotals()) })
	}
	if err := queries.Wait(); err != nil {
		return err
	}
	for _, set := range sets {
		if !set.mayBeEqual {
			continue
		}
		if isEqual, err := c.hasEqualRows(ctx, set); err != nil {
			return err
		} else if isEqual {
			c.addConflicts(EqualRows, set.loads...)
		}
	}
	return nil
}

func (c *comparison) listRowSets(oldestTime int64) (sets []*rowSet) {
	fileTimes, loadsByLog := c.getFileTimes(), map[string][]client.Load{}
	// A copy that begins or ends within a second has only some of that second's rows, so the bounds themselves are excluded.
	addInterior := func(loads ...client.Load) (interior *rowSet) {
		if common := getCommonTimes(fileTimes, getTimesOfLoads(loads)); common != client.UnboundedTimes && max(common.Oldest+1, oldestTime) < common.Newest {
			interior = newRowSet(client.TimeRange{Oldest: max(common.Oldest+1, oldestTime), Newest: common.Newest - 1}, loads...)
			sets = append(sets, interior)
		}
		return interior
	}
	for _, load := range c.listUndecidedLoads(func(load client.Load) bool { return !load.HasRequestIDs || !c.Load.HasRequestIDs }) {
		if interior := addInterior(load); load.Records == c.prefix.Records+c.file.recordCount {
			whole := newRowSet(client.UnboundedTimes, load)
			whole.interior, sets = interior, append(sets, whole)
		}
		if log := c.getLog(load); log != "" {
			loadsByLog[log] = append(loadsByLog[log], load)
		}
	}
	for _, log := range slices.Sorted(maps.Keys(loadsByLog)) {
		if len(loadsByLog[log]) > 1 {
			addInterior(loadsByLog[log]...)
		}
	}
	return sets
}

// compareTotals sets mayBeEqual. fileTotals are those of the file's unstored rows in the times of set.
func (c *comparison) compareTotals(ctx context.Context, set *rowSet, fileTotals totals) error {
	columns := listIntegerColumns(c.file.filledColumns)
	if c.prefix.Times != nil {
		if err := fileTotals.addStored(ctx, c.stored, selectLoads(set.times, c.prefix), columns); err != nil {
			return err
		}
	}
	var maxRowCount uint64
	for _, load := range set.loads {
		maxRowCount += load.Records
	}
	if fileTotals.rowCount == 0 || fileTotals.rowCount > maxRowCount {
		return nil
	}
	loadTotals := newTotals()
	err := loadTotals.addStored(ctx, c.stored, selectLoads(set.times, set.loads...), columns)
	set.mayBeEqual = loadTotals.rowCount == fileTotals.rowCount && (set.hasEarlierLoad() || fileTotals.hasSumsOf(loadTotals, c.maySetLackValues(set)))
	return err
}

// hasEqualRows compares the sums of the rows' hashes, which do not depend on their order.
func (c *comparison) hasEqualRows(ctx context.Context, set *rowSet) (bool, error) {
	selected := selectLoads(set.times, set.loads...)
	columns, err := c.listComparedColumns(ctx, set)
	if len(columns) == 0 || err != nil {
		return false, err
	}
	var fileSum, storedSum uint64
	addToFile := func(hash uint64) { fileSum += hash }
	if err := scanRowHashes(ctx, c.Table, c.Scan, set.times, columns, addToFile); err != nil {
		return false, err
	}
	if c.prefix.Times != nil {
		if err := c.stored.scanRowHashes(ctx, selectLoads(set.times, c.prefix), columns, addToFile); err != nil {
			return false, err
		}
	}
	if err := c.stored.scanRowHashes(ctx, selected, columns, func(hash uint64) { storedSum += hash }); err != nil || storedSum == fileSum {
		return err == nil, err
	}
	if !set.hasEarlierLoad() {
		return false, nil
	}
	rereadSum, isReadable, err := c.sumRereadRows(ctx, set, columns)
	return isReadable && rereadSum == fileSum, err
}

// listComparedColumns returns the columns that the file, its stored prefix and set all fill.
func (c *comparison) listComparedColumns(ctx context.Context, set *rowSet) ([]schema.Column, error) {
	filled, err := c.stored.findFilledColumns(ctx, selectLoads(set.times, set.loads...), c.listStableColumns(set.loads...))
	mayLackValues := c.maySetLackValues(set)
	if err == nil && mayLackValues && c.prefix.Times != nil {
		filled, err = c.stored.findFilledColumns(ctx, selectLoads(set.times, append(slices.Clone(set.loads), c.prefix)...), filled.inAnyRecord)
	}
	return filled.listComparedColumns(mayLackValues), err
}

func (c *comparison) mayLackValues(loads ...client.Load) bool {
	return c.MayLackValues != nil && c.MayLackValues(loads...)
}

// maySetLackValues also covers the file's stored prefix.
func (c *comparison) maySetLackValues(set *rowSet) bool {
	return c.mayLackValues(set.loads...) || c.mayLackValues(c.Load)
}

func (c *comparison) sumRereadRows(ctx context.Context, set *rowSet, columns []schema.Column) (sum uint64, isReadable bool, _ error) {
	for _, load := range set.loads {
		scan, err := c.reread(ctx, load)
		if scan == nil || err != nil {
			return 0, false, err
		}
		if scanRowHashes(ctx, c.Table, scan, set.times, columns, func(hash uint64) { sum += hash }) != nil {
			return 0, false, ctx.Err()
		}
	}
	return sum, true, nil
}
