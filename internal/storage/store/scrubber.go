package store

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
)

// runScrubber verifies the recovered replicas, newest first, so that queries rarely
// have to. It then rereads every file periodically, so that corruption is found without a query.
func (s *Store) runScrubber(ctx context.Context, recovered []*replica, random *rand.Rand) {
	for _, r := range slices.Backward(recovered) {
		if ctx.Err() == nil {
			r.verifyParts()
		}
		s.unverifiedCount.Add(-1)
	}
	interval := s.config.Policy.ScrubInterval
	for clock.Sleep(ctx, interval/2+time.Duration(random.Int64N(int64(interval)))) == nil {
		for _, r := range s.listReplicas() {
			_ = r.fileLock.runLocked(ctx, r.scrubFiles) // Damage is recorded in the replica.
		}
	}
}

func (r *replica) verifyParts() {
	parts := r.retainAllParts()
	defer releaseParts(parts)
	for _, p := range parts {
		if _, err := p.getSegment(); err != nil {
			_ = r.markDamaged(err)
		}
	}
}

// scrubFiles opens the files by name, which also detects their removal. The caller holds fileLock.
func (r *replica) scrubFiles() error {
	r.mu.Lock()
	parts, logs := getDurableParts(r.parts), slices.Clone(r.logs)
	r.mu.Unlock()
	var damage error
	for _, p := range parts {
		err := r.store.verifyFile(r.getSegmentID(p.Span))
		if err == nil {
			_, err = p.getSegment()
		} else {
			_, _ = p.reverify() // Queries can use the existing mapping if it is intact.
		}
		damage = cmp.Or(damage, err)
	}
	for _, log := range logs {
		records, _ := r.store.scanLog(r.getLogID(log.Start)) // An unreadable log has no records.
		if len(records) < int(log.End-log.Start) {
			damage = fmt.Errorf("log of batches [%d, %d) has %d valid records", log.Start, log.End, len(records))
		}
	}
	if damage != nil {
		return r.markDamaged(damage)
	}
	return nil
}
