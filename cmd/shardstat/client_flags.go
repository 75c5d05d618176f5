package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
)

const (
	// localServers are the coordinators of `shardstat cluster up` on its default ports.
	localServers = "http://127.0.0.1:7400,http://127.0.0.1:7401,http://127.0.0.1:7402"
	// interactiveRetryTimeout outlasts an election, and still reports a wrong URL soon.
	interactiveRetryTimeout = 10 * time.Second
)

// clientFlags are the flags of every command that calls a running cluster.
type clientFlags struct {
	servers, token, caFile string
	retryTimeout           time.Duration
}

// addClientFlags registers the flags on command and its subcommands. The
// environment is read later, so that --help never prints a token.
func addClientFlags(command *cobra.Command, retryTimeout time.Duration) *clientFlags {
	flags, set := &clientFlags{}, command.PersistentFlags()
	set.StringVar(&flags.servers, "server", "", "comma-separated coordinator `URLS` (default $SHARDSTAT_SERVER, then the local cluster's)")
	set.StringVar(&flags.token, "token", "", "bearer token (default $SHARDSTAT_TOKEN)")
	set.StringVar(&flags.caFile, "ca-file", "", "PEM `FILE` of the cluster's certificate authority (default $SHARDSTAT_CA_FILE)")
	set.DurationVar(&flags.retryTimeout, "retry-timeout", retryTimeout, "how long to retry a request while the cluster is unavailable")
	return flags
}

func (f *clientFlags) getConfig() client.Config {
	return client.Config{
		Servers:      strings.Split(cmp.Or(f.servers, os.Getenv("SHARDSTAT_SERVER"), localServers), ","),
		Token:        cmp.Or(f.token, os.Getenv("SHARDSTAT_TOKEN")),
		CAFile:       cmp.Or(f.caFile, os.Getenv("SHARDSTAT_CA_FILE")),
		RetryTimeout: cmp.Or(f.retryTimeout, -1),
	}
}

// withClient adapts run to cobra's RunE.
func (f *clientFlags) withClient(
	run func(command *cobra.Command, cluster *client.Client, arguments []string) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := client.New(f.getConfig())
		if err != nil {
			return err
		}
		defer cluster.Close()
		return run(command, cluster, arguments)
	}
}

// addTableFlag registers the required flag --table.
func addTableFlag(command *cobra.Command, usage string) *string {
	table := command.Flags().String("table", "", usage)
	requireFlags(command, "table")
	return table
}

// choiceFlag is the value of a flag that accepts a fixed set of words.
type choiceFlag struct {
	value   string
	choices []string
}

// addFormatFlag registers --format, whose default is "table". "json" is the HTTP response body.
func addFormatFlag(command *cobra.Command, otherFormats ...string) *string {
	flag := &choiceFlag{value: "table", choices: append([]string{"table"}, otherFormats...)}
	command.Flags().Var(flag, "format", "output format; json is the HTTP response body")
	return &flag.value
}

func (f *choiceFlag) String() string { return f.value }

func (f *choiceFlag) Type() string { return strings.Join(f.choices, "|") }

func (f *choiceFlag) Set(text string) error {
	if !slices.Contains(f.choices, text) {
		return fmt.Errorf("expected one of %s", strings.Join(f.choices, ", "))
	}
	f.value = text
	return nil
}
