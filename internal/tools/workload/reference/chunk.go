package reference

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// maxChunkRows rows are read in order by every request. Fewer would fit into a core's cache, but a request
// then misses the cache for nearly every access to its own tables.
const maxChunkRows = 1 << 16

// rowBuffer holds indexes of rows in a chunk.
type rowBuffer [maxChunkRows]int32

// span is a row range of one shard.
type span struct {
	shard, startRow, endRow int
	// timelyRange is where the times of nearly all rows are expected. A few records are hours late, so the
	// range of all times would overlap most windows.
	timelyRange workload.CodeRange
}

// listSpans returns the spans that cover every snapshot of requests, in time order. All checkers compute the same list.
func listSpans(dataset *workload.Dataset, requests []*Request, chunkRows int) (spans []span) {
	for shard := range dataset.Spec.ShardCount {
		rowCount := 0
		for _, request := range requests {
			rowCount = max(rowCount, request.RowCounts[shard])
		}
		for _, rows := range dataset.SplitLiveRows(shard, workload.RowRange{EndRow: rowCount}, chunkRows) {
			timelyRange := workload.CodeRange{Min: dataset.GetArrivalTime(shard, rows.StartRow) - workload.Minute, Max: dataset.GetArrivalTime(shard, rows.EndRow)}
			spans = append(spans, span{shard, rows.StartRow, rows.EndRow, timelyRange})
		}
	}
	slices.SortFunc(spans, func(a, b span) int {
		return cmp.Or(cmp.Compare(a.timelyRange.Min, b.timelyRange.Min), a.shard-b.shard, a.startRow-b.startRow)
	})
	return spans
}

// chunk is the records of a span.
type chunk struct {
	span
	records workload.Records
	// keyHashes holds hashCode of each row's KeyColumn.
	keyHashes []uint64
	// timely has the rows whose times lie in timelyRange, and late all others.
	timely, late rowSet
}

func (c *chunk) generate(dataset *workload.Dataset, rows span, families []*conditionFamily, scratch *rowBuffer) {
	c.span = rows
	dataset.FillRecords(&c.records, c.shard, c.startRow, c.endRow)
	times := c.records[workload.TimeColumn]
	keyHashes, timelyRows, lateRows := c.keyHashes[:0], c.timely.rows[:0], c.late.rows[:0]
	for row, key := range c.records[workload.KeyColumn] {
		if keyHashes = append(keyHashes, hashCode(key)); countInRange(times[row], rows.timelyRange) > 0 {
			timelyRows = append(timelyRows, int32(row))
		} else {
			lateRows = append(lateRows, int32(row))
		}
	}
	c.keyHashes = keyHashes
	c.timely.setRows(timelyRows, &c.records, families, scratch)
	c.late.setRows(lateRows, &c.records, families, scratch)
}
