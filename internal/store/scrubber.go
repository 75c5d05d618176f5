package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/snapshot"
)

// runScrubber rereads every file periodically, so that decay is found without a
// query. The first verification after Open is the compactor's.
func (s *Store) runScrubber(ctx context.Context, random *rand.Rand) {
	interval := s.config.Policy.ScrubInterval
	for sleep(ctx, interval/2+time.Duration(random.Int64N(int64(interval)))) == nil {
		for _, r := range s.listReplicas() {
			_ = r.fileLock.runLocked(ctx, r.scrubFiles) // Damage is recorded in the replica.
		}
	}
}

// scrubFiles opens the files by name, which also detects their removal. The caller holds fileLock.
func (r *replica) scrubFiles() error {
	r.mutex.Lock()
	parts, logs := getDurableParts(r.parts), slices.Clone(r.logs)
	r.mutex.Unlock()
	var damage error
	for _, p := range parts {
		if err := r.verifySegmentFile(p.Span); err != nil {
			_, _ = p.reverify() // Queries can use the existing mapping if it is intact.
			damage = err
		} else if _, err := p.getSegment(); err != nil {
			damage = err
		}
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

func (r *replica) verifySegmentFile(span snapshot.Span) error {
	mapped, err := r.store.mapPart(r.getSegmentID(span))
	if err != nil {
		return err
	}
	defer releaseParts([]*part{mapped})
	_, err = mapped.getSegment()
	return err
}
