package grouping

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestKeyReaderCachesOneLongResult(t *testing.T) {
	const textCount = 40
	// Short and long texts alternate.
	formatText := func(index uint32) []byte { return fmt.Appendf(nil, "%02d%*s", index, index%2*4000, "") }
	rows := batch.New(&schema.Table{Columns: segmenttest.Columns[2:3]})
	for ; rows.RowCount < textCount; rows.RowCount++ {
		rows.Vectors[0].AppendText(formatText(uint32(rows.RowCount)))
	}
	key := Key{Column: segmenttest.Build(t, []*batch.Batch{rows}, segment.Options{}).GetColumn(segmenttest.Columns[2].ID), Radix: textCount + 1}
	reader := NewKeyReader([]Key{key, key})
	for step := range uint32(6 * textCount) {
		first, second := step/2*7%textCount, step%textCount
		expected := aggregate.GroupKey{}.AppendText(formatText(first)).AppendText(formatText(second))
		require.Equal(t, expected, reader.AppendKey(nil, first*key.Radix+second))
	}
	for _, cached := range reader.earlierCells {
		require.LessOrEqual(t, cap(cached.cells), maxCachedCellBytes)
	}
}
