package segment_test

import (
	"context"
	"io"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestTheMergeEstimateCoversTheOpenedInputsOfAWideTable(t *testing.T) {
	const columnCount, rowCount, inputCount = 500, 50, 16
	for _, valueType := range []value.Type{value.Bigint, value.Text} {
		random, rows := rand.New(rand.NewPCG(1, 0)), &batch.Batch{RowCount: rowCount}
		for index := range columnCount {
			vector := batch.Vector{Column: schema.ColumnID(index + 1), Type: valueType}
			for range rowCount {
				if number := random.Int64N(26); valueType == value.Text {
					vector.AppendText([]byte{byte('a' + number)})
				} else {
					vector.AppendNumber(number)
				}
			}
			rows.Vectors = append(rows.Vectors, vector)
		}
		data := segmenttest.Encode(t, func(output *pagefile.Writer) error {
			return segment.Build(t.Context(), output, []*batch.Batch{rows}, segment.Options{})
		})
		inputs := make([]segment.Slice, inputCount)
		retainedBytes := measurePeakHeap(t, func(probe context.Context, _ *pagefile.Writer) error {
			for index := range inputs {
				inputs[index] = segmenttest.Open(t, data).SliceAll()
			}
			// What a merge keeps per input and column only grows, so one measurement at its end finds the peak.
			output := pagefile.NewWriter(io.Discard, nil)
			defer runtime.KeepAlive(output)
			require.NoError(t, segment.Merge(t.Context(), output, inputs, segment.Options{}))
			return probe.Err()
		})
		estimatedBytes := segment.EstimateMergeMemory(inputs, segment.Options{})
		require.LessOrEqual(t, retainedBytes, estimatedBytes)
		require.Less(t, estimatedBytes, 2*retainedBytes, "a larger estimate would leave needlessly small segments")
	}
}
