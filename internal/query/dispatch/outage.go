package dispatch

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/driver"
)

// outage is the latest evidence that a query cannot be answered, as opposed to being slow.
type outage struct {
	// missing lists the extents without a reachable copy. If it is empty, driverErr says why no driver ran the query.
	missing   []snapshot.ExtentID
	driverErr error
	time      time.Time
}

// outageLifetime covers the pause between tries, and a last try that is too short to find the outage again.
const outageLifetime = 2 * maxRetryDelay

func (q *query) recordOutage(missing []snapshot.ExtentID, driverErr error) {
	// Named shards tell the user more than a failed driver does.
	if len(missing) == 0 && time.Since(q.outage.time) < outageLifetime {
		missing = q.outage.missing
	}
	if len(missing) > 0 || driverErr != nil {
		q.outage = outage{missing, driverErr, time.Now()}
	}
}

// recordMissing tells a slow query from an outage. An extent that was merely late at the deadline counts only if each
// of its replicas has failed a task, was silent to the pings of its parent, or is down in the catalog.
func (q *query) recordMissing(reply *driver.Reply) {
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
		q.recordOutage(missing, nil)
	}
}

// explainTimeout returns the error of a query whose time has run out with err.
func (q *query) explainTimeout(err error) error {
	switch {
	case time.Since(q.outage.time) >= outageLifetime:
		return fmt.Errorf("query did not finish before its timeout, and spent %s of it in the queue: %w", q.stats.QueueTime.Round(time.Millisecond), err)
	case len(q.outage.missing) > 0:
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
