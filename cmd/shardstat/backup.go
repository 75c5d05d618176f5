package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const locationUsage = "`LOCATION` of the backups: a directory that all nodes see, or s3://BUCKET/PREFIX"

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup --to LOCATION",
		Short: "Copy everything that is retained to a directory or to S3, incrementally",
		Args:  cobra.NoArgs,
	}
	var request client.BackupRequest
	flags, format := addClientFlags(command, interactiveRetryTimeout), addFormatFlag(command, "json")
	command.Flags().StringVar(&request.To, "to", "", locationUsage)
	request.VerifyAll = command.Flags().Bool("verify-all", true,
		"read the files of earlier backups that this one needs, and replace damaged ones; false checks only their sizes")
	requireFlags(command, "to")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) (err error) {
		if request.To, err = resolveLocation(request.To); err != nil {
			return err
		}
		written, err := cluster.BackUp(command.Context(), request)
		if err != nil {
			return err
		}
		if *format == "json" {
			return writeJSON(command.OutOrStdout(), written)
		}
		fmt.Fprintf(command.OutOrStdout(), "backed up %s, of which %s are new\n", describeBackup(written), humanize.Bytes(uint64(written.WrittenBytes)))
		return nil
	})
	return command
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --from LOCATION [--snapshot ID]",
		Short: "Fill a running, empty cluster of any size from a backup",
		Args:  cobra.NoArgs,
	}
	var request client.RestoreRequest
	flags, format := addClientFlags(command, interactiveRetryTimeout), addFormatFlag(command, "json")
	command.Flags().StringVar(&request.From, "from", "", locationUsage)
	command.Flags().StringVar(&request.Snapshot, "snapshot", "", "snapshot `ID` of the backup (default: the latest backup)")
	requireFlags(command, "from")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) (err error) {
		if request.From, err = resolveLocation(request.From); err != nil {
			return err
		}
		restored, err := cluster.Restore(command.Context(), request)
		if err != nil {
			return err
		}
		if err := waitForThirdCopies(command, cluster); err != nil {
			return err
		}
		if *format == "json" {
			return writeJSON(command.OutOrStdout(), restored)
		}
		fmt.Fprintf(command.OutOrStdout(), "restored %s\n", describeBackup(restored))
		return nil
	})
	return command
}

// waitForThirdCopies follows a restore, which fetches two copies of each extent from the backup and leaves the third to repair.
// The cluster is usable by then, so a lack of workers or of space ends the wait with a warning.
func waitForThirdCopies(command *cobra.Command, cluster *client.Client) error {
	describe := func(status *client.Status) string {
		missingCount := status.UnderReplicatedExtents - status.UnverifiedExtents - status.UnavailableExtents
		if status.MaxReplicas <= snapshot.MinReplicaCount || missingCount == 0 {
			return ""
		}
		if countWorkers(status, client.WorkerUp) < status.MaxReplicas || status.NoSpaceExtents > 0 && status.RunningRepairs == 0 {
			fmt.Fprintf(command.ErrOrStderr(), "%d extents lack their third copy until another worker with free space is up\n", missingCount)
			return ""
		}
		return fmt.Sprintf("the cluster is usable; %d extents await their third copy", missingCount)
	}
	return waitForProgress(command, cluster, describe, errors.New("stopped waiting; the restore is complete, and repair adds the third copies"))
}

// resolveLocation makes a path absolute, because the nodes have other working directories.
func resolveLocation(location string) (string, error) {
	switch {
	case location == "":
		return "", errors.New("the location is empty")
	case strings.Contains(location, "://"):
		return location, nil
	}
	return filepath.Abs(location)
}

func describeBackup(backup *client.BackupResponse) string {
	return fmt.Sprintf("snapshot %s of %s: %d extents, %s",
		backup.Snapshot, backup.Time.Format(time.RFC3339), backup.Extents, humanize.Bytes(uint64(backup.Bytes)))
}
