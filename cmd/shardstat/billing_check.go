package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shardstat/shardstat/client"
)

// billingCheck lists the signs that records are missing. Many sources share a
// shard, so the age of a shard's newest record does not show that one has stalled.
type billingCheck struct {
	sources         []client.SourceStatus
	followers       []client.FollowerStatus
	incompleteLoads []client.IncompleteLoad
	staleAge        time.Duration
	now             time.Time
}

// getAge uses the last commit if the records have no time. A reset of the catalog's time can leave a time in the future, which proves no freshness.
func (c *billingCheck) getAge(freshness client.Freshness) time.Duration {
	return c.now.Sub(*cmp.Or(freshness.NewestRecordTime, freshness.LastCommitTime, &c.now)).Abs().Truncate(time.Second)
}

// isStale also considers a topic's slowest partition, which the newest record of the others would hide.
func (c *billingCheck) isStale(source client.SourceStatus) bool {
	if topic := source.Topic; topic != nil {
		return c.getAge(source.Freshness) >= c.staleAge || topic.CaughtUpTime == nil || c.now.Sub(*topic.CaughtUpTime) >= c.staleAge
	}
	return c.getAge(source.Freshness) >= c.staleAge && !c.hasOnlyCurrentFollowers(source)
}

// hasOnlyCurrentFollowers reports whether source has followers, and each has finished a poll within staleAge. Old records then mean idle logs.
func (c *billingCheck) hasOnlyCurrentFollowers(source client.SourceStatus) bool {
	hasFollower := false
	for _, follower := range c.followers {
		if follower.Table != source.Table || follower.Source != source.Source {
			continue
		}
		if follower.IsStarting || c.isStopped(follower) {
			return false
		}
		hasFollower = true
	}
	return hasFollower
}

func (c *billingCheck) formatAge(instant *time.Time) string {
	if instant == nil {
		return "never"
	}
	return formatDuration(max(0, c.now.Sub(*instant)).Truncate(time.Second)) + " ago"
}

// isStopped also holds after a restore, and for a heartbeat that is as far in the future, which a reset of the catalog's time can leave.
func (c *billingCheck) isStopped(follower client.FollowerStatus) bool {
	return follower.IsRestored || c.now.Sub(follower.HeartbeatTime).Abs() >= c.staleAge
}

func hasUnacceptedRejects(source client.SourceStatus) bool {
	return source.RejectCount > source.AcceptedRejectCount
}

// listSigns names each kind of sign that is present. The check fails unless the result is empty.
func (c *billingCheck) listSigns() (signs []string) {
	if len(c.incompleteLoads) > 0 {
		signs = append(signs, "an incomplete load or a gap")
	}
	if slices.ContainsFunc(c.sources, c.isStale) {
		signs = append(signs, "a stale source")
	}
	if slices.ContainsFunc(c.followers, c.isStopped) {
		signs = append(signs, "a stopped follower")
	}
	if slices.ContainsFunc(c.sources, hasUnacceptedRejects) {
		signs = append(signs, "quarantined records, which --accept-rejects takes off the list")
	}
	return signs
}

// hasRows reports whether write prints more than its summary.
func (c *billingCheck) hasRows() bool {
	return len(c.listSigns()) > 0 || slices.ContainsFunc(c.sources, hasCounts)
}

func (c *billingCheck) newStoppedFollowerTable() *textTable {
	table := newTextTable("table", "stopped follower", "source", "log", "last heartbeat")
	for _, follower := range c.followers {
		heartbeatAge := c.formatAge(&follower.HeartbeatTime)
		if follower.IsRestored {
			heartbeatAge += ", not confirmed since the restore"
		}
		if c.isStopped(follower) {
			table.addRow(follower.Table, follower.ID, follower.Source, follower.Name, heartbeatAge)
		}
	}
	return table
}

func hasCounts(source client.SourceStatus) bool {
	return source.Topic != nil || source.RejectCount > 0
}

func (c *billingCheck) write(output io.Writer) error {
	counts := newTextTable("table", "source", "partitions", "lag", "caught up", "gaps", "rejects")
	stale := newTextTable("table", "stale source", "newest record", "age", "last commit")
	var staleCount, rejectCount, acceptedCount uint64
	for _, source := range c.sources {
		if topic := source.Topic; topic != nil {
			counts.addRow(source.Table, source.Source, topic.PartitionCount, topic.Lag, c.formatAge(topic.CaughtUpTime), source.GapCount, source.RejectCount)
		} else if hasCounts(source) {
			counts.addRow(source.Table, source.Source, "-", "-", "-", source.GapCount, source.RejectCount)
		}
		rejectCount += source.RejectCount
		acceptedCount += source.AcceptedRejectCount
		if c.isStale(source) {
			staleCount++
			stale.addRow(source.Table, source.Source,
				formatOptionalTime(source.NewestRecordTime), formatDuration(c.getAge(source.Freshness)), formatOptionalTime(source.LastCommitTime))
		}
	}
	loads, causes := newTextTable("table", "incomplete load", "state", "records", "file"), newTextTable("table", "partition", "cause")
	for _, load := range c.incompleteLoads {
		loads.addRow(load.Table, load.ID, describeLoadState(load.Load), load.Records, load.Name)
		for _, cause := range listCauses(load.Partition) {
			causes.addRow(load.Table, load.Name, cause)
		}
	}
	stopped := c.newStoppedFollowerTable()
	if err := writeTablesWithRows(output, counts, stale, stopped, loads, causes); err != nil {
		return err
	}
	if stoppedCount := len(stopped.rows) - 1; stoppedCount > 0 {
		fmt.Fprintf(output, "stopped followers: %d\n", stoppedCount)
	}
	if acceptedCount > 0 {
		fmt.Fprintf(output, "accepted quarantined records: %d\n", acceptedCount)
	}
	if rejectCount > acceptedCount {
		fmt.Fprintf(output, "quarantined records: %d\n", rejectCount-acceptedCount)
	}
	_, err := fmt.Fprintf(output, "sources: %d, %d stale; incomplete loads: %d\n", len(c.sources), staleCount, len(c.incompleteLoads))
	return err
}

// listCauses says why the load of partition, which may be nil, is not complete.
func listCauses(partition *client.Partition) (causes []string) {
	if partition == nil {
		return nil
	}
	if omittedCount := partition.GapCount - uint64(len(partition.Gaps)); omittedCount > 0 {
		causes = append(causes, fmt.Sprintf("%d earlier gaps", omittedCount))
	}
	if causes = append(causes, partition.Gaps...); partition.Error != "" {
		causes = append(causes, partition.Error)
	}
	return causes
}

// writeTablesWithRows writes each table that is not empty, followed by a blank line.
func writeTablesWithRows(output io.Writer, tables ...*textTable) error {
	for _, table := range tables {
		if len(table.rows) > 1 {
			if err := table.write(output); err != nil {
				return err
			}
			fmt.Fprintln(output)
		}
	}
	return nil
}

func describeLoadState(load client.Load) string {
	switch {
	case load.Replaces != "":
		return "replacing " + load.Replaces
	case load.Partition != nil && load.State == client.LoadComplete && load.Partition.IsEnded:
		return "ended"
	case load.Partition != nil && load.State == client.LoadIncomplete && load.Partition.Error != "":
		return "stopped"
	}
	return cmp.Or(load.State, "complete")
}

func formatOptionalTime(instant *time.Time) any {
	if instant == nil {
		return "-"
	}
	return *instant
}
