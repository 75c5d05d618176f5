package link

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

const (
	testRate           = Rate(100e6)
	testBytesPerSecond = 12_500_000
)

func TestRateParsesAndFormats(t *testing.T) {
	for text, expected := range map[string]Rate{"": 0, "100Mbit": 100e6, "1.5Gbit": 1.5e9, "64kbit": 64e3} {
		var rate Rate
		require.NoError(t, rate.Set(text))
		require.Equal(t, expected, rate)
		require.Equal(t, text, rate.String())
	}
	for _, text := range []string{"100", "100MB", "-1Mbit", "0Mbit", "NaNMbit", "InfGbit", "Mbit"} {
		require.ErrorContains(t, new(Rate).Set(text), text)
	}
}

// startTransfer moves byteCount bytes from sender to receiver over a new connection.
func startTransfer(group *sync.WaitGroup, sender, receiver *Link, class Class, byteCount int) {
	near, far := net.Pipe()
	group.Go(func() {
		defer near.Close()
		_, _ = sender.Wrap(near, class).Write(make([]byte, byteCount))
	})
	group.Go(func() { _, _ = io.Copy(io.Discard, receiver.Wrap(far, class)) })
}

func TestLimitIsSharedByConnectionsInEachDirection(t *testing.T) {
	for name, rates := range map[string][2]Rate{"outbound": {testRate, 0}, "inbound": {0, testRate}} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				sender, receiver := New(rates[0]), New(rates[1])
				time.Sleep(time.Hour) // Idle time must not accumulate beyond the burst.
				start := time.Now()
				var group sync.WaitGroup
				for index := range 10 {
					startTransfer(&group, sender, receiver, Class(index%2), testBytesPerSecond/10)
				}
				group.Wait()
				require.InDelta(t, time.Second-burstDuration, time.Since(start), float64(time.Millisecond))
				require.EqualValues(t, testBytesPerSecond/2, sender.GetCounters(Bulk).Sent.Load())
				require.EqualValues(t, testBytesPerSecond/2, receiver.GetCounters(Interactive).Received.Load())
			})
		})
	}
}

func TestInteractiveTransferOvertakesBulkTransfers(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		sender, receiver := New(testRate), New(0)
		var bulk sync.WaitGroup
		for range 64 {
			startTransfer(&bulk, sender, receiver, Bulk, 200_000)
		}
		time.Sleep(100 * time.Millisecond)
		for _, byteCount := range []int{200, 10_000} {
			start := time.Now()
			var interactive sync.WaitGroup
			startTransfer(&interactive, sender, receiver, Interactive, byteCount)
			interactive.Wait()
			require.Less(t, time.Since(start), 2*burstDuration)
		}
		bulk.Wait()
	})
}

func TestTryWriteStopsAtFullSocketBuffer(t *testing.T) {
	for _, isRaw := range []bool{false, true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		near, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		far, err := listener.Accept()
		require.NoError(t, err)
		defer far.Close()

		link := New(0)
		link.SetRawSystemCalls(isRaw)
		sender, acceptedBytes := link.Wrap(near, Interactive), int64(0)
		for byteCount := 1; byteCount > 0; acceptedBytes += int64(byteCount) {
			byteCount = sender.TryWrite(make([]byte, 1<<20))
		}
		require.NoError(t, sender.Close())
		require.Zero(t, sender.TryWrite([]byte{1}))
		receivedBytes, err := io.Copy(io.Discard, link.Wrap(far, Interactive))
		require.NoError(t, err)
		require.Equal(t, acceptedBytes, receivedBytes)
		require.EqualValues(t, acceptedBytes, link.GetCounters(Interactive).Sent.Load())
	}
}
