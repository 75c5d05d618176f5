package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// A batch that is large enough to be a segment of its own is built once, by its writer, and
// is replicated and logged in that form. Queries read it from the log, so it leaves no backlog.
// Such a prebuilt batch is a page file with this header, whose ID tells it from other records:
//
//	"SSP" | version (1 byte) | row count (4) | random ID (8)
const (
	prebuiltMagic       = "SSP\x01"
	prebuiltHeaderBytes = 16
)

// payloadSummary is what the store must know of a logged batch without reading it.
type payloadSummary struct {
	// size.MemoryBytes is 0 for a prebuilt batch, which is never decoded.
	size batch.Size
	// prebuiltID is 0 unless the batch is prebuilt.
	prebuiltID uint64
}

func (s payloadSummary) isPrebuilt() bool { return s.prebuiltID != 0 }

func (s payloadSummary) encodePrebuiltHeader() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32([]byte(prebuiltMagic), uint32(s.size.RowCount)), s.prebuiltID)
}

// IsPrebuilt reports whether a result of EncodeBatch is a segment.
func IsPrebuilt(encoded []byte) bool {
	return len(encoded) >= prebuiltHeaderBytes && bytes.HasPrefix(encoded, []byte(prebuiltMagic))
}

// summarizePayload checks every byte of a result of EncodeBatch.
func summarizePayload(encoded []byte) (summary payloadSummary, err error) {
	if !IsPrebuilt(encoded) {
		summary.size, err = batch.Measure(encoded)
		return summary, err
	}
	summary.size.RowCount, summary.prebuiltID = int(binary.LittleEndian.Uint32(encoded[4:])), binary.LittleEndian.Uint64(encoded[8:])
	config := pagefile.Config{Name: "prebuilt batch", Source: bytes.NewReader(encoded), Size: int64(len(encoded)), Header: encoded[:prebuiltHeaderBytes]}
	reader, err := pagefile.Open(config, nil)
	if err == nil {
		err = reader.Verify(nil)
	}
	if err != nil {
		return payloadSummary{}, errcode.New(errcode.InvalidInput, "%w", err)
	}
	return summary, nil
}

// prebuilder admits the builds of a worker's writers.
type prebuilder struct {
	// memory is a part of the memory for indexing. The rest stays free for the builds that queries wait for.
	memory   *semaphore.Weighted
	maxBytes int64
	// activeCount includes the builds that wait for memory.
	activeCount atomic.Int64
}

func newPrebuilder(budget *memory.Budget) *prebuilder {
	maxBytes := budget.GetMaxReservationBytes(memory.Index) * 7 / 8
	return &prebuilder{memory: semaphore.NewWeighted(maxBytes), maxBytes: maxBytes}
}

// EncodeBatch returns the form in which a valid batch goes into a Group. plain is nil, or else the result of batch.Encode.
func (s *Store) EncodeBatch(ctx context.Context, records *batch.Batch, plain []byte) ([]byte, error) {
	switch {
	case s.config.Policy.shouldPrebuild(records):
		return s.prebuildBatch(ctx, records)
	case plain == nil:
		return batch.Encode(records), nil
	}
	return plain, nil
}

func (s *Store) prebuildBatch(ctx context.Context, records *batch.Batch) (encoded []byte, err error) {
	// Whole batches keep the cores busier than the columns of one, and need less memory per core.
	activeCount := int(s.prebuilder.activeCount.Add(1))
	defer s.prebuilder.activeCount.Add(-1)
	batches := []*batch.Batch{records}
	options := segment.Options{Parallelism: max(1, s.config.Resources.CoreCount/activeCount), IsStored: true, IsTransient: true}
	memoryBytes := segment.EstimateBuildMemory(batches, options)
	reservedBytes := min(memoryBytes, s.prebuilder.maxBytes)
	if err := s.prebuilder.memory.Acquire(ctx, reservedBytes); err != nil {
		return nil, err
	}
	defer s.prebuilder.memory.Release(reservedBytes)
	space, err := s.reserveWorkspace(ctx, memory.Index, reservedBytes)
	if err != nil {
		return nil, err
	}
	defer space.release()
	space.growTo(memoryBytes)
	header := payloadSummary{size: batch.Size{RowCount: records.RowCount}, prebuiltID: rand.Uint64() | 1}.encodePrebuiltHeader()
	// Only a backfill has such batches, and it yields to queries.
	err = s.compute(ctx, s.config.Resources.Cores.NewBackgroundJobOfKind(cpu.BulkWrite), memoryBytes, func(ctx context.Context) (err error) {
		encoded, err = pagefile.Encode(header, func(writer *pagefile.Writer) error { return segment.Build(ctx, writer, batches, options) })
		return err
	})
	return encoded, err
}

// loggedFile is a prebuilt batch within its log.
type loggedFile struct {
	vfs.Reader
	logID  FileID
	record logRecord
}

func (f loggedFile) GetSize() int64 { return int64(f.record.Size) }

func (f loggedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return io.NewSectionReader(f.Reader, f.record.Offset, f.GetSize()).ReadAt(buffer, offset)
}

func (f loggedFile) Prefetch(offset, size int64) { f.Reader.Prefetch(f.record.Offset+offset, size) }

// openPrebuilt gives a prebuilt batch its part, which is not durable: its record stays until a segment file has the batch.
func (r *replica) openPrebuilt(t *task, span snapshot.Span, record logRecord) error {
	opened, err := r.openLoggedPart(span, record)
	if err != nil {
		return r.dropSource(t, err, func() { r.deleteRecords(span) })
	}
	return r.installPart(t, opened)
}

func (r *replica) openLoggedPart(span snapshot.Span, record logRecord) (*part, error) {
	id := r.getLogID(record.logStart)
	log, err := r.store.config.FS.Open(r.store.getPath(id))
	if err != nil {
		return nil, err
	}
	return r.newPart(span, loggedFile{Reader: log, logID: id, record: record}, nil)
}
