package operation

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/defects"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// DayFileStore gives access to the day files of a worker's sealed extents.
type DayFileStore interface {
	// AcquireDayFiles returns, for each range, the day file of its extent or nil. They are readable until release is called.
	AcquireDayFiles(ctx context.Context, ranges []snapshot.BatchRange) (files []*dayfile.File, release func())
}

// dayTask is a dayscan.Task with the files and the segments that it has opened.
type dayTask struct {
	dayscan.Task
	executor     *Executor
	scope        *Scope
	releaseFiles func()

	// mu guards inputs.
	mu     sync.Mutex
	inputs []*sharedInput
}

// openDayTask returns nil if no range has a day file, or if the scope is malformed, which the scan of the segments then reports.
func (s scanner) openDayTask(ctx context.Context, ranges []snapshot.BatchRange) *dayTask {
	e := s.executor
	if e.DayFiles == nil {
		return nil
	}
	files, release := e.DayFiles.AcquireDayFiles(ctx, ranges)
	if slices.ContainsFunc(files, func(file *dayfile.File) bool { return file != nil }) {
		if scope, err := e.scopes.decodeScope(s.encodedScope); err == nil {
			task := &dayTask{executor: e, scope: scope, releaseFiles: release}
			task.Task = dayscan.Task{
				Ranges: slices.Clone(ranges), Files: files, Filter: scope.Filter, Derived: scope.Derived, Segments: task,
				Hasher: e.Hasher, Parallelism: e.Parallelism, SizeShift: e.SizeShift, Observer: e.DayObserver,
				CacheMemory: memory.GetReservation(ctx).NewSibling("the query's tables between rounds"),
			}
			return task
		}
	}
	release()
	return nil
}

// OpenRows implements dayscan.Segments.
func (t *dayTask) OpenRows(ctx context.Context, rows dayscan.Rows) (scan.Input, error) {
	narrowed := *t.scope
	narrowed.Filter = rows.Filter
	shared, err := t.executor.openInput(ctx, &narrowed, rows.Ranges)
	if err != nil {
		return scan.Input{}, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.inputs = append(t.inputs, shared)
	input := shared.Input
	input.CacheMemory = t.CacheMemory
	return input, nil
}

// CountRecords implements dayscan.Segments.
func (t *dayTask) CountRecords(ctx context.Context, ranges []snapshot.BatchRange) (uint64, error) {
	if len(ranges) == 0 {
		return 0, nil
	}
	lease, err := t.executor.Store.Acquire(ctx, ranges)
	if err != nil {
		return 0, err
	}
	defer lease.Release()
	return lease.CountRecords(), nil
}

// EstimateRows implements dayscan.Segments.
func (t *dayTask) EstimateRows(ctx context.Context, ranges []snapshot.BatchRange, conjuncts []plan.Predicate) (total rowfilter.RowEstimate, _ error) {
	lease, err := t.executor.Store.Acquire(ctx, ranges)
	if err != nil {
		return total, err
	}
	defer lease.Release()
	visible, err := rowfilter.HideLostColumns(ctx, lease.Slices, t.scope.listAllColumns())
	if err != nil {
		return total, err
	}
	estimates := make([]rowfilter.RowEstimate, len(visible))
	err = cpu.ForEach(ctx, len(visible), t.Parallelism, func(index int) (err error) {
		defer segment.RecoverReadError(&err)
		estimates[index] = rowfilter.EstimateRows(ctx, visible[index], conjuncts)
		return nil
	})
	for _, estimate := range estimates {
		total.ScannedCount += estimate.ScannedCount
		total.MatchedCount += estimate.MatchedCount
	}
	return total, err
}

func (t *dayTask) release() {
	for _, shared := range t.inputs {
		shared.release()
	}
	t.CacheMemory.Release()
	t.releaseFiles()
}

// dayScan is what the rounds of one search share of a task's day files.
type dayScan[S any] struct {
	source      S
	recordCount uint64

	// mu guards the rest. release is nil once the source is closed, or if it has not started.
	mu         sync.Mutex
	release    func()
	roundCount int
	// isAbandoned sends all further rounds to the segments.
	isAbandoned bool
}

// maybeStartRound returns false if the scan is abandoned. Otherwise source is valid until finishRound.
func (s *dayScan[S]) maybeStartRound() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isAbandoned {
		s.roundCount++
	}
	return !s.isAbandoned
}

// finishRound closes an abandoned source after its last round, so that the segments get its memory.
func (s *dayScan[S]) finishRound(hasFailed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.roundCount--
	s.isAbandoned = s.isAbandoned || hasFailed
	if s.isAbandoned && s.roundCount == 0 {
		s.closeLocked()
	}
}

func (s *dayScan[S]) closeSource() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeLocked()
}

func (s *dayScan[S]) closeLocked() {
	if release := s.release; release != nil {
		s.release = nil
		release()
	}
}

// dayRound describes a round on day files. The session keeps the result of start, so that the rounds of a search share it.
type dayRound[S interface{ Close() }] struct {
	// start also returns the number of the task's records.
	start func(*dayscan.Task, *Scope) (S, uint64, error)
	// report may raise a failure with segment.RaiseReadError.
	report func(source S, recordCount uint64) ([]byte, error)
}

// maybeRun returns false if the caller has to run the round on the segments alone: no day file covers it, or one has failed, as after
// a damaged page. A round is a pure function of the records, so the rounds of one search may be answered either way.
func (r dayRound[S]) maybeRun(
	ctx context.Context, s scanner, session *collective.Session, ranges []snapshot.BatchRange,
) (report []byte, recordCount uint64, isAnswered bool) {
	task := s.openDayTask(ctx, ranges)
	if task == nil {
		return nil, 0, false
	}
	isTaskKept := false
	defer func() {
		if !isTaskKept {
			task.release()
		}
	}()
	var failure error
	shared, unpin, err := collective.Load(ctx, session, "days"+newCacheKey(s.kind, s.encodedScope, ranges), func() (*dayScan[S], func(), error) {
		started := new(dayScan[S])
		if started.source, started.recordCount, failure = r.start(&task.Task, task.scope); failure != nil {
			started.isAbandoned = true
			return started, nil, ctx.Err()
		}
		isTaskKept = true
		started.release = func() { started.source.Close(); task.release() }
		return started, started.closeSource, nil
	})
	defer unpin()
	if err != nil || failure == nil && !shared.maybeStartRound() {
		return nil, 0, false
	}
	if failure == nil {
		defer func() { shared.finishRound(failure != nil && ctx.Err() == nil) }()
		report, failure = r.runReport(shared)
	}
	if ctx.Err() != nil {
		return nil, 0, false
	}
	s.executor.observeDayRound(failure)
	return report, shared.recordCount, failure == nil
}

// observeDayRound takes the outcome of a round on day files that was not canceled. The segments answer after any
// failure, which would hide a day file that contradicts itself. So one that has no known cause is reported as a defect.
func (e *Executor) observeDayRound(failure error) {
	if e.DayObserver != nil {
		e.DayObserver.ObserveRound(failure)
	}
	_, isReadError := errors.AsType[*pagefile.ReadError](failure)
	if errcode.Get(failure) == errcode.Internal && !isReadError && !errors.Is(failure, dayscan.ErrUnused) {
		defects.Report("a round on day files has failed, and the segments answer it", "error", failure)
	}
}

func (r dayRound[S]) runReport(shared *dayScan[S]) (_ []byte, err error) {
	defer segment.RecoverReadError(&err)
	return r.report(shared.source, shared.recordCount)
}
