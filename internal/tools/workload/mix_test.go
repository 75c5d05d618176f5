package workload

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// measureShares returns the share of each kind of query, of the queries with conditions, and of those with a window.
func measureShares(draw func(*rand.Rand) Query) map[string]float64 {
	const queryCount = 20_000
	shares, random := map[string]float64{}, rand.New(rand.NewPCG(1, 2))
	for range queryCount {
		query := draw(random)
		kind := string(query.Aggregates[0].Function)
		if query.Limit > 0 {
			kind = "top " + kind
		}
		shares[kind] += 1.0 / queryCount
		if query.Filter.Conditions != nil {
			shares["filter"] += 1.0 / queryCount
		}
		if query.Filter.StartTime != 0 {
			shares["window"] += 1.0 / queryCount
		}
	}
	return shares
}

func TestMixesHaveTheirProportions(t *testing.T) {
	require.InDeltaMapValues(t,
		map[string]float64{"mode": 0.2, "top count": 0.3, "percentile": 0.35, "sum": 0.1, "count": 0.05, "filter": 0.5, "window": 0.8},
		measureShares(newTestDataset(t, "analyst", 2, 10).DrawAnalystQuery), 0.015)
	require.InDeltaMapValues(t,
		map[string]float64{"mode": 0.15, "top count": 0.33, "top sum": 0.1, "percentile": 0.32, "sum": 0.05, "count": 0.05, "filter": 0.67, "window": 1},
		measureShares(newTestDataset(t, "cdn", 2, 10).DrawProductionQuery), 0.015)
}

func TestFormatSQL(t *testing.T) {
	dataset := newTestDataset(t, "analyst", 1, 1)
	query := newPercentileQuery(ValueColumn, 999).withWindow(1, Hour).withConditions(
		dataset.NewMembership(CustomerColumn, 9, 120), dataset.NewLowerBound(ValueColumn, 5), dataset.newKeyPattern("/video/%", SectionCount-1, 0))
	require.Equal(t,
		"SELECT percentile_disc(0.999) WITHIN GROUP (ORDER BY response_bytes) FROM requests"+
			" WHERE ts >= '2026-01-01T00:00:00.000001Z' AND ts < '2026-01-01T01:00:00Z'"+
			" AND customer IN ('c009.example.com', 'c120.example.com') AND response_bytes >= 5 AND object_id LIKE '/video/%'",
		dataset.FormatSQL(query))
}
