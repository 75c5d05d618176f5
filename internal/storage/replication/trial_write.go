package replication

import (
	"context"
	"path"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// A trial write does what an append does, without a batch: it sends full-size packets, and syncs a file among the extents.
const (
	// trialBytes exceeds a jumbo frame, because a link can drop only large packets.
	trialBytes        = 10 << 10
	diskProbeFileName = "writer-probe" + vfs.TemporarySuffix
	// diskProbeLifetime is the time from the start of a probe during which all writers share its result.
	// It is below lagTimeout, so that the result is never older than an append that has timed out.
	diskProbeLifetime = time.Second
)

// trialWrite is the request of a trial write.
type trialWrite struct {
	// Extent, if not zero, is the one whose append to this worker has failed.
	Extent  snapshot.ExtentID `cbor:"1,keyasint,omitempty"`
	Padding []byte            `cbor:"2,keyasint"`
}

var trialWriteProcedure = rpc.Procedure[trialWrite, struct{}]{Method: 72, Lane: rpc.Diagnostic}

func (n *Node) sendTrialWrite(ctx context.Context, peer rpc.Peer) error {
	request := &trialWrite{Padding: make([]byte, trialBytes)}
	failures, _ := n.failures.listFailures()
	for _, failure := range failures {
		if failure.replica.Peer == peer {
			request.Extent = failure.extent
		}
	}
	_, err := trialWriteProcedure.Call(ctx, n.config.Transport, peer, request)
	return err
}

// diskProbe is one write to the worker's disk.
type diskProbe struct {
	startTime time.Time
	// done is closed once err is set.
	done chan struct{}
	err  error
}

func (p *diskProbe) isExpired() bool {
	select {
	case <-p.done:
		return time.Since(p.startTime) >= diskProbeLifetime
	default:
		return false
	}
}

func (n *Node) serveTrialWrite(ctx context.Context, request *trialWrite) (*struct{}, error) {
	if err := n.checkDiskReserve(); err != nil {
		return nil, err
	}
	// Whatever the fault is that blocks the append, the worker has not recovered from it.
	if writeTime, _ := n.store.GetLogWriteTimes(request.Extent); writeTime > 0 {
		return nil, errcode.New(errcode.DiskUnavailable, "a write to the log of extent %d has been running for %s", request.Extent, writeTime)
	}
	probe, err := n.maybeStartDiskProbe()
	if err != nil {
		return nil, err
	}
	select {
	case <-probe.done:
		return &struct{}{}, probe.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// maybeStartDiskProbe returns the current probe. Only one runs at a time, so that a hung disk blocks only one thread.
func (n *Node) maybeStartDiskProbe() (*diskProbe, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.writers == nil {
		return nil, n.newClosedError()
	}
	if n.diskProbe == nil || n.diskProbe.isExpired() {
		probe := &diskProbe{startTime: time.Now(), done: make(chan struct{})}
		n.diskProbe = probe
		n.goroutines.Go(func() {
			defer close(probe.done)
			probe.err = n.store.ProbeDisk(path.Join(n.config.Directory, extentDirectory, diskProbeFileName))
		})
	}
	return n.diskProbe, nil
}
