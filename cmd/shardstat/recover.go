package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/daemon"
)

func newRecoverCommand() *cobra.Command {
	var options daemon.ClusterOptions
	var acceptsDataLoss bool
	var lostNames []string
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "recover --join NAME=HOST:PORT,... [--accept-data-loss [--lost-coordinators NAME,...]]",
		Short: "Restart a catalog that has lost its quorum, or change its coordinators",
		Long: `Restart the catalog from the freshest log among the running coordinators. They
must be a majority of --join; one with an empty directory counts.

Commits that only the missing coordinators held are lost, with their batches, so
this needs --accept-data-loss. If they can be started again, do that instead.

A change of the members needs every coordinator of --join running, and at least
half of the previous ones among them, on their directories. It loses nothing, and
needs no flag, if the removed coordinators run too, with the previous --join.
Name those that cannot run in --lost-coordinators.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			startGeneration := consensus.ChangeMembers
			if acceptsDataLoss {
				startGeneration = func(ctx context.Context, transport rpc.Transport, peers []rpc.Peer) (consensus.Recovery, error) {
					return consensus.Recover(ctx, transport, peers, lostNames...)
				}
			}
			transport, coordinators, err := options.Connect()
			if err != nil {
				return err
			}
			defer transport.Close()
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			recovery, err := startGeneration(ctx, transport, coordinators)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Recovered cluster %s from the log of %s.\n", options.Cluster, recovery.Name)
			if len(recovery.MissingNames) > 0 {
				fmt.Fprintf(command.OutOrStdout(), "The logs of %s were not available. Any commit that only they held is lost.\n", strings.Join(recovery.MissingNames, ", "))
			}
			return nil
		},
	}
	addClusterFlags(command, &options)
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "confirm that acknowledged batches can be lost")
	command.Flags().StringSliceVar(&lostNames, "lost-coordinators", nil, "with --accept-data-loss, the removed coordinators that cannot run")
	command.Flags().DurationVar(&timeout, "timeout", 5*time.Minute, "how long the recovery may take")
	return command
}
