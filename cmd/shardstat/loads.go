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
	"github.com/shardstat/shardstat/internal/ingest/loader"
)

func newLoadsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "loads --table TABLE", Short: "List the files loaded into a table, with its stale sources and incomplete loads", Args: cobra.NoArgs,
	}
	flags, tableName := addClientFlags(command, interactiveRetryTimeout), addTableFlag(command, "table whose loads to list")
	staleAge := addStaleAgeFlag(command)
	acceptedID := command.Flags().String("accept", "", "mark the incomplete load with this `ID` as complete, if its missing records cannot be recovered")
	command.RunE = flags.withClient(func(command *cobra.Command, cluster *client.Client, _ []string) error {
		if *acceptedID != "" {
			if err := acceptLoad(command.Context(), cluster, *tableName, *acceptedID); err != nil {
				return err
			}
		}
		loads, err := listAllLoads(command.Context(), cluster, *tableName)
		if err != nil {
			return err
		}
		return writeLoads(command.OutOrStdout(), *tableName, loads, *staleAge, time.Now())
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
	return command.Flags().Duration("stale-after", time.Hour, "age of its newest record at which a source is listed as stale")
}

func acceptLoad(ctx context.Context, cluster *client.Client, table, id string) error {
	loads, err := cluster.ListLoads(ctx, table, id)
	index := slices.IndexFunc(loads, func(load client.Load) bool { return load.ID == id })
	switch {
	case err != nil:
		return err
	case index < 0:
		return fmt.Errorf("table %q has no load %q", table, id)
	case loads[index].Replaces != "":
		return fmt.Errorf("load %s is an unfinished replacement; finish it with ingest --replace, or discard it with retract --load", id)
	}
	return loader.AcceptLoad(ctx, cluster, table, loads[index])
}

// writeLoads ends with the stale sources and the incomplete loads, if there are any.
func writeLoads(output io.Writer, tableName string, loads []client.Load, staleAge time.Duration, now time.Time) error {
	slices.SortStableFunc(loads, func(a, b client.Load) int { return cmp.Compare(a.Name, b.Name) })
	table, check := newTextTable("load", "records", "offset", "file", "state", "newest record"), billingCheck{staleAge: staleAge, now: now}
	indexBySource := map[string]int{}
	for _, load := range loads {
		table.addRow(load.ID, load.Records, load.Offset, load.Name, describeLoadState(load), formatOptionalTime(load.NewestRecordTime))
		if load.State != client.LoadComplete {
			check.incompleteLoads = append(check.incompleteLoads, client.IncompleteLoad{Table: tableName, Load: load})
		}
		if load.Source == "" || load.LastCommitTime == nil || load.Replaces != "" {
			continue
		}
		source := client.SourceStatus{Table: tableName, Source: load.Source, Freshness: load.Freshness}
		if index, isListed := indexBySource[load.Source]; !isListed {
			indexBySource[load.Source], check.sources = len(check.sources), append(check.sources, source)
		} else if check.getAge(source) < check.getAge(check.sources[index]) {
			check.sources[index] = source
		}
	}
	if err := table.write(output); err != nil || (len(check.listStaleSources()) == 0 && len(check.incompleteLoads) == 0) {
		return err
	}
	fmt.Fprintln(output)
	return check.write(output)
}
