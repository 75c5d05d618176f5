package postprocess

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestComputedTextsAreReserved(t *testing.T) {
	const textBytes = 50_000
	builder := new(expression.Builder)
	padding := expression.NewText(strings.Repeat("x", textBytes))
	steps := []plan.Step{{Project: []*expression.Node{builder.Call("||", expression.NewInput(value.Text, 1), padding)}}}
	require.NoError(t, builder.Err)
	applySteps := func(rowCount int) (reservedBytes int64, err error) {
		reservation := memory.NewBudget(64<<20).NewReservation(memory.Query, "the result")
		rows := make([]row, rowCount)
		for index := range rows {
			rows[index] = row{value.NewText("a")}
		}
		_, err = ApplySteps(memory.WithReservation(t.Context(), reservation), steps, rows)
		return reservation.GetBytes(), err
	}
	reservedBytes, err := applySteps(100)
	require.NoError(t, err)
	require.InEpsilon(t, 100*textBytes, reservedBytes, 0.2)
	_, err = applySteps(1000)
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
}

func TestProjectedCellsAreReserved(t *testing.T) {
	reservation := memory.NewBudget(64<<20).NewReservation(memory.Query, "the result")
	steps := []plan.Step{{Project: slices.Repeat([]*expression.Node{expression.NewInteger(value.Bigint, 1)}, 40)}}
	_, err := ApplySteps(memory.WithReservation(t.Context(), reservation), steps, make([]row, plan.MaxResultRows))
	require.Equal(t, errcode.TooLarge, errcode.Get(err))
}

func TestSortsEqualAComparisonSort(t *testing.T) {
	texts := []string{"", "\x00", "a", "a\x00", "12345678", "123456780", "123456781", strings.Repeat("\xff", 8), strings.Repeat("\xff", 9)}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		rows := make([]row, random.IntN(120))
		for index := range rows {
			if rows[index] = (row{{}, value.NewInt(random.Int64N(600) - 300)}); random.IntN(8) > 0 {
				rows[index][0] = value.NewText(texts[random.IntN(len(texts))])
			}
		}
		require.True(t, slices.EqualFunc(slices.SortedFunc(slices.Values(rows), compareRows), SortSourceRows(rows), slices.Equal), "seed %d", seed)

		limit := &plan.Limit{Offset: random.IntN(3) * random.IntN(50), Count: []int{0, 1, 5, 40, math.MaxInt}[random.IntN(5)]}
		expected := slices.SortedStableFunc(slices.Values(rows), func(a, b row) int { return value.Compare(b[0], a[0]) })[min(limit.Offset, len(rows)):]
		order := []plan.SortKey{{Expression: expression.NewInput(value.Text, 1), Descending: true, NullsFirst: true}}
		actual, err := ApplySteps(t.Context(), []plan.Step{{Sort: order}, {Limit: limit}}, rows)
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(expected[:min(limit.Count, len(expected))], actual, slices.Equal), "seed %d", seed)
	}
}
