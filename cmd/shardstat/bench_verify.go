package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/tools/bench"
)

func addCheckFlags(flags *pflag.FlagSet, config *bench.CheckConfig) {
	flags.StringSliceVar(&config.CheckerURLs, "checkers", nil,
		"comma-separated `URLS` of bench-checker processes that share the check of the answers (default: check in this process)")
	flags.StringVar(&config.CachePath, "answer-cache", "",
		"`FILE` that remembers the answers found correct, which are not checked again (default: one in --data-dir, if that is given)")
}

func newVerifyCommand() *cobra.Command {
	var config bench.CheckConfig
	var jsonPath string
	var budget memory.Size
	command := &cobra.Command{
		Use:   "bench-verify RECORDING...",
		Short: "Check the answers that bench --record has stored",
		Long: `Checks the answers of any number of runs on one dataset in shared passes over the regenerated records.
It needs no cluster. A wrong answer or a recorded error gives a non-zero exit status.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (err error) {
			if config.MemoryBytes, err = applyCheckMemory(budget); err != nil {
				return err
			}
			reports := make([]*bench.Report, len(paths))
			for index, path := range paths {
				if reports[index], err = bench.ReadRecording(path); err != nil {
					return err
				}
			}
			if err := bench.CheckReports(command.Context(), config, reports, command.ErrOrStderr()); err != nil {
				return err
			}
			failures := []error{writeJSONFile(jsonPath, reports)}
			for index, report := range reports {
				fmt.Fprintf(command.OutOrStdout(), "\n%s\n", paths[index])
				report.WriteTable(command.OutOrStdout())
				if err := report.GetFailure(); err != nil {
					failures = append(failures, fmt.Errorf("%s: %w", paths[index], err))
				}
			}
			return errors.Join(failures...)
		},
	}
	addCheckFlags(command.Flags(), &config)
	command.Flags().StringVar(&config.CheckpointDirectory, "checkpoint-dir", "",
		"store the result of each pass in `DIR`, so that the same command resumes after an interruption")
	command.Flags().StringVar(&jsonPath, "json", "", "also write the checked reports as a JSON array to `FILE`")
	command.Flags().Var(&budget, "memory", checkMemoryUsage)
	return command
}
