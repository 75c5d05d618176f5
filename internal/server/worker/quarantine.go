package worker

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/replication"
)

// storeUnexpired quarantines the records for which the catalog has refused the batch. It keeps the
// identity of the whole batch, because a retry must be a duplicate wherever the cutoff has moved to.
func (w *write) storeUnexpired(ctx context.Context, table *catalog.Table, identity catalog.Identity) (appended replication.AppendResult, err error) {
	options := w.Options
	if options.GetTimeCutoff, err = w.fetchTimeCutoff(ctx); err != nil {
		return appended, err
	}
	parsed, err := w.parse(ctx, table.Schema, options)
	if err != nil {
		return appended, err
	}
	appended, err = w.appendParsed(ctx, table, parsed, identity, nil)
	if w.isQuarantinableExpiry(err, options) {
		err = errcode.New(errcode.Timeout, "the retention cutoff passed another record while the batch was stored; send it again")
	}
	return appended, err
}

// isQuarantinableExpiry reports whether err is the catalog's refusal of expired records, which another parse can quarantine.
// options are those of the refused parse. It has not compared a time that precedes their cutoff, such as that of the parameter set.
func (w *write) isQuarantinableExpiry(err error, options logformat.Options) bool {
	if errcode.Get(err) != errcode.Expired || w.refusedTime == nil || !options.Quarantine || w.Format == "" {
		return false
	}
	return options.GetTimeCutoff == nil || *w.refusedTime >= options.GetTimeCutoff()
}

// maybeReportQuarantinedTime precedes the commit of rejects, if one of them has expired.
func (w *write) maybeReportQuarantinedTime(ctx context.Context, table *schema.Table, rejects []logformat.Reject) error {
	newestTime, isFound := logformat.FindExpiredTime(rejects, nil)
	if !isFound {
		return nil
	}
	_, err := w.worker.catalog.ReportExpiredTime(ctx, &catalog.ExpiredTimeReport{Table: table.Name, Time: newestTime, IsQuarantined: true, Load: w.getLoadID()})
	return err
}

// getLoadID returns "" for a batch without a load.
func (w *write) getLoadID() string {
	if w.Identity.Load == nil {
		return ""
	}
	return w.Identity.Load.ID
}

// fetchTimeCutoff returns the logformat.Options.GetTimeCutoff for a batch that is committed next.
func (w *write) fetchTimeCutoff(ctx context.Context) (func() int64, error) {
	current, err := w.worker.catalog.FetchTable(ctx, w.Table)
	if err != nil || current.RetainedSince == nil {
		return nil, err
	}
	return func() int64 { return *current.RetainedSince + cutoffMargin.Microseconds() }, nil
}

// storeRejects returns a hidden batch with rejects, or the zero ID if there are none to store.
func (w *write) storeRejects(ctx context.Context, table *catalog.Table, rejects []logformat.Reject) (id catalog.BatchID, err error) {
	if len(rejects) == 0 {
		return id, nil
	}
	if err := w.maybeReportQuarantinedTime(ctx, table.Schema, rejects); err != nil {
		return id, err
	}
	rejectsTable, now, err := w.fetchRejectsTable(ctx, table.Schema)
	if err != nil {
		return id, err
	}
	records, err := logformat.NewRejectsBatch(rejectsTable.Schema, "http:"+w.shard, now, rejects)
	if err != nil {
		return id, err
	}
	if records, err = w.addGeneratedColumns(ctx, rejectsTable.Schema, records, true); err != nil {
		return id, err
	}
	identity := catalog.Identity{Kind: catalog.ByLoad, Load: &catalog.LoadRange{ID: catalog.GetRejectsLoadID(table.Schema.ID, w.getLoadID()), IsRejects: true}}
	if identity.FailedChecks, err = w.findFailedChecks(ctx, rejectsTable.Schema, records); err != nil {
		return id, err
	}
	appended, err := w.worker.log.Append(ctx, replication.AppendRequest{
		Table: rejectsTable.Schema, Shard: w.shard, Batch: records, Identity: identity, RejectIDs: w.listRejectIDs(rejects),
	})
	if errcode.Get(err) == errcode.Expired { // The caller would take that for the expiry of its records.
		err = errcode.New(errcode.Timeout, "the retention cutoff of table %q passed the rejects while they were stored; send the batch again", rejectsTable.Schema.Name)
	}
	return appended.Batch, err
}

// fetchRejectsTable also returns the catalog time. It creates a missing table, unless owner was dropped: a new table would prevent the undrop of the old one.
func (w *write) fetchRejectsTable(ctx context.Context, owner *schema.Table) (*catalog.Table, time.Time, error) {
	name := logformat.GetRejectsTableName(owner.Name)
	rejectsTable, now, err := w.worker.catalog.FetchTableAndTime(ctx, name)
	if errcode.Get(err) != errcode.NotFound {
		return rejectsTable, now, err
	}
	if _, now, err = w.worker.catalog.FetchTableAndTime(ctx, owner.Name); err != nil {
		return nil, now, err
	}
	rejectsTable, err = w.worker.catalog.CreateTable(ctx, name, logformat.RejectsColumns, true)
	return rejectsTable, now, err
}

func (w *write) isRejectsOfLoader() bool { return w.Identity.Load != nil && w.Identity.Load.IsRejects }

// setRejectionTime replaces the loader's time in rejects with that of the catalog, by which they expire.
func (w *write) setRejectionTime(ctx context.Context, table *schema.Table, rejects *batch.Batch) error {
	column, _ := table.FindColumn(logformat.RejectsColumns[0].Name)
	times := rejects.FindVector(column.ID)
	if times == nil || column.Type != value.Timestamp {
		return nil
	}
	_, now, err := w.worker.catalog.FetchTableAndTime(ctx, w.Table)
	if err != nil {
		return err
	}
	times.Numbers, times.NullRows = slices.Repeat([]int64{now.UnixMicro()}, rejects.RowCount), nil
	return nil
}
