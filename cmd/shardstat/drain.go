package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock"
)

const (
	drainPollInterval = time.Second
	// drainTargetCount is the number of other workers that two copies of an extent need.
	drainTargetCount = 2
)

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain WORKER",
		Short: "Move a worker's data to other workers, and wait until it can be shut down",
		Args:  cobra.ExactArgs(1),
	}
	flags := addClientFlags(command, client.DefaultRetryTimeout)
	isCancel := command.Flags().Bool("cancel", false, "return the worker to service")
	isDetached := command.Flags().Bool("no-wait", false, "return once the drain has started")
	isRemoval := command.Flags().Bool("remove", false, "make the cluster forget a worker that is drained or will never return")
	command.MarkFlagsMutuallyExclusive("cancel", "no-wait", "remove")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		if *isRemoval {
			return cluster.RemoveWorker(command.Context(), arguments[0])
		}
		if *isCancel {
			return cluster.CancelDrain(command.Context(), arguments[0])
		}
		if err := cluster.DrainWorker(command.Context(), arguments[0]); err != nil || *isDetached {
			return err
		}
		return waitUntilDrained(command, cluster, arguments[0])
	})
	return command
}

func waitUntilDrained(command *cobra.Command, cluster *client.Client, workerID string) error {
	for reportedCount := -1; ; {
		status, err := cluster.GetStatus(command.Context())
		if err != nil {
			return err
		}
		index := slices.IndexFunc(status.Workers, func(worker client.WorkerStatus) bool { return worker.ID == workerID })
		if index < 0 {
			return fmt.Errorf("the status lists no worker %q", workerID)
		}
		switch worker := status.Workers[index]; {
		case worker.State == client.WorkerDrained:
			_, err := fmt.Fprintf(command.OutOrStdout(), "worker %s is drained and can be shut down\n", workerID)
			return err
		case worker.State != client.WorkerDraining && !worker.Draining:
			return fmt.Errorf("the drain of worker %q was canceled", workerID)
		case worker.Extents != reportedCount:
			fmt.Fprintf(command.ErrOrStderr(), "worker %s is %s and holds %d extents\n", workerID, worker.State, worker.Extents)
			if upCount := countWorkers(status, client.WorkerUp); upCount < drainTargetCount {
				fmt.Fprintf(command.ErrOrStderr(), "the drain waits for %d other workers to be up; it has %d\n", drainTargetCount, upCount)
			}
			reportedCount = worker.Extents
		}
		if clock.Sleep(command.Context(), drainPollInterval) != nil {
			return fmt.Errorf("stopped waiting; worker %q is still being drained", workerID)
		}
	}
}
