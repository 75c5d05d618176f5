package main

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
)

const unlimitedRetention = "unlimited"

func newRetentionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retention --table TABLE [DURATION]",
		Short: "Show or set how long a table keeps its records",
		Long: "Show or set how long a table keeps its records. DURATION is days (60d), hours (36h), seconds (90s) or unlimited.\n" +
			"A change prints what it expires. A longer retention restores the records that expired within the last day, unless they are purged.",
		Args: cobra.MaximumNArgs(1),
	}
	flags, tableName := addClientFlags(command, interactiveRetryTimeout), addTableFlag(command, "table whose retention to show or set")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		if len(arguments) == 1 {
			retention, err := parseRetention(arguments[0])
			if err != nil {
				return err
			}
			return changeRetention(command, cluster, *tableName, retention)
		}
		table, err := cluster.GetTable(command.Context(), *tableName)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), formatRetention(time.Duration(table.RetentionSeconds)*time.Second))
		return err
	})
	return command
}

func changeRetention(command *cobra.Command, cluster *client.Client, table string, retention time.Duration) error {
	change, err := cluster.ChangeRetention(command.Context(), table, retention)
	if err != nil {
		return err
	}
	output, previous := command.OutOrStdout(), formatRetention(time.Duration(change.PreviousRetentionSeconds)*time.Second)
	fmt.Fprintf(output, "retention of table %s: %s, was %s\n", escapeText(table), formatRetention(retention), previous)
	if change.RetainedSince != nil {
		fmt.Fprintf(output, "records before %s have expired\n", change.RetainedSince.Format(time.RFC3339Nano))
	}
	if change.ExpiryStopped && retention > 0 {
		fmt.Fprintln(output, "expiry is stopped until a majority of the clocks agrees; see 'shardstat status'")
	}
	countBefore, errBefore := countRecords(command.Context(), cluster, table, change.SnapshotBefore)
	countAfter, errAfter := countRecords(command.Context(), cluster, table, change.SnapshotAfter)
	switch err := cmp.Or(errBefore, errAfter); {
	case err != nil:
		fmt.Fprintf(command.ErrOrStderr(), "the retention is set, but its effect could not be counted: %v\n", err)
	case countAfter > countBefore:
		fmt.Fprintf(output, "this change restores %d records; the table has %d\n", countAfter-countBefore, countAfter)
	case countAfter < countBefore:
		fmt.Fprintf(output, "this change expires %d of %d records; for a day, setting the retention back to %s restores them\n",
			countBefore-countAfter, countBefore, previous)
	default:
		fmt.Fprintf(output, "this change expires none of %d records\n", countBefore)
	}
	return nil
}

func countRecords(ctx context.Context, cluster *client.Client, table, snapshot string) (uint64, error) {
	statement := `SELECT count(*) FROM "` + strings.ReplaceAll(table, `"`, `""`) + `"`
	result, err := cluster.Query(ctx, client.QueryRequest{SQL: statement, Snapshot: snapshot})
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(*result.Rows[0][0], 10, 64)
}

// parseRetention refuses "6m": read as minutes, it would delete what the user meant to keep for months.
func parseRetention(text string) (time.Duration, error) {
	if text == unlimitedRetention {
		return 0, nil
	}
	const maxRetention = 100 * 365 * day
	digits := strings.TrimRight(text, "dhs")
	unit := map[string]time.Duration{"d": day, "h": time.Hour, "s": time.Second}[text[len(digits):]]
	count, err := strconv.ParseInt(digits, 10, 64)
	if err != nil || unit == 0 || count < 1 || count > int64(maxRetention/unit) {
		return 0, fmt.Errorf("retention %q is not a number of days (60d), hours (36h) or seconds (90s) up to 100 years, or %s",
			text, unlimitedRetention)
	}
	return time.Duration(count) * unit, nil
}

func formatRetention(retention time.Duration) string {
	switch {
	case retention == 0:
		return unlimitedRetention
	case retention%day == 0:
		return fmt.Sprintf("%dd", retention/day)
	case retention%time.Hour == 0:
		return fmt.Sprintf("%dh", retention/time.Hour)
	}
	return fmt.Sprintf("%ds", retention/time.Second)
}
