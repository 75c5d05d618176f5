package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/kafka"
	"github.com/shardstat/shardstat/internal/ingest/loader"
)

func newLoadsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "loads --table TABLE", Short: "List the files, objects and Kafka partitions loaded into a table, with its stale sources and incomplete loads", Args: cobra.NoArgs,
	}
	flags, tableName := addClientFlags(command, interactiveRetryTimeout), addTableFlag(command, "table whose loads to list")
	staleAge := addStaleAgeFlag(command)
	acceptedIDs := command.Flags().StringArray("accept", nil,
		"take the incomplete load or stopped follower with this `ID` off the list, if it has nothing more to store; repeatable")
	acceptsRejects := command.Flags().Bool("accept-rejects", false, "take the records that are quarantined so far off the list, after you have reviewed them")
	expiredBefore := command.Flags().Time("accept-expired", time.Time{}, []string{time.RFC3339Nano},
		"accept that the retention has refused or quarantined records before this `TIME`, which the error of a query names; queries then answer their periods")
	isCheck := command.Flags().Bool("check", false,
		"exit with 1 for an incomplete load, a gap, a stale source, a stopped follower, or quarantined records that are not accepted")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
		for _, id := range *acceptedIDs {
			if err := acceptLoad(command.Context(), cluster, *tableName, id); err != nil {
				return err
			}
		}
		if command.Flags().Changed("accept-expired") {
			if err := cluster.AcceptRejects(command.Context(), *tableName, client.RejectAcceptance{ExpiredBefore: expiredBefore}); err != nil {
				return err
			}
		}
		loads, err := listAllLoads(command.Context(), cluster, *tableName)
		if err != nil {
			return err
		}
		if *acceptsRejects {
			if err := acceptRejects(command.Context(), cluster, *tableName, loads); err != nil {
				return err
			}
		}
		report, err := cluster.GetSourceReport(command.Context(), *tableName)
		if err != nil {
			return err
		}
		check := billingCheck{sources: report.Sources, followers: report.Followers, incompleteLoads: report.IncompleteLoads, staleAge: *staleAge, now: report.Time}
		if err := writeLoads(command.OutOrStdout(), loads, &check); err != nil || !*isCheck {
			return err
		}
		if signs := check.listSigns(); len(signs) > 0 {
			return fmt.Errorf("table %q may lack records: it has %s", *tableName, strings.Join(signs, "; "))
		}
		return nil
	})
	return command
}

// listAllLoads omits the cleared gaps, and the fields that are not printed, which are most of a load's size.
func listAllLoads(ctx context.Context, cluster *client.Client, table string) (loads []client.Load, err error) {
	for afterID := ""; ; {
		page, err := cluster.ListLoadsAfter(ctx, table, afterID)
		if err != nil || len(page) == 0 {
			return loads, err
		}
		if page[0].ID <= afterID {
			return nil, fmt.Errorf("the server returned load %s for after=%s; it needs release 0.3.0 or later", page[0].ID, afterID)
		}
		for _, load := range page {
			if afterID = load.ID; !loader.IsCleared(load) {
				load.Digest, load.Options, load.Tags = "", "", nil
				loads = append(loads, load)
			}
		}
	}
}

func addStaleAgeFlag(command *cobra.Command) *time.Duration {
	return command.Flags().Duration("stale-after", time.Hour,
		"age of its newest record, or lag of a Kafka partition, at which a source without running followers is stale; also the age of its heartbeat at which a follower is stopped")
}

// acceptLoad tries again while a consumer keeps moving a partition, but never accepts a gap that is listed meanwhile.
func acceptLoad(ctx context.Context, cluster *client.Client, table, id string) error {
	if strings.HasPrefix(id, loader.FollowerIDPrefix) {
		return acceptFollower(ctx, cluster, table, id)
	}
	load, err := findLoad(ctx, cluster, table, id)
	switch {
	case err != nil:
		return err
	case load.Replaces != "":
		return fmt.Errorf("load %s is an unfinished replacement; finish it with ingest --replace, or discard it with retract --load", id)
	case load.Partition == nil:
		return loader.AcceptLoad(ctx, cluster, table, load)
	}
	for {
		acceptErr := kafka.AcceptLoad(ctx, cluster, table, load)
		if client.GetErrorCode(acceptErr) != "conflict" {
			return acceptErr
		}
		current, err := findLoad(ctx, cluster, table, id)
		if err != nil || current.Offset == load.Offset || current.Partition.GapCount != load.Partition.GapCount {
			return cmp.Or(err, acceptErr)
		}
		load = current
	}
}

func acceptFollower(ctx context.Context, cluster *client.Client, table, id string) error {
	report, err := cluster.GetSourceReport(ctx, table)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(report.Followers, func(follower client.FollowerStatus) bool { return follower.ID == id }) {
		return fmt.Errorf("table %q has no follower %q", table, id)
	}
	return cluster.DeleteFollower(ctx, table, id)
}

// acceptRejects accepts only the records that loads count, so those that a follower quarantines meanwhile stay listed.
func acceptRejects(ctx context.Context, cluster *client.Client, table string, loads []client.Load) error {
	unaccepted := slices.DeleteFunc(slices.Clone(loads), func(load client.Load) bool { return load.AcceptedRejectCount == load.RejectCount })
	for page := range slices.Chunk(unaccepted, catalog.MaxListedLoads) {
		acceptance := client.RejectAcceptance{CountByLoad: map[string]uint64{}}
		for _, load := range page {
			acceptance.CountByLoad[load.ID] = load.RejectCount
		}
		if err := cluster.AcceptRejects(ctx, table, acceptance); err != nil {
			return err
		}
	}
	return nil
}

func findLoad(ctx context.Context, cluster *client.Client, table, id string) (client.Load, error) {
	loads, err := cluster.ListLoads(ctx, table, id)
	if index := slices.IndexFunc(loads, func(load client.Load) bool { return load.ID == id }); index >= 0 {
		return loads[index], nil
	}
	return client.Load{}, cmp.Or(err, fmt.Errorf("table %q has no load %q", table, id))
}

// writeLoads ends with check, unless that has nothing to list.
func writeLoads(output io.Writer, loads []client.Load, check *billingCheck) error {
	slices.SortStableFunc(loads, func(a, b client.Load) int { return cmp.Compare(a.Name, b.Name) })
	table := newTextTable("load", "records", "offset", "file", "state", "newest record")
	partitions := newTextTable("partition", "next offset", "lag", "caught up", "gaps", "rejects")
	for _, load := range loads {
		table.addRow(load.ID, load.Records, load.Offset, load.Name, describeLoadState(load), formatOptionalTime(load.NewestRecordTime))
		if partition := load.Partition; partition != nil && !partition.IsEnded {
			partitions.addRow(load.Name, partition.NextOffset, partition.Lag, check.formatAge(partition.CaughtUpTime), partition.GapCount, load.RejectCount)
		}
	}
	if err := table.write(output); err != nil || !check.hasRows() {
		return err
	}
	fmt.Fprintln(output)
	if err := writeTablesWithRows(output, partitions); err != nil {
		return err
	}
	return check.write(output)
}
