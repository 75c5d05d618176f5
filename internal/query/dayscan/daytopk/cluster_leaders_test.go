package daytopk

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/query/grouped"
)

// The cells of a key may have negative sums, and may continue in the next page. Some weights equal the allowed residual.
func TestLeaderListerEqualsNaiveSums(t *testing.T) {
	const memberCount, allowedResidual = 200, 5
	random := rand.New(rand.NewPCG(1, 2))
	reader := &boundReader{
		groupReader: &groupReader{groupedDay: &groupedDay{day: new(day)}, request: &leaderRequest{Operator: new(grouped.Operator)}},
		bounds:      slices.Repeat([]memberBounds{{allowedResidual: allowedResidual, isAssigned: true}}, memberCount),
	}
	lister := leaderLister{boundReader: reader}
	for memberIndex := range memberCount {
		var codes, sums []int64
		expected, expectedDroppedWeight := []grouped.HashWeight{}, uint64(0)
		for code := range 1 + random.Int64N(6) {
			sum := int64(0)
			for range 1 + random.IntN(4) {
				added := random.Int64N(12) - 4
				codes, sums, sum = append(codes, code), append(sums, added), sum+added
			}
			if sum > allowedResidual {
				expected = append(expected, grouped.HashWeight{Hash: uint64(code), Weight: uint64(sum)})
			} else {
				expectedDroppedWeight = max(expectedDroppedWeight, uint64(max(sum, 1)))
			}
		}
		reader.listed = slices.Grow(reader.listed, len(codes))
		pageEnd := random.IntN(len(codes))
		lister.startMember(memberIndex)
		lister.addCells(codes[:pageEnd], codes[:pageEnd], sums[:pageEnd])
		lister.addCells(codes[pageEnd:], codes[pageEnd:], sums[pageEnd:])
		lister.finishMember()
		bounds := reader.bounds[memberIndex]
		require.Equal(t, expected, reader.listed[bounds.start:bounds.end])
		require.Equal(t, expectedDroppedWeight, bounds.droppedWeight)
	}
}
