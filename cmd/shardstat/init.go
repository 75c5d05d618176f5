package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/server/daemon"
)

const initRetryInterval = 50 * time.Millisecond

func newInitCommand() *cobra.Command {
	var options daemon.ClusterOptions
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "init --join NAME=HOST:PORT,...",
		Short: "Bootstrap a new cluster, once",
		Long:  "Bootstrap a new cluster. Every coordinator must be running with an empty directory.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			if err := initializeCluster(ctx, &options); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Initialized cluster %s.\n", options.Cluster)
			return nil
		},
	}
	addClusterFlags(command, &options)
	command.Flags().DurationVar(&timeout, "timeout", 30*time.Second, "how long to wait for the coordinators to start")
	return command
}

func initializeCluster(ctx context.Context, options *daemon.ClusterOptions) error {
	transport, coordinators, err := options.Connect()
	if err != nil {
		return err
	}
	defer transport.Close()
	for {
		err := consensus.Initialize(ctx, transport, coordinators)
		if code := errcode.Get(err); code != errcode.Unreachable && code != errcode.CatalogUnavailable {
			return err
		}
		if clock.Sleep(ctx, initRetryInterval) != nil {
			return err
		}
	}
}
