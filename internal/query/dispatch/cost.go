package dispatch

import (
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// costClass is how much of the cluster a query is expected to take. Each class has slots of its own.
type costClass int

const (
	// trivialCost queries read so few records that no plan makes them expensive.
	trivialCost costClass = iota
	interactiveCost
	heavyCost
	costClassCount
)

func (c costClass) String() string { return [...]string{"trivial", "interactive", "heavy"}[c] }

const maxTrivialRecords = 100_000

// queryCost is what admission knows of a query before it runs.
type queryCost struct {
	class costClass
	// shape is shared by queries that differ only in their filters, and that read about as many
	// records. A plan cannot show that its keys are all distinct, so admission learns per shape.
	shape uint64
}

// estimateCost classifies query, whose window holds at most recordCount records.
func estimateCost(query *plan.Query, recordCount uint64) queryCost {
	shape := []any{query.Table, query.GroupBy, query.Aggregates, query.TopK, query.Filter != nil, bits.Len64(recordCount) / 2}
	cost := queryCost{class: interactiveCost, shape: xxh3.Hash(wire.Marshal(shape))}
	isHolistic := func(aggregate plan.Aggregate) bool { return !aggregate.Function.IsMergeable() }
	switch {
	case recordCount <= maxTrivialRecords:
		cost.class = trivialCost
	case len(query.GroupBy) > 0 && slices.ContainsFunc(query.Aggregates, isHolistic), query.TopK != nil && len(query.TopK.PartitionKeys) > 0:
		cost.class = heavyCost
	}
	return cost
}
