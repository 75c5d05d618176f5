package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/server/daemon"
)

const setAddressesTimeout = time.Minute

func newSetAddressesCommand() *cobra.Command {
	var options daemon.ClusterOptions
	command := &cobra.Command{
		Use:   "set-addresses --join NAME=HOST:PORT,...",
		Short: "Tell the running coordinators that one of them has moved",
		Long: "Give the running coordinators the addresses in --join, until they restart. Every coordinator must be running at its\n" +
			"new address. The process at a previous address must have stopped for good: being unreachable is not enough.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			transport, coordinators, err := options.Connect()
			if err != nil {
				return err
			}
			defer transport.Close()
			ctx, cancel := context.WithTimeout(command.Context(), setAddressesTimeout)
			defer cancel()
			if err := consensus.SetAddresses(ctx, transport, coordinators); err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "The coordinators use the new addresses. Each node needs the same --join at its next start.")
			return nil
		},
	}
	addClusterFlags(command, &options)
	return command
}
