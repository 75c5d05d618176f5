package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/server/daemon"
)

func newRecoverCommand() *cobra.Command {
	var options daemon.ClusterOptions
	var acceptsDataLoss bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "recover --join NAME=HOST:PORT,... --accept-data-loss",
		Short: "Restart a catalog that has lost its quorum",
		Long: `Restart the catalog from the freshest log among the running coordinators. They
must be a majority of --join; one with an empty directory counts.

Commits that only the missing coordinators held are lost, with their batches.
If those coordinators can be started again, do that instead.

A change of the members loses nothing: it is refused unless at least half of the
previous members are in --join and run with their directories.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !acceptsDataLoss {
				return errors.New("recovery loses the commits that only missing coordinators hold; confirm it with --accept-data-loss")
			}
			transport, coordinators, err := options.Connect()
			if err != nil {
				return err
			}
			defer transport.Close()
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			recovery, err := consensus.Recover(ctx, transport, coordinators)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Recovered cluster %s from the log of %s.\n", options.Cluster, recovery.Name)
			if len(recovery.MissingNames) > 0 {
				fmt.Fprintf(command.OutOrStdout(), "The logs of %s were not available.\n", strings.Join(recovery.MissingNames, ", "))
			}
			return nil
		},
	}
	addClusterFlags(command, &options)
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "confirm that acknowledged batches can be lost")
	command.Flags().DurationVar(&timeout, "timeout", 5*time.Minute, "how long the recovery may take")
	return command
}
