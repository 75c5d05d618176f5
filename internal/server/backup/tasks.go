package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	// callsPerWorker lets one extent use the link while another is verified.
	callsPerWorker = 2
	roundDelay     = 500 * time.Millisecond
	// maxStall outlasts the reboot of a machine. It is how long tasks are retried while none succeeds.
	maxStall = 5 * time.Minute
	// maxDiskStall replaces maxStall while a disk or the location fails, which is usually a full disk or a missing permission.
	maxDiskStall = 15 * time.Second
	// minFailedRounds gives both copies of an extent a chance, even if one attempt takes longer than maxStall.
	minFailedRounds = 4
)

// taskSet is work of which each task is one call of a worker.
type taskSet struct {
	// isDone has one element per task.
	isDone []bool
	// planRound returns the tasks of each worker among pending. The error names a worker or copy to wait for, up to maxStall.
	// errcode.CatalogUnavailable ends the work, so that the client repeats its request on another coordinator. So does errCopiesMustMove, for a new attempt.
	planRound func(roundIndex int, pending []int) (map[rpc.Peer][]int, error)
	// runTask is called concurrently for different tasks.
	runTask func(ctx context.Context, worker rpc.Peer, task int) error
	// handleStall, if set, is called when no task has succeeded for maxDiskStall, and again after maxStall.
	// It reports whether it has changed the plan, which then gets minFailedRounds rounds.
	handleStall func(stall time.Duration) bool
}

// runTasks repeats the failed tasks in rounds until all have succeeded, one fails for good, or none has succeeded for too long.
func (m *Manager) runTasks(ctx context.Context, tasks taskSet) error {
	isDone, previousCount, progressTime := tasks.isDone, len(tasks.isDone), time.Now()
	var lastErr, lastPlanErr error
	progressRound, handledStall := 0, time.Duration(0)
	for roundIndex := 0; ; roundIndex++ {
		pending := listPendingTasks(isDone)
		if len(pending) == 0 {
			return nil
		}
		if len(pending) < previousCount {
			previousCount, progressTime, progressRound, handledStall = len(pending), time.Now(), roundIndex, 0
			m.logger.Warn("retrying copies of extents", "count", len(pending), "error", lastErr)
		}
		stall := time.Since(progressTime)
		isNewTimeout := handledStall < maxDiskStall && stall >= maxDiskStall || handledStall < maxStall && stall >= maxStall
		if tasks.handleStall != nil && isNewTimeout && roundIndex-progressRound >= minFailedRounds {
			if handledStall = stall; tasks.handleStall(stall) {
				progressRound = roundIndex
			}
		}
		if roundIndex > 0 {
			if err := waitForRetry(ctx, roundIndex-progressRound, stall, lastErr); err != nil {
				return err
			}
		}
		queues, planErr := tasks.planRound(roundIndex, pending)
		if errcode.Get(planErr) == errcode.CatalogUnavailable || errors.Is(planErr, errCopiesMustMove) {
			return planErr
		}
		round := &taskRound{Manager: m, taskSet: tasks}
		if err := round.runQueues(ctx, queues); err != nil {
			return err
		}
		if lastPlanErr != nil && planErr == nil { // A worker that has returned gets minFailedRounds rounds.
			progressRound = roundIndex
		}
		lastErr, lastPlanErr = cmp.Or(round.lastErr, planErr), planErr
		if planErr != nil && round.lastErr != nil { // Only the code of planErr selects the timeout.
			lastErr = fmt.Errorf("%w; %s", planErr, round.lastErr.Error())
		}
	}
}

func listPendingTasks(isDone []bool) []int {
	var pending []int
	for task := range isDone {
		if !isDone[task] {
			pending = append(pending, task)
		}
	}
	return pending
}

// waitForRetry gives up with errcode.ShardUnavailable, which a client does not retry.
func waitForRetry(ctx context.Context, failedRoundCount int, stall time.Duration, cause error) error {
	isDiskFailure := errcode.Get(cause) == errcode.DiskUnavailable || errcode.Get(cause) == errcode.TooLarge
	isOverdue := stall >= maxStall || stall >= maxDiskStall && isDiskFailure
	if isOverdue && failedRoundCount >= minFailedRounds {
		return errcode.New(errcode.ShardUnavailable, "no extent was copied for %v: %w", stall.Round(time.Second), cause)
	}
	return clock.Sleep(ctx, roundDelay)
}

// taskRound is one attempt of each pending task.
type taskRound struct {
	*Manager
	taskSet

	mu      sync.Mutex
	lastErr error
}

func (r *taskRound) runQueues(ctx context.Context, queues map[rpc.Peer][]int) error {
	group, ctx := panics.NewErrorGroupWithContext(ctx)
	for worker, tasks := range queues {
		queue := make(chan int, len(tasks))
		for _, task := range tasks {
			queue <- task
		}
		close(queue)
		for range callsPerWorker {
			group.Go(func() error { return r.runQueue(ctx, worker, queue) })
		}
	}
	return group.Wait()
}

// runQueue returns only an error that no retry can resolve.
func (r *taskRound) runQueue(ctx context.Context, worker rpc.Peer, queue <-chan int) error {
	for task := range queue {
		err := r.detector.RunWhileAlive(ctx, worker, func(ctx context.Context) error { return r.runTask(ctx, worker, task) })
		if r.isDone[task] = err == nil; err == nil {
			continue
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		err = fmt.Errorf("worker %s: %w", worker.Name, err)
		r.mu.Lock()
		r.lastErr = err
		r.mu.Unlock()
		switch errcode.Get(err) {
		case errcode.NotFound, errcode.Conflict, errcode.InvalidInput, errcode.Unsupported, errcode.Panicked:
			return err
		case errcode.Unreachable, errcode.DiskUnavailable:
			return nil // The worker's other tasks would fail too.
		}
	}
	return nil
}
