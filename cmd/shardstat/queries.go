package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
)

func newQueriesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "queries",
		Short: "List the running and queued queries of all coordinators",
		Long:  "List the running and queued queries of all coordinators. An admin token sees every query, and any other token its own.",
		Args:  cobra.NoArgs,
	}
	command.RunE = addClientFlags(command, interactiveRetryTimeout).withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
		list, err := cluster.ListQueries(command.Context())
		if err != nil {
			return err
		}
		for _, name := range list.UnreachableCoordinators {
			fmt.Fprintf(command.ErrOrStderr(), "coordinator %s did not answer, so its queries are not listed\n", escapeText(name))
		}
		table := newTextTable("id", "state", "elapsed", "coordinator", "token", "sql")
		for _, query := range list.Queries {
			elapsed := time.Duration(query.ElapsedMS) * time.Millisecond
			table.addRow(query.ID, query.State, elapsed, query.Coordinator, query.Token, strings.Join(strings.Fields(query.SQL), " "))
		}
		return table.write(command.OutOrStdout())
	})
	command.AddCommand(newCancelQueryCommand())
	return command
}

func newCancelQueryCommand() *cobra.Command {
	command := &cobra.Command{Use: "cancel ID", Short: "Cancel a query that 'shardstat queries' lists", Args: cobra.ExactArgs(1)}
	command.RunE = addClientFlags(command, interactiveRetryTimeout).withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		if err := cluster.CancelQuery(command.Context(), arguments[0]); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "canceled query %s\n", arguments[0])
		return err
	})
	return command
}
