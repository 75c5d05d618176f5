package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/ingest/remotetable"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

var errNoTable = errors.New("only an access log creates its table, and this file is not in a known access log format (see --log-format)")

// getNewTableColumns returns nil if format does not create a missing table.
func getNewTableColumns(format logformat.Format) []schema.Column {
	if format.IsAccessLog() {
		return logformat.AccessLogColumns
	}
	return nil
}

// errTableUnavailable marks a failure of the cluster among the errors of a file's content.
var errTableUnavailable = errors.New("get the table's definition")

// destination is the table that receives the records.
type destination struct {
	*schema.Table
	// definition makes a batch a conflict if the table has changed since it was parsed.
	definition string
	// expiredTags has the tag with expiredTagPrefix for the records that were parsed for this destination, if one has expired.
	expiredTags []string
	// options are those to parse the file with.
	options logformat.Options
}

// findTimes returns the vector of the time column, or nil if rows has none.
func (d *destination) findTimes(rows *batch.Batch) *batch.Vector {
	if column, hasTimeColumn := d.FindTimeColumn(); hasTimeColumn {
		return rows.FindVector(column.ID)
	}
	return nil
}

// hasTableChanged reports whether the file would now be parsed with another definition.
func (f *fileLoad) hasTableChanged(ctx context.Context) bool {
	table, err := f.config.Cluster.GetTable(ctx, f.config.Table)
	return err == nil && table.Definition != f.table.definition
}

// getDestination returns the table that receives the records of file.
func (l *Loader) getDestination(ctx context.Context, file *input, newColumns []schema.Column) (destination, error) {
	options := l.config.Options
	options.HashRecords, options.Partition = true, logformat.ParsePartition(cmp.Or(file.path, file.openedPath))
	table, err := l.fetchTable(ctx, l.config.Table, newColumns)
	if err == nil {
		err = l.maybeListDeferredFailures(ctx)
	}
	if errors.Is(err, errNoTable) {
		return destination{}, err
	} else if err != nil {
		return destination{}, fmt.Errorf("%w: %w", errTableUnavailable, err)
	}
	if table.RetainedSince != nil {
		tracker := &cutoffTracker{loader: l, retainedSince: table.RetainedSince, fetchedAt: time.Now()}
		options.GetTimeCutoff = func() int64 { return tracker.getCutoff(ctx, cutoffRefreshInterval) }
		options.RefreshTimeCutoff = func() int64 { return tracker.getCutoff(ctx, 0) }
	}
	converted, err := remotetable.ConvertDefinition(table)
	if err != nil {
		return destination{}, err
	}
	options.CheckGeneratedColumns(converted)
	return destination{Table: converted.OmitGeneratedColumns(), definition: table.Definition, options: options}, nil
}

// getRejectsTable creates the table of rejects if it is missing.
func (l *Loader) getRejectsTable(ctx context.Context) (*schema.Table, error) {
	table, err := l.fetchTable(ctx, logformat.GetRejectsTableName(l.config.Table), logformat.RejectsColumns)
	if err != nil {
		return nil, err
	}
	return remotetable.ConvertTable(table)
}

// MarkTableSeen records that the table has existed, so that the Loader does not create it again.
func (l *Loader) MarkTableSeen() { l.hasSeenTable.Store(true) }

// fetchTable returns the definition of a table. It creates a missing one if newColumns is not nil.
func (l *Loader) fetchTable(ctx context.Context, name string, newColumns []schema.Column) (*client.Table, error) {
	table, err := l.config.Cluster.GetTable(ctx, name)
	if isNotFound(err) && l.hasSeenTable.Load() {
		// A destination that disappears under a running loader may be restored or undropped, which a new table would prevent.
		if destination, err := l.config.Cluster.GetTable(ctx, l.config.Table); err != nil || name == l.config.Table {
			return destination, err
		}
	}
	if isNotFound(err) {
		if newColumns == nil {
			return nil, fmt.Errorf("%w; define table %q with CREATE TABLE", errNoTable, name)
		}
		if _, err := l.config.Cluster.Query(ctx, client.QueryRequest{SQL: remotetable.FormatCreateTable(name, newColumns)}); err != nil {
			return nil, fmt.Errorf("create table %q: %w", name, err)
		}
		table, err = l.config.Cluster.GetTable(ctx, name)
	}
	if err == nil {
		l.hasSeenTable.Store(true)
		l.tables.recordTable(table)
	}
	return table, err
}
