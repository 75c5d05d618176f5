package main

import (
	"context"
	"errors"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/tools/workload/reference"
)

// checkerMemoryLimit is above what a pass retains. It keeps garbage from doubling that on a machine that workers fill.
const checkerMemoryLimit = 2400 << 20

func newCheckerCommand() *cobra.Command {
	server := &http.Server{Handler: reference.NewHandler(), ReadHeaderTimeout: time.Minute}
	command := &cobra.Command{
		Use:   "bench-checker",
		Short: "Regenerate and count a share of the records for bench --checkers",
		Long: `Serves bench --checkers and bench-verify until it is interrupted, for one client at a time. It reads no stored data.
It has no authentication, and connects to the other checkers that its client names, so keep it on a private network.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			debug.SetMemoryLimit(checkerMemoryLimit)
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
