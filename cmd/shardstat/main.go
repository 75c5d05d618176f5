// Command shardstat runs the nodes of a shardstat cluster and its client tools.
package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "shardstat",
		Short:         "Exact mode, top-k and percentile queries over sharded logs",
		Version:       formatVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newBackupCommand(), newRestoreCommand(),
		newBenchCommand(), newCheckerCommand(), newVerifyCommand(),
		newCertCommand(),
		newClusterCommand(),
		newCoordinatorCommand(),
		newDemoCommand(),
		newDrainCommand(),
		newRebalanceCommand(),
		newExportCommand(),
		newIngestCommand(),
		newInitCommand(),
		newSetAddressesCommand(),
		newInspectCommand(),
		newLoadsCommand(),
		newPurgeCommand(),
		newQueriesCommand(),
		newQueryCommand(),
		newReceiptCommand(),
		newRecoverCommand(),
		newResetTimeCommand(),
		newRetentionCommand(),
		newRetractCommand(),
		newSnapshotCommand(),
		newStatusCommand(),
		newTokenCommand(),
		newUndropCommand(),
		newUpgradeCommand(),
		newWorkerCommand(),
	)
	configureUsageErrors(root)
	return root
}

// configureUsageErrors makes every command below parent fail with its usage line if its
// arguments are wrong. By default, cobra accepts a misspelled subcommand and exits with 0.
func configureUsageErrors(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		if command.HasSubCommands() {
			command.Args = cobra.NoArgs
			if command.RunE == nil {
				command.RunE = func(command *cobra.Command, _ []string) error {
					return fmt.Errorf("expected a subcommand; see '%s --help'", command.CommandPath())
				}
			}
			configureUsageErrors(command)
			continue
		}
		validateArguments := command.Args
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := validateArguments(command, arguments); err != nil {
				return fmt.Errorf("%w\nusage: %s", err, command.UseLine())
			}
			return nil
		}
	}
}

// suggestRemedy returns a line that names the flag behind a common first failure, or "".
func suggestRemedy(err error) string {
	if errors.Is(err, client.ErrUnknownOutcome) {
		return "The outcome is unknown: if the request was a change, it may have taken effect, or may still do so. Check before you repeat it.\n"
	}
	if _, ok := errors.AsType[x509.UnknownAuthorityError](err); ok {
		return "Pass the cluster's ca.crt with --ca-file or SHARDSTAT_CA_FILE.\n"
	}
	if client.GetErrorCode(err) == string(errcode.Unauthenticated) {
		return "Pass a token with --token or SHARDSTAT_TOKEN.\n"
	}
	if _, isHTTP := errors.AsType[*url.Error](err); isHTTP && errors.Is(err, syscall.ECONNREFUSED) {
		return "Start a cluster with 'shardstat cluster up', or name a running one with --server or SHARDSTAT_SERVER.\n"
	}
	return ""
}

// getExitStatus omits 2, which is that of a panic.
func getExitStatus(err error) int {
	if errors.Is(err, errReceiptMismatch) {
		return 3
	}
	return 1
}

func main() {
	// The first signal cancels the command's context; a second one ends the process.
	ctx, stopNotify := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stopNotify)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintf(os.Stderr, "shardstat: %v\n%s", err, suggestRemedy(err))
		os.Exit(getExitStatus(err))
	}
}
