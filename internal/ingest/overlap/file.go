package overlap

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// NoTimes is the range of no records. ExtendTimes leaves any other range unchanged by it.
var NoTimes = client.TimeRange{Oldest: math.MaxInt64, Newest: math.MinInt64}

// ExtendTimes returns the smallest range that contains a and b.
func ExtendTimes(a, b client.TimeRange) client.TimeRange {
	return client.TimeRange{Oldest: min(a.Oldest, b.Oldest), Newest: max(a.Newest, b.Newest)}
}

// IntersectTimes returns the times that a and b have in common.
func IntersectTimes(a, b client.TimeRange) (common client.TimeRange, isEmpty bool) {
	common = client.TimeRange{Oldest: max(a.Oldest, b.Oldest), Newest: min(a.Newest, b.Newest)}
	return common, common.Oldest > common.Newest
}

// getCommonTimes returns the range that must contain the common records of two ranges that intersect. A record without a time can equal any other.
func getCommonTimes(a, b client.TimeRange) client.TimeRange {
	if a == client.UnboundedTimes || b == client.UnboundedTimes {
		return client.UnboundedTimes
	}
	common, _ := IntersectTimes(a, b)
	return common
}

func getBatchTimes(table *schema.Table, records *batch.Batch) client.TimeRange {
	switch oldest, newest, isBounded := records.GetLoadTimes(table); {
	case records.RowCount == 0:
		return NoTimes
	case isBounded:
		return client.TimeRange{Oldest: oldest, Newest: newest}
	}
	return client.UnboundedTimes
}

// selectRows calls visit with the index of each row of records that has a time in times.
func selectRows(table *schema.Table, records *batch.Batch, times client.TimeRange, visit func(row int)) {
	timeColumn, _ := table.FindTimeColumn()
	vector := records.FindVector(timeColumn.ID)
	for row := range records.RowCount {
		if times == client.UnboundedTimes || hasValue(vector, row) && times.Oldest <= vector.Numbers[row] && vector.Numbers[row] <= times.Newest {
			visit(row)
		}
	}
}

// hasValue reports whether row is not NULL in vector, which may be nil.
func hasValue(vector *batch.Vector, row int) bool {
	return vector != nil && !vector.IsNull(uint32(row))
}

// getLineHashes fails if records lacks them, because a comparison would then pass without having compared anything.
func getLineHashes(records *batch.Batch) ([]int64, error) {
	hashes := records.GetLineHashes()
	if len(hashes) != records.RowCount {
		return nil, fmt.Errorf("a batch of %d records has %d line hashes", records.RowCount, len(hashes))
	}
	return hashes, nil
}

// fileSummary describes the records of a Scan.
type fileSummary struct {
	recordCount uint64
	times       client.TimeRange
	// filledColumns are those with a value in any record, in the order of the table.
	filledColumns []schema.Column
}

func summarizeFile(ctx context.Context, table *schema.Table, scan Scan) (*fileSummary, error) {
	summary, isFilled := &fileSummary{times: NoTimes}, map[schema.ColumnID]bool{}
	err := scan(ctx, func(records *batch.Batch) error {
		summary.recordCount += uint64(records.RowCount)
		summary.times = ExtendTimes(summary.times, getBatchTimes(table, records))
		for _, vector := range records.Vectors {
			isFilled[vector.Column] = isFilled[vector.Column] || len(vector.NullRows) < records.RowCount
		}
		return nil
	})
	summary.filledColumns = slices.DeleteFunc(slices.Clone(table.Columns), func(column schema.Column) bool { return !isFilled[column.ID] })
	return summary, err
}
