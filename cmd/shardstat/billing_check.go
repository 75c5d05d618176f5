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
	incompleteLoads []client.IncompleteLoad
	staleAge        time.Duration
	now             time.Time
}

// getAge uses the last commit if the source's records have no time.
func (c *billingCheck) getAge(source client.SourceStatus) time.Duration {
	return c.now.Sub(*cmp.Or(source.NewestRecordTime, source.LastCommitTime, &c.now)).Truncate(time.Second)
}

func (c *billingCheck) listStaleSources() []client.SourceStatus {
	return slices.DeleteFunc(slices.Clone(c.sources), func(source client.SourceStatus) bool { return c.getAge(source) < c.staleAge })
}

func (c *billingCheck) write(output io.Writer) error {
	staleSources := c.listStaleSources()
	sources := newTextTable("table", "stale source", "newest record", "age", "last commit")
	for _, source := range staleSources {
		sources.addRow(source.Table, source.Source,
			formatOptionalTime(source.NewestRecordTime), formatDuration(c.getAge(source)), formatOptionalTime(source.LastCommitTime))
	}
	loads := newTextTable("table", "incomplete load", "state", "records", "file")
	for _, load := range c.incompleteLoads {
		loads.addRow(load.Table, load.ID, describeLoadState(load.Load), load.Records, load.Name)
	}
	for index, rowCount := range []int{len(staleSources), len(c.incompleteLoads)} {
		if rowCount > 0 {
			if err := []*textTable{sources, loads}[index].write(output); err != nil {
				return err
			}
			fmt.Fprintln(output)
		}
	}
	_, err := fmt.Fprintf(output, "sources: %d, %d stale; incomplete loads: %d\n", len(c.sources), len(staleSources), len(c.incompleteLoads))
	return err
}

func describeLoadState(load client.Load) string {
	if load.Replaces != "" {
		return "replacing " + load.Replaces
	}
	return cmp.Or(load.State, "complete")
}

func formatOptionalTime(instant *time.Time) any {
	if instant == nil {
		return "-"
	}
	return *instant
}
