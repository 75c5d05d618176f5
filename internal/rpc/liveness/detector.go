// Package liveness is the failure detector: it tells a peer that is busy from one that is dead, paused or cut off.
//
// A timeout on a call cannot do that, because a healthy scan or copy may take any time. So a caller that has waited
// for a while pings the peer, which answers without queueing for a core. How late a ping may be follows from the
// pings of other peers, so a loaded cluster or a slow link makes nobody look dead.
//
// A verdict only starts another attempt or selects an error message. No answer depends on it.
package liveness

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/rpc"
)

// Detector pings the peers of one node. It is safe for concurrent use.
type Detector struct {
	transport rpc.Transport
	method    rpc.Method
	table     *Table
}

// NewDetector returns a Detector whose pings use method, which decides the purpose that their bytes count for.
func NewDetector(transport rpc.Transport, method rpc.Method) *Detector {
	return &Detector{transport: transport, method: method, table: NewTable(func(ctx context.Context, peer rpc.Peer) error {
		_, err := transport.Call(ctx, peer, rpc.Interactive, method, nil)
		return err
	})}
}

// GetTable returns the Table whose probes are the detector's pings.
func (d *Detector) GetTable() *Table { return d.table }

// Register answers the pings of other nodes. isLoaded, if not nil, says whether the node has a reason to answer late.
func (d *Detector) Register(mux *rpc.Mux, isLoaded func() bool) {
	mux.Handle(d.method, NewPingHandler(isLoaded, nil))
}

// NewPingHandler returns the handler of Register. While isStalled, if not nil, returns true, it
// refuses the pings, so that other nodes treat this one as if it were paused.
func NewPingHandler(isLoaded, isStalled func() bool) rpc.Handler {
	return func(context.Context, []byte) ([]byte, error) {
		if isStalled != nil && isStalled() {
			return nil, errcode.New(errcode.DiskUnavailable, "the disk does not answer")
		}
		if isLoaded != nil && isLoaded() {
			return []byte{1}, nil
		}
		return nil, nil
	}
}

// Ping returns nil if peer answers within timeout.
func (d *Detector) Ping(ctx context.Context, peer rpc.Peer, timeout time.Duration) error {
	return d.sendPing(ctx, peer, timeout).err
}

type pingResult struct {
	roundTrip time.Duration
	isLoaded  bool
	err       error
}

func (d *Detector) sendPing(ctx context.Context, peer rpc.Peer, timeout time.Duration) pingResult {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	sendTime := time.Now()
	reply, err := d.transport.Call(ctx, peer, rpc.Interactive, d.method, nil)
	result := pingResult{roundTrip: time.Since(sendTime), isLoaded: len(reply) > 0, err: err}
	if err == nil {
		d.table.roundTrips.addSample(result.roundTrip)
	}
	return result
}

// GetRoundTripAllowance returns how long a healthy peer may take to answer under the recent load, or 0 if no ping has measured that.
func (d *Detector) GetRoundTripAllowance() time.Duration { return d.table.roundTrips.getAllowance() }
