package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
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
		retracted, err := cluster.Retract(command.Context(), *table, retraction)
		if err != nil {
			return err
		}
		if retracted.Rejects > 0 {
			fmt.Fprintf(command.OutOrStdout(), "retracted %d quarantined records\n", retracted.Rejects)
		}
		fmt.Fprintf(command.OutOrStdout(), "retracted %d records in %d batches from table %s\n", retracted.Records, retracted.Batches, escapeText(*table))
		return nil
	})
	return command
}
