package panics

import (
	"context"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/defects"
	"github.com/shardstat/shardstat/internal/base/errcode"
)

func requirePanicError(t *testing.T, err error) {
	t.Helper()
	require.Equal(t, errcode.Panicked, errcode.Get(err))
	require.ErrorContains(t, err, "injected")
}

func TestHandlerGetsThePanic(t *testing.T) {
	failures := make(chan error)
	Go(func(err error) { failures <- err }, func() { panic("injected") })
	requirePanicError(t, <-failures)
}

// The caller of Wait would otherwise read a result that the goroutine has never written.
func TestWaitRaisesThePanicAgainAndCountsItOnce(t *testing.T) {
	initialCount := defects.GetCount()
	var group WaitGroup
	group.Go(func() { panic("injected") })
	requirePanicError(t, RunTask(group.Wait))
	require.Equal(t, initialCount+1, defects.GetCount())
}

func TestPanicCancelsAnErrorGroup(t *testing.T) {
	group, ctx := NewErrorGroupWithContext(t.Context())
	group.Go(func() error { panic("injected") })
	<-ctx.Done()
	requirePanicError(t, group.Wait())
}

func TestLoopRestartsAfterAPanic(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		var group WaitGroup
		startCount := 0
		group.GoLoop(t.Context(), func(context.Context) {
			if startCount++; startCount < 3 {
				panic("injected")
			}
		})
		group.Wait()
		require.Equal(t, 3, startCount)
	})
}

func TestExitEndsTheProcess(t *testing.T) {
	const childVariable = "PANICS_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		Go(Exit, func() { panic("injected") })
		select {}
	}
	child := exec.Command(os.Args[0], "-test.run=^TestExitEndsTheProcess$", "-test.timeout=1m")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.ErrorContains(t, err, "exit status 2")
	require.Contains(t, string(output), "panic: the request panicked")
}
