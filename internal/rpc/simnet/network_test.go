package simnet

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	methodEcho rpc.Method = iota
	methodFail
	methodBlock
)

type fixture struct {
	*Network
	client      *Endpoint
	servedCount atomic.Int64
}

func runFixture(t *testing.T, seed uint64, test func(*testing.T, *fixture)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		f, mux := &fixture{Network: New(seed)}, new(rpc.Mux)
		defer f.Close()
		mux.Handle(methodEcho, func(_ context.Context, request []byte) ([]byte, error) {
			f.servedCount.Add(1)
			return request, nil
		})
		mux.Handle(methodFail, func(context.Context, []byte) ([]byte, error) { return nil, errcode.New(errcode.Expired, "too old") })
		mux.Handle(methodBlock, func(ctx context.Context, _ []byte) ([]byte, error) {
			<-ctx.Done()
			f.servedCount.Add(1)
			return nil, ctx.Err()
		})
		f.Listen("server", mux)
		f.client = f.Listen("client", mux)
		test(t, f)
	})
}

func (f *fixture) callServer(ctx context.Context, method rpc.Method) errcode.Code {
	_, err := f.client.Call(ctx, rpc.Peer{Name: "server"}, rpc.Interactive, method, []byte("ping"))
	return errcode.Get(err)
}

func TestMeterCountsOnlyRemoteCalls(t *testing.T) {
	runFixture(t, 1, func(t *testing.T, f *fixture) {
		var meter rpc.Meter
		ctx := rpc.WithMeter(t.Context(), &meter)
		for _, name := range []string{"server", "client"} {
			reply, err := f.client.Call(ctx, rpc.Peer{Name: name}, rpc.Interactive, methodEcho, []byte("ping"))
			require.NoError(t, err)
			require.Equal(t, "ping", string(reply))
			require.EqualValues(t, FrameBytes+4, meter.Sent.Load())
			require.EqualValues(t, FrameBytes+4, meter.Received.Load())
		}
		require.Equal(t, errcode.Expired, f.callServer(ctx, methodFail))
	})
}

func TestCancellationAndCrashReachTheHandler(t *testing.T) {
	runFixture(t, 1, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Equal(t, errcode.Timeout, f.callServer(ctx, methodBlock))
		time.AfterFunc(time.Second, func() { f.Crash("server") })
		require.Equal(t, errcode.Unreachable, f.callServer(t.Context(), methodBlock))
		require.Equal(t, errcode.Unreachable, f.callServer(t.Context(), methodEcho))
		require.EqualValues(t, 2, f.servedCount.Load())
	})
}

func TestOneWayPartitionLosesOnlyTheReply(t *testing.T) {
	runFixture(t, 1, func(t *testing.T, f *fixture) {
		f.Block("server", "client")
		require.Equal(t, errcode.Unreachable, f.callServer(t.Context(), methodEcho))
		require.EqualValues(t, 1, f.servedCount.Load())
		time.AfterFunc(time.Second, f.Heal)
		require.Empty(t, f.callServer(t.Context(), methodEcho))
	})
}

func TestPausedNodeServesAfterResume(t *testing.T) {
	runFixture(t, 1, func(t *testing.T, f *fixture) {
		f.Pause("server")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.Equal(t, errcode.Timeout, f.callServer(ctx, methodEcho))
		require.Zero(t, f.servedCount.Load())
		f.Resume("server")
		synctest.Wait()
		require.EqualValues(t, 1, f.servedCount.Load())
	})
}

func TestFaultsFollowFromTheSeed(t *testing.T) {
	recordTrace := func(seed uint64) (trace []string) {
		runFixture(t, seed, func(t *testing.T, f *fixture) {
			f.SetFaults(Faults{MaxDelay: time.Millisecond, LossRate: 0.1, DuplicateRate: 0.5, StallRate: 0.1, StallDelay: time.Second})
			failureCount := 0
			for range 200 {
				code := f.callServer(t.Context(), methodEcho)
				trace = append(trace, fmt.Sprint(time.Now().UnixNano(), code))
				failureCount += min(len(code), 1)
			}
			require.InDelta(t, 38, failureCount, 20)
			require.Greater(t, f.servedCount.Load(), int64(200))
		})
		return trace
	}
	require.Equal(t, recordTrace(1), recordTrace(1))
	require.NotEqual(t, recordTrace(1), recordTrace(2))
}

// The race detector reports a WaitGroup that grows from zero during Wait.
func TestCallThatStartsDuringCloseFails(t *testing.T) {
	runFixture(t, 1, func(t *testing.T, f *fixture) {
		release := make(chan struct{})
		mux := new(rpc.Mux)
		mux.Handle(methodBlock, func(context.Context, []byte) ([]byte, error) {
			<-release
			return nil, nil
		})
		f.Listen("server", mux)
		go f.callServer(t.Context(), methodBlock)
		synctest.Wait()

		// The filter holds a second call between its check of the caller and its delivery, until Close has returned.
		f.SetFilter(func(Message) Verdict {
			time.Sleep(time.Minute)
			return Verdict{}
		})
		codes := make(chan errcode.Code)
		go func() { codes <- f.callServer(t.Context(), methodEcho) }()
		synctest.Wait()
		time.AfterFunc(time.Second, func() { close(release) })
		f.Close()
		require.Equal(t, errcode.Unreachable, <-codes)
	})
}
