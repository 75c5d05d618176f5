package rowcodec

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
)

func drawRows(random *rand.Rand) (rows Rows) {
	columnCount := 1 + random.IntN(3)
	for range random.IntN(50) {
		row := make([]value.Value, columnCount)
		for index := range row {
			number := []int64{-1, 0, 1, 2, 1 << 55, math.MinInt64, math.MaxInt64}[random.IntN(7)]
			row[index] = []value.Value{
				{}, value.NewInt(number), value.New(value.NewInt128(number).Key()), value.New(value.Int128{High: number, Low: 1}.Key()),
				value.New(value.Key("\x80abcdefghijklmnopq"[random.IntN(2):][:random.IntN(18)])),
			}[random.IntN(5)]
		}
		rows = append(rows, row)
	}
	return rows
}

func requireRoundTrip(t *testing.T, rows Rows) {
	var decoded Rows
	require.NoError(t, wire.Unmarshal(wire.Marshal(rows), &decoded))
	require.Equal(t, rows, decoded)
}

func TestRowsRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		requireRoundTrip(t, drawRows(random))
	}
}

func FuzzUnmarshalBinary(f *testing.F) {
	encoded, _ := drawRows(rand.New(rand.NewPCG(1, 0))).MarshalBinary()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var rows Rows
		if rows.UnmarshalBinary(encoded) == nil && len(rows) > 0 && len(rows[0]) > 0 {
			requireRoundTrip(t, rows)
		}
	})
}
