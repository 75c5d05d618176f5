// Command shardstat runs the nodes of a shardstat cluster and its client tools.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// commandConstructors lists the subcommands. Each subcommand's file appends its own.
var commandConstructors []func() *cobra.Command

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "shardstat",
		Short:         "Exact mode, top-k and percentile queries over sharded logs",
		Version:       formatVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	return root
}

func main() {
	// The first signal cancels the command's context; a second one ends the process.
	ctx, stopNotify := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stopNotify)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "shardstat:", err)
		os.Exit(1)
	}
}
