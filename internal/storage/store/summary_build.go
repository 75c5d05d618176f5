package store

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

const (
	// summarySizeDivisor is the least ratio of a copy's size to that of its summary, for the check of free space.
	summarySizeDivisor = 8
	// summaryCacheBytes holds the pages that a build is reading.
	summaryCacheBytes = 4 << 20
)

// startSummaryLocked starts to build the summary of a sealed copy whose compaction has
// ended. It reports whether one is due, but must wait for DayFileDelay, a slot or disk space.
func (r *replica) startSummaryLocked(now time.Time, getFreeBytes func() int64) (isBlocked bool) {
	span, size := snapshot.Span{End: r.committedEnd}, partSize{}
	// A recovered copy is sealed soon after the worker is ready. Until then, its summary must count as pending work too.
	isDelayed := now.Before(r.store.dayFileStartTime)
	if !r.sealed && (!isDelayed || !r.readOnly) || r.damaged || r.isExclusive || len(r.tasks) > 0 || r.summary != nil && r.summary.Span == span {
		return false
	}
	for _, p := range r.parts {
		size = size.add(p.size)
	}
	minRows := r.store.config.Policy.SummaryRows
	if minRows == 0 || size.rowCount < minRows || len(listGaps(r.parts, span)) > 0 || getPartsEnd(r.parts) != span.End ||
		slices.ContainsFunc(r.parts, func(p *part) bool { return p.isOnHeap() || p.dictionary != nil }) || !r.store.fitsSummary(r.parts) {
		return false
	}
	if isDelayed || !r.store.hasIdleSlot(summaryTask) || size.byteCount/summarySizeDivisor > getFreeBytes() {
		return true
	}
	parts := r.parts
	retainParts(parts)
	r.maybeStartLocked(&task{kind: summaryTask, span: span, run: func(t *task) error {
		defer releaseParts(parts)
		return r.buildSummary(t, span, parts)
	}})
	return false
}

// estimateSummaryInputs returns the memory that the build of a summary needs for parts, however short its lists are.
func estimateSummaryInputs(parts []*part) (openedBytes, readerBytes int64) {
	for _, p := range parts {
		readerBytes = max(readerBytes, p.summaryReaderBytes)
	}
	return sumOpenedBytes(parts), readerBytes
}

// fitsSummary reports whether the page cache can lend what the build of a summary needs beyond its class. Segments that
// were merged with a larger budget can need more. Their copy then gets no summary, and queries read its segments.
func (s *Store) fitsSummary(parts []*part) bool {
	openedBytes, readerBytes := estimateSummaryInputs(parts)
	return openedBytes+readerBytes <= s.getMaxWorkspaceBytes(memory.Merge)
}

// reserveSummaryWorkspace also returns the summary.Options.MemoryBytes of the build.
func (s *Store) reserveSummaryWorkspace(ctx context.Context, parts []*part) (_ *workspace, buildBytes int64, _ error) {
	openedBytes, readerBytes := estimateSummaryInputs(parts)
	maxBytes, rowCount := s.config.Resources.Memory.GetMaxReservationBytes(memory.Merge), 0
	for _, p := range parts {
		rowCount += p.size.rowCount
	}
	maxBytes = max(maxBytes-summaryCacheBytes-openedBytes, maxBytes/2)
	buildBytes = min(summary.EstimateTableMemory(int64(rowCount))+readerBytes, maxBytes)
	space, err := s.reserveWorkspace(ctx, memory.Merge, summaryCacheBytes+openedBytes+readerBytes+summary.GetTableBytes(buildBytes, readerBytes))
	return space, buildBytes, err
}

func (r *replica) buildSummary(t *task, span snapshot.Span, parts []*part) error {
	space, buildBytes, err := r.store.reserveSummaryWorkspace(t.ctx, parts)
	if err != nil {
		return err
	}
	defer space.release()
	// The build reads single values, so it cannot bypass the cache. One of its own keeps its pages out of that of the queries.
	owner, segments := pagecache.New(summaryCacheBytes).NewOwner(), make([]*segment.Segment, len(parts))
	defer owner.Close()
	for index, p := range parts {
		config := newPageFileConfig(p.getID(), p.file)
		config.Source, config.Owner, config.OnError = readaheadFile{p.file}, owner, p.reportDamage
		reader, err := pagefile.Open(config, nil)
		if err != nil {
			return err
		}
		if segments[index], err = segment.Open(reader, nil); err != nil {
			return err
		}
	}
	options := r.store.config.Policy.Summary
	options.MemoryBytes = buildBytes
	return r.store.compute(t.ctx, t.job, space.byteCount, func(ctx context.Context) error {
		return r.writeSummary(ctx, span, func(writer *pagefile.Writer) error { return summary.Build(ctx, writer, segments, options) })
	})
}

// writeSummary replaces the summary file, and the one that queries get.
func (r *replica) writeSummary(ctx context.Context, span snapshot.Span, encode encoder) (err error) {
	id, fs := r.getSegmentID(span), r.store.config.FS
	staged, err := r.store.stageFileAs(ctx, r.getSummaryPath(), id, newPageFileWriter(id, encode))
	if err != nil {
		return err
	}
	var written *summaryFile
	cpu.Block(ctx, func() {
		if err = fs.Rename(staged, r.getSummaryPath()); err == nil {
			err = fs.SyncDirectory(r.store.config.Directory)
		}
		if err == nil {
			written, err = r.openSummaryFile(span.End)
		}
	})
	r.replaceSummary(written)
	return err
}
