package vfs_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
)

const timeoutSeconds = 30

func runMonitor(t *testing.T, test func(*testing.T, *vfs.StallMonitor)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		monitor := new(vfs.StallMonitor)
		var detector sync.WaitGroup
		defer detector.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		detector.Go(func() { monitor.DetectHangs(ctx, timeoutSeconds, slog.New(slog.DiscardHandler), func() {}) })
		test(t, monitor)
	})
}

func sleepSeconds(count int) {
	time.Sleep(time.Duration(count) * time.Second)
	synctest.Wait()
}

func TestCallIsHungAlthoughLaterCallsReturn(t *testing.T) {
	runMonitor(t, func(t *testing.T, monitor *vfs.StallMonitor) {
		first, second := monitor.BeginCall(vfs.Call{}), monitor.BeginCall(vfs.Call{})
		for range timeoutSeconds {
			require.Empty(t, monitor.ListHungCalls())
			monitor.BeginCall(vfs.Call{}).End()
			sleepSeconds(1)
		}
		require.Equal(t, []*vfs.PendingCall{first, second}, monitor.ListHungCalls())
		first.End()
		sleepSeconds(1)
		require.Equal(t, []*vfs.PendingCall{second}, monitor.ListHungCalls())
		second.End()
		sleepSeconds(1)
		require.Empty(t, monitor.ListHungCalls())
	})
}

func TestQueueOfASlowDiskIsNotHung(t *testing.T) {
	runMonitor(t, func(t *testing.T, monitor *vfs.StallMonitor) {
		var queue []*vfs.PendingCall
		for range 20 {
			queue = append(queue, monitor.BeginCall(vfs.Call{}))
		}
		for _, call := range queue {
			sleepSeconds(timeoutSeconds - 1)
			require.Empty(t, monitor.ListHungCalls())
			call.End()
		}
	})
}

func TestFsyncOfALargeFileHasTimeForItsBytes(t *testing.T) {
	runMonitor(t, func(t *testing.T, monitor *vfs.StallMonitor) {
		const mebibyteCount = 8
		disk := vfstest.NewMemory()
		file, err := monitor.MonitorCalls(disk).Create("large")
		require.NoError(t, err)
		_, err = file.Write(make([]byte, mebibyteCount<<20))
		require.NoError(t, err)
		disk.SetFaultHook(func(vfstest.Operation, string) error {
			defer monitor.BeginCall(vfs.Call{}).End() // It waits behind the fsync.
			sleepSeconds(timeoutSeconds + mebibyteCount - 1)
			require.Empty(t, monitor.ListHungCalls())
			sleepSeconds(1)
			require.Len(t, monitor.ListHungCalls(), 2)
			return nil
		})
		require.NoError(t, file.Sync())
	})
}

func BenchmarkMonitoredCall(b *testing.B) {
	monitor := new(vfs.StallMonitor)
	for b.Loop() {
		monitor.BeginCall(vfs.Call{Operation: "read", Name: "file"}).End()
	}
}
