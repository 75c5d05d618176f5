package worker

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/replication"
)

// storeUnexpired quarantines the records for which the catalog has refused the batch. It keeps the
// identity of the whole batch, because a retry must be a duplicate wherever the cutoff has moved to.
func (w *write) storeUnexpired(ctx context.Context, table *schema.Table, identity catalog.Identity) (*BatchResult, error) {
	current, err := w.worker.catalog.FetchTable(ctx, w.Table)
	if err != nil {
		return nil, err
	}
	if current.RetainedSince != nil {
		w.Options.GetTimeCutoff = func() int64 { return *current.RetainedSince + cutoffMargin.Microseconds() }
	}
	parsed, err := w.parse(ctx, table)
	if err != nil {
		return nil, err
	}
	records, err := w.addGeneratedColumns(ctx, table, parsed.Batch)
	if err != nil {
		return nil, err
	}
	rejectedCount := len(parsed.Rejects)
	expired := slices.DeleteFunc(parsed.Rejects, func(reject logformat.Reject) bool { return !reject.IsExpired })
	if err := w.storeRejects(ctx, table, expired); err != nil {
		return nil, err
	}
	appended, err := w.worker.log.Append(ctx, replication.AppendRequest{Table: table, Shard: w.shard, Batch: records, Identity: identity})
	if errcode.Get(err) == errcode.Expired {
		return nil, errcode.New(errcode.Timeout, "the retention cutoff passed another record while the batch was stored; send it again")
	} else if err != nil {
		return nil, err
	}
	return &BatchResult{AppendResult: appended, RejectedCount: rejectedCount}, nil
}

func (w *write) storeRejects(ctx context.Context, table *schema.Table, rejects []logformat.Reject) error {
	if len(rejects) == 0 {
		return nil
	}
	if err := w.appendRejects(ctx, table, rejects); err != nil {
		return fmt.Errorf("quarantine %d records: %w", len(rejects), err)
	}
	return nil
}

func (w *write) appendRejects(ctx context.Context, table *schema.Table, rejects []logformat.Reject) error {
	rejectsTable, err := w.worker.catalog.CreateTable(ctx, logformat.GetRejectsTableName(table.Name), logformat.RejectsColumns, true)
	if err != nil {
		return err
	}
	records, err := logformat.NewRejectsBatch(rejectsTable.Schema, "http:"+w.shard, time.Now(), rejects)
	if err != nil {
		return err
	}
	// The records hold the time of rejection, so a retry is recognized by the request instead.
	digest := sha256.New()
	digest.Write(wire.Marshal([]any{table.ID, w.Identity}))
	digest.Write(w.body)
	if rejects[0].IsExpired {
		digest.Write(wire.Marshal(len(rejects))) // These follow the other rejects, and a retry may find more of them.
	}
	var identityShard string
	if w.Identity.ByContent {
		identityShard = w.Shard
	}
	identity := catalog.NewContentIdentity([16]byte(digest.Sum(nil)), identityShard)
	_, err = w.worker.log.Append(ctx, replication.AppendRequest{Table: rejectsTable.Schema, Shard: w.shard, Batch: records, Identity: identity})
	return err
}
