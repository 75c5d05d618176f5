package dispatch

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
)

// minCollectionTimeout is what a silent worker adds to a query. It can be short, because the other end of each call has counted it too.
const minCollectionTimeout = 100 * time.Millisecond

// retryCollectionTimeout applies once two workers have been silent, which may be both ends of a call and merely busy.
const retryCollectionTimeout = time.Second

// workerTraffic is what a query knows of the bytes between its workers. It is safe for concurrent use.
type workerTraffic struct {
	account collective.Account
	// reportedBytes came with the replies of drivers. hasLostReports states that some reply with such a count did not arrive.
	reportedBytes  atomic.Uint64
	hasLostReports atomic.Bool

	mu sync.Mutex
	// unreportedWorkers may have moved bytes after their last reply.
	unreportedWorkers map[snapshot.WorkerID]bool
	// callers is the driver.Reply.Callers of the only driverCall, or nil if callCount exceeds 1.
	callers   []snapshot.WorkerID
	callCount int
}

func (t *workerTraffic) addUnreportedWorkers(workers ...snapshot.WorkerID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, worker := range workers {
		if t.unreportedWorkers == nil {
			t.unreportedWorkers = map[snapshot.WorkerID]bool{}
		}
		t.unreportedWorkers[worker] = true
	}
}

// recordCall takes the counts of a driverCall. reply is nil if it has failed or was abandoned.
func (t *workerTraffic) recordCall(copiedBytes uint64, reply *driver.Reply) {
	t.reportedBytes.Add(copiedBytes)
	if reply == nil || reply.Total.HasLostReports {
		t.hasLostReports.Store(true)
	}
	if reply != nil {
		t.reportedBytes.Add(reply.Total.Bytes)
		t.addUnreportedWorkers(reply.Total.CancelingWorkers...)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.callers = nil
	if t.callCount++; t.callCount == 1 && reply != nil {
		t.callers = reply.Callers
	}
}

// finishCounting completes q.meter, and returns the result of countWorkerBytes.
// The driver's reply has canceled the other calls to it, whose answers are still under way.
func (q *query) finishCounting(ctx context.Context) uint64 {
	waitContext, cancel := context.WithTimeout(ctx, q.getCollectionTimeout())
	defer cancel()
	// The collection cancels a call only after its timeout, so q.meter must not wait for that answer again.
	var collectionMeter rpc.Meter
	workerBytes := q.countWorkerBytes(rpc.WithMeter(ctx, &collectionMeter))
	q.meter.WaitForLateAnswers(waitContext)
	q.meter.Sent.Add(collectionMeter.Sent.Load())
	q.meter.Received.Add(collectionMeter.Received.Load())
	return workerBytes
}

func (q *query) getCollectionTimeout() time.Duration {
	return minCollectionTimeout + q.detector.GetRoundTripAllowance()
}

// countWorkerBytes returns the bytes between the workers of a query whose calls have ended. It asks them unless the replies had every count,
// and then also completes q.stats.MaxNodeBytes.
func (q *query) countWorkerBytes(ctx context.Context) uint64 {
	reportedBytes, hasLostReports := q.traffic.reportedBytes.Load(), q.traffic.hasLostReports.Load()
	if !hasLostReports && len(q.traffic.unreportedWorkers) == 0 {
		return reportedBytes
	}
	traffic := q.maybeCollectFromCallers(ctx)
	switch {
	case traffic != nil && traffic.SilentCount == 0:
	case traffic != nil && len(traffic.TimedOutWorkers) == 1:
		// The other ends of its calls have counted them, so a second wait for a paused or slow aggregator would add nothing.
		traffic = q.collectTraffic(ctx, q.getCollectionTimeout(), traffic.TimedOutWorkers)
		traffic.SilentCount++
	default:
		traffic = q.collectTraffic(ctx, q.getCollectionTimeout(), nil)
	}
	if traffic.SilentCount > 1 {
		q.checkZones(ctx)
		traffic = q.collectTraffic(ctx, q.getCollectionTimeout()+retryCollectionTimeout, nil)
	}
	q.stats.MaxNodeBytes = max(q.stats.MaxNodeBytes, traffic.MaxNodeBytes)
	byteCount := reportedBytes + traffic.UnreportedBytes
	if hasLostReports {
		byteCount = max(byteCount, traffic.CountBytes())
	}
	return byteCount + traffic.CollectionBytes
}

// maybeCollectFromCallers spares a query whose hedge has overtaken an aggregator a round on all workers.
// It returns nil if the callers are unknown or are most of the workers. The result is complete only if all answer, within half the usual timeout.
func (q *query) maybeCollectFromCallers(ctx context.Context) *collective.Traffic {
	workers := q.getRoster().Workers
	if len(q.traffic.callers) == 0 || 2*len(q.traffic.callers) > len(workers) {
		return nil
	}
	q.traffic.addUnreportedWorkers(q.traffic.callers...)
	request := collective.TrafficRequest{Account: q.traffic.account, Timeout: q.getCollectionTimeout() / 2}
	for _, worker := range slices.Sorted(maps.Keys(q.traffic.unreportedWorkers)) {
		if int(worker) >= len(workers) || workers[worker].Down {
			return nil
		}
		request.Workers, request.Peers = append(request.Workers, worker), append(request.Peers, workers[worker].Peer)
	}
	return collective.CollectCallerTraffic(ctx, q.config.Transport, request, q.stats.Elapsed)
}

func (q *query) collectTraffic(ctx context.Context, timeout time.Duration, skipped []snapshot.WorkerID) *collective.Traffic {
	request := collective.TrafficRequest{Account: q.traffic.account, Timeout: timeout}
	for index, worker := range q.getRoster().Workers {
		id := snapshot.WorkerID(index)
		if !worker.Down && !slices.Contains(skipped, id) && (q.traffic.hasLostReports.Load() || q.traffic.unreportedWorkers[id]) {
			request.Workers, request.Peers = append(request.Workers, id), append(request.Peers, worker.Peer)
		}
	}
	return collective.CollectTraffic(ctx, q.config.Transport, &request)
}
