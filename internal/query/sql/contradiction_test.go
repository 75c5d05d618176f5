package sql

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestContradictoryRowMembershipReadsNoExpiredData(t *testing.T) {
	runWithCondition := func(condition string) error {
		_, err := runText("SELECT count(*) FROM (SELECT ts FROM t WHERE (ts IS NULL OR ts > '2021-09-05 04:00Z') AND "+condition+
			" ORDER BY 1 LIMIT 9) q WHERE ts >= '2021-09-05 04:00Z'", newCatalogEnvironment(expiringCatalog{}))
		return err
	}
	require.NoError(t, runWithCondition("(size, latency, size) IN (VALUES (0, 0, 2), (1, 1, 2))"))
	require.NoError(t, runWithCondition("size = 2 AND (size, latency) IN (VALUES (0, 0), (1, 1))"))
	require.ErrorContains(t, runWithCondition("(size, latency, size) IN (VALUES (0, 0, 2), (2, 1, 2))"), "inside expired data")
}

// The generated predicates test two columns against the keys from 0 to generatedKeyCount - 1.
const generatedKeyCount = 5

func drawPredicate(random *rand.Rand, depth int) plan.Predicate {
	column := plan.Column{ID: schema.ColumnID(1 + random.IntN(2)), Type: value.Bigint}
	if depth > 0 && random.IntN(3) > 0 {
		children := make([]plan.Predicate, 2+random.IntN(2))
		for index := range children {
			children[index] = drawPredicate(random, depth-1)
		}
		return combine(newTruth(random.IntN(2) == 0).Operator, children)
	}
	if random.IntN(8) == 0 {
		return plan.Predicate{Operator: plan.IsNull, Column: column}
	}
	var intervals []plan.Interval
	for range 1 + random.IntN(3) {
		intervals = append(intervals, plan.NewPointInterval(value.Bigint, value.NewIntKey(random.Int64N(generatedKeyCount))))
	}
	if random.IntN(3) == 0 {
		return newMembership(column, computeUnion(intervals).complement())
	}
	return newMembership(column, computeUnion(intervals))
}

// matchesRow is the reference for the predicates of drawPredicate.
func matchesRow(predicate plan.Predicate, row []value.Value) bool {
	switch predicate.Operator {
	case plan.And:
		return !slices.ContainsFunc(predicate.Children, func(child plan.Predicate) bool { return !matchesRow(child, row) })
	case plan.Or:
		return slices.ContainsFunc(predicate.Children, func(child plan.Predicate) bool { return matchesRow(child, row) })
	case plan.IsNull:
		return !row[predicate.Column.ID-1].Valid
	}
	cell := row[predicate.Column.ID-1]
	return cell.Valid && slices.ContainsFunc(predicate.Intervals, func(interval plan.Interval) bool {
		return interval.Start <= cell.Key && (interval.End == "" || cell.Key < interval.End)
	})
}

func TestContradictoryPredicateMatchesNoRow(t *testing.T) {
	cells := []value.Value{{}}
	for number := int64(-1); number <= generatedKeyCount; number++ {
		cells = append(cells, value.NewInt(number))
	}
	random, contradictionCount := rand.New(rand.NewPCG(1, 0)), 0
	for range 20_000 {
		predicate := drawPredicate(random, 3)
		if isTruth(predicate) || !isContradictory(predicate, nil) {
			continue
		}
		contradictionCount++
		for _, first := range cells {
			for _, second := range cells {
				require.False(t, matchesRow(predicate, []value.Value{first, second}), predicate)
			}
		}
	}
	require.Greater(t, contradictionCount, 50)
}
