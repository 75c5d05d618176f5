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

func TestReportsCountByTheirShareOfTheAnswers(t *testing.T) {
	for _, test := range []struct {
		answersPerReport    int
		expectedMaxDuration time.Duration
	}{{1, maxAvoidance}, {maxAnswersPerReport, maxAvoidance}, {maxAnswersPerReport + 1, 0}, {300, 0}} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			var suspects suspectList
			var maxDuration time.Duration
			roster, excludedCount := &snapshot.Roster{Workers: make([]snapshot.Worker, 3)}, 0
			const answerCount = 3000
			for index := range answerCount {
				var reported []snapshot.WorkerID
				if index%test.answersPerReport == 0 && len(suspects.listAvoided(roster, 0)) == 0 {
					reported = []snapshot.WorkerID{1}
				}
				suspects.recordAnswer(reported)
				maxDuration = max(maxDuration, suspects.suspects[1].duration)
				excludedCount += len(suspects.listAvoided(roster, driverExclusion))
				time.Sleep(10 * time.Millisecond)
			}
			require.Equal(t, test.expectedMaxDuration, maxDuration, "answersPerReport=%d", test.answersPerReport)
			if test.expectedMaxDuration == 0 {
				require.LessOrEqual(t, excludedCount, (answerCount/test.answersPerReport+1)*(maxAnswersPerReport+1))
			}
		})
	}
}

func TestAvoidedWorkerDrivesAgainAfterEnoughAnswers(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		var suspects suspectList
		roster, late := &snapshot.Roster{Workers: make([]snapshot.Worker, 3)}, []snapshot.WorkerID{1}
		suspects.add(late, driverAvoidance)
		for _, delay := range []time.Duration{0, driverAvoidance} { // The answers during the avoidance have not used the worker.
			time.Sleep(delay)
			for range recoveryAnswerCount {
				require.Equal(t, late, suspects.listAvoided(roster, driverExclusion))
				suspects.recordAnswer(nil)
			}
		}
		require.Empty(t, suspects.listAvoided(roster, driverExclusion))
	})
}
