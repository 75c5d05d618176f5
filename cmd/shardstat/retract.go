package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

func newRetractCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retract --table TABLE (--batch ID | --load ID)",
		Short: "Remove a batch or a loaded file from later snapshots",
		Long:  "Remove a batch or a loaded file from later snapshots. Earlier snapshots are unchanged. A retracted file can be loaded again.",
		Args:  cobra.NoArgs,
	}
	var retraction client.RetractRequest
	flags, set := addClientFlags(command, interactiveRetryTimeout), command.Flags()
	table := addTableFlag(command, "table that holds the batch or load")
	set.StringVar(&retraction.Batch, "batch", "", "`ID` from the reply to the batch")
	set.StringVar(&retraction.Load, "load", "", "`ID` that the commands ingest and loads print")
	command.MarkFlagsOneRequired("batch", "load")
	command.MarkFlagsMutuallyExclusive("batch", "load")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
		retractFrom := func(table string) error {
			retracted, err := cluster.Retract(command.Context(), table, retraction)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "retracted %d records in %d batches from table %s\n",
					retracted.Records, retracted.Batches, escapeText(table))
			}
			return err
		}
		// The rejects go first, so that repeating a failed command completes it.
		if rejectsTable := logformat.GetRejectsTableName(*table); retraction.Load != "" {
			hasRejects, err := hasLoad(command.Context(), cluster, rejectsTable, retraction.Load)
			if hasRejects {
				err = retractFrom(rejectsTable)
			}
			if err != nil && client.GetErrorCode(err) != string(errcode.NotFound) {
				return err
			}
		}
		return retractFrom(*table)
	})
	return command
}

// hasLoad reports whether table has the load loadID. Attempting the retraction instead would add a failure to the audit log.
func hasLoad(ctx context.Context, cluster *client.Client, table, loadID string) (bool, error) {
	loads, err := cluster.ListLoads(ctx, table, loadID)
	return slices.ContainsFunc(loads, func(load client.Load) bool { return load.ID == loadID }), err
}
