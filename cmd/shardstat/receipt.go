package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/server/coordinator"
)

// errReceiptMismatch has an exit status of its own, because only it is evidence against an answer.
var errReceiptMismatch = errors.New("does not match snapshot")

func newReceiptCommand() *cobra.Command {
	command := &cobra.Command{Use: "receipt", Short: "Show the stored record of a query, or run it again and compare"}
	flags := addClientFlags(command, interactiveRetryTimeout)

	show := &cobra.Command{
		Use:   "show ID",
		Short: "Show a query's SQL, zone, time bounds, snapshot, bytes and answer",
		Args:  cobra.ExactArgs(1),
	}
	format := addFormatFlag(show, "json")
	show.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		receipt, err := cluster.GetReceipt(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		if *format == "json" {
			return writeJSON(command.OutOrStdout(), receipt)
		}
		return writeReceipt(command.OutOrStdout(), receipt)
	})

	verify := &cobra.Command{
		Use:   "verify ID",
		Short: "Run a query again on its snapshot, without caches, and fail unless the answer is the same",
		Long: "Run a query again on its snapshot, without caches.\n" +
			"The exit status is 0 if the answer is the same, 3 if it differs, and 1 if the query could not be run.",
		Args: cobra.ExactArgs(1),
	}
	timeout := verify.Flags().Duration("timeout", coordinator.MaxTimeout, "how long the query may run or wait for missing data")
	verify.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		return verifyReceipt(command, cluster, arguments[0], *timeout)
	})
	command.AddCommand(show, verify)
	return command
}

func writeReceipt(output io.Writer, receipt *client.Receipt) error {
	formatBound := func(bound *time.Time) string {
		if bound == nil {
			return "unbounded"
		}
		return bound.UTC().Format(time.RFC3339Nano)
	}
	var bounds client.TimeBounds
	if receipt.TimeBounds != nil {
		bounds = *receipt.TimeBounds
	}
	for _, field := range [][2]any{
		{"receipt", receipt.ID},
		{"created", formatBound(&receipt.CreatedAt)},
		{"sql", receipt.SQL},
		{"parameters", cmp.Or(string(receipt.Parameters), "none")},
		{"time zone", receipt.TimeZone},
		{"literal zone", cmp.Or(receipt.LiteralTimeZone, receipt.TimeZone)},
		{"from", formatBound(bounds.Start)},
		{"before", formatBound(bounds.End)},
		{"retained since", formatBound(receipt.RetainedSince)},
		{"snapshot", receipt.Snapshot},
		{"network bytes", receipt.NetworkBytes},
		{"rows", fmt.Sprintf("%d (%d stored)", receipt.RowCount, len(receipt.Rows))},
		{"answer digest", receipt.AnswerDigest},
	} {
		fmt.Fprintf(output, "%-14s %s\n", field[0], escapeText(fmt.Sprint(field[1])))
	}
	for _, condition := range receipt.RowConditions {
		fmt.Fprintf(output, "%-14s %s\n", "row condition", escapeText(condition.Table+": "+condition.Where))
	}
	fmt.Fprintln(output)
	return newResultTable(receipt.Columns, receipt.Rows).write(output)
}

func verifyReceipt(command *cobra.Command, cluster *client.Client, id string, timeout time.Duration) error {
	receipt, err := cluster.GetReceipt(command.Context(), id)
	if err != nil {
		return err
	}
	// The coordinator takes the SQL and the parameters from the receipt. As JSON, they can exceed the limit of a request.
	result, err := cluster.Query(command.Context(), client.QueryRequest{
		Snapshot: receipt.Snapshot, TimeZone: receipt.TimeZone, NoCache: true, Receipt: receipt.ID, TimeoutMS: timeout.Milliseconds(),
	})
	if err != nil {
		return fmt.Errorf("run the query of receipt %s again: %w", receipt.ID, err)
	}
	if err := compareAnswers(receipt, result.Rows); err != nil {
		return fmt.Errorf("receipt %s %w %s: %w", receipt.ID, errReceiptMismatch, receipt.Snapshot, err)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "receipt %s matches snapshot %s: %d rows, answer digest %s\n",
		receipt.ID, receipt.Snapshot, len(result.Rows), receipt.AnswerDigest)
	return err
}

// compareAnswers names the first difference that the receipt has the detail to show.
func compareAnswers(receipt *client.Receipt, rows [][]*string) error {
	formatRow := func(row []*string) []string {
		texts := make([]string, len(row))
		for index, text := range row {
			if texts[index] = "NULL"; text != nil {
				texts[index] = fmt.Sprintf("%q", *text)
			}
		}
		return texts
	}
	for index := range min(len(receipt.Rows), len(rows)) {
		if expected, actual := formatRow(receipt.Rows[index]), formatRow(rows[index]); !slices.Equal(expected, actual) {
			return fmt.Errorf("row %d was %s and is now %s", index+1, expected, actual)
		}
	}
	if len(rows) != receipt.RowCount {
		return fmt.Errorf("the answer had %d rows and now has %d", receipt.RowCount, len(rows))
	}
	if digest := client.ComputeAnswerDigest(rows); digest != receipt.AnswerDigest {
		return fmt.Errorf("the answer digest was %s and is now %s", receipt.AnswerDigest, digest)
	}
	return nil
}
