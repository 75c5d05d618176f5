package overlap

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// rowSet is the rows of some loads in a time range, which a masked copy would have too.
type rowSet struct {
	loads []client.Load
	times client.TimeRange
	// fileCount is the number of the file's unstored rows in times.
	fileCount uint64
	// hasEqualCounts is set if the loads have as many rows in times as the whole file, and at least one.
	hasEqualCounts bool
}

// compareRowSets applies rule 4. It compares counts first, so independent files rarely read a row.
func (c *comparison) compareRowSets(ctx context.Context) error {
	sets := c.listRowSets()
	if len(sets) == 0 {
		return nil
	}
	if err := c.countFileRows(ctx, sets); err != nil {
		return err
	}
	queries, queryCtx := errgroup.WithContext(ctx)
	queries.SetLimit(maxParallelReads)
	for _, set := range sets {
		queries.Go(func() error { return c.compareCounts(queryCtx, set) })
	}
	if err := queries.Wait(); err != nil {
		return err
	}
	for _, set := range sets {
		if !set.hasEqualCounts {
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

func (c *comparison) listRowSets() (sets []*rowSet) {
	fileTimes, loadsByLog := c.getFileTimes(), map[string][]client.Load{}
	// A copy that begins or ends within a second has only some of that second's rows, so the bounds themselves are excluded.
	addInterior := func(loads ...client.Load) {
		if common := getCommonTimes(fileTimes, getTimesOfLoads(loads)); common != client.UnboundedTimes && common.Newest-common.Oldest > 1 {
			sets = append(sets, &rowSet{loads: loads, times: client.TimeRange{Oldest: common.Oldest + 1, Newest: common.Newest - 1}})
		}
	}
	for _, load := range c.listUndecidedLoads(func(load client.Load) bool { return !load.HasRequestIDs || !c.Load.HasRequestIDs }) {
		if load.Records == c.prefix.Records+c.file.recordCount {
			sets = append(sets, &rowSet{loads: []client.Load{load}, times: client.UnboundedTimes})
		}
		addInterior(load)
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

// countFileRows sets each fileCount, in one scan.
func (c *comparison) countFileRows(ctx context.Context, sets []*rowSet) error {
	return c.Scan(ctx, func(records *batch.Batch) error {
		batchTimes := getBatchTimes(c.Table, records)
		for _, set := range sets {
			if set.times.Contains(batchTimes) {
				set.fileCount += uint64(records.RowCount)
			} else if _, isEmpty := intersectTimes(set.times, batchTimes); !isEmpty {
				selectRows(c.Table, records, set.times, func(int) { set.fileCount++ })
			}
		}
		return ctx.Err()
	})
}

// compareCounts sets hasEqualCounts.
func (c *comparison) compareCounts(ctx context.Context, set *rowSet) error {
	fileCount, maxLoadCount := set.fileCount, uint64(0)
	if c.prefix.Times != nil {
		prefixCount, err := c.stored.countRecords(ctx, selectLoads(set.times, c.prefix))
		if err != nil {
			return err
		}
		fileCount += prefixCount
	}
	for _, load := range set.loads {
		maxLoadCount += load.Records
	}
	if fileCount == 0 || fileCount > maxLoadCount {
		return nil
	}
	loadCount, err := c.stored.countRecords(ctx, selectLoads(set.times, set.loads...))
	set.hasEqualCounts = loadCount == fileCount
	return err
}

// hasEqualRows compares the sums of the rows' hashes, which do not depend on their order.
func (c *comparison) hasEqualRows(ctx context.Context, set *rowSet) (bool, error) {
	selected := selectLoads(set.times, set.loads...)
	columns, err := c.stored.listFilledColumns(ctx, selected, c.file.filledColumns)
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
	// An earlier release may have parsed some lines differently, so its files are parsed again.
	if !slices.ContainsFunc(set.loads, func(load client.Load) bool { return load.Log == "" }) {
		return false, nil
	}
	rereadSum, isReadable, err := c.sumRereadRows(ctx, set, columns)
	return isReadable && rereadSum == fileSum, err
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
