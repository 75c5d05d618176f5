package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
)

func newChooseCopyCommand(flags *clientFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "choose-copy WORKER",
		Short: "Use a worker's copies of the extents of release 0.1.0 that the cluster cannot confirm",
		Long: "Use a worker's copies of the extents of release 0.1.0 that the cluster cannot confirm by itself.\n" +
			"Run it only when an error names it. The choice is final: copies with other records are quarantined, and replaced with the chosen ones.",
		Args: cobra.ExactArgs(1),
	}
	extent := command.Flags().String("extent", "", "choose only for the extent with this `ID`")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		if command.Flags().Changed("extent") && *extent == "" { // An unset variable in a script must not select every extent.
			return errors.New("--extent is empty; expected the ID of an extent")
		}
		chosen, err := cluster.ChooseCopies(command.Context(), arguments[0], *extent)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "chose the copies of worker %s for %d extents: %s\n",
			arguments[0], len(chosen.Extents), strings.Join(chosen.Extents, ", "))
		return err
	})
	return command
}
