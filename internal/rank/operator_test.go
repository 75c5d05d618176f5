package rank

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/value"
)

func TestMergeLimitsStrideGrowth(t *testing.T) {
	const probeStride, mergeLimit = 10, 100
	operator := Operator{Request: Request{Probes: []Probe{{Stride: probeStride}}, MergeLimit: mergeLimit}}
	for valueCount, expectedSampleCount := range map[int]int{
		500:    500 / probeStride,
		2000:   mergeLimit,
		80_000: 80_000 / (maxStrideGrowth * probeStride),
	} {
		var source sortedSource
		for number := range int64(valueCount) {
			source.keys = append(source.keys, value.NewIntKey(number))
		}
		encoded, err := operator.Merge([][]byte{operator.Report(source, 1)})
		require.NoError(t, err)
		merged, err := operator.merge([][]byte{encoded})
		require.NoError(t, err)
		require.Len(t, merged.sections[0].samples, expectedSampleCount, "valueCount %d", valueCount)
	}
}
