package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/server/pki"
	"github.com/shardstat/shardstat/internal/tools/bench"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show nodes, shards, stale sources, incomplete loads, under-replicated extents and repair progress",
		Args:  cobra.NoArgs,
	}
	flags := addClientFlags(command, interactiveRetryTimeout)
	format, staleAge := addFormatFlag(command, "json"), addStaleAgeFlag(command)
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
		status, err := cluster.GetStatus(command.Context())
		if err != nil {
			return err
		}
		if *format == "json" {
			return writeJSON(command.OutOrStdout(), status)
		}
		return writeStatus(command.OutOrStdout(), status, *staleAge, status.Time)
	})
	return command
}

// writeStatus ends with the summary, which stays visible below the rows of 1,000 workers.
func writeStatus(output io.Writer, status *client.Status, staleAge time.Duration, now time.Time) error {
	coordinators := newTextTable("coordinator", "state", "address", "clock skew")
	for _, coordinator := range status.Coordinators {
		coordinators.addRow(coordinator.ID, coordinator.State, coordinator.Address, formatClockSkew(coordinator.ClockSkewSeconds))
	}
	shards := newTextTable("table", "shard", "extents", "records", "raw bytes", "newest record", "age")
	for _, shard := range status.Shards {
		var newest, age any = "-", "-"
		if shard.NewestRecordTime != nil {
			newest, age = *shard.NewestRecordTime, formatDuration(now.Sub(*shard.NewestRecordTime).Truncate(time.Second))
		}
		shards.addRow(shard.Table, shard.Shard, shard.Extents, shard.Records, shard.RawBytes, newest, age)
	}
	tables := []*textTable{coordinators, newWorkerTable(status.Workers), shards}
	if len(status.UnavailableRanges) > 0 {
		tables = append(tables, newUnavailableTable(status.UnavailableRanges))
	}
	for _, table := range tables {
		if err := table.write(output); err != nil {
			return err
		}
		fmt.Fprintln(output)
	}
	check := billingCheck{sources: status.Sources, followers: status.Followers, incompleteLoads: status.IncompleteLoads, staleAge: staleAge, now: now}
	if err := check.write(output); err != nil {
		return err
	}
	fmt.Fprintln(output, describeCatalogTime(status))
	return writeStatusSummary(output, status)
}

func writeStatusSummary(output io.Writer, status *client.Status) error {
	if status.SameZoneExtents > 0 {
		fmt.Fprintf(output, "%d extents have all their copies in one zone\n", status.SameZoneExtents)
	}
	for _, line := range []string{describeRebalance(status), describeAbandonedMoves(status), describeRepairSpace(status)} {
		if line != "" {
			fmt.Fprintln(output, line)
		}
	}
	if status.CertificateExpiry != nil {
		if warning := pki.DescribeNearExpiry(*status.CertificateExpiry, status.Time); warning != "" {
			fmt.Fprintln(output, warning)
		}
	}
	if status.Restoring {
		fmt.Fprintln(output, "a restore is in progress or was interrupted; the cluster refuses clients until one has succeeded")
	}
	if status.UnverifiedExtents > 0 {
		fmt.Fprintf(output, "%d extents count as under-replicated until restarted workers have verified their copies\n", status.UnverifiedExtents)
	}
	_, err := fmt.Fprintf(output, "workers: %d up, %d down, %d draining, %d drained, %d full\n"+
		"extents: %d, %d under-replicated, %d unavailable, %d being repaired\n",
		countWorkers(status, client.WorkerUp), countWorkers(status, client.WorkerDown),
		countWorkers(status, client.WorkerDraining), countWorkers(status, client.WorkerDrained), countWorkers(status, client.WorkerFull),
		status.Extents, status.UnderReplicatedExtents, status.UnavailableExtents, status.RunningRepairs)
	return err
}

func newWorkerTable(workers []client.WorkerStatus) *textTable {
	table := newTextTable("worker", "state", "zone", "extents", "http", "disk free", "version")
	for _, worker := range workers {
		freeSpace := "-"
		if worker.DiskTotalBytes > 0 {
			freeSpace = fmt.Sprintf("%s (%d%%)", bench.FormatBytes(float64(worker.DiskFreeBytes)), 100*worker.DiskFreeBytes/worker.DiskTotalBytes)
		}
		table.addRow(worker.ID, worker.State, worker.Zone, worker.Extents, worker.HTTP, freeSpace, cmp.Or(worker.Version, "-"))
	}
	return table
}

func newUnavailableTable(ranges []client.UnavailableRange) *textTable {
	table := newTextTable("unavailable table", "oldest record", "newest record", "extents", "records", "copies on")
	for _, unavailable := range ranges {
		var oldest, newest any = "-", "-"
		if unavailable.OldestRecordTime != nil {
			oldest, newest = *unavailable.OldestRecordTime, *unavailable.NewestRecordTime
		}
		if unavailable.Dropped {
			unavailable.Table += " (dropped)"
		}
		table.addRow(unavailable.Table, oldest, newest, unavailable.Extents, unavailable.Records, strings.Join(unavailable.Workers, ","))
	}
	return table
}

func countWorkers(status *client.Status, state string) int {
	count := 0
	for _, worker := range status.Workers {
		if worker.State == state {
			count++
		}
	}
	return count
}

const day = 24 * time.Hour

// formatDuration writes whole days from two days up.
func formatDuration(duration time.Duration) string {
	if duration >= 2*day {
		return fmt.Sprintf("%dd", duration/day)
	}
	return duration.String()
}
