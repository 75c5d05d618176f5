package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
)

func newSnapshotCommand() *cobra.Command {
	command := &cobra.Command{Use: "snapshot", Short: "Name snapshots and exempt them from retention"}
	flags := addClientFlags(command, interactiveRetryTimeout)
	command.AddCommand(
		&cobra.Command{
			Use:   "pin NAME [ID]",
			Short: "Pin snapshot ID, or a new snapshot, and print its ID",
			Args:  cobra.RangeArgs(1, 2),
			RunE:  flags.withClient(pinSnapshot),
		},
		&cobra.Command{
			Use:   "unpin NAME",
			Short: "Delete a pin, so that retention applies to its data again",
			Args:  cobra.ExactArgs(1),
			RunE: flags.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
				return cluster.UnpinSnapshot(command.Context(), arguments[0])
			}),
		},
		&cobra.Command{Use: "list", Short: "List the pinned snapshots", Args: cobra.NoArgs, RunE: flags.withClient(listPins)},
	)
	return command
}

func pinSnapshot(command *cobra.Command, cluster *client.Client, arguments []string) error {
	snapshotID := ""
	if len(arguments) == 2 {
		if snapshotID = arguments[1]; snapshotID == "" {
			return errEmptySnapshot
		}
	}
	pin, err := cluster.PinSnapshot(command.Context(), arguments[0], snapshotID)
	if err != nil {
		return err
	}
	for _, table := range pin.PartialTables {
		fmt.Fprintf(command.ErrOrStderr(), "the oldest data of table %q had been purged before the pin\n", table)
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), pin.Snapshot)
	return err
}

func listPins(command *cobra.Command, cluster *client.Client, _ []string) error {
	pins, err := cluster.ListPins(command.Context())
	if err != nil {
		return err
	}
	table := newTextTable("name", "snapshot", "snapshot time", "partly expired tables")
	for _, pin := range pins {
		table.addRow(pin.Name, pin.Snapshot, pin.SnapshotTime, cmp.Or(strings.Join(pin.PartialTables, ", "), "-"))
	}
	return table.write(command.OutOrStdout())
}
