package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/panics"
)

const (
	// scrubSlotCount divides the scrub interval. Each file belongs to one slot.
	scrubSlotCount = 256
	// scrubBytesPerSecond is ten times what a production worker's disk needs for one pass a day.
	scrubBytesPerSecond = 64 << 20
	scrubRetryDelay     = time.Second
)

// runScrubber finds corruption that no query reads. A file's name decides at which time of the scrub
// interval it is verified. That spreads the reads evenly, and a restart continues the pass without any stored position.
func (s *Store) runScrubber(ctx context.Context) {
	slotDuration := max(1, s.config.Policy.ScrubInterval/scrubSlotCount)
	// The slots follow the monotonic clock, so that a step of the wall clock delays no file.
	startTime := time.Now()
	getSlot := func() int64 { return (startTime.UnixNano() + int64(time.Since(startTime))) / int64(slotDuration) }
	pace := func(readBytes int) error {
		s.counters.scrubbedBytes.Add(int64(readBytes))
		return clock.Sleep(ctx, time.Duration(readBytes)*time.Second/scrubBytesPerSecond)
	}
	for nextSlot := getSlot(); clock.Sleep(ctx, slotDuration) == nil; {
		// After a slow pass, or a pause of the process, several slots are due.
		endSlot := getSlot()
		isDue := func(id FileID) bool {
			return int64((xxh3.HashString(id.formatName())-uint64(nextSlot))%scrubSlotCount) < endSlot-nextSlot
		}
		for _, r := range s.listReplicas() {
			r.scrubUntilConclusive(ctx, isDue, pace)
		}
		nextSlot = endSlot
	}
}

// scrubUntilConclusive repeats scrubFiles while it fails for a reason that says nothing about the files, such as a lack of descriptors.
func (r *replica) scrubUntilConclusive(ctx context.Context, isSelected func(FileID) bool, pace func(readBytes int) error) {
	for r.scrubFiles(ctx, isSelected, pace) != nil && !r.isDamaged() {
		if clock.Sleep(ctx, scrubRetryDelay) != nil {
			return
		}
	}
}

// scrubFiles verifies the files of the copy that isSelected accepts, past all caches. It opens
// them by name, which also detects their removal. pace, if not nil, is called after each read, and may wait or return an error.
func (r *replica) scrubFiles(ctx context.Context, isSelected func(FileID) bool, pace func(readBytes int) error) (damage error) {
	for _, id := range r.listUsedFiles() {
		if !isSelected(id) {
			continue
		}
		err := r.scrubUsedFile(ctx, id, pace)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		damage = errors.Join(damage, err)
	}
	return damage
}

// scrubUsedFile verifies the file id, and reports a failure to the part or shared file that had that name when the reads began.
// A repair gives an intact file the name of a damaged one, so a successor is verified by reads of its own.
func (r *replica) scrubUsedFile(ctx context.Context, id FileID, pace func(readBytes int) error) error {
	p, shared := r.findDurablePart(id), r.findSharedFile(id)
	// A file that compaction has replaced meanwhile is not damaged. Its successor can have the same name, so it is tried twice.
	err := r.runUnlessReadsHang(ctx, func(ctx context.Context) error {
		if r.scrubFile(ctx, id, pace) == nil {
			return nil
		}
		return r.nameLock.runLocked(ctx, func() error { return r.scrubFile(ctx, id, nil) })
	})
	switch {
	case err == nil || ctx.Err() != nil || !slices.Contains(r.listUsedFiles(), id):
		return ctx.Err()
	case p != r.findDurablePart(id) || shared != r.findSharedFile(id):
		return r.scrubUsedFile(ctx, id, pace)
	case !isDamage(err):
		return err
	case shared != nil:
		shared.reportDamage(err)
		return err
	case p != nil:
		p.reportDamage(err)
	default:
		r.markDamagedIf(err, func() bool {
			return slices.ContainsFunc(r.records, func(record logRecord) bool { return r.getLogID(record.logStart) == id })
		})
	}
	return r.newDamageError(err)
}

func (r *replica) listUsedFiles() (files []FileID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.parts {
		if p.isDurable() {
			files = append(files, p.getID())
		}
	}
	for _, shared := range r.sharedFiles {
		files = append(files, shared.id)
	}
	for index, record := range r.records {
		if index == 0 || record.logStart != r.records[index-1].logStart {
			files = append(files, r.getLogID(record.logStart))
		}
	}
	return files
}

func (r *replica) scrubFile(ctx context.Context, id FileID, pace func(readBytes int) error) error {
	if id.isLog() {
		if file, err := r.store.config.FS.Open(r.store.getPath(id)); err == nil { // readRecords reports a failure.
			file.DropCache()
			file.Close()
		}
		records := panics.CallLocked(&r.mu, func() []logRecord {
			return slices.DeleteFunc(slices.Clone(r.records), func(record logRecord) bool { return record.logStart != id.Start })
		})
		_, err := r.readRecords(records, func([]byte) error { return ctx.Err() })
		return err
	}
	file, _, err := r.store.openSegmentFile(id)
	if err != nil {
		return err
	}
	defer file.Close()
	// The first call makes the reads reach the disk. The second returns their memory to the files that queries use.
	file.DropCache()
	defer file.DropCache()
	config := newPageFileConfig(id, file)
	config.DirectBuffers = r.store.config.Resources.DirectBuffers
	return verifyPageFile(config, id, pace)
}
