package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
)

func newResetTimeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reset-time",
		Short: "Move the catalog time back, after most clocks were ahead together",
		Long: "Move the catalog time back to the time on which a majority of the clocks agrees. " +
			"The records that expired early are restored, unless they are purged.",
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command, interactiveRetryTimeout)
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
		reset, err := cluster.ResetTime(command.Context())
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "catalog time: %s\n", reset.Time.Format(time.RFC3339))
		return err
	})
	return command
}

func formatClockSkew(seconds *float64) string {
	if seconds == nil {
		return "-"
	}
	skew := time.Duration(*seconds * float64(time.Second)).Round(time.Millisecond)
	if skew < 0 {
		return "-" + formatDuration(-skew)
	}
	return "+" + formatDuration(skew)
}

func describeCatalogTime(status *client.Status) string {
	// reportedSkewSeconds is above the difference between clocks that agree.
	const reportedSkewSeconds = 5
	behindCount := 0
	for _, coordinator := range status.Coordinators {
		if skew := coordinator.ClockSkewSeconds; skew != nil && *skew < -reportedSkewSeconds {
			behindCount++
		}
	}
	description := "catalog time: " + status.Time.Format(time.RFC3339)
	switch {
	case !status.TimeConfirmed:
		return description + ", NOT confirmed by a majority of the clocks: expiry is stopped"
	case behindCount > len(status.Coordinators)/2:
		return description + ", AHEAD of most coordinators' clocks: correct them, or if they are right run 'shardstat reset-time'"
	}
	return description + ", confirmed by a majority of the clocks"
}
