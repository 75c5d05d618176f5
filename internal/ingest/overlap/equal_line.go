package overlap

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

const (
	// hashesPerQuery and loadsPerQuery keep a request below the size limit of a JSON body. The nodes encode and decode the hashes
	// of one query on one core, while other files wait for the claim, so several small queries are faster than one large one.
	hashesPerQuery = 16 << 10
	loadsPerQuery  = 2000
)

// errAllDecided ends a scan early.
var errAllDecided = errors.New("every load has a conflict")

func (c *comparison) countComparableHashes(load client.Load) uint64 {
	if c.HasIncomparableHashes != nil && c.HasIncomparableHashes(load) {
		return 0
	}
	return load.HashedRecords
}

// compareHashedLines applies rule 2 to the records that have stored hashes. It sends the file's hashes to the
// workers, which look them up in sorted dictionaries, so its cost hardly depends on the number or the size of the loads.
func (c *comparison) compareHashedLines(ctx context.Context) error {
	hasHashes := func(load client.Load) bool { return c.countComparableHashes(load) > 0 }
	if len(c.listUndecidedLoads(hasHashes)) == 0 {
		return nil
	}
	queries, queryCtx := panics.NewErrorGroupWithContext(ctx)
	queries.SetLimit(maxParallelReads)
	encoded, times := []byte(nil), NoTimes
	flush := func() error {
		loads, sent, sentTimes := c.listUndecidedLoads(hasHashes), encoded, times
		if encoded, times = nil, NoTimes; len(loads) == 0 {
			return errAllDecided
		}
		loads = slices.DeleteFunc(loads, func(load client.Load) bool {
			_, isEmpty := IntersectTimes(sentTimes, *load.Times)
			return isEmpty
		})
		for chunk := range slices.Chunk(loads, loadsPerQuery) {
			queries.Go(func() error { return c.searchLineHashes(queryCtx, chunk, sent, sentTimes) })
		}
		return queryCtx.Err()
	}
	scanErr := c.Scan(ctx, func(records *batch.Batch) error {
		hashes, err := getLineHashes(records)
		batchTimes := getBatchTimes(c.Table, records)
		for _, hash := range hashes {
			encoded, times = binary.LittleEndian.AppendUint64(encoded, uint64(hash)), ExtendTimes(times, batchTimes)
			if len(encoded) == hashesPerQuery*hashBytes {
				if err := flush(); err != nil {
					return err
				}
			}
		}
		return err
	})
	if scanErr == nil && len(encoded) > 0 {
		scanErr = flush()
	}
	if err := cmp.Or(queries.Wait(), scanErr); !errors.Is(err, errAllDecided) {
		return err
	}
	return nil
}

// searchLineHashes finds by bisection each of loads that has one of the encoded hashes, whose records lie in times.
func (c *comparison) searchLineHashes(ctx context.Context, loads []client.Load, encoded []byte, times client.TimeRange) error {
	selected := selectLoads(getCommonTimes(times, getTimesOfLoads(loads)), loads...)
	selected.scope.LineHashes = encoded
	if matchCount, err := c.stored.countRecords(ctx, selected); matchCount == 0 || err != nil {
		return err
	}
	if len(loads) == 1 {
		c.addConflicts(EqualLine, loads...)
		return nil
	}
	if err := c.searchLineHashes(ctx, loads[:len(loads)/2], encoded, times); err != nil {
		return err
	}
	return c.searchLineHashes(ctx, loads[len(loads)/2:], encoded, times)
}

func getTimesOfLoads(loads []client.Load) client.TimeRange {
	times := NoTimes
	for _, load := range loads {
		times = ExtendTimes(times, *load.Times)
	}
	return times
}

// compareUnhashedLines applies rules 2 and 3 to the records without a comparable hash, such as those of a follower or an earlier release.
func (c *comparison) compareUnhashedLines(ctx context.Context) error {
	var fileLines spool
	defer fileLines.close()
	for _, load := range c.listUndecidedLoads(func(load client.Load) bool { return c.countComparableHashes(load) < load.Records }) {
		cause := EqualLine
		commonCount, isReadable, err := c.countRereadLines(ctx, load, &fileLines)
		if err == nil && !isReadable {
			selected := selectLoads(getCommonTimes(c.file.times, *load.Times), load)
			cause, selected.scope.IsUnhashed = EqualRow, c.countComparableHashes(load) == load.HashedRecords
			var filled filledColumns
			if filled, err = c.stored.findFilledColumns(ctx, selected, c.listStableColumns(load)); err == nil {
				commonCount, err = countCommonRows(ctx, c.stored, selected, c.Scan, filled.listComparedColumns(c.mayLackValues(load)))
			}
		}
		if err != nil {
			return err
		}
		if commonCount > 0 {
			c.addConflicts(cause, load)
		}
	}
	return nil
}

// countRereadLines returns the number of lines that the file of load has in common with this one. It fills fileLines if that is empty.
func (c *comparison) countRereadLines(ctx context.Context, load client.Load, fileLines *spool) (commonCount uint64, isReadable bool, err error) {
	cache := c.LineCache
	if cache == nil {
		cache = new(LineCache)
		defer cache.Clear()
	}
	loadLines, err := cache.getLines(ctx, c, load)
	if loadLines == nil || err != nil {
		return 0, false, err
	}
	if fileLines.hashCount == 0 {
		if err := spoolLines(ctx, c.Scan, fileLines); err != nil {
			return 0, false, err
		}
	}
	commonCount, err = countCommonHashes(ctx, fileLines, loadLines)
	return commonCount, true, err
}

func spoolLines(ctx context.Context, scan Scan, lines *spool) error {
	return scan(ctx, func(records *batch.Batch) error {
		hashes, err := getLineHashes(records)
		for _, hash := range hashes {
			lines.addHash(uint64(hash))
		}
		return cmp.Or(err, ctx.Err())
	})
}

// countCommonRows returns the number of rows that scan and selected have in common on columns.
func countCommonRows(ctx context.Context, stored *storedReader, selected selection, scan Scan, columns []schema.Column) (uint64, error) {
	if len(columns) == 0 {
		return 0, nil
	}
	var fileRows, storedRows spool
	defer fileRows.close()
	defer storedRows.close()
	if err := scanRowHashes(ctx, stored.table, scan, selected.times, columns, fileRows.addHash); err != nil {
		return 0, err
	}
	if err := stored.scanRowHashes(ctx, selected, columns, storedRows.addHash); err != nil {
		return 0, err
	}
	return countCommonHashes(ctx, &fileRows, &storedRows)
}

// ContainsRows reports whether load has every row of scan, as often as scan has it, on the columns that both fill. table is as in Input.
func ContainsRows(ctx context.Context, cluster Cluster, table *schema.Table, load client.Load, scan Scan) (bool, error) {
	isSubset, _, err := CompareRows(ctx, cluster, table, load, scan)
	return isSubset, err
}

// CompareRows is ContainsRows, and also reports whether scan has every row of load.
func CompareRows(ctx context.Context, cluster Cluster, table *schema.Table, load client.Load, scan Scan) (isSubset, isSuperset bool, _ error) {
	file, err := summarizeFile(ctx, table, scan)
	if err != nil || file.recordCount == 0 {
		return err == nil, false, err
	}
	commonCount, err := countRowsInLoad(ctx, &storedReader{cluster: cluster, table: table}, load, file, scan)
	return commonCount == file.recordCount, commonCount > 0 && commonCount == load.Records, err
}

// MayBeVersionOf reports whether scan and load have a common row, or the times of either contain those of the other.
func MayBeVersionOf(ctx context.Context, cluster Cluster, table *schema.Table, load client.Load, scan Scan) (bool, error) {
	file, err := summarizeFile(ctx, table, scan)
	if err != nil || file.recordCount == 0 {
		return false, err
	}
	areTimesBounded := load.Times != nil && *load.Times != client.UnboundedTimes && file.times != client.UnboundedTimes
	if areTimesBounded && (load.Times.Contains(file.times) || file.times.Contains(*load.Times)) {
		return true, nil
	}
	commonCount, err := countRowsInLoad(ctx, &storedReader{cluster: cluster, table: table}, load, file, scan)
	return commonCount > 0, err
}

// countRowsInLoad returns the number of rows of scan that load has. file is the summary of scan.
func countRowsInLoad(ctx context.Context, stored *storedReader, load client.Load, file *fileSummary, scan Scan) (uint64, error) {
	selected := selectLoads(file.times, load)
	filled, err := stored.findFilledColumns(ctx, selected, file.filledColumns)
	if err != nil {
		return 0, err
	}
	// A match omits the file's records, so no column with a value is left out.
	return countCommonRows(ctx, stored, selected, scan, filled.inAnyRecord)
}
