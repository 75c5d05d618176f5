package replication

import (
	"context"
	"path"
	"time"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/rpc"
)

const (
	diskProbeFileName = "writer-probe" + vfs.TemporarySuffix
	// diskProbeLifetime is the time from the start of a probe during which all writers share its result.
	// It is below lagTimeout, so that the result is never older than an append that has timed out.
	diskProbeLifetime = time.Second
)

// probeDiskProcedure makes a worker sync a file. Its reply is the time that the disk took.
var probeDiskProcedure = rpc.Procedure[struct{}, time.Duration]{Method: 72}

// diskProbe is one write to the worker's disk.
type diskProbe struct {
	startTime time.Time
	// done is closed once duration and err are set.
	done     chan struct{}
	duration time.Duration
	err      error
}

func (p *diskProbe) isExpired() bool {
	select {
	case <-p.done:
		return time.Since(p.startTime) >= diskProbeLifetime
	default:
		return false
	}
}

func (n *Node) serveDiskProbe(ctx context.Context, _ *struct{}) (*time.Duration, error) {
	probe, err := n.maybeStartDiskProbe()
	if err != nil {
		return nil, err
	}
	select {
	case <-probe.done:
		return &probe.duration, probe.err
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
			probe.err = n.store.ProbeDisk(path.Join(n.config.Directory, diskProbeFileName))
			probe.duration = time.Since(probe.startTime)
		})
	}
	return n.diskProbe, nil
}
