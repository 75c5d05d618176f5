package rank

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
)

func TestMergeDownsamples(t *testing.T) {
	const requestStride, mergeLimit = 10, 100
	request := Request{Brackets: []BracketRequest{{Stride: requestStride}}, MergeLimit: mergeLimit}
	for name, testCase := range map[string]struct {
		request                         Request
		valueCount, expectedSampleCount int
	}{
		"below the limit":       {request, 500, 500 / requestStride},
		"to the limit":          {request, 2000, mergeLimit},
		"to the stride limit":   {request, 80_000, 80_000 / (maxStrideGrowth * requestStride)},
		"the first round":       {Request{SampleSize: 1000, MergeLimit: mergeLimit}, 80_000, mergeLimit},
		"a fetch is kept whole": {Request{Brackets: []BracketRequest{{Stride: 1}}, MergeLimit: mergeLimit}, 500, 500},
	} {
		t.Run(name, func(t *testing.T) {
			var source sortedSource
			for number := range int64(testCase.valueCount) {
				source.keys = append(source.keys, value.NewIntKey(number))
			}
			operator := Operator{Request: testCase.request}
			input := operator.Report(source, 1)
			output, err := operator.Merge([][]byte{input})
			require.NoError(t, err)
			before, after := decodeSection(t, &operator, input), decodeSection(t, &operator, output)
			require.Len(t, after.Samples, testCase.expectedSampleCount)
			require.Equal(t, len(after.Samples) < len(before.Samples), after.Variance > before.Variance)
		})
	}
}

func decodeSection(t *testing.T, operator *Operator, encoded []byte) Section {
	decoded, err := operator.merge([][]byte{encoded})
	require.NoError(t, err)
	return decoded.sections[0]
}
