package grouping

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestManyArraysAreNoLongerThanTheSelection(t *testing.T) {
	const rowCount, distinctCount = 1000, 100
	rows := batch.New(&schema.Table{Columns: segmenttest.Columns[1:2]})
	for ; rows.RowCount < rowCount; rows.RowCount++ {
		rows.Vectors[0].Numbers = append(rows.Vectors[0].Numbers, int64(rows.RowCount%distinctCount))
	}
	selection := rowfilter.SelectAllRows(segmenttest.Build(t, []*batch.Batch{rows}, segment.Options{}))
	key := plan.GroupKey{Column: plan.Column{ID: segmenttest.Columns[1].ID, Type: value.Bigint}}
	for arrayCount, expectedLimit := range map[int]int{0: 101 * 101, 8: 101 * 101, 1024: rowCount} {
		numbering, err := NewNumberingForArrays(selection, []plan.GroupKey{key, key}, plan.MaxResultRows, arrayCount)
		require.NoError(t, err)
		require.Equal(t, expectedLimit, numbering.GroupLimit, "%d arrays", arrayCount)
	}
}
