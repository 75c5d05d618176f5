package worker

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/replication"
)

// rejectsPart names one batch of a request's rejects. An attempt can fail after it has stored its rejects, and the next one can find
// others, because a column was added or the cutoff has moved. Each attempt therefore stores only what the earlier parts lack.
type rejectsPart struct {
	_ struct{} `cbor:",toarray"`
	// ColumnCount is that of the table when the body was parsed. It is 0 for the only part that releases before 0.3.0 stored.
	ColumnCount int
	// IsExpired is set for a part of the expired records. In the order of their times, it begins at FirstIndex.
	IsExpired  bool
	FirstIndex int
}

// storeUnexpired quarantines the records for which the catalog has refused the batch. It keeps the
// identity of the whole batch, because a retry must be a duplicate wherever the cutoff has moved to.
func (w *write) storeUnexpired(ctx context.Context, table *schema.Table, identity catalog.Identity) (appended replication.AppendResult, err error) {
	current, err := w.worker.catalog.FetchTable(ctx, w.Table)
	if err != nil {
		return appended, err
	}
	options := w.Options
	if current.RetainedSince != nil {
		options.GetTimeCutoff = func() int64 { return *current.RetainedSince + cutoffMargin.Microseconds() }
	}
	parsed, err := w.parse(ctx, table, options)
	if err != nil {
		return appended, err
	}
	records, err := w.addGeneratedColumns(ctx, table, parsed.Batch)
	if err != nil {
		return appended, err
	}
	if err := w.storeExpiredRejects(ctx, table, parsed.Rejects); err != nil {
		return appended, err
	}
	appended, err = w.worker.log.Append(ctx, replication.AppendRequest{Table: table, Shard: w.shard, Batch: records, Identity: identity})
	if errcode.Get(err) == errcode.Expired {
		err = errcode.New(errcode.Timeout, "the retention cutoff passed another record while the batch was stored; send it again")
	}
	return appended, err
}

// storeExpiredRejects relies on the order of time: the records before an earlier cutoff are a prefix of those before a later one.
func (w *write) storeExpiredRejects(ctx context.Context, table *schema.Table, rejects []logformat.Reject) error {
	expired := slices.DeleteFunc(rejects, func(reject logformat.Reject) bool { return !reject.IsExpired })
	slices.SortStableFunc(expired, func(a, b logformat.Reject) int { return cmp.Compare(a.Time, b.Time) })
	for part := (rejectsPart{ColumnCount: len(table.Columns), IsExpired: true}); part.FirstIndex < len(expired); {
		storedCount, err := w.storeRejects(ctx, table, expired[part.FirstIndex:], part)
		if err != nil {
			return err
		}
		part.FirstIndex += storedCount
	}
	return nil
}

// listStoredRejects returns the offsets of the records that attempts with fewer columns or by an earlier
// release have quarantined. Finding them takes the memory of parsed, which is then computed again.
func (w *write) listStoredRejects(ctx context.Context, table *schema.Table, parsed *logformat.Result) (map[int]bool, error) {
	if len(parsed.Rejects) == 0 {
		return nil, nil
	}
	results, err := w.checkEarlierParts(ctx, table)
	if err != nil {
		return nil, err
	}
	storedOffsets := map[int]bool{}
	for columnCount, result := range results {
		if result.Outcome != catalog.Duplicate {
			continue
		}
		*parsed = logformat.Result{}
		rejects, err := w.listRejectsOfPart(ctx, table, columnCount, int(result.RecordCount))
		if err != nil {
			return nil, err
		}
		for _, reject := range rejects {
			storedOffsets[reject.Offset] = true
		}
	}
	if parsed.Batch == nil {
		*parsed, err = w.parse(ctx, table, w.Options)
	}
	return storedOffsets, err
}

// listRejectsOfPart returns the rejects of the attempt that stored a part. The number of
// columns that an earlier release parsed with is not recorded, so the part's recordCount selects it.
func (w *write) listRejectsOfPart(ctx context.Context, table *schema.Table, columnCount, recordCount int) ([]logformat.Reject, error) {
	if columnCount > 0 {
		parsed, err := w.parseWithFirstColumns(ctx, table, columnCount, logformat.CurrentRules)
		return parsed.Rejects, err
	}
	for columnCount = len(table.Columns); columnCount >= w.getMinColumnCount(table); columnCount-- {
		parsed, err := w.parseWithFirstColumns(ctx, table, columnCount, logformat.Release020Rules)
		if !isRefusal(err) && (err != nil || len(parsed.Rejects) == recordCount) {
			return parsed.Rejects, err
		}
	}
	return nil, nil
}

// checkEarlierParts returns a result for each rejectsPart.ColumnCount below that of table, or none if it has no table of rejects.
func (w *write) checkEarlierParts(ctx context.Context, table *schema.Table) ([]catalog.IdentityCheckResult, error) {
	rejectsTable, err := w.worker.catalog.FetchTable(ctx, logformat.GetRejectsTableName(table.Name))
	if errcode.Get(err) == errcode.NotFound {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	digest, identities := w.computeRejectsDigest(table), make([]catalog.Identity, len(table.Columns))
	for columnCount := range identities {
		identities[columnCount] = w.newRejectsIdentity(digest, rejectsPart{ColumnCount: columnCount})
	}
	return w.worker.log.CheckIdentities(ctx, rejectsTable.Schema, identities...)
}

// storeRejects returns the number of records in part, which an earlier attempt may have stored with other rejects.
func (w *write) storeRejects(ctx context.Context, table *schema.Table, rejects []logformat.Reject, part rejectsPart) (int, error) {
	if len(rejects) == 0 {
		return 0, nil
	}
	storedCount, err := w.appendRejects(ctx, table, rejects, w.newRejectsIdentity(w.computeRejectsDigest(table), part))
	if err != nil {
		return 0, fmt.Errorf("quarantine %d records: %w", len(rejects), err)
	}
	return storedCount, nil
}

func (w *write) appendRejects(ctx context.Context, table *schema.Table, rejects []logformat.Reject, identity catalog.Identity) (int, error) {
	rejectsTable, err := w.worker.catalog.CreateTable(ctx, logformat.GetRejectsTableName(table.Name), logformat.RejectsColumns, true)
	if err != nil {
		return 0, err
	}
	records, err := logformat.NewRejectsBatch(rejectsTable.Schema, "http:"+w.shard, time.Now(), rejects)
	if err != nil {
		return 0, err
	}
	appended, err := w.worker.log.Append(ctx, replication.AppendRequest{Table: rejectsTable.Schema, Shard: w.shard, Batch: records, Identity: identity})
	return int(appended.RecordCount), err
}

// computeRejectsDigest covers the request, because the records of rejects hold the time of rejection, which differs in a retry.
func (w *write) computeRejectsDigest(table *schema.Table) batch.Digest {
	digest := sha256.New()
	digest.Write(wire.Marshal([]any{table.ID, w.Identity}))
	digest.Write(w.body)
	return batch.Digest(digest.Sum(nil))
}

// newRejectsIdentity takes the result of computeRejectsDigest.
func (w *write) newRejectsIdentity(digest batch.Digest, part rejectsPart) catalog.Identity {
	var identityShard string
	if w.Identity.ByContent {
		identityShard = w.Shard
	}
	if part.ColumnCount == 0 {
		return catalog.NewContentIdentity(digest, identityShard)
	}
	return catalog.NewContentIdentity(xxh3.Hash128(wire.Marshal([]any{digest, w.requestDigest, identityShard, part})).Bytes(), "")
}
