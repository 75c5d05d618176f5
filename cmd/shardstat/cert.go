package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/server/pki"
)

func newCertCommand() *cobra.Command {
	var directory string
	var hosts []string
	var dayCount uint16
	create := &cobra.Command{
		Use:   "create --tls-dir DIR [--host HOST]...",
		Short: "Create a certificate authority, if DIR has none, and a node certificate",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := pki.Create(directory, hosts, time.Duration(dayCount)*24*time.Hour); err != nil {
				return err
			}
			identity, err := pki.Load(directory)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote certificates to %s. Copy %s, %s and %s to the nodes, and %[2]s to the clients. Keep %[5]s off both.\n",
				directory, pki.AuthorityFile, pki.NodeFile, pki.NodeKeyFile, pki.AuthorityKeyFile)
			fmt.Fprintf(command.OutOrStdout(), "The node certificate is valid until %s.\n", identity.GetExpiry().UTC().Format(time.RFC3339))
			return nil
		},
	}
	create.Flags().StringVar(&directory, "tls-dir", "", "output `DIR` (required)")
	create.Flags().StringSliceVar(&hosts, "host", nil, "name, wildcard or IP address by which clients reach nodes, besides loopback (default: those in DIR)")
	create.Flags().Uint16Var(&dayCount, "days", 730, "lifetime of the node certificate, at most that of the authority")
	requireFlags(create, "tls-dir")
	command := &cobra.Command{Use: "cert", Short: "Create certificates for mutual TLS"}
	command.AddCommand(create)
	return command
}
