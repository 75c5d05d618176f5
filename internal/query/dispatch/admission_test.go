package dispatch

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

func TestAdmissionStartTimes(t *testing.T) {
	for name, test := range map[string]struct {
		duration        time.Duration
		expectedStartMS []int64
	}{
		"short queries run three at a time":      {100 * time.Millisecond, []int64{0, 0, 0, 100, 100, 100, 200, 200, 200}},
		"long queries admit others, up to eight": {time.Minute, []int64{0, 0, 0, 500, 500, 500, 1000, 1000, 60_000}},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				queries, arrivalTime, startMS := newAdmission(), time.Now(), make([]int64, len(test.expectedStartMS))
				var group sync.WaitGroup
				for index := range startMS {
					group.Go(func() {
						if release, err := queries.waitForStart(t.Context()); assert.NoError(t, err) {
							defer release()
							startMS[index] = time.Since(arrivalTime).Milliseconds()
							time.Sleep(test.duration)
						}
					})
				}
				group.Wait()
				slices.Sort(startMS)
				require.Equal(t, test.expectedStartMS, startMS)
			})
		})
	}
}
