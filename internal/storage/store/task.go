package store

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// retryDelay follows a failed task, such as a write to a full disk.
	retryDelay = 10 * time.Second
	// longTaskBytes is the memory of a task that takes milliseconds.
	longTaskBytes = 1 << 20
)

// taskKind is a kind of work. Each has its own limit on running tasks, so that none waits for another.
type taskKind int

const (
	// indexTask builds a part on the heap from log records, or opens a prebuilt one.
	indexTask taskKind = iota
	// heapMergeTask merges small parts on the heap.
	heapMergeTask
	// diskMergeTask writes one or more parts to a file.
	diskMergeTask
	// fetchTask waits for a merge of the other copy, and downloads its result.
	fetchTask
	// cleanupTask removes files.
	cleanupTask
	// dayTask gives a sealed copy its day file and slim segments.
	dayTask
	taskKindCount
)

func (k taskKind) changesFiles() bool { return k >= diskMergeTask }

// task is one goroutine's work on a replica. Nothing else changes the parts in its span while it runs.
type task struct {
	kind taskKind
	// The replica's mutex guards span, which a fetch sets late.
	span snapshot.Span
	run  func(*task) error

	job    *cpu.Job
	ctx    context.Context
	cancel context.CancelFunc
	// done is closed once err is set. A canceled task has no error.
	done chan struct{}
	err  error
}

// hasIdleSlot reports whether another background task of kind may start.
func (s *Store) hasIdleSlot(kind taskKind) bool {
	return s.taskCounts[kind].Load() < int64(s.config.Resources.CoreCount)
}

func (r *replica) countTasksLocked(kind taskKind) (taskCount int) {
	for _, t := range r.tasks {
		if t.kind == kind {
			taskCount++
		}
	}
	return taskCount
}

// maybeStartLocked starts t unless it is nil, and reports whether it did.
func (r *replica) maybeStartLocked(t *task) bool {
	if t == nil {
		return false
	}
	t.ctx, t.cancel = context.WithCancel(r.store.ctx)
	jobKind := cpu.Maintenance
	if t.kind == dayTask {
		jobKind = cpu.DayFileBuild
	}
	t.job, t.done = r.store.config.Resources.Cores.NewBackgroundJobOfKind(jobKind), make(chan struct{})
	r.tasks = append(r.tasks, t)
	r.store.taskCounts[t.kind].Add(1)
	panics.Go(panics.Exit, func() { r.finishTask(t, t.runGuarded()) })
	return true
}

// runGuarded turns a panic into an error. The data that caused it would still be there
// after a restart, and would end every process that holds a copy, again and again.
func (t *task) runGuarded() (err error) {
	defer panics.Recover(&err)
	return t.run(t)
}

func (r *replica) finishTask(t *task, err error) {
	if t.ctx.Err() == nil && err != nil {
		t.err = err
		r.store.config.Logger.Warn("compaction failed", "extent", r.extent, "error", err)
	}
	if t.kind == diskMergeTask {
		r.store.isPersistFailing.Store(t.err != nil)
	}
	t.cancel()
	panics.RunLocked(&r.mu, func() {
		r.tasks = slices.DeleteFunc(r.tasks, func(other *task) bool { return other == t })
		if t.err != nil {
			r.retryTime = time.Now().Add(retryDelay)
		}
	})
	r.store.taskCounts[t.kind].Add(-1)
	r.store.scheduleCompaction(r)
	close(t.done)
	r.store.progress.notifyAll()
}

// compute runs work on the cores that job is granted. memoryBytes is a measure of its size.
func (s *Store) compute(ctx context.Context, job *cpu.Job, memoryBytes int64, work func(context.Context) error) (err error) {
	if memoryBytes < longTaskBytes || s.config.RunLongTask == nil {
		return job.Run(ctx, work)
	}
	s.config.RunLongTask(func() { err = job.Run(ctx, work) })
	return err
}

// installPart puts built into the copy, in place of the parts that it covers. It takes over the reference to built.
func (r *replica) installPart(t *task, built *part) error {
	unused := []*part{built}
	var err error
	panics.RunLocked(&r.mu, func() {
		err = t.ctx.Err()
		// A file that has its name may have replaced another with the same span, so it is installed in any case. Whoever canceled the task waits for that.
		if err == nil || built.isDurable() {
			unused, t.span.Start = r.putPart(built), built.End
			r.dropUncommittedLocked()
			r.updateBacklogLocked()
		}
		r.hasUnusedFiles = r.hasUnusedFiles || built.isDurable()
	})
	releaseParts(unused)
	return err
}

// dropSource removes batches that t could not read from the copy, with drop, and reports the damage.
func (r *replica) dropSource(t *task, cause error, drop func()) error {
	if !isDamage(cause) {
		return cause
	}
	var wasDamaged bool
	if err := panics.CallLocked(&r.mu, func() error {
		if err := t.ctx.Err(); err != nil {
			return err
		}
		drop()
		// The flag is set in the same critical section, or a cleanup could take the source for unused.
		wasDamaged, r.damaged, r.readOnly = r.damaged, true, true
		r.updateBacklogLocked()
		return nil
	}); err != nil {
		return err
	}
	return r.announceDamage(cause, wasDamaged)
}
