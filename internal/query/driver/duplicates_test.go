package driver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALargeExchangeWithSmallResultsHasDuplicates(t *testing.T) {
	for _, testCase := range []struct {
		taskCount   int
		resultBytes float64
		expected    bool
	}{
		{1000, 1e6, true},
		{1000, 3e6, false},
		{minDuplicatedExchangeTasks, 1e6, true},
		{minDuplicatedExchangeTasks - 1, 1e6, false},
	} {
		whole := dataset{taskCount: testCase.taskCount, recordCount: uint64(testCase.taskCount) * 1e8}
		e := &execution{service: new(Service), request: &Request{RecordBytes: 100}, whole: whole}
		require.Equal(t, testCase.expected, e.allowsExchangeDuplicates([][]byte{{1}, {2}}, testCase.resultBytes), "%+v", testCase)
	}
}
