package dispatch_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// coldStore needs 45 s from its first read to fill its cache, which exceeds the timeout of testCluster.run.
type coldStore struct {
	sharedStore
	firstRead sync.Once
	readyTime time.Time
}

func (s *coldStore) Acquire(ctx context.Context, ranges []snapshot.BatchRange) (segment.Lease, error) {
	s.firstRead.Do(func() { s.readyTime = time.Now().Add(45 * time.Second) })
	if err := clock.Sleep(ctx, time.Until(s.readyTime)); err != nil {
		return segment.Lease{}, err
	}
	return s.sharedStore.Acquire(ctx, ranges)
}

func TestColdSecondCopyAnswersWithinTheTimeout(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newFilledCluster(t, 12)
		c.manifest = &snapshot.Manifest{Extents: c.manifest.Extents[:2]} // Worker 2 has only a second copy.
		c.startWorkerWithStore(2, &coldStore{sharedStore: c.store})
		time.Sleep(time.Minute)
		c.network.Crash("w1")
		_, err := c.run(modeQuery)
		knownbug.ExpectFailure(t, "timeout", err)
		c.requireExact(modeQuery)
	})
}
