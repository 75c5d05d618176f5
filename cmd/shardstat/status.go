package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show nodes, shards, under-replicated extents and repair progress",
		Args:  cobra.NoArgs,
	}
	flags := addClientFlags(command, interactiveRetryTimeout)
	format := addFormatFlag(command, "json")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
		status, err := cluster.GetStatus(command.Context())
		if err != nil {
			return err
		}
		if *format == "json" {
			return writeJSON(command.OutOrStdout(), status)
		}
		return writeStatus(command.OutOrStdout(), status, time.Now())
	})
	return command
}

// writeStatus ends with the summary, which stays visible below the rows of 1,000 workers.
func writeStatus(output io.Writer, status *client.Status, now time.Time) error {
	coordinators := newTextTable("coordinator", "state", "address")
	for _, coordinator := range status.Coordinators {
		coordinators.addRow(coordinator.ID, coordinator.State, coordinator.Address)
	}
	workers := newTextTable("worker", "state", "zone", "extents", "http")
	for _, worker := range status.Workers {
		workers.addRow(worker.ID, worker.State, worker.Zone, worker.Extents, worker.HTTP)
	}
	shards := newTextTable("table", "shard", "extents", "records", "raw bytes", "newest record", "age")
	for _, shard := range status.Shards {
		var newest, age any = "-", "-"
		if shard.NewestRecordTime != nil {
			newest, age = *shard.NewestRecordTime, formatDuration(now.Sub(*shard.NewestRecordTime).Truncate(time.Second))
		}
		shards.addRow(shard.Table, shard.Shard, shard.Extents, shard.Records, shard.RawBytes, newest, age)
	}
	for _, table := range []*textTable{coordinators, workers, shards} {
		if err := table.write(output); err != nil {
			return err
		}
		fmt.Fprintln(output)
	}
	_, err := fmt.Fprintf(output, "workers: %d up, %d down, %d draining, %d drained\nextents: %d, %d under-replicated, %d unavailable, %d being repaired\n",
		countWorkers(status, client.WorkerUp), countWorkers(status, client.WorkerDown),
		countWorkers(status, client.WorkerDraining), countWorkers(status, client.WorkerDrained),
		status.Extents, status.UnderReplicatedExtents, status.UnavailableExtents, status.RunningRepairs)
	return err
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
