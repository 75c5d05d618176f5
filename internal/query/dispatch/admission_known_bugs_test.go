package dispatch

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestCheapQueryPassesSlowQueriesOfDifferentShapes(t *testing.T) {
	runAdmission(t, func(t *testing.T, r *admissionRun) {
		const slowQueryCount, firstShape = 60, 100
		for index := range uint64(slowQueryCount) {
			r.submitQueries(1, "a", queryCost{interactiveCost, firstShape + index}, time.Hour)
		}
		time.Sleep(time.Minute) // Each query that has started is reclassified as heavy.
		startMS := r.submitQueries(1, "a", interactiveQuery, time.Millisecond)
		r.queries.Wait()
		var err error
		if startMS[0] >= time.Hour.Milliseconds() {
			err = fmt.Errorf("the cheap query waits until a heavy one ends, at %d ms", startMS[0])
		}
		knownbug.ExpectFailure(t, "waits until a heavy one ends", err)
	})
}
