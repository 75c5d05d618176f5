package memory

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
)

func TestAJobDoesNotWaitForItsOwnMemory(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		holder, startTime := NewBudget(testSize).NewReservation(Query, ""), time.Now()
		require.NoError(t, holder.TryGrow(3000))
		sibling := holder.NewSibling("the sibling")
		err := sibling.Grow(t.Context(), 3000)
		require.Equal(t, errcode.TooLarge, errcode.Get(err))
		require.ErrorContains(t, err, "the sibling needs at least 5.9KiB")
		require.Equal(t, errcode.TooLarge, errcode.Get(sibling.TryGrow(3000)))
		require.Zero(t, time.Since(startTime))
	})
}

func TestACycleThroughSiblingsRefusesTheYoungerJobAtOnce(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		budget, startTime, outcome := NewBudget(testSize), time.Now(), make(chan error)
		older, younger := budget.NewReservation(Query, ""), budget.NewReservation(Query, "")
		require.NoError(t, older.TryGrow(2500))
		require.NoError(t, younger.TryGrow(2500))
		go func() { outcome <- older.NewSibling("").Grow(t.Context(), 1000) }()
		require.Equal(t, errcode.Overloaded, errcode.Get(younger.NewSibling("").Grow(t.Context(), 1000)))
		younger.Release()
		require.NoError(t, <-outcome)
		require.Zero(t, time.Since(startTime))
	})
}

func TestAWaitForMemoryLendsItsCore(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		budget, cores, outcome := NewBudget(testSize), cpu.NewScheduler(1), make(chan error)
		holder := budget.NewReservation(Query, "")
		require.NoError(t, holder.TryGrow(maxReservationBytes))
		go func() {
			outcome <- cores.NewJob().Run(t.Context(), func(ctx context.Context) error { return budget.NewReservation(Query, "").Grow(ctx, 1000) })
		}()
		synctest.Wait()
		startTime := time.Now()
		require.NoError(t, cores.NewJob().Run(t.Context(), func(context.Context) error { holder.Release(); return nil }))
		require.NoError(t, <-outcome)
		require.Zero(t, time.Since(startTime))
	})
}

func TestAJobWaitsForItsRunningWorkUnlessThatWaitsToo(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		running, startTime, outcome := NewBudget(testSize).NewReservation(Query, ""), time.Now(), make(chan error, 1)
		require.NoError(t, running.TryGrow(3000))
		running.MarkRunning(0)
		go func() { outcome <- running.NewSibling("").Grow(t.Context(), 3000) }()
		synctest.Wait()
		require.Empty(t, outcome)
		require.Equal(t, errcode.TooLarge, errcode.Get(running.NewSibling("").Grow(WithReservation(t.Context(), running), 3000)))
		running.Release()
		require.NoError(t, <-outcome)
		require.Zero(t, time.Since(startTime))
	})
}

func TestAJobEvictsItsResultsOnlyBeforeItWouldBeRefused(t *testing.T) {
	budget := NewBudget(testSize)
	results, other := budget.NewReservation(Query, ""), budget.NewReservation(Query, "")
	results.SetJobEvictor(results.Release)
	require.NoError(t, results.TryGrow(3000))
	require.NoError(t, other.TryGrow(2000))
	work := results.NewSibling("")
	require.Equal(t, errcode.Overloaded, errcode.Get(work.TryGrow(1000)))
	require.Positive(t, results.GetBytes())
	require.NoError(t, work.Grow(t.Context(), 3000))
	require.Zero(t, results.GetBytes())
}
