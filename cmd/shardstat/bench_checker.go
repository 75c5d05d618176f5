package main

import (
	"context"
	"errors"
	"net/http"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/tools/workload/reference"
)

const checkMemoryUsage = "memory budget of the check, such as 4GiB; at least 2.5GiB (default three quarters of the machine)"

// applyCheckMemory resolves the default of --memory, and keeps garbage from doubling the heap beyond it.
func applyCheckMemory(budget memory.Size) (memoryBytes int64, _ error) {
	if budget == 0 {
		machineSize, err := memory.GetMachineSize()
		if err != nil {
			return 0, err
		}
		budget = machineSize / 4 * 3
	}
	memoryBytes = max(int64(budget), reference.MinMemoryBytes)
	debug.SetMemoryLimit(memoryBytes)
	return memoryBytes, nil
}

func newCheckerCommand() *cobra.Command {
	server := &http.Server{ReadHeaderTimeout: time.Minute}
	var budget memory.Size
	command := &cobra.Command{
		Use:   "bench-checker",
		Short: "Regenerate and count a share of the records for bench --checkers",
		Long: `Serves bench --checkers and bench-verify until it is interrupted, for one client at a time. It reads no stored data.
It has no authentication, and connects to the other checkers that its client names, so keep it on a private network.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			memoryBytes, err := applyCheckMemory(budget)
			if err != nil {
				return err
			}
			server.Handler = reference.NewHandler(memoryBytes)
			defer context.AfterFunc(command.Context(), func() { server.Close() })()
			if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		},
	}
	command.Flags().StringVar(&server.Addr, "listen", "127.0.0.1:7700", "`ADDRESS` to listen on")
	command.Flags().Var(&budget, "memory", checkMemoryUsage)
	return command
}
