package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/server/daemon"
)

const setAddressesTimeout = time.Minute

func newSetAddressesCommand() *cobra.Command {
	var options daemon.ClusterOptions
	command := &cobra.Command{
		Use:   "set-addresses --join NAME=HOST:PORT,...",
		Short: "Tell the running coordinators that one of them has moved",
		Long: "Store the addresses in --join on the coordinators and the workers. The moved coordinators and a majority must be\n" +
			"running. The process at a previous address must not answer; if it returns, the others refuse it.\n" +
			"If a majority has moved at once, it fails until every worker has stored the addresses.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			transport, coordinators, err := options.Connect()
			if err != nil {
				return err
			}
			defer transport.Close()
			ctx, cancel := context.WithTimeout(command.Context(), setAddressesTimeout)
			defer cancel()
			if err := service.SetAddresses(ctx, transport, coordinators); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "The coordinators use the new addresses. A node that starts on an empty directory needs the same --join.")
			return nil
		},
	}
	addClusterFlags(command, &options)
	return command
}
