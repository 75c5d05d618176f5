package store

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/wal"
)

// firstRecordOffset is the offset of the first batch in a log file.
const firstRecordOffset = wal.RecordOverhead + headerBytes

// logRecord locates one batch. The bytes stay in the file, so that a backlog costs no heap.
type logRecord struct {
	logStart               snapshot.Sequence
	offset, size, rowCount int
	appendTime             time.Time
}

// Group is consecutive batches of one extent, each as batch.Encode returns it.
type Group struct {
	Extent  snapshot.ExtentID `cbor:"1,keyasint"`
	Start   snapshot.Sequence `cbor:"2,keyasint"`
	Batches [][]byte          `cbor:"3,keyasint"`
}

// Append makes group durable. The group must start at the end of the copy; a
// repeated group succeeds without effect. A writer sends a group only after the
// previous one is committed, so Append implies Commit(group.Extent, group.Start).
// After errcode.DiskUnavailable the copy refuses all appends.
func (s *Store) Append(ctx context.Context, group *Group) error {
	records := make([]logRecord, len(group.Batches))
	for index, encoded := range group.Batches {
		rowCount, err := batch.CountRows(encoded)
		if err != nil {
			return err
		}
		records[index] = logRecord{size: wal.RecordOverhead + len(encoded), rowCount: rowCount}
	}
	r := s.findReplica(group.Extent)
	if group.Start == 0 {
		r = s.findOrAddReplica(group.Extent)
	}
	if r == nil {
		return errcode.New(errcode.Conflict, "append at batch %d of extent %d, of which this worker has no copy", group.Start, group.Extent)
	}
	if err := r.throttleAppend(ctx); err != nil {
		return err
	}
	defer s.scheduleCompaction(r)
	return r.logLock.runLocked(ctx, func() error { return r.appendGroup(group, records) })
}

// throttleAppend slows a writer that outruns compaction.
func (r *replica) throttleAppend(ctx context.Context) error {
	const throttleDelay, backlogBuildCount = 250 * time.Millisecond, 8
	r.mu.Lock()
	rowCount := countRows(r.tail)
	r.mu.Unlock()
	if rowCount < backlogBuildCount*r.store.config.Policy.BuildRows {
		return nil
	}
	return clock.Sleep(ctx, throttleDelay)
}

func countRows(records []logRecord) int {
	rowCount := 0
	for index := range records {
		rowCount += records[index].rowCount
	}
	return rowCount
}

// appendGroup requires logLock.
func (r *replica) appendGroup(group *Group, records []logRecord) error {
	groupEnd := group.Start + snapshot.Sequence(len(records))
	r.mu.Lock()
	end, readOnly := r.getEndLocked(), r.readOnly
	r.mu.Unlock()
	switch {
	case readOnly:
		return errcode.New(errcode.Conflict, "copy of extent %d is read-only", r.extent)
	case groupEnd <= end:
		return nil
	case group.Start != end:
		return errcode.New(errcode.Conflict, "append at batch %d of extent %d, whose copy ends at batch %d", group.Start, r.extent, end)
	}
	if err := r.writeLog(group); err != nil {
		r.closeLog()
		r.mu.Lock()
		r.readOnly = true
		r.mu.Unlock()
		return r.store.recordDiskFailure(err)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	log := &r.logs[len(r.logs)-1]
	log.End, r.lastAppend, r.committedEnd = groupEnd, time.Now(), max(r.committedEnd, group.Start)
	for _, record := range records {
		record.logStart, record.offset, record.appendTime = log.Start, r.logBytes, r.lastAppend
		r.logBytes += record.size
		r.tail = append(r.tail, record)
	}
	return nil
}

// writeLog requires logLock.
func (r *replica) writeLog(group *Group) error {
	if r.logWriter != nil {
		return r.logWriter.Append(group.Batches)
	}
	r.mu.Lock()
	r.logs = append(r.logs, snapshot.Span{Start: group.Start, End: group.Start})
	r.mu.Unlock()
	id := r.getLogID(group.Start)
	var err error
	if r.logWriter, err = wal.Create(r.store.config.FS, r.store.getPath(id)); err != nil {
		return err
	}
	r.logBytes = firstRecordOffset
	return r.logWriter.Append(slices.Concat([][]byte{encodeHeader(id)}, group.Batches))
}

// closeLog makes the next append start a new file. It requires logLock.
func (r *replica) closeLog() {
	if r.logWriter != nil {
		_ = r.logWriter.Close() // Everything that was acknowledged has been synced.
		r.logWriter = nil
	}
}

// trimLogs removes the files that durable parts have made redundant. An active extent
// keeps its current log up to LogBytes, because creating a file delays an append.
// The caller holds fileLock.
func (r *replica) trimLogs(ctx context.Context, isActive bool) error {
	err := r.logLock.runLocked(ctx, func() error {
		if !isActive || r.logBytes >= r.store.config.Policy.LogBytes {
			r.closeLog()
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		durableEnd := getPartsEnd(getDurableParts(r.parts))
		if r.sealed && durableEnd == r.committedEnd {
			r.logs, r.tail = nil, nil // The rest will never be committed.
		}
		for len(r.logs) > 0 && r.logs[0].End <= durableEnd && (len(r.logs) > 1 || r.logWriter == nil) {
			r.logs = r.logs[1:]
		}
		return nil
	})
	if err != nil {
		return err
	}
	return r.removeUnusedFiles()
}
