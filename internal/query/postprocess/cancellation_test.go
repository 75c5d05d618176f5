package postprocess

import (
	"context"
	"math/rand/v2"
	"runtime/metrics"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// allocationContext measures the work between two calls of Err by the bytes that the process allocates.
type allocationContext struct {
	context.Context
	lastAllocatedBytes, maxIntervalBytes uint64
}

func readAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func (c *allocationContext) finishInterval() {
	allocatedBytes := readAllocatedBytes()
	c.maxIntervalBytes = max(c.maxIntervalBytes, allocatedBytes-c.lastAllocatedBytes)
	c.lastAllocatedBytes = allocatedBytes
}

func (c *allocationContext) Err() error {
	c.finishInterval()
	return c.Context.Err()
}

func TestGroupingOfComputedRowsChecksItsContext(t *testing.T) {
	// One aggregate of one group allocates under a tenth of maxIntervalBytes.
	const valueCount, repeatCount, maxIntervalBytes = 2000, 200, 4 << 20
	input := expression.NewInput(value.Bigint, 1)
	maximum := plan.Call{Aggregate: plan.Aggregate{Function: plan.Max, Column: plan.Column{Type: value.Bigint}}, Argument: input}
	manyCalls := new(plan.Grouping)
	for range repeatCount {
		manyCalls.Calls = append(manyCalls.Calls, maximum)
	}
	maximum.Padding = &plan.Padding{Value: value.NewInt(0).Key, Count: valueCount}
	for name, test := range map[string]struct {
		grouping *plan.Grouping
		rowCount int
	}{
		"many aggregates":    {manyCalls, valueCount},
		"many padded groups": {&plan.Grouping{Keys: []*expression.Node{input}, Calls: []plan.Call{maximum}}, repeatCount},
	} {
		t.Run(name, func(t *testing.T) {
			rows := newNumberRows(test.rowCount)
			ctx := &allocationContext{Context: t.Context(), lastAllocatedBytes: readAllocatedBytes()}
			_, err := groupRows(ctx, test.grouping, rows)
			require.NoError(t, err)
			ctx.finishInterval()
			require.LessOrEqual(t, ctx.maxIntervalBytes, uint64(maxIntervalBytes), "bytes allocated without a check of the context")
		})
	}
}

func TestStepsOnPlainCellsStopAfterACancellation(t *testing.T) {
	input := expression.NewInput(value.Bigint, 1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	rows := newNumberRows(5000)
	slices.Reverse(rows)
	_, err := sortRows(ctx, []plan.SortKey{{Expression: input}}, rows, nil)
	require.ErrorIs(t, err, context.Canceled)
	_, err = appendWindow(ctx, &plan.WindowCall{Function: "row_number"}, rows)
	require.ErrorIs(t, err, context.Canceled)
	_, err = sortSourceRows(ctx, rows)
	require.ErrorIs(t, err, context.Canceled)
}

func TestPaddingEqualsExplicitCopies(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	functions := []plan.Function{plan.Count, plan.Sum, plan.Min, plan.Max, plan.Percentile, plan.Mode, plan.CountDistinct}
	for range 5000 {
		call := plan.Call{Aggregate: plan.Aggregate{
			Function: functions[random.IntN(len(functions))], Column: plan.Column{Type: value.Bigint},
			Fraction: plan.Fraction{Numerator: random.Uint64N(11), Denominator: 10}, Descending: random.IntN(2) == 0,
		}}
		padding := &plan.Padding{Value: value.NewIntKey(random.Int64N(5)), Count: random.IntN(20)}
		var arguments []value.Value
		for range random.IntN(8) {
			arguments = append(arguments, value.NewInt(random.Int64N(5)))
		}
		copies := slices.Repeat([]value.Value{value.New(padding.Value)}, max(0, padding.Count-len(arguments)))
		expected, err := computeAggregate(t.Context(), call, slices.Concat(arguments, copies))
		require.NoError(t, err)
		call.Padding = padding
		actual, err := computeAggregate(t.Context(), call, append(arguments, value.Value{}))
		require.NoError(t, err)
		require.Equal(t, expected, actual, "%+v of %v with %+v", call.Aggregate, arguments, padding)
	}
}
