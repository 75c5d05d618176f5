package expression

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
)

func TestVectorProgramAgreesWithProgram(t *testing.T) {
	samples := map[value.Type][]int64{value.Bigint: {0, 1, -1, 7, -8, 1 << 30, -1 << 31, 1 << 32, 1 << 61, -1 << 62, math.MaxInt64, math.MinInt64}}
	for _, number := range []float64{0, 1, -1, 2.5, 1e-200, -1e-200, 5e-324, 1e200, math.MaxFloat64, math.Inf(1), math.Inf(-1), math.NaN()} {
		samples[value.Double] = append(samples[value.Double], value.EncodeDouble(number))
	}
	for operandType, numbers := range samples {
		for operator, resultType := range map[string]value.Type{
			"+": operandType, "-": operandType, "*": operandType, "/": operandType,
			"=": value.Boolean, "<>": value.Boolean, "<": value.Boolean, "<=": value.Boolean, ">": value.Boolean, ">=": value.Boolean,
		} {
			node := &Node{Type: resultType, Function: operator, Operands: []*Node{NewInput(operandType, 1), NewInput(operandType, 2)}}
			program, err := Compile(node)
			require.NoError(t, err)
			evaluateVectors := CompileVectorProgram(node)
			for _, left := range numbers {
				for _, right := range numbers {
					expected, err := program.Evaluate([]Datum{newNumber(left), newNumber(right)})
					actual, ok := evaluateVectors([][]int64{{left}, {right}}, 1)
					require.Equal(t, err == nil, ok, "%s: %d %s %d", operandType, left, operator, right)
					require.True(t, !ok || actual[0] == expected.Number, "%s: %d %s %d", operandType, left, operator, right)
				}
			}
		}
	}
}
