package rank

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
)

func TestMergeDownsamples(t *testing.T) {
	const probeStride, mergeLimit = 10, 100
	probe := Request{Probes: []Probe{{Stride: probeStride}}, MergeLimit: mergeLimit}
	for name, testCase := range map[string]struct {
		request                         Request
		valueCount, expectedSampleCount int
	}{
		"below the limit":       {probe, 500, 500 / probeStride},
		"to the limit":          {probe, 2000, mergeLimit},
		"to the stride limit":   {probe, 80_000, 80_000 / (maxStrideGrowth * probeStride)},
		"the first round":       {Request{SampleSize: 1000, MergeLimit: mergeLimit}, 80_000, mergeLimit},
		"a fetch is kept whole": {Request{Probes: []Probe{{Stride: 1}}, MergeLimit: mergeLimit}, 500, 500},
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
