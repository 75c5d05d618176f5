package dispatch

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	pingInterval = 15 * time.Millisecond
	// A driver that misses a ping by stallTimeout is hedged, and one that then misses by failureTimeout is abandoned.
	stallTimeout   = 150 * time.Millisecond
	failureTimeout = 5 * time.Second
	// exchangeAllowance extends a ping's timeout once the driver has started an exchange,
	// which can saturate every worker, and which a second driver would run again.
	exchangeAllowance = 2 * time.Second
	// A driver is also hedged after laggingPingCount pings in a row that take at
	// least minLaggingPing, and laggingFactor times as long as another worker's.
	laggingPingCount = 3
	minLaggingPing   = 8 * time.Millisecond
	laggingFactor    = 3
)

// driverWatch pings the driver of one attempt.
type driverWatch struct {
	transport rpc.Transport
	// control is another worker. Its pings tell a slow driver from a busy link or cluster.
	driver, control rpc.Peer
	startTime       time.Time
	// transferEnd is the age, in nanoseconds, until which pings may queue behind the request.
	transferEnd        atomic.Int64
	hasStartedExchange atomic.Bool
}

// allowForTransfer suspends the pings while byteCount bytes cross a coordinator's link at 4 Mbit/s or more.
func (w *driverWatch) allowForTransfer(byteCount int) {
	const timePerByte = 2 * time.Microsecond
	w.transferEnd.Store(int64(time.Since(w.startTime) + time.Duration(byteCount)*timePerByte))
}

// watchForExchange returns when the driver has started an exchange or failed, or ctx ends.
func (w *driverWatch) watchForExchange(ctx context.Context) {
	if clock.Sleep(ctx, pingInterval) == nil {
		_, err := driver.WaitForExchange.Call(ctx, w.transport, w.driver, &struct{}{})
		w.hasStartedExchange.Store(err == nil)
	}
}

// waitUntilStalled returns when the driver misses a ping or lags, or ctx ends.
func (w *driverWatch) waitUntilStalled(ctx context.Context) error {
	for laggingCount := 0; ; {
		reply, elapsed, err := w.pingDriver(ctx, stallTimeout)
		if err != nil {
			return err
		}
		if reply.IsLoaded || elapsed < minLaggingPing || !w.isControlFaster(ctx, elapsed/laggingFactor) {
			laggingCount = 0
		} else if laggingCount++; laggingCount == laggingPingCount {
			return fmt.Errorf("ping of driver %s took %v, and that of %s much less", w.driver.Name, elapsed, w.control.Name)
		}
	}
}

// waitUntilFailed returns when the driver misses a ping by failureTimeout, or ctx ends.
func (w *driverWatch) waitUntilFailed(ctx context.Context) error {
	for {
		if _, _, err := w.pingDriver(ctx, failureTimeout); err != nil {
			return err
		}
	}
}

// pingDriver waits for the next ping and sends it. The interval and the timeout grow with
// the attempt's age, because a long query loads the cluster and is expensive to start again.
func (w *driverWatch) pingDriver(ctx context.Context, minTimeout time.Duration) (*driver.PingReply, time.Duration, error) {
	for delay := max(pingInterval, time.Since(w.startTime)/4); delay > 0; delay = time.Duration(w.transferEnd.Load()) - time.Since(w.startTime) {
		if err := clock.Sleep(ctx, delay); err != nil {
			return nil, 0, err
		}
	}
	timeout := minTimeout + 2*time.Since(w.startTime)
	ctx, cancelAfterAllowance := context.WithTimeout(ctx, timeout+exchangeAllowance)
	defer cancelAfterAllowance()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The exchange may start while the ping is in flight.
	defer time.AfterFunc(timeout, func() {
		if !w.hasStartedExchange.Load() {
			cancel(context.DeadlineExceeded)
		}
	}).Stop()
	sendTime := time.Now()
	reply, err := driver.Ping.Call(ctx, w.transport, w.driver, &struct{}{})
	if err != nil {
		return nil, 0, fmt.Errorf("ping of driver %s: %w", w.driver.Name, cmp.Or(context.Cause(ctx), err))
	}
	return reply, time.Since(sendTime), nil
}

func (w *driverWatch) isControlFaster(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := driver.Ping.Call(ctx, w.transport, w.control, &struct{}{})
	return err == nil
}
