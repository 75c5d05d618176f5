package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/server/auth"
)

func newTokenCommand() *cobra.Command {
	var path, roleName, description string
	var skipsReceipts bool
	create := &cobra.Command{
		Use:   "create --tokens-file FILE --role read|write|admin",
		Short: "Print a new token, and add its digest to FILE",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			role, err := auth.ParseRole(roleName)
			if err != nil {
				return err
			}
			token, err := auth.CreateToken(path, auth.Grant{Role: role, SkipsReceipts: skipsReceipts}, description)
			if err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), token)
			return nil
		},
	}
	create.Flags().StringVar(&path, "tokens-file", "", "`FILE` that the nodes read (required)")
	create.Flags().StringVar(&roleName, "role", "", "read, write or admin (required)")
	create.Flags().StringVar(&description, "description", "", "who uses the token; delete its line to revoke it")
	create.Flags().BoolVar(&skipsReceipts, "no-receipts", false, "store no receipts of the token's queries, as for a dashboard")
	requireFlags(create, "tokens-file", "role")
	command := &cobra.Command{Use: "token", Short: "Create tokens for clients"}
	command.AddCommand(create)
	return command
}
