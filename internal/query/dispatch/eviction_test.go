package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheapQueryPassesSlowQueriesOfDifferentShapes(t *testing.T) {
	for _, slowUsers := range [][]string{{"a"}, {"b", "c"}} {
		runAdmission(t, func(t *testing.T, r *admissionRun) {
			const slowQueryCount, firstShape = 60, 100
			for index := range slowQueryCount {
				r.submitQueries(1, slowUsers[index%len(slowUsers)], queryCost{interactiveCost, firstShape + uint64(index)}, time.Hour)
			}
			time.Sleep(time.Minute) // Each query that has started is reclassified as heavy.
			require.Equal(t, min(len(slowUsers)*getUserShare(maxHeavyQueries), maxHeavyQueries), r.admission.countRunning())
			startMS := r.submitQueries(1, "a", interactiveQuery, time.Millisecond)
			r.queries.Wait()
			require.Equal(t, time.Minute.Milliseconds(), startMS[0])
		})
	}
}

func TestQueriesThatTurnOutHeavyStarveNoHeavyQuery(t *testing.T) {
	runAdmission(t, func(t *testing.T, r *admissionRun) {
		const slowQueryCount, firstShape = 24, 100
		for index := range uint64(slowQueryCount) {
			r.submitQueries(1, "a", queryCost{interactiveCost, firstShape + index}, time.Hour)
		}
		time.Sleep(time.Minute)
		ownMS, otherMS := r.submitQueries(2, "a", heavyQuery, time.Second), r.submitQueries(1, "b", heavyQuery, time.Second)
		r.queries.Wait()
		require.Equal(t, []int64{60_000, 61_000, 60_000}, append(ownMS, otherMS...))
	})
}
