package postprocess

import (
	"context"
	"fmt"
	"runtime/metrics"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func newNumberRows(rowCount int) (rows []row) {
	for number := range int64(rowCount) {
		rows = append(rows, row{value.NewInt(number)})
	}
	return rows
}

func TestUnmatchedRightRowsOfAJoinAreReserved(t *testing.T) {
	const leftWidth, rightRowCount = 200, 2000
	reservation := memory.NewBudget(16<<20).NewReservation(memory.Query, "the result")
	join := &Join{LeftWidth: leftWidth, RightWidth: 1, Condition: expression.NewBoolean(false), KeepsLeft: true, KeepsRight: true}
	joined, err := join.Apply(memory.WithReservation(t.Context(), reservation), []row{make(row, leftWidth)}, newNumberRows(rightRowCount))
	if errcode.Get(err) == errcode.TooLarge {
		err = nil
	}
	if byteCount := int64(len(joined)*(leftWidth+1)) * int64(unsafe.Sizeof(value.Value{})); byteCount > reservation.GetBytes() {
		err = fmt.Errorf("the joined rows exceed their reservation: %d bytes, %d reserved", byteCount, reservation.GetBytes())
	}
	knownbug.ExpectFailure(t, "exceed their reservation", err)
}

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
			if ctx.maxIntervalBytes > maxIntervalBytes {
				err = fmt.Errorf("the grouping allocates %d bytes without a check of its context", ctx.maxIntervalBytes)
			}
			knownbug.ExpectFailure(t, "without a check of its context", err)
		})
	}
}
