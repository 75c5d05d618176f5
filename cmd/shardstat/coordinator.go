package main

import (
	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/server/activity"
	"github.com/shardstat/shardstat/internal/server/daemon"
)

func newCoordinatorCommand() *cobra.Command {
	options := &daemon.CoordinatorOptions{Options: daemon.Options{HTTPAddress: "127.0.0.1:7400"}}
	command := &cobra.Command{
		Use:   "coordinator --name NAME --data-dir DIR --join NAME=HOST:PORT,...",
		Short: "Run a coordinator: the catalog, SQL and the web console",
		Long: `Run a coordinator. --join lists every coordinator, this one included, and
--listen defaults to this one's address in that list.

A coordinator with an empty directory never starts a cluster by itself: it copies
the catalog from the others, or waits for 'shardstat init'.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return daemon.RunCoordinator(command.Context(), options)
		},
	}
	addNodeFlags(command, &options.Options)
	command.Flags().StringVar(&options.PostgresAddress, "postgres", "127.0.0.1:7432",
		"`HOST:PORT` of the PostgreSQL protocol; empty for none")
	command.Flags().DurationVar(&options.RepairDelay, "repair-delay", 0,
		"how long a worker is down before all its copies are replaced (default 15s for each table's last day, 15m for the rest)")
	command.Flags().DurationVar(&options.SlowQueryThreshold, "slow-query-threshold", activity.DefaultSlowQueryThreshold,
		"log each statement that takes at least this long")
	return command
}
