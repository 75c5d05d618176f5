package dispatch

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc/liveness"
)

// outage is the latest evidence that a query cannot be answered, as opposed to being slow.
type outage struct {
	// missing lists the extents without a reachable copy. If it is empty, driverErr says why no driver ran the query.
	missing    []snapshot.ExtentID
	driverErr  error
	expiryTime time.Time
}

// outageLifetime covers the pause between tries.
const outageLifetime = 2 * maxRetryDelay

func (o *outage) isCurrent() bool { return time.Now().Before(o.expiryTime) }

func (q *query) recordDriverFailure(driverErr error) {
	if driverErr == nil {
		return
	}
	// Named shards tell the user more than a failed driver does.
	if !q.outage.isCurrent() {
		q.outage.missing = nil
	}
	q.outage.driverErr, q.outage.expiryTime = driverErr, time.Now().Add(max(outageLifetime, time.Until(q.outage.expiryTime)))
}

// missHistory describes the replies with missing extents. The fault may be their driver's.
type missHistory struct {
	count int
	// driver has sent lastReply.
	driver    snapshot.WorkerID
	lastReply *driver.Reply
}

// recordSuspects records the suspects that worker, the driver of answer, has reported. A driver that failed is not trusted,
// because its own links may be at fault. If the only earlier driver reported silent workers, and worker still
// read every extent, the earlier driver becomes a suspect too.
func (q *query) recordSuspects(worker snapshot.WorkerID, answer *driver.Reply) {
	q.suspects.recordAnswer(answer.Total.Suspects)
	q.suspects.recordOvertaken(answer.Total.OvertakenWorkers)
	q.suspects.recordSlowest(answer.Total.SlowestWorker, answer.Total.SlowestDuration)
	if q.misses.count == 1 && q.misses.driver != worker && len(q.misses.lastReply.Total.SilentWorkers) > 0 {
		q.suspects.add([]snapshot.WorkerID{q.misses.driver}, driverAvoidance)
	}
}

// recordMissing tells a slow query from an outage. An extent that was merely late at the deadline counts only if each
// of its replicas has failed a task, was silent to the pings of its parent, or is down in the catalog.
func (q *query) recordMissing(source snapshot.WorkerID, reply *driver.Reply, elapsed time.Duration) {
	q.misses = missHistory{q.misses.count + 1, source, reply}
	missing := reply.Missing
	if reply.Total.HasTimedOut {
		workers := q.getRoster().Workers
		isReachable := func(worker snapshot.WorkerID) bool {
			_, hasFailed := slices.BinarySearch(reply.Total.FailedWorkers, worker)
			_, isSilent := slices.BinarySearch(reply.Total.SilentWorkers, worker)
			return !hasFailed && !isSilent && (int(worker) >= len(workers) || !workers[worker].Down)
		}
		missing = nil
		for _, extent := range q.request.Manifest.Extents {
			if _, isLate := slices.BinarySearch(reply.Missing, extent.ID); isLate && !slices.ContainsFunc(extent.Replicas, isReachable) {
				missing = append(missing, extent.ID)
			}
		}
	}
	if len(missing) > 0 {
		// The last try may be too short to find the outage again, which took this one elapsed.
		q.outage = outage{missing: missing, expiryTime: time.Now().Add(outageLifetime + elapsed)}
	}
}

// diagnosisTimeout is how long silent workers can delay the error of a query beyond its deadline.
const diagnosisTimeout = 750 * time.Millisecond

// chooseObserver returns the worker with which a survey starts: the driver that has missed extents, or else the next one.
func (q *query) chooseObserver() snapshot.WorkerID {
	if roster := q.getRoster(); q.misses.count != 1 || roster.Workers[q.misses.driver].Down {
		return q.chooseDriver(roster, nil)
	}
	return q.misses.driver
}

// diagnoseTimeout completes q.outage at the deadline, since the query's time may have been too short to find an outage, or to refute one.
func (q *query) diagnoseTimeout(ctx context.Context) {
	if roster := q.getRoster(); roster == nil || len(roster.Workers) == 0 || q.isQueued {
		return
	}
	wasCurrent := q.outage.isCurrent()
	ctx, cancel := context.WithTimeout(ctx, diagnosisTimeout)
	defer cancel()
	var found assessment
	var survey panics.WaitGroup
	survey.Go(func() { found = q.findOutage(ctx, q.chooseObserver()) })
	ownStates := q.pingWorkers(ctx, listReplicas(q.getReplicaSets()), diagnosisTimeout-surveyPingTimeout/2)
	survey.Wait()
	unavailable := slices.DeleteFunc(slices.Clone(q.getReplicaSets()), func(set *replicaSet) bool { return ownStates.getBestState(set) < liveness.Silent })
	switch {
	case len(unavailable) > 0:
		q.outage.missing = listExtents(unavailable)
	case len(found.unavailable) > 0:
		q.outage.missing = listExtents(found.unavailable)
	case !wasCurrent || q.outage.driverErr == nil && q.isDriverAtFault(found, ownStates):
		q.outage = outage{}
		return
	}
	q.outage.expiryTime = time.Now().Add(outageLifetime)
}

// isDriverAtFault reports whether the last miss may be due to a link of its driver, so that another driver could have answered.
// Otherwise the replicas have failed their tasks, which no ping shows.
func (q *query) isDriverAtFault(found assessment, ownStates workerStates) bool {
	silentWorkers := q.misses.lastReply.Total.SilentWorkers
	return slices.Contains(found.disconnected, q.misses.driver) || len(ownStates.listSilent(silentWorkers)) < len(silentWorkers)
}

// explainTimeout returns the error of a query whose time has run out with err.
func (q *query) explainTimeout(ctx context.Context, err error) error {
	q.diagnoseTimeout(context.WithoutCancel(ctx))
	if !q.outage.isCurrent() {
		return fmt.Errorf("query did not finish before its timeout, and spent %s of it in the queue: %w", q.stats.QueueTime.Round(time.Millisecond), err)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), isolationCheckTimeout)
	defer cancel()
	if err := q.checkIsolation(ctx); err != nil {
		return err
	}
	if len(q.outage.missing) > 0 {
		return errcode.New(errcode.ShardUnavailable, "no copy of %s answered before the timeout", q.formatShardNames(q.outage.missing))
	}
	return errcode.New(errcode.ShardUnavailable, "no worker could run the query on %s before the timeout: %w", q.formatShardNames(nil), q.outage.driverErr)
}

// formatShardNames lists the shards of the sorted extents, or all the manifest's shards if extents is nil.
func (q *query) formatShardNames(extents []snapshot.ExtentID) string {
	var names []string
	for _, extent := range q.request.Manifest.Extents {
		if _, isListed := slices.BinarySearch(extents, extent.ID); isListed || extents == nil {
			names = append(names, extent.Shard)
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	const maxNameCount = 20
	if len(names) > maxNameCount {
		names = append(names[:maxNameCount], fmt.Sprintf("and %d more", len(names)-maxNameCount))
	}
	return "shards [" + strings.Join(names, ", ") + "]"
}
