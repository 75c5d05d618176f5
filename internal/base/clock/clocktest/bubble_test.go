package clocktest

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// With synctest.Test in place of RunInBubble, this test crashes the race detector.
func TestGoroutinesFireDueTimersConcurrently(t *testing.T) {
	const goroutineCount, timerCount = 16, 500
	threadLimit := runtime.GOMAXPROCS(0)
	RunInBubble(t, func(t *testing.T) {
		var firedCount atomic.Int64
		for range goroutineCount {
			go func() {
				for range timerCount {
					time.AfterFunc(0, func() { firedCount.Add(1) })
					<-time.After(0)
				}
			}()
		}
		synctest.Wait()
		assert.EqualValues(t, goroutineCount*timerCount, firedCount.Load())
	})
	assert.Equal(t, threadLimit, runtime.GOMAXPROCS(0))
}
