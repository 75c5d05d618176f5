package main

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/tools/workload/reference"
)

func newCheckerCommand() *cobra.Command {
	server := &http.Server{Handler: reference.NewHandler(), ReadHeaderTimeout: time.Minute}
	command := &cobra.Command{
		Use:   "bench-checker",
		Short: "Regenerate and count a share of the records for bench --checkers",
		Long:  "Serves bench --checkers until it is interrupted. It reads no stored data, and has no authentication.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			defer context.AfterFunc(command.Context(), func() { server.Close() })()
			if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		},
	}
	command.Flags().StringVar(&server.Addr, "listen", "127.0.0.1:7700", "`ADDRESS` to listen on")
	return command
}
