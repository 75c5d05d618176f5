package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
)

// A scrub reads about 1 MiB of the checkpoint a second. The first starts a minute after the process.
const (
	scrubStepInterval = time.Second
	scrubStepChunks   = (1 << 20) / chunkBytes
	firstScrubDelay   = time.Minute
	scrubInterval     = time.Hour
)

// scrubCursor outlives a replica, so that a long scrub ends. Only runScrubber uses it.
type scrubCursor struct {
	startTime time.Time
	nextKey   []byte
}

// runScrubber finds old damage while the other members can repair it. The first read of a cold block would
// otherwise be a state copy, when another member has lost its disk. The store's failure stops the replica.
func (r *replica) runScrubber(ctx context.Context) {
	cursor := &r.node.scrubCursor
	for clock.Sleep(ctx, max(time.Until(cursor.startTime), scrubStepInterval)) == nil {
		if r.node.areOthersReplicating(ctx) && r.scrubChunks(cursor) != nil {
			return
		}
	}
}

// areOthersReplicating reports whether there are other members, and all take part in Raft, so that this one's directory may be discarded.
func (n *Node) areOthersReplicating(ctx context.Context) bool {
	others, err := probeMembers(ctx, n.config.Transport, n.getMembers(), n.config.Name)
	return err == nil && len(others) > 0 && !slices.ContainsFunc(others, func(other report) bool { return !other.HasCommitted })
}

// scrubChunks reads from its own snapshot, without the mutex.
func (r *replica) scrubChunks(cursor *scrubCursor) error {
	var current slot
	r.node.withLock(func() { current = r.storage.log.slot })
	state, err := current.openCheckpoint(r.storage.store)
	if err != nil {
		return err
	}
	defer state.Close()
	for range scrubStepChunks {
		pairs, err := readPairs(state, cursor.nextKey)
		if err != nil {
			return err
		}
		if len(pairs) == 0 {
			*cursor = scrubCursor{startTime: time.Now().Add(scrubInterval)}
			return nil
		}
		cursor.nextKey = slices.Concat(pairs[len(pairs)-1].Key, []byte{0})
	}
	return nil
}
