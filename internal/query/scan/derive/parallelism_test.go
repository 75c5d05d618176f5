package derive_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func bindMembershipQuery(t *testing.T, elementCount int) *plan.Query {
	elements := make([]string, elementCount)
	for index := range elements {
		elements[index] = fmt.Sprint(3 * index)
	}
	return scantest.BindQuery(t, "SELECT count(*), sum(size) FROM t WHERE length(url) + size IN ("+strings.Join(elements, ",")+")")
}

// The budget has 3.5 MiB for a query, of which 2 MiB are spare. A set reserves about 116 bytes for each element, less 1 MiB.
func TestThreadCountDoesNotDecideWhetherASetFits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var inputSlices []segment.Slice
	var records [][]value.Value
	for range 8 {
		batches := segmenttest.GenerateBatches(random, 300)
		inputSlices = append(inputSlices, segmenttest.Build(t, batches, segment.Options{}).SliceAll())
		for _, row := range segmenttest.ListRows(batches) {
			records = append(records, row)
		}
	}
	for _, testCase := range []struct {
		name         string
		elementCount int
		isTooLarge   bool
	}{
		{"one copy fits into spare memory", 22_000, false},
		{"one copy exceeds spare memory", 32_000, false},
		{"one copy exceeds the limit", 45_000, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			query := bindMembershipQuery(t, testCase.elementCount)
			expected, err := plantest.ComputeSourceRows(query, records)
			require.NoError(t, err)
			for _, threadCount := range []int{1, 3, 16} {
				budget := memory.NewBudget(16 << 20)
				reservation := budget.NewReservation(memory.Query, "the test")
				input := scan.Input{Slices: inputSlices, Filter: query.Filter, Parallelism: threadCount}
				actual, err := scanSourceRows(memory.WithReservation(t.Context(), reservation), query, input)
				if testCase.isTooLarge {
					require.Equal(t, errcode.TooLarge, errcode.Get(err), "threadCount %d", threadCount)
				} else {
					require.NoError(t, err, "threadCount %d", threadCount)
					require.Equal(t, expected, actual, "threadCount %d", threadCount)
				}
				reservation.Release()
				require.Zero(t, budget.GetReservedBytes(memory.Query))
			}
		})
	}
}
