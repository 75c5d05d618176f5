package store

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// bulkBytesPerSecond separates a backfill from live traffic, which logs some hundred kilobytes per second.
const bulkBytesPerSecond = 2 << 20

// getMergeGoalLocked returns how eagerly the copy's parts merge now.
func (r *replica) getMergeGoalLocked(now time.Time) mergeGoal {
	isComplete, isRead := len(listGaps(r.parts, snapshot.Span{End: r.committedEnd})) == 0, r.isReadLocked(now)
	goal := mergeGoal{
		ratio: readRatio, isBulk: r.appendRate.getRate(now) > bulkBytesPerSecond,
		isHeapFull: r.store.heapBytes.Load() > r.store.getMaxHeapBytes()/2 && r.holdsMuchHeapLocked(),
	}
	switch {
	case !isComplete && r.readOnly: // The indexing of a recovered log delivers parts like a backfill.
		goal.ratio = bulkRatio
	case isComplete && r.sealed:
		goal.ratio = sealedRatio
	case isComplete && !r.isActiveLocked(now):
		goal.ratio = idleRatio
	case goal.isBulk && !isRead:
		goal.ratio = bulkRatio
	case goal.isBulk || !isRead:
		goal.ratio = unreadRatio
	}
	return goal
}

func (r *replica) isClaimedLocked(p *part) bool {
	return slices.ContainsFunc(r.tasks, func(t *task) bool { return overlaps(t.span, p.Span) })
}

// listMergeableRunsLocked returns the runs of adjacent parts that no task has claimed. Files are
// written only for committed batches, and those of a damaged copy stay as they are for its repair. Slim ones are final.
func (r *replica) listMergeableRunsLocked() (runs [][]*part) {
	for _, p := range r.parts {
		if r.isClaimedLocked(p) || p.End > r.committedEnd || p.dictionary != nil || r.damaged && !p.isOnHeap() {
			continue
		}
		if len(runs) == 0 || getPartsEnd(runs[len(runs)-1]) != p.Start {
			runs = append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], p)
	}
	return runs
}

// planMergeLocked returns the next merge, or nil. isBlocked means that there is one, which lacks a slot or disk space.
func (r *replica) planMergeLocked(now time.Time, freeBytes int64) (_ *task, isBlocked bool) {
	s := r.store
	goal := r.getMergeGoalLocked(now)
	for _, run := range r.listMergeableRunsLocked() {
		sizes := make([]partSize, len(run))
		for index, p := range run {
			sizes[index] = p.size
		}
		policy := s.config.Policy
		plan := policy.planMerge(sizes, goal)
		if plan.persist && sumSizes(sizes[plan.start:plan.end]).byteCount > freeBytes {
			policy.MergeBytes, isBlocked = int(freeBytes), true
			if plan = policy.planMerge(sizes, goal); sumSizes(sizes[plan.start:plan.end]).byteCount > freeBytes {
				s.isPersistFailing.Store(true)
				continue
			}
		}
		if plan == (mergePlan{}) {
			continue
		}
		kind := heapMergeTask
		if plan.persist {
			kind = diskMergeTask
		}
		switch inputs := run[plan.start:plan.end]; {
		case r.isExclusive:
		case plan.persist && r.expectsFetchLocked(inputs, goal):
			if r.countTasksLocked(fetchTask) == 0 {
				return r.newFetchTaskLocked(), isBlocked
			}
		case s.hasIdleSlot(kind):
			return r.newMergeTaskLocked(kind, inputs), isBlocked
		}
		isBlocked = true
	}
	return nil, isBlocked
}

// holdsMuchHeapLocked spares the copies whose parts are too small to be worth a file, unless the heap is full.
func (r *replica) holdsMuchHeapLocked() bool {
	var heapBytes int64
	for _, p := range r.parts {
		if p.isOnHeap() {
			heapBytes += p.size.byteCount
		}
	}
	maxBytes := r.store.getMaxHeapBytes()
	return heapBytes > maxBytes/8 || r.store.heapBytes.Load() > maxBytes && r.store.taskCounts[diskMergeTask].Load() == 0
}

func (r *replica) newMergeTaskLocked(kind taskKind, inputs []*part) *task {
	retainParts(inputs)
	span := snapshot.Span{Start: inputs[0].Start, End: getPartsEnd(inputs)}
	return &task{kind: kind, span: span, run: func(t *task) error {
		defer releaseParts(inputs)
		if len(inputs) > 1 || !inputs[0].isOnHeap() {
			return r.mergeParts(t, span, inputs)
		}
		return r.persistFile(t.ctx, t, span, func(output io.Writer) error {
			_, err := output.Write(inputs[0].file.(heapFile).data)
			return err
		})
	}}
}

// openMergeInputs returns slices that read past the cache. Each page is verified, so the output never gives a valid checksum to corrupt bytes.
func openMergeInputs(inputs []*part) ([]segment.Slice, error) {
	access, sources := pagecache.NewBypassAccess(), make([]segment.Slice, len(inputs))
	for index, input := range inputs {
		var err error
		if sources[index], err = input.getSlice(access, input.Span); err != nil {
			return nil, err
		}
	}
	return sources, nil
}

// planMergeMemory lowers options.Parallelism until the merge of inputs fits class, and returns its memory.
// It keeps no input open, because the merge may then wait for that memory.
func (s *Store) planMergeMemory(ctx context.Context, class memory.Class, inputs []*part, options *segment.Options) (int64, error) {
	space, err := s.reserveWorkspace(ctx, class, sumOpenedBytes(inputs))
	if err != nil {
		return 0, err
	}
	defer space.release()
	sources, err := openMergeInputs(inputs)
	if err != nil {
		return 0, err
	}
	// Merges are planned for one core, because a smaller segment would slow every later query.
	for options.Parallelism > 1 && segment.EstimateMergeMemory(sources, *options) > s.config.Resources.Memory.GetMaxReservationBytes(class) {
		options.Parallelism--
	}
	return segment.EstimateMergeMemory(sources, *options), nil
}

func (r *replica) mergeParts(t *task, span snapshot.Span, inputs []*part) error {
	class, options := memory.Merge, r.getSegmentOptions()
	if t.kind == heapMergeTask {
		class, options.IsStored = memory.Index, false
	}
	byteCount, err := r.store.planMergeMemory(t.ctx, class, inputs, &options)
	if err != nil {
		return err
	}
	space, err := r.store.reserveWorkspace(t.ctx, class, byteCount)
	if err != nil {
		return err
	}
	defer space.release()
	sources, err := openMergeInputs(inputs)
	if err != nil {
		return err
	}
	return r.store.compute(t.ctx, t.job, space.byteCount, func(ctx context.Context) error {
		encode := func(writer *pagefile.Writer) error { return segment.Merge(ctx, writer, sources, options) }
		if t.kind == diskMergeTask {
			return r.encodeToDisk(ctx, t, span, encode)
		}
		merged, err := r.encodeOnHeap(span, encode)
		if err != nil {
			return err
		}
		return r.installPart(t, merged)
	})
}
