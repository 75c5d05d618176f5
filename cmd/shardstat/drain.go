package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/snapshot"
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
	var failure error
	describe := func(status *client.Status) string {
		index := slices.IndexFunc(status.Workers, func(worker client.WorkerStatus) bool { return worker.ID == workerID })
		if index < 0 {
			failure = fmt.Errorf("the status lists no worker %q", workerID)
			return ""
		}
		worker := status.Workers[index]
		if worker.State == client.WorkerDrained {
			return ""
		} else if worker.State != client.WorkerDraining && !worker.Draining {
			failure = fmt.Errorf("the drain of worker %q was canceled", workerID)
			return ""
		}
		progress := fmt.Sprintf("worker %s is %s and holds %d extents", workerID, worker.State, worker.Extents)
		if upCount, targetCount := countWorkers(status, client.WorkerUp), max(status.MaxReplicas, snapshot.MinReplicaCount); upCount < targetCount {
			progress += fmt.Sprintf("\nthe drain waits for %d other workers to be up; it has %d", targetCount, upCount)
		}
		return progress
	}
	if err := waitForProgress(command, cluster, describe, fmt.Errorf("stopped waiting; worker %q is still being drained", workerID)); err != nil || failure != nil {
		return cmp.Or(err, failure)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "worker %s is drained and can be shut down\n", workerID)
	return err
}
