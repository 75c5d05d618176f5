package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/catalog"
)

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{Use: "upgrade", Short: "Decide what releases before 0.3.0 did not record"}
	flags := addClientFlags(command, interactiveRetryTimeout)
	for choice, description := range map[catalog.UpgradeChoice]string{
		catalog.ConfirmNames: "State that no 'undrop --as' of 0.2.0 gave a table's name to another, so that earlier snapshots can be read",
		catalog.KeepRejects:  "Let the batches of those releases be retracted without their quarantined records",
		catalog.AllowResends: "Store requests that may repeat a batch of those releases that is retracted by now",
	} {
		var request client.UpgradeChoiceRequest
		subcommand := &cobra.Command{Use: string(choice) + " (--table TABLE | --all)", Short: description, Args: cobra.NoArgs}
		set := subcommand.Flags()
		set.StringVar(&request.Table, "table", "", "table that the choice applies to")
		appliesToAll := set.Bool("all", false, "apply the choice to every table")
		if choice == catalog.ConfirmNames {
			set.StringVar(&request.Since, "since", "", "confirm only the snapshot with this `ID` or pin, and the later ones")
		}
		subcommand.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
			if *appliesToAll == (request.Table != "") {
				return errors.New("exactly one of --table and --all is required")
			}
			if set.Changed("since") && request.Since == "" {
				return errEmptySnapshot
			}
			return cluster.RecordUpgradeChoice(command.Context(), string(choice), request)
		})
		command.AddCommand(subcommand)
	}
	command.AddCommand(newChooseCopyCommand(flags))
	return command
}
