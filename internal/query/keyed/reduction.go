package keyed

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/rowcodec"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// Reduction is what a verifier makes of its groups. The fields that are set apply in their order.
type Reduction struct {
	// Selection and Fold exclude each other.
	Selection *Selection `cbor:"1,keyasint,omitempty"`
	Fold      *Fold      `cbor:"2,keyasint,omitempty"`
	// Steps apply to the group rows, as the Partial of a plan.Split does.
	Steps []plan.Step `cbor:"3,keyasint,omitempty"`
	// RankLimit, unless it is 0, states that Steps end with a window function that numbers the rows. Only the rows with a number of at
	// most RankLimit are returned, without the cell of that number.
	RankLimit int `cbor:"5,keyasint,omitempty"`
	// Outer replaces the rows by partial results of an aggregation, which an OuterMerger completes.
	Outer *plan.Grouping `cbor:"4,keyasint,omitempty"`
}

// Selection keeps the leaders of each partition. A leader among all groups is also one among a verifier's.
type Selection struct {
	Ranking Ranking `cbor:"1,keyasint"`
	// PartitionKeys are ascending indexes in Table.GroupBy, and Aggregate is the index of the total in Table.Aggregates.
	PartitionKeys []int `cbor:"2,keyasint,omitempty"`
	Aggregate     int   `cbor:"3,keyasint,omitempty"`
}

// estimateRowBytes returns the memory that the reduction needs per group, apart from the group itself.
func (r *Reduction) estimateRowBytes(table *Table) int {
	const rowBytes, cellBytes = 64, 48
	if r.Selection != nil {
		return rowBytes
	}
	return rowBytes*(1+len(r.Steps)) + cellBytes*(len(table.GroupBy)+len(table.Aggregates))
}

// reduceGroups returns encoded rows, or with Outer an encoded OuterResult.
func (r *Reduction) reduceGroups(ctx context.Context, table *Table, groups *groupSet) (_ []byte, err error) {
	allowance := memory.NewAllowance(ctx)
	defer allowance.Release()
	var rows [][]value.Value
	switch rollup := maybeNewRollup(table, r); {
	case rollup != nil:
		if rows, err = rollup.listRows(ctx, groups); err != nil {
			return nil, err
		}
		return r.reduceRows(ctx, r.Steps[1:], rows)
	case r.Selection != nil:
		rows, err = groups.listRows(r.Selection.selectGroups(groups), len(table.GroupBy))
	case r.Fold != nil:
		rows, err = r.Fold.foldGroups(allowance, groups)
	default:
		rows, err = groups.listRows(groups.listGroups(), len(table.GroupBy))
	}
	if err != nil {
		return nil, err
	}
	return r.reduceRows(ctx, r.Steps, rows)
}

// ApplyRankLimit applies the RankLimit of a plan.Split to the result of its steps, in place.
func ApplyRankLimit(rows [][]value.Value, rankLimit int) [][]value.Value {
	if rankLimit == 0 {
		return rows
	}
	kept := rows[:0]
	for _, row := range rows {
		if last := len(row) - 1; row[last].Key.Int() <= int64(rankLimit) {
			kept = append(kept, row[:last])
		}
	}
	return kept
}

// ReduceGroupRows returns the output of a verifier whose groups have the given keys and aggregates.
func (r *Reduction) ReduceGroupRows(ctx context.Context, rows [][]value.Value) ([]byte, error) {
	return r.reduceRows(ctx, r.Steps, rows)
}

// reduceRows applies the remaining steps, and then Outer.
func (r *Reduction) reduceRows(ctx context.Context, steps []plan.Step, rows [][]value.Value) (_ []byte, err error) {
	// A query reduces many sets of groups, and keeps the computed texts of none.
	texts := memory.GetReservation(ctx).NewSibling("the text that the query computes")
	defer texts.Release()
	if ctx = memory.WithReservation(ctx, texts); len(steps) > 0 {
		if rows, err = postprocess.ApplyToSourceRows(ctx, steps, rows); err != nil {
			return nil, err
		}
	}
	if r.Outer == nil {
		return rowcodec.Rows(ApplyRankLimit(rows, r.RankLimit)).MarshalBinary()
	}
	outer := NewOuterResult(r.Outer)
	if err := outer.addRows(ctx, steps, rows); err != nil {
		return nil, err
	}
	return outer.encode(), nil
}

func (s *Selection) selectGroups(groups *groupSet) (selected []int) {
	var partitions keyindex.Index
	var leaders []Leaders
	var partitionKey aggregate.GroupKey
	function := groups.aggregates[s.Aggregate].Function
	for group := range groups.countGroups() {
		total := KeyTotal{Key: groups.getKey(group)}
		total.Sum, total.Valid = groups.getStates(group)[s.Aggregate].GetTotal(function)
		partitionKey = partitionKey[:0].AppendProjection(total.Key, s.PartitionKeys)
		partition, isNew := partitions.Add(partitionKey)
		if isNew {
			leaders = append(leaders, Leaders{})
		}
		leaders[partition].Add(&s.Ranking, total)
	}
	for index := range leaders {
		for _, total := range leaders[index].ListTotals(&s.Ranking) {
			selected = append(selected, groups.findGroup(total.Key))
		}
	}
	slices.Sort(selected)
	return selected
}
