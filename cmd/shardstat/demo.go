package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/internal/tools/bench"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	demoWorkerCount      = 8
	demoRecordsPerWorker = 250_000
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Compute the exact mode and median of generated logs on a temporary cluster",
		Args:  cobra.NoArgs,
		RunE:  runDemo,
	}
}

func runDemo(command *cobra.Command, _ []string) (err error) {
	config := bench.NewConfig()
	if config.Spec, err = workload.NewSpec("zipf", demoWorkerCount, demoRecordsPerWorker); err != nil {
		return err
	}
	config.Spec.KeyType = workload.URLKeys
	config.Load.SkipCompactionWait = true
	config.Queries.Count = 1
	config.Progress = command.ErrOrStderr()
	report, err := bench.Run(command.Context(), config)
	if err != nil {
		return err
	}
	if err := report.GetFailure(); err != nil {
		return err
	}
	printDemoReport(command.OutOrStdout(), report)
	return nil
}

func printDemoReport(output io.Writer, report *bench.Report) {
	fmt.Fprintf(output, "\n%d records on %d workers, each record on two of them.\n", report.Cluster.RecordCount, report.Cluster.WorkerCount)
	for _, set := range report.Sets {
		query := set.Queries[0]
		fmt.Fprintf(output, "\n%s\n  %s: %s\n  time: %.1f ms, rounds: %d, moved: %s of %s (%.2g%%)\n",
			query.SQL, set.Name, query.FirstRow[0], query.LatencyMS, query.Stats.Rounds,
			bench.FormatBytes(float64(query.Stats.NetworkBytes)), bench.FormatBytes(float64(query.Stats.RawBytes)), set.RawBytesPercent.P50)
	}
	fmt.Fprintln(output, "\nBoth answers equal those of a separate single-machine computation.")
}
