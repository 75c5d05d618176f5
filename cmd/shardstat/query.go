package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/query/sql"
)

var errEmptySnapshot = errors.New("the snapshot ID is empty; omit it to take a new snapshot")

func newQueryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "query (SQL | --file PATH)",
		Short: "Run one SQL statement",
		Long:  "Run one SQL statement. The result goes to standard output; the snapshot ID, the receipt and the bytes go to standard error.",
		Example: `  shardstat query "SELECT mode(object_id), median(response_bytes) FROM requests"
  shardstat query --format csv --snapshot invoice-2026-01 "SELECT customer, sum(response_bytes) FROM requests GROUP BY customer"`,
		Args: cobra.MaximumNArgs(1),
	}
	var request client.QueryRequest
	flags, set := addClientFlags(command, interactiveRetryTimeout), command.Flags()
	format := addFormatFlag(command, "csv", "json")
	isRaw := set.Bool("raw", false, "with --format csv, do not put an apostrophe before text that a spreadsheet would evaluate")
	path := set.String("file", "", "read the statement from the file at `PATH`, or from standard input for -")
	timeout := set.Duration("timeout", 30*time.Second, "how long the query may run or wait for missing data")
	set.StringVar(&request.Snapshot, "snapshot", "", "`ID` of an earlier snapshot to read, or the name of a pin (default: a new one)")
	set.StringVar(&request.TimeZone, "time-zone", "", "IANA `ZONE` in which dates and times are resolved (default UTC)")
	set.BoolVar(&request.NoCache, "no-cache", false, "bypass everything cached from earlier queries")
	set.StringVar(&request.Method, "method", "", "use a baseline instead of the planner: shuffle, tput or bisection")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		// An empty shell variable must not turn a query of a pinned snapshot into one of a new snapshot.
		if set.Changed("snapshot") && request.Snapshot == "" {
			return errEmptySnapshot
		}
		text, err := readStatement(command, arguments, *path)
		if err != nil {
			return err
		}
		request.SQL, request.TimeoutMS = text, timeout.Milliseconds()
		result, err := cluster.Query(command.Context(), request)
		if err != nil {
			return err
		}
		if err := writeResult(command.OutOrStdout(), result, *format, *isRaw); err != nil {
			return err
		}
		if result.Snapshot != "" {
			fmt.Fprintln(command.ErrOrStderr(), describeQueryCost(result))
		}
		if result.Batch != "" {
			fmt.Fprintln(command.ErrOrStderr(), "batch", result.Batch)
		}
		return nil
	})
	return command
}

// readStatement returns the only one of arguments, or the content of the file at path.
func readStatement(command *cobra.Command, arguments []string, path string) (string, error) {
	if (len(arguments) == 1) == command.Flags().Changed("file") {
		return "", errors.New("expected either one SQL statement or --file")
	} else if len(arguments) == 1 {
		return arguments[0], nil
	}
	input := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return "", err
		}
		defer file.Close()
		input = file
	}
	text, err := io.ReadAll(io.LimitReader(input, sql.MaxTextBytes+1))
	if len(text) > sql.MaxTextBytes {
		return "", fmt.Errorf("the statement in --file %s has more than %d bytes", path, sql.MaxTextBytes)
	}
	return string(text), err
}

func writeResult(output io.Writer, result *client.QueryResponse, format string, isRaw bool) error {
	switch {
	case format == "json":
		return writeJSON(output, result)
	case len(result.Columns) == 0:
		_, err := fmt.Fprintln(output, result.Command)
		return err
	case format == "csv":
		return writeCSV(output, result, isRaw)
	}
	return newResultTable(result.Columns, result.Rows).write(output)
}

func describeQueryCost(result *client.QueryResponse) string {
	stats := result.Stats
	text := fmt.Sprintf("snapshot %s: %d records, %d raw bytes; %d network bytes, %d rounds, %.1f ms",
		result.Snapshot, stats.SnapshotRecords, stats.RawBytes, stats.NetworkBytes, stats.Rounds, stats.ElapsedMS)
	if stats.Withheld {
		text = fmt.Sprintf("snapshot %s: %.1f ms", result.Snapshot, stats.ElapsedMS)
	}
	if result.RetainedSince != nil {
		text += "; retained since " + result.RetainedSince.Format(time.RFC3339Nano)
	}
	if result.Receipt != "" {
		text += "; receipt " + result.Receipt
	}
	return text
}
