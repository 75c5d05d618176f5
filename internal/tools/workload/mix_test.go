package workload

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnalystMixHasItsProportions(t *testing.T) {
	const queryCount = 20_000
	dataset, random := newTestDataset(t, "analyst", 2, 10), rand.New(rand.NewPCG(1, 2))
	kindShares := map[Kind]float64{}
	var filterShare, windowShare float64
	for range queryCount {
		query := dataset.DrawAnalystQuery(random)
		kindShares[query.Kind] += 1.0 / queryCount
		if filter := query.Filter; filter.Customers != nil || filter.MinValue != 0 || filter.Section != 0 {
			filterShare += 1.0 / queryCount
		}
		if query.Filter.StartTime != 0 {
			windowShare += 1.0 / queryCount
		}
	}
	require.InDeltaMapValues(t, map[Kind]float64{Mode: 0.2, TopK: 0.3, Percentile: 0.35, Sum: 0.1, Count: 0.05}, kindShares, 0.015)
	require.InDelta(t, 0.5, filterShare, 0.015)
	require.InDelta(t, 0.8, windowShare, 0.015)
}

func TestFormatSQL(t *testing.T) {
	filter := Filter{StartTime: StartTime + 1, EndTime: StartTime + Hour, Customers: []uint16{9, 120}, MinValue: 5, Section: 1}
	require.Equal(t,
		"SELECT percentile_disc(0.999) WITHIN GROUP (ORDER BY response_bytes) FROM requests"+
			" WHERE ts >= '2026-01-01T00:00:00.000001Z' AND ts < '2026-01-01T01:00:00Z'"+
			" AND customer IN ('c009.example.com', 'c120.example.com') AND response_bytes >= 5 AND object_id LIKE '/video/%'",
		newTestDataset(t, "analyst", 1, 1).FormatSQL(Query{Kind: Percentile, Permille: 999, Filter: filter}))
}
