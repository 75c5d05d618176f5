package main

import (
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
		Long:  "Show or set how long a table keeps its records. DURATION is days (60d), hours (36h), seconds (90s) or unlimited.",
		Args:  cobra.MaximumNArgs(1),
	}
	flags, tableName := addClientFlags(command, interactiveRetryTimeout), addTableFlag(command, "table whose retention to show or set")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, arguments []string) error {
		if len(arguments) == 1 {
			retention, err := parseRetention(arguments[0])
			if err != nil {
				return err
			}
			return cluster.SetRetention(command.Context(), *tableName, retention)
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
