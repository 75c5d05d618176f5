package httpapi

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func TestWrittenJSONEqualsThatOfTheEncoder(t *testing.T) {
	texts := []string{"", "1.5", "a b", "<&>", `"rows":null`, `\`, "\n", "\x7f", "é", "\u2028", "\xff", strings.Repeat("x", 9000)}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		response := &client.QueryResponse{Columns: []client.Column{{Name: texts[random.IntN(len(texts))]}}, Rows: make([][]*string, random.IntN(60))}
		for index := range response.Rows {
			for range random.IntN(4) {
				response.Rows[index] = append(response.Rows[index], []*string{nil, &texts[1], &texts[random.IntN(len(texts))]}[random.IntN(3)])
			}
		}
		var expected, actual bytes.Buffer
		require.NoError(t, newEncoder(&expected).Encode(response))
		require.NoError(t, writeJSON(&actual, response))
		require.Equal(t, expected.String(), actual.String(), "seed %d", seed)
	}
}
