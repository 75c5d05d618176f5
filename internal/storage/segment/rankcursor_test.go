package segment_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/storage/segment"
)

func TestRankCursorEqualsItsColumnAcrossPages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 8))
	column, _ := newColdDictionary(t, func() int64 { return random.Int64N(3 * segment.PageValues) }).openColumn(t)
	require.Greater(t, column.DistinctCount, 2*segment.PageValues)
	cursor := column.NewRankCursor()
	for ascendingCode := range column.DistinctCount + 1 {
		for _, code := range []int{ascendingCode, ascendingCode / 2} {
			if count, expected := cursor.CountRowsBelow(code), column.CountRowsBelow(code); count != expected {
				t.Fatalf("CountRowsBelow(%d) = %d, expected %d", code, count, expected)
			}
		}
	}
}
