package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
)

func newUndropCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "undrop [--table TABLE [--as NAME]]",
		Short: "Restore a table that was dropped within the last day, or list such tables",
		Args:  cobra.NoArgs,
	}
	flags, set := addClientFlags(command, interactiveRetryTimeout), command.Flags()
	tableName := set.String("table", "", "dropped table to restore; the last one, if several had this name")
	newName := set.String("as", "", "new `NAME` of the table, if its old one is in use")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
		if !set.Changed("table") && !set.Changed("as") {
			return listDroppedTables(command, cluster)
		}
		if *tableName == "" {
			return errors.New("--table must name the dropped table")
		}
		table, err := cluster.UndropTable(command.Context(), *tableName, *newName)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "restored table %s\n", escapeText(table.Name))
		return err
	})
	return command
}

func listDroppedTables(command *cobra.Command, cluster *client.Client) error {
	droppedTables, err := cluster.ListDroppedTables(command.Context())
	if err != nil {
		return err
	}
	table := newTextTable("dropped table", "records", "dropped at", "restorable until")
	for _, dropped := range droppedTables {
		table.addRow(dropped.Name, dropped.Records, dropped.DroppedAt, dropped.RestorableUntil)
	}
	return table.write(command.OutOrStdout())
}
