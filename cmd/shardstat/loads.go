package main

import (
	"cmp"
	"slices"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
)

func newLoadsCommand() *cobra.Command {
	command := &cobra.Command{Use: "loads --table TABLE", Short: "List the files that have been loaded into a table", Args: cobra.NoArgs}
	flags, tableName := addClientFlags(command, interactiveRetryTimeout), addTableFlag(command, "table whose loads to list")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
		loads, err := cluster.ListLoads(command.Context(), *tableName, "")
		if err != nil {
			return err
		}
		slices.SortStableFunc(loads, func(a, b client.Load) int { return cmp.Compare(a.Name, b.Name) })
		table := newTextTable("load", "records", "offset", "file")
		for _, load := range loads {
			table.addRow(load.ID, load.Records, load.Offset, load.Name)
		}
		return table.write(command.OutOrStdout())
	})
	return command
}
