package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func TestWorkerIsAvoidedFromItsSecondDelayAndLongerAfterEachRepetition(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		var suspects suspectList
		roster, late := &snapshot.Roster{Workers: make([]snapshot.Worker, 3)}, []snapshot.WorkerID{1}
		for range 3 {
			suspects.add(late, 0)
			require.Empty(t, suspects.listAvoided(roster, 0), "delays that are far apart")
			time.Sleep(repetitionWindow)
		}
		suspects.add(late, 0)
		for _, duration := range []time.Duration{firstAvoidance, 4 * firstAvoidance, 16 * firstAvoidance} {
			suspects.add(late, 0)
			time.Sleep(duration - time.Millisecond)
			require.Equal(t, late, suspects.listAvoided(roster, 0))
			time.Sleep(time.Millisecond)
			require.Empty(t, suspects.listAvoided(roster, 0))
		}
	})
}
