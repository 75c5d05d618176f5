package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func TestFailedCopyMovesToAnotherZoneThanTheOtherCopy(t *testing.T) {
	pairs := [][]snapshot.WorkerID{{0, 2}, {1, 3}, {2, 0}, {3, 1}}
	for _, zones := range [][]string{{"a", "a", "b", "b"}, {"a", "b", "b", "c"}, {"a", "a", "a", "a"}} {
		for failedTask := range 2 {
			job := &restoreJob{holders: make([]snapshot.WorkerID, 2)}
			job.chooseHolders(0, []int{0, 1}, pairs, zones)
			for roundIndex := 1; roundIndex <= len(pairs); roundIndex++ {
				job.chooseHolders(roundIndex, []int{failedTask}, pairs, zones)
				require.NotEqual(t, job.holders[0], job.holders[1])
				require.Equal(t, zones[0] == zones[3], zones[job.holders[0]] == zones[job.holders[1]], "zones %v, holders %v", zones, job.holders)
			}
		}
	}
}
