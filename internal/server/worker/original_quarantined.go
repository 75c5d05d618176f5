package worker

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/server/exporter"
)

// A release before 0.3.0 may have quarantined records that are valid now, so that a retry has another digest. No old
// parser is needed to compute the original one, because the table of rejects records which lines were quarantined.

const (
	// rejectionTimeMargin is how far the clock of the worker that wrote rejected_at may have been from the catalog time.
	rejectionTimeMargin = 5 * time.Minute
	// maxRejectsBytes limits the rejects that one request reads. Beyond it, the request stays refused.
	maxRejectsBytes = logformat.MaxBodyBytes
)

// findQuarantinedOriginal returns the batch whose digest is that of the body with the rejects that a release before 0.3.0 stored for it, or nil.
// Only an equal digest makes a duplicate, so the rejects of another request cannot cause a wrong result.
func (w *write) findQuarantinedOriginal(ctx context.Context, table *schema.Table) (*BatchResult, error) {
	stored, err := w.findLegacyRejects(ctx, table)
	if stored == nil || stored.Outcome != catalog.Duplicate {
		return nil, err
	}
	rejectLists, err := w.readRejectLists(ctx, table, time.UnixMicro(stored.CommitTime), stored.RecordCount)
	if errcode.Get(err) == errcode.Expired { // The retention of the rejects must not look like that of the request's table.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, rejects := range rejectLists {
		if original, err := w.findOriginalWithRejects(ctx, table, rejects); original != nil || err != nil && !isRefusal(err) || isRetractionError(err) {
			return original, err
		}
	}
	return nil, nil
}

// findOriginalWithRejects looks up the digest that the request has if exactly the given records of its body are rejects.
func (w *write) findOriginalWithRejects(ctx context.Context, table *schema.Table, rejects []logformat.Reject) (*BatchResult, error) {
	attempt := *w
	attempt.memory = w.worker.memory.NewReservation(memory.Ingest, "the batch")
	defer attempt.memory.Release()
	if err := attempt.memory.TryGrow(int64(len(w.body))); err != nil {
		return nil, err
	}
	if attempt.body = removeRecords(w.body, rejects); attempt.body == nil {
		return nil, nil
	}
	parsed, err := attempt.parse(ctx, table, w.Options)
	if err != nil || len(parsed.Rejects) > 0 {
		return nil, err
	}
	parsed.Rejects = rejects
	return w.findOriginal(ctx, table, candidate{identity: w.Identity.bindDigest(computeDigest(parsed), w.Shard), recordCount: countRecords(parsed)})
}

// removeRecords returns body without the lines of rejects, which are in ascending order, or nil if body has other text there.
func removeRecords(body []byte, rejects []logformat.Reject) []byte {
	remaining := make([]byte, 0, len(body))
	for line := 1; len(rejects) > 0; line++ {
		var recordBytes int
		isRejected := line == rejects[0].Line
		if isRejected {
			record := []byte(rejects[0].Record)
			if !bytes.HasPrefix(body, record) {
				return nil
			}
			recordBytes, line, rejects = len(record), line+bytes.Count(record, []byte("\n")), rejects[1:]
		}
		end := len(body)
		if index := bytes.IndexByte(body[recordBytes:], '\n'); index >= 0 {
			end = recordBytes + index + 1
		}
		if end == 0 {
			return nil
		} else if !isRejected {
			remaining = append(remaining, body[:end]...)
		}
		body = body[end:]
	}
	return append(remaining, body...)
}

// readRejectLists returns the rejects of each request to table that had rejectCount of them at about commitTime.
func (w *write) readRejectLists(ctx context.Context, table *schema.Table, commitTime time.Time, rejectCount uint64) (lists [][]logformat.Reject, _ error) {
	text := fmt.Sprintf(`SELECT rejected_at::text || source, line, record FROM public."%s"
		WHERE source LIKE 'http:%%' AND rejected_at BETWEEN '%s' AND '%s' ORDER BY rejected_at, source, line`,
		strings.ReplaceAll(logformat.GetRejectsTableName(table.Name), `"`, `""`),
		commitTime.Add(-rejectionTimeMargin).UTC().Format(time.RFC3339), commitTime.Add(rejectionTimeMargin).UTC().Format(time.RFC3339))
	export, err := w.worker.exports.Bind(ctx, exporter.Statement{SQL: text, Timeout: WriteTimeout})
	if err != nil {
		return nil, err
	}
	output := &reservedBuffer{memory: w.memory}
	if _, err := export.Write(ctx, output, "csv", true); err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(&output.buffer).ReadAll()
	if err != nil {
		return nil, err
	}
	for index := 1; index < len(rows); index++ { // Row 0 is the header.
		if index == 1 || rows[index][0] != rows[index-1][0] {
			lists = append(lists, nil)
		}
		line, _ := strconv.Atoi(rows[index][1]) // A missing line is 0, which removeRecords never finds.
		lists[len(lists)-1] = append(lists[len(lists)-1], logformat.Reject{Line: line, Record: rows[index][2]})
	}
	return slices.DeleteFunc(lists, func(rejects []logformat.Reject) bool { return uint64(len(rejects)) != rejectCount }), nil
}

// reservedBuffer collects at most maxRejectsBytes, and reserves memory for them and for their parsed copy.
type reservedBuffer struct {
	buffer bytes.Buffer
	memory *memory.Reservation
}

func (b *reservedBuffer) Write(data []byte) (int, error) {
	// The buffer has up to twice the capacity that it needs.
	const copyCount = 3
	if b.buffer.Len()+len(data) > maxRejectsBytes {
		return 0, errcode.New(errcode.TooLarge, "the rejects exceed %d bytes", maxRejectsBytes)
	}
	if err := b.memory.TryGrow(copyCount * int64(len(data))); err != nil {
		return 0, err
	}
	return b.buffer.Write(data)
}
