package collective

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
)

// A duplicate is a task that another copy runs on an idle core, while the first attempt goes on. It delays no other work, so unlike
// a hedge it needs no budget and can start early. Nothing depends on it: its errors are ignored, and the hedges, retries and
// pings of the task proceed as if it did not exist. journal/duplicate-tasks.md has the alternatives and the measurements.

// DuplicateMode selects the tasks that get a duplicate.
type DuplicateMode uint8

// The modes.
const (
	// NoDuplicates suits workers that share their cores with each other, because a process cannot tell that those are idle.
	NoDuplicates DuplicateMode = iota
	// LateDuplicates repeats the tasks that are slower than half of their siblings, and those of workers that usually are.
	LateDuplicates
	// TiedDuplicates sends every task to two copies at once, so that each duplicate starts when its worker's own task ends.
	// It is not the default: in the replay of journal/duplicate-tasks.md it gains about 10% on tasks of 2 ms and little on longer ones,
	// for 1.8 times the messages and a third more CPU time.
	// Select it where round trips are long compared with tasks, and messages are cheap.
	TiedDuplicates
)

const (
	// A task is late after duplicateFactor times the time that half of its siblings took, plus duplicateSlack.
	duplicateFactor, duplicateSlack = 1.25, time.Millisecond
	// Longer rounds average the stalls out, and hold more memory. Their late tasks are left to hedges.
	maxDuplicatedHalfTime = 250 * time.Millisecond
	// With more than maxDuplicateConcurrency queries, few cores are idle, and the messages alone would cost throughput.
	maxDuplicateConcurrency = 2
	// A worker refuses duplicates while queries hold over 1/duplicateMemoryDivisor of what one query may reserve.
	duplicateMemoryDivisor = 4
	// canceledDuplicateTimeout is how long a canceled duplicate may wait for an idle core.
	canceledDuplicateTimeout = 250 * time.Millisecond
)

// hasIdleCapacity reports whether the round may have duplicates. A positive epoch follows a round that has failed, usually for lack of memory.
func (e *envelope) hasIdleCapacity() bool {
	return e.concurrency <= maxDuplicateConcurrency && !e.query.IsBackground && e.epoch == 0
}

// duplicateState is the part of childState that concerns its duplicate.
type duplicateState struct {
	// relativeSize is the child's record count relative to the median of its siblings, and at least 1. It is 0 if the child
	// can get no duplicate, or has been found late.
	relativeSize float64
	// cancel is nil unless the duplicate has started.
	cancel context.CancelFunc
}

// startFirstDuplicates prepares the children for getDuplicateDelay, and starts the duplicates that do not wait for it.
func (g *gathering) startFirstDuplicates(ctx context.Context) {
	if g.envelope.duplicateMode == NoDuplicates {
		return
	}
	recordCounts := make([]uint64, len(g.children))
	for index := range g.children {
		recordCounts[index] = g.children[index].list.coverage.recordCount
	}
	slices.Sort(recordCounts)
	medianCount := max(1, recordCounts[(len(recordCounts)-1)/2])
	g.forEachRunning(func(child *childState) {
		if !child.isLeaf() {
			return
		}
		child.duplicate.relativeSize = max(1, float64(child.list.coverage.recordCount)/float64(medianCount))
		if g.envelope.duplicateMode == TiedDuplicates || g.node.lateness.isUsuallyLate(child.attempts[0].calls[0].worker) {
			g.maybeStartDuplicate(ctx, child)
		}
		if child.duplicate.relativeSize > duplicateFactor {
			g.maybeDuplicateOnSlowWorkers(ctx, child)
		}
	})
}

// getLateAge returns the time from the first attempts at which child is late, or never.
func (g *gathering) getLateAge(child *childState) time.Duration {
	if child.duplicate.relativeSize == 0 || g.policy.halfTime == 0 {
		return never
	}
	expectedTime := child.duplicate.relativeSize * float64(g.policy.halfTime)
	if expectedTime > float64(maxDuplicatedHalfTime) {
		return never
	}
	return time.Duration(duplicateFactor*expectedTime) + duplicateSlack
}

// getDuplicateDelay returns the time, from the first attempts, of the next call of duplicateLateChildren.
func (g *gathering) getDuplicateDelay() time.Duration {
	delay := never
	if g.envelope.duplicateMode != NoDuplicates {
		g.forEachRunning(func(child *childState) { delay = min(delay, g.getLateAge(child)) })
	}
	return delay
}

func (g *gathering) duplicateLateChildren(ctx context.Context) {
	age := time.Since(g.startTime)
	g.forEachRunning(func(child *childState) {
		if g.getLateAge(child) <= age {
			child.duplicate.relativeSize = 0
			g.stats.lateWorkers = computeUnion(g.stats.lateWorkers, child.attempts[0].listPendingWorkers())
			g.maybeStartDuplicate(ctx, child)
		}
	})
}

// maybeStartDuplicate uses the first other copies that are not avoided, unless the child already has a duplicate or a second attempt.
func (g *gathering) maybeStartDuplicate(ctx context.Context, child *childState) {
	if !g.canDuplicate(child) {
		return
	}
	for attemptIndex := 1; attemptIndex < child.attemptCount; attemptIndex++ {
		if calls := child.listCalls(attemptIndex); !slices.ContainsFunc(calls, g.isAvoidedCall) {
			g.startDuplicate(ctx, child, calls)
			return
		}
	}
}

func (g *gathering) canDuplicate(child *childState) bool {
	// The root knows only the queries of one coordinator, but those of all reach this node.
	return child.duplicate.cancel == nil && len(child.attempts) == 1 && g.node.sessions.countUsed() <= maxDuplicateConcurrency
}

func (g *gathering) startDuplicate(ctx context.Context, child *childState, calls []call) {
	for index := range calls {
		calls[index].request.isDuplicate = true
	}
	ctx, child.duplicate.cancel = context.WithCancel(ctx)
	g.stats.DuplicateCount++
	g.startCalls(ctx, child, newAttempt(calls), 0)
}

// duplicateTable holds what the duplicates of one query use on one node. The zero duplicateTable is ready for use.
type duplicateTable struct {
	mu sync.Mutex
	// jobs has one element per task.
	jobs map[listID]*cpu.Job
	// memory stays empty. It is not a sibling of the session's, so that duplicates cannot make the query's own tasks too large.
	memory *memory.Reservation
}

var errNoMemoryForDuplicate = errcode.New(errcode.Overloaded, "the worker's queries hold too much memory for a duplicate task")

// promoteAfterCancellation promotes job canceledDuplicateTimeout after ctx has ended, unless stop is called first. Some passes of a scan
// ignore a cancellation, and would keep their memory for as long as other queries want every core.
func promoteAfterCancellation(ctx context.Context, job *cpu.Job) (stop func()) {
	running, finish := context.WithCancel(context.Background())
	stopWaiting := context.AfterFunc(ctx, func() {
		if clock.Sleep(running, canceledDuplicateTimeout) == nil {
			job.Promote()
		}
	})
	return func() {
		stopWaiting()
		finish()
	}
}

// acquireResources returns the job that serves request, and an empty reservation for it.
func (s *Session) acquireResources(request *request, config *Config) (*cpu.Job, *memory.Reservation, error) {
	if request.role != roleLeaf {
		return s.job, s.newReservation(), nil
	}
	t := &s.duplicates
	t.mu.Lock()
	defer t.mu.Unlock()
	job := t.jobs[request.list.id]
	if !request.isDuplicate {
		// This request may wait for the result or the scan of a duplicate, which must then no longer wait for an idle core.
		job.Promote()
		return s.job, s.newReservation(), nil
	}
	if config.Memory.GetReservedBytes(memory.Query) > config.Memory.GetMaxReservationBytes(memory.Query)/duplicateMemoryDivisor {
		return nil, nil, errNoMemoryForDuplicate
	}
	if t.jobs == nil {
		t.jobs, t.memory = map[listID]*cpu.Job{}, newQueryReservation(config.Memory)
	}
	if job == nil && config.Cores != nil {
		job = config.Cores.NewSpeculativeJob()
		job.Stopwatch = s.stopwatch
		t.jobs[request.list.id] = job
	}
	return job, t.memory.NewSibling("the query"), nil
}
