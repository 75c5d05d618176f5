package collective

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// taskHook runs at the start of each task of a round, on the worker with workerIndex.
type taskHook func(ctx context.Context, workerIndex int) error

type hookedOperator struct {
	listOperator
	hook        taskHook
	workerIndex int
}

func (o hookedOperator) RunTask(ctx context.Context, session *Session, ranges []snapshot.BatchRange) ([]byte, uint64, error) {
	if err := o.hook(ctx, o.workerIndex); err != nil {
		return nil, 0, err
	}
	return o.listOperator.RunTask(ctx, session, ranges)
}

// startHookedQuery limits the memory of the workers, and makes the operation {i} run hooks[i].
func (c *testCluster) startHookedQuery(hooks ...taskHook) *Root {
	for index, worker := range c.workers {
		budget := memory.NewBudget(64 << 20)
		worker.node.config.Memory, worker.node.sessions.config.Memory = budget, budget
		worker.node.config.DecodeOperation = func(_ context.Context, operation []byte) (Operator, error) {
			return hookedOperator{listOperator{worker, []byte{0, 1}}, hooks[operation[0]], index}, nil
		}
	}
	root := c.workers[0].node.StartQuery(c.directory, Health{}, time.Now().Add(c.timeout))
	c.t.Cleanup(root.Close)
	return root
}

func (c *testCluster) runHookedRound(root *Root, topology string, hookIndex byte) (err error) {
	if topology == "grid" {
		_, _, err = root.Exchange(c.t.Context(), c.parts, [][]byte{{hookIndex}}, 1)
	} else {
		_, _, err = root.Reduce(c.t.Context(), c.parts, []byte{hookIndex}, topology == "narrow")
	}
	return err
}

// reserveMostMemory fails if another task of the query on the same worker has called it, and has not returned.
func reserveMostMemory(ctx context.Context, _ int) error {
	reservation := memory.GetReservation(ctx)
	return reservation.TryGrow(reservation.GetMaxBytes() * 3 / 4)
}

// newFailingHook returns a hook that fails on worker 1 once the tasks of the others have called other.
func newFailingHook(other taskHook) taskHook {
	return func(ctx context.Context, workerIndex int) error {
		if workerIndex != 1 {
			return other(ctx, workerIndex)
		}
		time.Sleep(15 * time.Millisecond)
		return errcode.New(errcode.TooLarge, "injected error")
	}
}

// holdMemory ignores cancellation for a second.
func holdMemory(ctx context.Context, workerIndex int) error {
	defer time.Sleep(time.Second)
	return reserveMostMemory(ctx, workerIndex)
}

func skipHook(context.Context, int) error { return nil }

func TestARoundGetsTheMemoryOfTheFailedRoundBeforeIt(t *testing.T) {
	runOnEachTopology(t, 16, func(t *testing.T, c *testCluster, topology string) {
		root := c.startHookedQuery(newFailingHook(holdMemory), reserveMostMemory)
		require.ErrorContains(t, c.runHookedRound(root, topology, 0), "injected error")
		require.NoError(t, c.runHookedRound(root, topology, 1))
	})
}

func TestARoundGetsTheMemoryOfALostHedgeOnceARoundHasFailed(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 4)
		root := c.startHookedQuery(newFailingHook(skipHook), func(ctx context.Context, workerIndex int) error {
			if workerIndex > 0 {
				return nil
			}
			return holdMemory(ctx, workerIndex)
		}, skipHook)
		require.ErrorContains(t, c.runHookedRound(root, "wide", 0), "injected error")
		require.NoError(t, c.runHookedRound(root, "wide", 1))
		require.NoError(t, c.runHookedRound(root, "wide", 2))
		require.NoError(t, reserveMostMemory(memory.WithReservation(t.Context(), root.NewReservation("the result")), 0))
	})
}

func TestAFailedRoundDoesNotCancelAConcurrentOne(t *testing.T) {
	runOnEachTopology(t, 16, func(t *testing.T, c *testCluster, topology string) {
		root := c.startHookedQuery(func(ctx context.Context, _ int) error { return clock.Sleep(ctx, time.Second) }, newFailingHook(skipHook), skipHook)
		outcome := make(chan error, 1)
		go func() { outcome <- c.runHookedRound(root, topology, 0) }()
		require.ErrorContains(t, c.runHookedRound(root, topology, 1), "injected error")
		require.NoError(t, c.runHookedRound(root, topology, 2))
		require.NoError(t, <-outcome)
	})
}

func TestAHungCallOfAFailedRoundDelaysTheQueryOnlyOnce(t *testing.T) {
	runOnEachTopology(t, 16, func(t *testing.T, c *testCluster, topology string) {
		root := c.startHookedQuery(newFailingHook(func(context.Context, int) error { return clock.Sleep(t.Context(), never) }), newFailingHook(skipHook), skipHook)
		require.ErrorContains(t, c.runHookedRound(root, topology, 0), "injected error")
		require.NoError(t, c.runHookedRound(root, topology, 2))
		for range c.timeout / drainTimeout {
			require.ErrorContains(t, c.runHookedRound(root, topology, 1), "injected error")
			require.NoError(t, c.runHookedRound(root, topology, 2))
		}
	})
}

// The cancellation of a call may arrive after the next round, or never if its parent is paused.
func TestALaterEpochCancelsRunningCallsAndRefusesLateOnes(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 1)
		root := c.startHookedQuery(func(ctx context.Context, _ int) error { return clock.Sleep(ctx, time.Hour) }, skipHook)
		tasks, _ := root.assignParts(c.parts)
		serveCall := func(epoch uint64, hookIndex byte) error {
			leaf := request{envelope: envelope{query: root.session.id, epoch: epoch, operation: []byte{hookIndex}}, list: newTaskList(tasks)}
			_, err := c.workers[0].node.serveEncoded(t.Context(), leaf.encode())
			return err
		}
		outcome := make(chan error, 1)
		go func() { outcome <- serveCall(0, 0) }()
		synctest.Wait()
		require.NoError(t, serveCall(100, 1))
		require.ErrorIs(t, <-outcome, errStaleEpoch)
		require.ErrorIs(t, serveCall(99, 1), errStaleEpoch)
		require.True(t, IsPermanent(errStaleEpoch))
	})
}

func TestARoundDoesNotWaitForACallOnAHungDisk(t *testing.T) {
	runOnEachTopology(t, 16, func(t *testing.T, c *testCluster, topology string) {
		startTime := time.Now()
		for _, worker := range c.workers {
			worker.node.config.GetDiskWait = func() time.Duration { return time.Since(startTime) }
		}
		root := c.startHookedQuery(newFailingHook(func(context.Context, int) error { return clock.Sleep(t.Context(), never) }), skipHook)
		require.ErrorContains(t, c.runHookedRound(root, topology, 0), "injected error")
		failureTime := time.Now()
		require.NoError(t, c.runHookedRound(root, topology, 1))
		require.Less(t, time.Since(failureTime), drainTimeout/2, "in simulated time")
	})
}
