package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardstat/shardstat/client"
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
		"mark the incomplete load with this `ID` as complete, if its missing records cannot be recovered; repeatable")
	isCheck := command.Flags().Bool("check", false, "exit with 1 if a load is incomplete or a gap, or a source is stale")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
		for _, id := range *acceptedIDs {
			if err := acceptLoad(command.Context(), cluster, *tableName, id); err != nil {
				return err
			}
		}
		loads, err := listAllLoads(command.Context(), cluster, *tableName)
		if err != nil {
			return err
		}
		check := billingCheck{staleAge: *staleAge, now: time.Now()}
		if err := writeLoads(command.OutOrStdout(), *tableName, loads, &check); err != nil || !*isCheck {
			return err
		}
		if len(check.incompleteLoads) > 0 || slices.ContainsFunc(check.sources, check.isStale) {
			return fmt.Errorf("table %q may lack records: it has an incomplete load, a gap or a stale source", *tableName)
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
	return command.Flags().Duration("stale-after", time.Hour, "age of its newest record, or lag of a Kafka partition, at which a source is listed as stale")
}

// acceptLoad tries again while a consumer keeps moving a partition, but never accepts a gap that is listed meanwhile.
func acceptLoad(ctx context.Context, cluster *client.Client, table, id string) error {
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

func findLoad(ctx context.Context, cluster *client.Client, table, id string) (client.Load, error) {
	loads, err := cluster.ListLoads(ctx, table, id)
	if index := slices.IndexFunc(loads, func(load client.Load) bool { return load.ID == id }); index >= 0 {
		return loads[index], nil
	}
	return client.Load{}, cmp.Or(err, fmt.Errorf("table %q has no load %q", table, id))
}

// writeLoads fills check, and ends with it unless it has nothing to list.
func writeLoads(output io.Writer, tableName string, loads []client.Load, check *billingCheck) error {
	slices.SortStableFunc(loads, func(a, b client.Load) int { return cmp.Compare(a.Name, b.Name) })
	table := newTextTable("load", "records", "offset", "file", "state", "newest record")
	partitions := newTextTable("partition", "next offset", "lag", "caught up", "gaps", "rejects")
	for _, load := range loads {
		table.addRow(load.ID, load.Records, load.Offset, load.Name, describeLoadState(load), formatOptionalTime(load.NewestRecordTime))
		if load.State != client.LoadComplete {
			check.incompleteLoads = append(check.incompleteLoads, client.IncompleteLoad{Table: tableName, Load: load})
		}
		if partition := load.Partition; partition != nil && !partition.IsEnded {
			partitions.addRow(load.Name, partition.NextOffset, partition.Lag, check.formatAge(partition.CaughtUpTime), partition.GapCount, load.RejectCount)
		}
	}
	check.sources = summarizeSources(tableName, loads, check)
	if err := table.write(output); err != nil || !check.hasRows() {
		return err
	}
	fmt.Fprintln(output)
	if err := writeTablesWithRows(output, partitions); err != nil {
		return err
	}
	return check.write(output)
}

// summarizeSources computes from loads what the status has for all tables, because a worker serves no status.
func summarizeSources(tableName string, loads []client.Load, check *billingCheck) (sources []client.SourceStatus) {
	indexBySource := map[string]int{}
	for _, load := range loads {
		if load.Source == "" || load.Replaces != "" {
			continue
		}
		if _, isListed := indexBySource[load.Source]; !isListed {
			indexBySource[load.Source], sources = len(sources), append(sources, client.SourceStatus{Table: tableName, Source: load.Source})
		}
		source := &sources[indexBySource[load.Source]]
		if load.LastCommitTime != nil && (source.LastCommitTime == nil || check.getAge(load.Freshness) < check.getAge(source.Freshness)) {
			source.Freshness = load.Freshness
		}
		source.RejectCount += load.RejectCount
		if load.Partition != nil {
			addPartition(source, load.Partition)
		} else if load.State == client.LoadGap {
			source.GapCount++
		}
	}
	return slices.DeleteFunc(sources, func(source client.SourceStatus) bool { return source.LastCommitTime == nil && source.Topic == nil })
}

func addPartition(source *client.SourceStatus, partition *client.Partition) {
	if source.GapCount += partition.GapCount; partition.IsEnded {
		return
	}
	topic := cmp.Or(source.Topic, &client.TopicStatus{CaughtUpTime: partition.CaughtUpTime})
	if partition.CaughtUpTime == nil || (topic.CaughtUpTime != nil && partition.CaughtUpTime.Before(*topic.CaughtUpTime)) {
		topic.CaughtUpTime = partition.CaughtUpTime
	}
	if partition.Error != "" {
		topic.StoppedCount++
	}
	topic.PartitionCount, topic.Lag, source.Topic = topic.PartitionCount+1, topic.Lag+partition.Lag, topic
}
