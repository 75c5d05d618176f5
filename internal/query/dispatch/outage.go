package dispatch

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/rpc"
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
	q.suspects.add(answer.Total.Suspects, 0)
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
		workers := q.config.GetRoster().Workers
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
		q.silentWorkers.add(reply.Total.SilentWorkers)
	}
}

// diagnosisTimeout is how long silent workers can delay the error of a query beyond its deadline.
const diagnosisTimeout = 750 * time.Millisecond

// remoteDiagnosisTimeout limits the pings of a worker that must reply within diagnosisTimeout.
const remoteDiagnosisTimeout = diagnosisTimeout * 2 / 3

// diagnoseTimeout pings the replicas if the query's time was too short to find an outage, or to ask a second driver about one.
func (q *query) diagnoseTimeout(ctx context.Context) {
	roster := q.config.GetRoster()
	if roster == nil || q.isQueued || q.detector.GetRoundTripAllowance() > diagnosisTimeout {
		return
	}
	if q.outage.isCurrent() {
		q.outage.expiryTime = time.Now().Add(outageLifetime) // The evidence must not expire during its verification.
		if q.misses.count == 1 && len(q.misses.lastReply.Total.SilentWorkers) > 0 {
			q.verifyOutage(ctx, roster)
		}
		return
	}
	var partitionExtents []snapshot.ExtentID
	var remoteProbes sync.WaitGroup
	remoteProbes.Go(func() { partitionExtents = q.findPartitionedExtents(ctx, roster) })
	probe := q.planProbe(q.index, q.request.Query.Window)
	if len(probe.groups) == 0 {
		probe = newReplicaPing(q.index.filterExtents(q.request.Query.Window, q.misses.mayBeLate), roster)
	}
	reply := probe.newMissingReply(q.detector.FindUnreachableGroups(ctx, probe.groups, diagnosisTimeout))
	if remoteProbes.Wait(); reply != nil {
		q.recordMissing(q.misses.driver, reply, 0)
	} else if partitionExtents != nil {
		q.outage = outage{missing: partitionExtents, expiryTime: time.Now().Add(outageLifetime)}
	}
}

// findPartitionedExtents returns extents of which a worker reaches no copy, provided that both the last driver
// and a worker that it found silent miss some. The coordinator's own pings cannot detect a partition between workers.
//
// If no reply has arrived, or it names only failed workers, as after dial timeouts, a sample of the workers pings instead.
// That needs a result of probeBeforeDeadline, because a link that is only slow can exceed remoteDiagnosisTimeout.
// Each must miss an extent, and not all the same ones, since those workers may be on one side of the partition.
// The workers that probeBeforeDeadline has recorded join the sample, but count only if they miss an extent: they may be down.
func (q *query) findPartitionedExtents(ctx context.Context, roster *snapshot.Roster) []snapshot.ExtentID {
	var workers []snapshot.WorkerID
	reply, recordedWorkers := q.misses.lastReply, q.silentReplicas.listCurrent()
	hasBothSides := reply != nil && len(reply.Total.SilentWorkers) > 0
	if hasBothSides {
		workers = []snapshot.WorkerID{q.misses.driver, reply.Total.SilentWorkers[0]}
	} else if len(recordedWorkers) > 0 && (reply == nil || len(reply.Total.FailedWorkers) > 0) {
		workers = sampleWorkers(roster, rpc.Peer{})
	}
	requiredCount := len(listPeers(roster, workers))
	if requiredCount < 2 {
		return nil
	}
	if !hasBothSides {
		workers = append(workers, recordedWorkers...)
	}
	ctx, cancel := context.WithTimeout(ctx, diagnosisTimeout)
	defer cancel()
	extents := q.index.filterExtents(q.request.Query.Window, func(*snapshot.Extent) bool { return true })
	probe := groupByReplicas(extents, roster, len(extents))
	missing := make([][]snapshot.ExtentID, len(workers))
	var calls sync.WaitGroup
	for index, worker := range workers {
		if int(worker) >= len(roster.Workers) {
			continue
		}
		calls.Go(func() {
			source := probeSource{worker, roster.Workers[worker].Peer}
			if missing[index] = q.findMissingFrom(ctx, source, probe); missing[index] == nil && index < requiredCount {
				cancel()
			}
		})
	}
	calls.Wait()
	isNil := func(extents []snapshot.ExtentID) bool { return extents == nil }
	if slices.ContainsFunc(missing[:requiredCount], isNil) {
		return nil
	}
	if missing = slices.CompactFunc(slices.DeleteFunc(missing, isNil), slices.Equal); !hasBothSides && len(missing) == 1 {
		return nil
	}
	// A worker on the small side of a partition misses almost every extent.
	return slices.MinFunc(missing, func(a, b []snapshot.ExtentID) int { return len(a) - len(b) })
}

// verifyOutage discards an outage that only one driver has seen, if another driver could have answered.
func (q *query) verifyOutage(ctx context.Context, roster *snapshot.Roster) {
	silentWorkers := q.misses.lastReply.Total.SilentWorkers
	peers := listPeers(roster, silentWorkers)
	var remoteMissing []snapshot.ExtentID
	var remoteProbe sync.WaitGroup
	defer remoteProbe.Wait()
	probeContext, cancel := context.WithTimeout(ctx, diagnosisTimeout)
	defer cancel()
	if len(peers) > 0 {
		// A silent worker is on the other side of the driver's partition, where an extent may be missing too.
		// It pings concurrently with the coordinator, since diagnosisTimeout may not cover two round trips and its pings.
		extents := q.index.filterExtents(q.request.Query.Window, func(extent *snapshot.Extent) bool {
			return !slices.ContainsFunc(extent.Replicas, func(worker snapshot.WorkerID) bool {
				_, isSilent := slices.BinarySearch(silentWorkers, worker)
				return isSilent
			})
		})
		probe := groupByReplicas(extents, roster, len(extents))
		remoteProbe.Go(func() {
			remoteMissing = q.findMissingFrom(probeContext, probeSource{silentWorkers[0], peers[0]}, probe)
		})
	}
	if len(q.detector.FindUnreachableGroups(ctx, slices.Collect(slices.Chunk(peers, 1)), diagnosisTimeout)) > 0 {
		return
	}
	q.suspects.add([]snapshot.WorkerID{q.misses.driver}, driverAvoidance)
	if remoteProbe.Wait(); remoteMissing == nil {
		q.outage = outage{}
	}
}

func (h *missHistory) mayBeLate(extent *snapshot.Extent) bool {
	if h.lastReply == nil {
		return true
	}
	_, isLate := slices.BinarySearch(h.lastReply.Missing, extent.ID)
	return isLate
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
