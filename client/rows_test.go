package client

import (
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawResponse(random *rand.Rand) *QueryResponse {
	texts := []string{"", "null", `],"rows":[[`, `\`, `"`, "é\n\x00\u2028", "1.5", "<a>"}
	response := &QueryResponse{Snapshot: "7", Columns: []Column{{Name: texts[random.IntN(len(texts))]}}, Rows: make([][]*string, random.IntN(1<<random.IntN(11)))}
	for index := range response.Rows {
		response.Rows[index] = make([]*string, random.IntN(6))
		for column := range response.Rows[index] {
			if random.IntN(4) > 0 {
				response.Rows[index][column] = &texts[random.IntN(len(texts))]
			}
		}
	}
	return response
}

func TestDecodeQueryResponseEqualsUnmarshal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 100 {
		response := drawResponse(random)
		compact, err := json.Marshal(response)
		require.NoError(t, err)
		indented, err := json.MarshalIndent(response, "", " ")
		require.NoError(t, err)
		for _, body := range [][]byte{compact, indented, compact[:random.IntN(len(compact))]} {
			var expected, actual QueryResponse
			expectedErr, err := json.Unmarshal(body, &expected), decodeQueryResponse(body, &actual)
			if require.Equal(t, expectedErr == nil, err == nil, "%s", body); err == nil {
				require.Equal(t, expected, actual)
			}
		}
	}
}
