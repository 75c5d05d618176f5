package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export SQL",
		Short: "Stream any number of records or groups as CSV or Parquet",
		Long: "Stream the result of a SELECT from the workers, without a limit on its size. The snapshot ID and the row count go to standard error.\n" +
			"On standard output, the file is complete only if the exit status is 0. With --output, it appears only when it is complete.",
		Example: `  shardstat export --snapshot invoice-2026-01 --format parquet --output acme.parquet "SELECT * FROM requests WHERE customer = 'acme'"`,
		Args:    cobra.ExactArgs(1),
	}
	var request client.ExportRequest
	flags, set := addClientFlags(command, interactiveRetryTimeout), command.Flags()
	set.StringVar(&request.Format, "format", "csv", "csv or parquet")
	set.BoolVar(&request.Raw, "raw", false, "with --format csv, do not put an apostrophe before text that a spreadsheet would evaluate")
	set.StringVar(&request.Snapshot, "snapshot", "", "`ID` of an earlier snapshot to read, or the name of a pin (default: a new one)")
	set.StringVar(&request.TimeZone, "time-zone", "", "IANA `ZONE` in which dates and times are resolved (default UTC)")
	path := set.StringP("output", "o", "", "`FILE` to write instead of standard output")
	timeout := set.Duration("timeout", 2*time.Minute, "how long each page may run or wait for missing data")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		if set.Changed("snapshot") && request.Snapshot == "" {
			return errEmptySnapshot
		}
		request.SQL, request.TimeoutMS = arguments[0], timeout.Milliseconds()
		var result *client.ExportResult
		export := func(output io.Writer) (err error) {
			result, err = cluster.Export(command.Context(), request, output)
			return err
		}
		var err error
		switch output := command.OutOrStdout(); {
		case *path != "":
			err = writeWholeFile(*path, export)
		case !isTerminal(output):
			err = export(output)
		case request.Format == "parquet":
			err = errors.New("the output is a terminal: pass --output, or redirect it")
		default:
			err = export(&terminalWriter{output: output})
		}
		if err == nil {
			fmt.Fprintln(command.ErrOrStderr(), describeExport(result))
		}
		return err
	})
	return command
}

func describeExport(result *client.ExportResult) string {
	text := fmt.Sprintf("exported %d rows, %d bytes", result.Rows, result.Bytes)
	if result.Snapshot != "" {
		text = "snapshot " + result.Snapshot + ": " + text
	}
	if result.RetainedSince != nil {
		text += "; retained since " + result.RetainedSince.Format(time.RFC3339Nano)
	}
	return text
}

// terminalWriter writes whole lines, with their control characters escaped.
type terminalWriter struct {
	output  io.Writer
	pending []byte
}

func (w *terminalWriter) Write(data []byte) (int, error) {
	w.pending = append(w.pending, data...)
	for {
		line, rest, isComplete := bytes.Cut(w.pending, []byte("\n"))
		if !isComplete {
			return len(data), nil
		}
		if _, err := fmt.Fprintln(w.output, escapeText(string(line))); err != nil {
			return 0, err
		}
		w.pending = rest
	}
}
