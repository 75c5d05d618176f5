package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
)

func newPurgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "purge --table TABLE [--dropped]",
		Short: "Make the expiry of a table's records, or the drop of a table, final",
		Args:  cobra.NoArgs,
	}
	flags, table := addClientFlags(command, interactiveRetryTimeout), addTableFlag(command, "table to purge")
	isDropped := command.Flags().Bool("dropped", false, "purge the dropped tables of this name, with their rejects and the rows in their receipts; implied if no other table has it")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) (err error) {
		var purged *client.PurgeResponse
		if !*isDropped {
			purged, err = cluster.PurgeExpired(command.Context(), *table)
		}
		if *isDropped || client.GetErrorCode(err) == string(errcode.NotFound) {
			purged, err = cluster.PurgeDropped(command.Context(), *table)
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "purged %d records in %d extents from table %s\n", purged.Records, purged.Extents, escapeText(*table))
		if purged.PinnedExtents > 0 {
			fmt.Fprintf(command.OutOrStdout(), "pins keep %d of these extents on disk; see 'shardstat snapshot list'\n", purged.PinnedExtents)
		}
		if purged.Rejects > 0 {
			fmt.Fprintf(command.OutOrStdout(), "purged %d of its rejects\n", purged.Rejects)
		}
		if purged.PinnedRejectsExtents > 0 {
			fmt.Fprintf(command.OutOrStdout(), "pins keep %d extents of its rejects on disk; see 'shardstat snapshot list'\n", purged.PinnedRejectsExtents)
		}
		return nil
	})
	return command
}
