package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/catalog/placement"
)

// diskReportDelay lets one heartbeat tell the workers to delete their last surplus copies, and the next report the disks.
const diskReportDelay = 4 * time.Second

func newRebalanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebalance",
		Short: "Move copies until all workers hold the same amount of data, and wait for that",
		Args:  cobra.NoArgs,
	}
	flags := addClientFlags(command, client.DefaultRetryTimeout)
	isDetached := command.Flags().Bool("no-wait", false, "return once the rebalance has started")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
		if err := cluster.Rebalance(command.Context()); err != nil || *isDetached {
			return err
		}
		status, err := waitForRebalance(command, cluster)
		if err != nil {
			return err
		}
		// A second plan knows the new zones and disks. It is the last, because it may choose the same moves again.
		if status.AbandonedMoves > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "rebalancing: %d moves were given up; planning again\n", status.AbandonedMoves)
			if err := cluster.Rebalance(command.Context()); err != nil {
				return err
			}
			if status, err = waitForRebalance(command, cluster); err != nil {
				return err
			}
			if status.RebalanceLacksSpace {
				return errors.New("the disks stay uneven, because some workers have no space for their share; add space, and run 'shardstat rebalance' again")
			}
		}
		if description := describeAbandonedMoves(status); description != "" {
			return errors.New(description)
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), describeBalance(status))
		return err
	})
	return command
}

// waitForRebalance returns a status in which the disks reflect the last move.
func waitForRebalance(command *cobra.Command, cluster *client.Client) (*client.Status, error) {
	errInterrupted := errors.New("stopped waiting; the rebalance continues, and 'shardstat status' shows its progress")
	if err := waitForProgress(command, cluster, describeRebalance, errInterrupted); err != nil {
		return nil, err
	}
	if clock.Sleep(command.Context(), diskReportDelay) != nil {
		return nil, errInterrupted
	}
	return cluster.GetStatus(command.Context())
}

// waitForProgress polls the status until describe returns no text, and prints each text that differs from the last.
func waitForProgress(command *cobra.Command, cluster *client.Client, describe func(*client.Status) string, errInterrupted error) error {
	const pollInterval = time.Second
	for reported := ""; ; {
		status, err := cluster.GetStatus(command.Context())
		if command.Context().Err() != nil {
			return errInterrupted
		} else if err != nil {
			return err
		}
		progress := describe(status)
		if progress == "" {
			return nil
		}
		if progress = strings.TrimSpace(progress + "\n" + describeRepairSpace(status)); progress != reported {
			fmt.Fprintln(command.ErrOrStderr(), progress)
			reported = progress
		}
		if clock.Sleep(command.Context(), pollInterval) != nil {
			return errInterrupted
		}
	}
}

// describeRepairSpace returns "" unless a copy waits for disk space.
func describeRepairSpace(status *client.Status) string {
	if status.NoSpaceExtents == 0 {
		return ""
	}
	return fmt.Sprintf("%d extents wait for disk space, because repairs and moves stop at %d%% of a disk; add workers or delete data",
		status.NoSpaceExtents, placement.MaxFillPercent)
}

// describeRebalance returns "" unless a rebalance is in progress.
func describeRebalance(status *client.Status) string {
	switch {
	case !status.Rebalancing:
		return ""
	case status.MovingExtents == 0:
		return "rebalancing: planning the moves"
	}
	progress := fmt.Sprintf("rebalancing: %d extents with %s of raw data left to move", status.MovingExtents, humanize.Bytes(status.MovingRawBytes))
	if len(status.AwaitedWorkers) > 0 {
		progress += fmt.Sprintf("; some wait for %s, down or full; run 'shardstat rebalance' again to plan without them", strings.Join(status.AwaitedWorkers, ", "))
	}
	return progress
}

// describeAbandonedMoves returns "" unless the last rebalance has given up moves.
func describeAbandonedMoves(status *client.Status) string {
	if status.AbandonedMoves == 0 {
		return ""
	}
	return fmt.Sprintf("the last rebalance has given up %d moves that would cost a zone or fill a disk beyond %d%%; run 'shardstat rebalance' again",
		status.AbandonedMoves, placement.MaxFillPercent)
}

func describeBalance(status *client.Status) string {
	var sizes []int64
	for _, worker := range status.Workers {
		if worker.State == client.WorkerUp || worker.State == client.WorkerFull {
			sizes = append(sizes, worker.StoredBytes)
		}
	}
	summary := "the rebalance is complete"
	if len(sizes) > 0 {
		summary += fmt.Sprintf("; %d workers hold %s to %s each", len(sizes), humanize.Bytes(uint64(slices.Min(sizes))), humanize.Bytes(uint64(slices.Max(sizes))))
	}
	if downCount := countWorkers(status, client.WorkerDown); downCount > 0 {
		summary += fmt.Sprintf("; %d workers are down, and their extents have not moved", downCount)
	}
	return summary
}
