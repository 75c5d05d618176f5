package expression

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
)

func TestFindFloorIgnoresItsHint(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for count := range 40 {
		var writer ListWriter
		for index := range count {
			writer.Append(value.Value{Key: value.NewIntKey(int64(2*index + 1)), Valid: random.IntN(2) == 0})
		}
		list := NewList(writer.Finish())
		for number := range 2*count + 1 {
			for hint := -1; hint < count; hint++ {
				require.Equal(t, (number+1)/2-1, list.findFloor([]byte(value.NewIntKey(int64(number))), hint), "count %d, hint %d", count, hint)
			}
		}
	}
}
