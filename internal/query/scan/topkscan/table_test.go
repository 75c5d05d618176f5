package topkscan

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// The counts lie on both sides of each limit of a cell: its high bit, its maximum, and a wrap to 0.
func TestCountTableMatchesNaiveCounts(t *testing.T) {
	limits := []uint64{1, 2, 127, 128, 129, 254, 255, 256, 257, 511, 512, 513}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		counts, table := make([]uint64, 2000), &countTable{cells: make([]uint8, 2000)}
		var rows []uint32
		for code := range counts {
			counts[code] = uint64(random.IntN(2)) * limits[random.IntN(len(limits))]
			for range counts[code] {
				rows = append(rows, uint32(code))
			}
		}
		random.Shuffle(len(rows), func(a, b int) { rows[a], rows[b] = rows[b], rows[a] })
		table.addCarries(incrementCells(table.cells, rows))

		codes := bitpack.Range{Min: random.Uint32N(100), Max: 1999 - random.Uint32N(100)}
		for _, minCount := range limits {
			var expected, actual []keyTotal
			for code := codes.Min; code <= codes.Max; code++ {
				if counts[code] >= minCount {
					expected = append(expected, keyTotal{value.Int128{Low: counts[code]}, segment.Digest(code)})
				}
			}
			(&totalsPart{table: table}).scanTableTotals(t.Context(), codes, &minCount, func(totals []keyTotal) { actual = append(actual, totals...) })
			require.Equal(t, expected, actual, "seed %d, minCount %d", seed, minCount)
		}
	}
}
