package collective

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

func TestSharedBuildEndsOnlyWithItsLastCaller(t *testing.T) {
	const buildTime = time.Minute
	for name, secondTimeout := range map[string]time.Duration{"second caller stays": time.Hour, "both leave": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				var cache valueCache
				buildCount, startTime, errs := 0, time.Now(), make(chan error)
				for _, timeout := range []time.Duration{time.Second, secondTimeout} {
					go func() {
						ctx, cancel := context.WithTimeout(t.Context(), timeout)
						defer cancel()
						_, unpin, err := loadSharedValue(ctx, &cache, "key", false, func(ctx context.Context) (int, func(), error) {
							buildCount++
							return 1, nil, clock.Sleep(ctx, buildTime)
						})
						unpin()
						errs <- err
					}()
					synctest.Wait()
				}
				for range 2 {
					require.Equal(t, secondTimeout < buildTime, <-errs != nil)
				}
				require.Equal(t, 1, buildCount)
				require.Equal(t, min(secondTimeout, buildTime), time.Since(startTime))
			})
		})
	}
}
