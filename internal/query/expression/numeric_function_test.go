package expression

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/apd/v3"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func newNumericConstant(t *testing.T, text string) *Node {
	var builder Builder
	constant := builder.Cast(NewText(text), value.Numeric)
	require.NoError(t, builder.Err)
	return constant
}

// countAllocations measures the work of one row of a numeric function, whose arithmetic allocates in each step. The row is the first argument.
func countAllocations(t *testing.T, name string, otherOperands ...*Node) float64 {
	var builder Builder
	program, err := Compile(builder.Call(name, append([]*Node{NewInput(value.Numeric, 1)}, otherOperands...)...))
	require.NoError(t, err)
	row := []value.Value{newNumericConstant(t, "3614.2822265625000000").Constant}
	return testing.AllocsPerRun(20, func() {
		_, err := program.EvaluateRow(row)
		require.NoError(t, err)
	})
}

func TestNumericLogComputesTheLogarithmOfItsBaseOnce(t *testing.T) {
	require.Less(t, countAllocations(t, "log"), 1.25*countAllocations(t, "ln"))
}

func TestCachedBaseChangesNoDigitOfANumericLog(t *testing.T) {
	random, cache := rand.New(rand.NewPCG(1, 0)), baseLogCache{}
	for range 1000 {
		base := []*apd.Decimal{apd.New(10, 0), apd.New(100, -1), apd.New(2, 0), apd.New(1, 0), apd.New(1001, -3)}[random.IntN(5)]
		number := apd.New(1+random.Int64N(1<<40), -random.Int32N(24))
		expected, expectedErr := computeNumericLog(base, number, baseLogCache{})
		actual, err := computeNumericLog(base, number, cache)
		require.Equal(t, fmt.Sprint(expected, expectedErr), fmt.Sprint(actual, err), "log(%s, %s)", base, number)
	}
}

// These functions are over ten times slower than PostgreSQL's, so a query on 200,000 values can time out. The limit is a fifth of the work of ln.
func TestNumericLogarithmAndPowerNeedFewOperations(t *testing.T) {
	const maxAllocationCount = 200
	for name, operands := range map[string][]*Node{"ln": nil, "log": nil, "power": {newNumericConstant(t, "0.9")}} {
		var err error
		if count := countAllocations(t, name, operands...); count > maxAllocationCount {
			err = fmt.Errorf("%s exceeds %d allocations per row: %.0f", name, maxAllocationCount, count)
		}
		knownbug.ExpectFailure(t, "allocations per row", err)
	}
}
