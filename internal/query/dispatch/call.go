package dispatch

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/driver"
)

// driverCall hands one query and its snapshot to one driver.
type driverCall struct {
	*Dispatcher
	worker    snapshot.WorkerID
	request   driver.Request
	index     manifestIndex
	directory *collective.Directory
	views     *tableViews
	// tried lists the drivers that have failed or stalled on this query.
	tried []snapshot.WorkerID
	// beforeSend receives the size of the snapshot changes in each request.
	beforeSend func(byteCount int)
	// copiedBytes counts the traffic between the driver and those that it has copied from.
	copiedBytes uint64
}

// newDriverCall leaves beforeSend to the caller.
func (q *query) newDriverCall(roster *snapshot.Roster, worker snapshot.WorkerID, tried []snapshot.WorkerID) *driverCall {
	return &driverCall{
		Dispatcher: q.Dispatcher, worker: worker, index: q.index, tried: tried,
		request: driver.Request{
			Query: q.request.Query, Method: driver.Method(q.request.Method), NoCache: q.request.NoCache, IsExportPage: q.request.IsExportPage,
			Avoided: q.suspects.listAvoidedBy(roster, worker, q.assessMisses(missLifetime).disconnected), Down: listDownWorkers(roster), Slow: q.suspects.listSlow(),
			RecordBytes: q.stats.RawBytes / max(q.stats.SnapshotRecords, 1), MaxResultBytes: q.request.ResultMemory.GetMaxBytes(),
			SkippedExtents: q.index.listSkippedExtents(q.request.Query.Window), NewestDay: driver.GetDay(q.index.getMaxTime()),
			Account: q.traffic.account, Generation: q.request.Generation, Cache: q.newCacheOptions(), IsProfiled: q.request.IsProfiled,
			IsDominant: q.admission.isDominant(q.request.User), Concurrency: q.admission.countRunning(),
		},
		directory: q.drivers.getDirectory(q.config.GetRoster()), views: q.drivers.getViews(q.request.Query.Table),
	}
}

// viewUpdate is what a driver is expected to have, and what the query needs.
type viewUpdate struct {
	base           driverView
	extents        []*snapshot.Extent
	needsDirectory bool
}

// run returns the driver's reply to the query. It repeats the request if the driver has lost its state, at last in full.
func (c *driverCall) run(ctx context.Context) (*driver.Reply, error) {
	const maxRequestCount = 3
	c.request.Attachments = attachment.OmitLargeContents(attachment.List(ctx))
	for requestCount := 1; requestCount <= maxRequestCount; requestCount++ {
		update := c.planUpdate()
		if requestCount == maxRequestCount {
			update.base, update.needsDirectory = driverView{worker: c.worker}, true
			c.request.Attachments = attachment.List(ctx)
		} else if c.needsTransfer(update) {
			if err := c.transferMissing(ctx, update); err != nil {
				return nil, err
			}
			update = c.planUpdate()
		}
		if reply, err := c.sendRequest(ctx, c.request, update); err != nil || reply.CacheMisses == (driver.CacheMisses{}) {
			return reply, err
		} else if reply.CacheMisses.Attachments {
			c.request.Attachments = attachment.List(ctx)
		}
	}
	return nil, errcode.New(errcode.Internal, "driver %s refused a complete snapshot", c.directory.Peers[c.worker].Name)
}

func (c *driverCall) planUpdate() viewUpdate {
	base := findView(c.views.listViews(), c.worker)
	return viewUpdate{
		base:           base,
		extents:        c.index.selectNeededExtents(base.extents, c.request.Query.Window),
		needsDirectory: !c.drivers.hasDirectory(c.worker, c.directory),
	}
}

func (c *driverCall) sendRequest(ctx context.Context, request driver.Request, update viewUpdate) (*driver.Reply, error) {
	request.Owner, request.DirectoryDigest = c.views.owner, c.directory.Digest
	request.View = driver.NewViewDelta(update.base.extents, update.base.digest, update.extents)
	if update.needsDirectory {
		request.Peers, request.Zones = c.directory.Peers, c.directory.Zones
	}
	if deadline, ok := ctx.Deadline(); ok {
		request.Timeout = clock.GetCalleeTimeout(deadline)
	}
	request.Generation = c.request.Generation
	c.beforeSend(len(request.View.Changes) + attachment.CountBytes(request.Attachments))
	reply, err := driver.Run.Call(ctx, c.config.Transport, c.directory.Peers[c.worker], &request)
	if err != nil {
		return nil, err
	}
	c.recordOutcome(update.base, driverView{c.worker, update.extents, request.View.Result}, reply.CacheMisses)
	if err := memory.GetReservation(ctx).Grow(ctx, driver.EstimateReplyBytes(request.Query, reply.Rows)); err != nil {
		return nil, err
	}
	return reply, nil
}

// recordOutcome records what the driver has after a request to turn base into next.
func (c *driverCall) recordOutcome(base, next driverView, misses driver.CacheMisses) {
	if misses.View {
		next = driverView{worker: c.worker}
	}
	c.views.replaceView(base, next)
	c.drivers.recordDirectory(c.worker, c.directory, !misses.Directory)
}
