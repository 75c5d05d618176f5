package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
)

// isTransfer reports whether the fault makes workers fetch copies, and ends by itself once they have them.
func (k FaultKind) isTransfer() bool { return k == Wipe || k == Rebalance }

// TransferReport describes the repair or the moves that a fault has started.
type TransferReport struct {
	Seconds float64 `json:"seconds"`
	// LostBytes is the size of the copies on the wiped disk. It includes their day files, which arrive after Seconds.
	LostBytes int64 `json:"lost_bytes,omitempty"`
	// LatencyMS covers the QueryCount queries that started meanwhile.
	QueryCount int          `json:"query_count"`
	LatencyMS  Distribution `json:"latency_ms"`
}

// DiskReport describes the workers that are up at the end of a fault.
type DiskReport struct {
	MinStoredBytes  int64   `json:"min_stored_bytes"`
	MeanStoredBytes int64   `json:"mean_stored_bytes"`
	MaxStoredBytes  int64   `json:"max_stored_bytes"`
	MaxFillPercent  float64 `json:"max_fill_percent"`
	NoSpaceExtents  int     `json:"no_space_extents"`
}

// waitUntilReplicated waits until no extent is under-replicated, and no rebalance is in progress.
func waitUntilReplicated(ctx context.Context, coordinator *client.Client) error {
	const pollInterval = 100 * time.Millisecond
	for {
		status, err := coordinator.GetStatus(ctx)
		if err != nil || status.UnderReplicatedExtents == 0 && !status.Rebalancing {
			return err
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("%d extents are under-replicated, and %d have yet to move: %w", status.UnderReplicatedExtents, status.MovingExtents, err)
		}
	}
}

// runTransfer starts the fault and waits for its end.
func (f *fault) runTransfer(ctx context.Context) error {
	status, err := f.coordinator.GetStatus(ctx)
	if err != nil {
		return err
	}
	f.transfer = &TransferReport{}
	if f.kind == Rebalance {
		err = f.coordinator.Rebalance(ctx)
	} else {
		err = f.wipeWorker(ctx, status)
	}
	if err != nil {
		return err
	}
	err = waitUntilReplicated(ctx, f.coordinator)
	f.transfer.Seconds = time.Since(f.startTime).Seconds()
	return err
}

func (f *fault) wipeWorker(ctx context.Context, status *client.Status) error {
	id, workers := f.nodeIDs[0], f.cluster.ListWorkers()
	index := slices.IndexFunc(workers, func(worker localcluster.Node) bool { return worker.ID == id })
	if index < 0 || len(f.nodeIDs) > 1 {
		return fmt.Errorf("the fault %s needs one worker as its target, not %v", Wipe, f.nodeIDs)
	}
	f.transfer.LostBytes = status.Workers[slices.IndexFunc(status.Workers, func(worker client.WorkerStatus) bool { return worker.ID == id })].StoredBytes
	f.cluster.KillNode(id)
	if err := os.RemoveAll(workers[index].DataDir); err != nil {
		return err
	}
	if err := f.cluster.RestartNode(id); err != nil {
		return err
	}
	return f.cluster.WaitUntilReady(ctx, id)
}

func (f *fault) measureDisks(ctx context.Context) error {
	// One heartbeat tells the workers to delete their last surplus copies, and the next reports the result.
	const reportDelay = 3 * time.Second
	if f.kind.isTransfer() {
		_ = clock.Sleep(ctx, reportDelay) // If ctx has ended, the next call fails.
	}
	status, err := f.coordinator.GetStatus(ctx)
	if err != nil {
		return err
	}
	var sizes []int64
	f.disks = DiskReport{NoSpaceExtents: status.NoSpaceExtents}
	for _, worker := range status.Workers {
		if worker.DiskTotalBytes > 0 {
			sizes, f.disks.MeanStoredBytes = append(sizes, worker.StoredBytes), f.disks.MeanStoredBytes+worker.StoredBytes
			f.disks.MaxFillPercent = max(f.disks.MaxFillPercent, 100-100*float64(worker.DiskFreeBytes)/float64(worker.DiskTotalBytes))
		}
	}
	if len(sizes) > 0 {
		f.disks.MinStoredBytes, f.disks.MeanStoredBytes, f.disks.MaxStoredBytes = slices.Min(sizes), f.disks.MeanStoredBytes/int64(len(sizes)), slices.Max(sizes)
	}
	return nil
}

// summarizeTransfer returns nil unless the fault is a transfer.
func (f *fault) summarizeTransfer(timed []*execution) *TransferReport {
	if f.transfer != nil {
		during := slices.DeleteFunc(slices.Clone(timed), func(e *execution) bool {
			return e.err != nil || e.start.Before(f.startTime) || e.start.Sub(f.startTime).Seconds() > f.transfer.Seconds
		})
		f.transfer.QueryCount = len(during)
		f.transfer.LatencyMS = summarizeSamples(during, func(e *execution) float64 { return convertToMilliseconds(e.getLatency()) })
	}
	return f.transfer
}

func (r *FaultReport) writeCopyLines(output io.Writer) {
	if transfer := r.Transfer; transfer != nil {
		fmt.Fprintf(output, "\n  the copies were complete after %.1f s", transfer.Seconds)
		if transfer.LostBytes > 0 {
			fmt.Fprintf(output, ", for a disk of %s", FormatBytes(float64(transfer.LostBytes)))
		}
		fmt.Fprintf(output, "; %d queries meanwhile: p50 %.1f ms, p99 %.1f ms", transfer.QueryCount, transfer.LatencyMS.P50, transfer.LatencyMS.P99)
	}
	if disks := r.Disks; disks.MaxStoredBytes > 0 {
		fmt.Fprintf(output, "\n  workers hold %s to %s, mean %s; the fullest disk has %.0f%% in use; %d extents wait for space",
			FormatBytes(float64(disks.MinStoredBytes)), FormatBytes(float64(disks.MaxStoredBytes)), FormatBytes(float64(disks.MeanStoredBytes)),
			disks.MaxFillPercent, disks.NoSpaceExtents)
	}
}
