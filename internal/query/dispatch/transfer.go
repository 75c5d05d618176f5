package dispatch

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/driver"
)

// A transfer brings a driver the entries that it lacks, extents and directory entries, ahead of
// the query: from other drivers if they have them, and otherwise from the coordinator. Unlike
// a query, it is confirmed at once, so concurrent queries need not send the same entries.
const (
	defaultMinTransferEntries = 512
	// timePerEntry is what an entry of 5 bytes takes on a coordinator's link of 10 Mbit/s. A slower copy is abandoned.
	timePerEntry = 4 * time.Microsecond
	// sourcePingTimeout is what a silent source costs. It applies per running query, because the source may be busy with those.
	sourcePingTimeout = 20 * time.Millisecond
	// maxCopiesPerTransfer allows for a lost base, and for entries that are spread over drivers.
	maxCopiesPerTransfer = 3
)

func (c *driverCall) needsTransfer(update viewUpdate) bool {
	return c.countMissingEntries(update) >= c.config.MinTransferEntries
}

func (c *driverCall) countMissingEntries(update viewUpdate) int {
	count := len(update.listMissingExtents())
	if update.needsDirectory {
		count += len(c.directory.Peers)
	}
	return count
}

func (u viewUpdate) listMissingExtents() (missing []*snapshot.Extent) {
	known := extentCursor(u.base.extents)
	for _, extent := range u.extents {
		if !known.skipPastExtent(extent) {
			missing = append(missing, extent)
		}
	}
	return missing
}

// computeCopyTimeouts returns the timeouts of a driver.CopyRequest for entryCount entries.
func (c *driverCall) computeCopyTimeouts(entryCount int) (pingTimeout, timeout time.Duration) {
	pingTimeout = sourcePingTimeout * time.Duration(min(c.admission.countQueries(), heavySlots))
	return pingTimeout, 2*pingTimeout + time.Duration(entryCount)*timePerEntry
}

// transferMissing runs a transfer. It fails only if the driver does.
func (c *driverCall) transferMissing(ctx context.Context, update viewUpdate) error {
	_, copyTimeout := c.computeCopyTimeouts(c.countMissingEntries(update))
	defer c.waitForTransfers(ctx, 2*copyTimeout)()
	update = c.planUpdate()
	for range maxCopiesPerTransfer {
		plan := c.chooseCopy(update)
		if plan.entryCount < c.config.MinTransferEntries {
			break
		}
		hasFailed, err := c.runCopy(ctx, update.base, plan)
		if err != nil {
			return err
		}
		if update = c.planUpdate(); hasFailed {
			break
		}
	}
	if !c.needsTransfer(update) {
		return nil
	}
	_, err := c.sendRequest(ctx, driver.Request{}, update)
	return err
}

// waitForTransfers waits for the table's earlier transfers, and makes later ones wait until release is called.
// Both last at most timeout, so that a transfer to a stalled driver does not stall the others.
func (c *driverCall) waitForTransfers(ctx context.Context, timeout time.Duration) (release func()) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if c.views.transferring.Acquire(ctx, 1) != nil {
		return func() {}
	}
	releaseOnce := sync.OnceFunc(func() { c.views.transferring.Release(1) })
	timer := time.AfterFunc(timeout, releaseOnce)
	return func() {
		timer.Stop()
		releaseOnce()
	}
}

// copyPlan is what one source can supply of a viewUpdate.
type copyPlan struct {
	source snapshot.WorkerID
	// extents are the source's versions of what selection names. The query's delta turns them into its snapshot's.
	extents    []*snapshot.Extent
	selection  driver.ExtentSelection
	entryCount int
}

// chooseCopy returns the plan with the most entries, and among those the most recently confirmed source.
func (c *driverCall) chooseCopy(update viewUpdate) (best copyPlan) {
	missing := update.listMissingExtents()
	for _, source := range c.views.listViews() {
		if source.worker == c.worker || slices.Contains(c.tried, source.worker) || slices.Contains(c.request.Avoided, source.worker) {
			continue
		}
		plan := newCopyPlan(source, missing)
		if update.needsDirectory && c.drivers.hasDirectory(source.worker, c.directory) {
			plan.entryCount += len(c.directory.Peers)
		}
		if plan.entryCount > best.entryCount {
			best = plan
		}
	}
	return best
}

func newCopyPlan(source driverView, missing extentCursor) copyPlan {
	var extents []*snapshot.Extent
	var runs []driver.ExtentRun
	skippedCount := uint32(0)
	for _, extent := range source.extents {
		if !missing.skipPastExtent(extent) {
			skippedCount++
			continue
		}
		if skippedCount > 0 || len(runs) == 0 {
			runs, skippedCount = append(runs, driver.ExtentRun{SkippedCount: skippedCount}), 0
		}
		runs[len(runs)-1].SelectedCount++
		extents = append(extents, extent)
	}
	return copyPlan{source.worker, extents, driver.ExtentSelection{View: source.digest, Runs: runs}, len(extents)}
}

// runCopy reports a failure of the source as hasFailed, and one of the driver as err.
func (c *driverCall) runCopy(ctx context.Context, base driverView, plan copyPlan) (hasFailed bool, err error) {
	next := driverView{c.worker, slices.Concat(base.extents, plan.extents), base.digest + driver.ComputeViewDigest(plan.extents)}
	slices.SortFunc(next.extents, func(a, b *snapshot.Extent) int { return cmp.Compare(a.ID, b.ID) })
	request := driver.CopyRequest{
		Owner: c.views.owner, Source: c.directory.Peers[plan.source], Extents: plan.selection,
		Base: base.digest, Result: next.digest, DirectoryDigest: c.directory.Digest, Origin: collective.Origin{Account: c.request.Account, Caller: c.worker},
	}
	request.PingTimeout, request.Timeout = c.computeCopyTimeouts(plan.entryCount)
	reply, err := driver.Copy.Call(ctx, c.config.Transport, c.directory.Peers[c.worker], &request)
	if err != nil {
		return false, err
	}
	if c.copiedBytes += reply.Bytes; !reply.HasFailed {
		c.recordOutcome(base, next, reply.CacheMisses)
	}
	return reply.HasFailed, nil
}
