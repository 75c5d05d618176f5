package replication

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
)

const (
	day = 24 * time.Hour
	// maxRotationDelay spreads the workers' daily seals over time.
	maxRotationDelay = 5 * time.Minute
)

// rotateDaily seals every extent soon after midnight UTC. That lets retention expire
// whole extents, and frees the writers of shards that are no longer written.
func (n *Node) rotateDaily(random *rand.Rand) {
	for {
		midnight := time.Now().Truncate(day).Add(day)
		if clock.Sleep(n.ctx, time.Until(midnight)+time.Duration(random.Int64N(int64(maxRotationDelay)))) != nil {
			return
		}
		for _, writer := range n.detachWriters() {
			writer.sealExtents()
		}
	}
}

// sealExtents waits for the queue of a detached writer, and ends its streams.
func (w *shardWriter) sealExtents() {
	w.running.Wait()
	for _, idleStream := range append(w.stripes, w.primaryStream) {
		idleStream.sealExtent()
	}
}

// detachWriters returns the current writers, which get no further batches.
func (n *Node) detachWriters() []*shardWriter {
	n.mu.Lock()
	defer n.mu.Unlock()
	writers := slices.SortedFunc(maps.Values(n.writers), compareWriters)
	clear(n.writers)
	return writers
}

func compareWriters(a, b *shardWriter) int {
	return cmp.Or(cmp.Compare(a.key.table, b.key.table), cmp.Compare(a.key.shard, b.key.shard), cmp.Compare(a.key.pastDay, b.key.pastDay))
}
