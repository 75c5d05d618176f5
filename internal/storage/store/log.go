package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/wal"
)

// Group is consecutive batches of one extent, each as EncodeBatch returns it.
type Group struct {
	Extent  snapshot.ExtentID `cbor:"1,keyasint"`
	Start   snapshot.Sequence `cbor:"2,keyasint"`
	Batches [][]byte          `cbor:"3,keyasint"`
	Token   snapshot.Token    `cbor:"5,keyasint,omitempty"`
}

// Append makes group durable. The group must start at the end of the copy; a
// repeated group succeeds without effect. A writer sends a group only after the
// previous one is committed, so Append implies Commit(group.Extent, group.Start).
// After errcode.DiskUnavailable the copy refuses all appends. After errcode.Overloaded the group may be sent again.
func (s *Store) Append(ctx context.Context, group *Group) error {
	summaries, encodedBytes := make([]payloadSummary, len(group.Batches)), 0
	for index, encoded := range group.Batches {
		var err error
		if summaries[index], err = summarizePayload(encoded); err != nil {
			return err
		}
		encodedBytes += len(encoded)
	}
	identity := snapshot.ExtentIdentity{Extent: group.Extent, Token: group.Token}
	if group.Start == 0 {
		s.findOrAddReplica(identity)
	}
	r, err := s.findCopy(identity)
	if err != nil {
		return errcode.New(errcode.Conflict, "append at batch %d: %s", group.Start, err)
	}
	err = r.logLock.runLocked(ctx, func() error { return r.appendGroup(group, summaries) })
	s.scheduleCompaction(r)
	if err != nil {
		return err
	}
	s.counters.logBytes.Add(int64(encodedBytes))
	r.throttleAppend(ctx, encodedBytes)
	return nil
}

// appendGroup requires logLock.
func (r *replica) appendGroup(group *Group, summaries []payloadSummary) error {
	groupEnd := group.Start + snapshot.Sequence(len(summaries))
	r.mu.Lock()
	end, readOnly := r.end, r.readOnly
	r.mu.Unlock()
	switch {
	case readOnly:
		return errcode.New(errcode.Conflict, "copy of extent %d is read-only", r.extent)
	case groupEnd <= end:
		return nil
	case group.Start != end:
		return errcode.New(errcode.Conflict, "append at batch %d of extent %d, whose copy ends at batch %d", group.Start, r.extent, end)
	}
	if err := r.store.checkBacklog(summaries); err != nil {
		return err
	}
	written, err := r.writeLog(group)
	if err != nil {
		r.closeLog()
		r.mu.Lock()
		r.readOnly = true
		r.mu.Unlock()
		return r.store.recordDiskFailure(err)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.updatePrebuiltIntervalLocked(slices.ContainsFunc(summaries, payloadSummary.isPrebuilt))
	r.end, r.lastAppend, r.committedEnd = groupEnd, time.Now(), max(r.committedEnd, group.Start)
	for index, record := range written {
		r.records = append(r.records, logRecord{Record: record, logStart: r.activeLog, payloadSummary: summaries[index], appendTime: r.lastAppend})
		r.appendRate.add(r.lastAppend, int(record.Size))
	}
	r.dropUncommittedLocked() // The extent may have been sealed during the write.
	r.updateBacklogLocked()
	return nil
}

// GetLogWriteTimes returns for how long the running write to the log of extent has waited for
// the disk, and how long the last finished one took. Each is 0 if there is no such write.
func (s *Store) GetLogWriteTimes(extent snapshot.ExtentID) (running, finished time.Duration) {
	r := s.findReplica(extent)
	if r == nil {
		return 0, 0
	}
	if startTime := r.logWriteStart.Load(); startTime != nil {
		running = time.Since(*startTime)
	}
	return running, time.Duration(r.logWriteNanoseconds.Load())
}

// writeLog requires logLock.
func (r *replica) writeLog(group *Group) (_ []wal.Record, err error) {
	r.logWriteStart.Store(new(time.Now()))
	defer func() { r.logWriteNanoseconds.Store(int64(time.Since(*r.logWriteStart.Swap(nil)))) }()
	if r.logWriter != nil && r.logWriter.GetSize() >= int64(r.store.config.Policy.LogBytes) {
		r.closeLog()
	}
	if r.logWriter == nil {
		r.mu.Lock()
		r.activeLog, r.hasActiveLog = group.Start, true
		r.mu.Unlock()
		id := r.getLogID(group.Start)
		if r.logWriter, err = wal.Create(r.store.logFiles, r.store.getPath(id), encodeHeader(id, formatVersion)); err != nil {
			return nil, err
		}
	}
	return r.logWriter.Append(uint32(group.Start), group.Batches)
}

// closeLog makes the next append start a new file. It requires logLock.
func (r *replica) closeLog() {
	if r.logWriter != nil {
		_ = r.logWriter.Close() // Everything that was acknowledged has been synced.
		r.logWriter = nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hasActiveLog, r.hasUnusedFiles = false, r.hasUnusedFiles || r.hasActiveLog
}

// readRecords calls consume with each verified payload, and stops at the first error. It returns the number that were consumed.
func (r *replica) readRecords(records []logRecord, consume func(encoded []byte) error) (readCount int, err error) {
	for err == nil && readCount < len(records) {
		var logCount int
		logCount, err = r.readFromFirstLog(records[readCount:], consume)
		readCount += logCount
	}
	return readCount, err
}

func (r *replica) readFromFirstLog(records []logRecord, consume func(encoded []byte) error) (readCount int, err error) {
	id := r.getLogID(records[0].logStart)
	file, err := r.store.config.FS.Open(r.store.getPath(id))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	for ; readCount < len(records) && records[readCount].logStart == id.Start; readCount++ {
		encoded, err := wal.ReadPayload(file, records[readCount].Record)
		if err == nil {
			err = consume(encoded)
		}
		if err != nil {
			return readCount, fmt.Errorf("%s at offset %d: %w", id.formatName(), records[readCount].Offset, err)
		}
	}
	return readCount, nil
}
