package recorder

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/test/history"
)

// sentBatches counts what the recorder has given to a topic or a bucket, from which loaders fill table.
type sentBatches struct {
	table                    history.Table
	batchCount, badLineCount int
}

// recordNextBatch records the write of the next batch, and returns its lines.
func (r *Recorder) recordNextBatch(sent *sentBatches, hasBadLine bool) (lines string) {
	batch := history.Batch{Table: sent.table, Number: history.NewBatchNumber(0, sent.batchCount)}
	span := history.Span{Start: r.GetTime(), End: r.GetTime()}
	appendEvent(r, &r.history.Writes, history.Write{Outcome: history.Outcome{Span: span}, Kind: history.FileWrite, Batch: batch})
	if sent.batchCount++; hasBadLine {
		lines = fmt.Sprintln("bad", sent.badLineCount)
		sent.badLineCount++
	}
	return lines + formatCSV(r.config.Seed, batch)
}

// waitUntilLoaded requires that the table gets each batch once, and its rejects each bad line.
func (r *Recorder) waitUntilLoaded(ctx context.Context, sent sentBatches) {
	var expected []history.BatchRun
	for index := range sent.batchCount {
		batch := history.Batch{Table: sent.table, Number: history.NewBatchNumber(0, index)}
		expected = history.AppendBatch(expected, batch.Number, batch.CountRecords())
	}
	r.waitUntilContents(ctx, fmt.Sprintf("all %d batches of table %s are stored once", sent.batchCount, sent.table), sent.table,
		func(runs []history.BatchRun) bool { return slices.Equal(runs, expected) })
	if sent.badLineCount == 0 {
		return
	}
	r.WaitUntil(ctx, fmt.Sprintf("all %d bad lines of table %s are quarantined once", sent.badLineCount, sent.table), func() error {
		var response struct{ Rows [][]string }
		request := queryRequest{SQL: fmt.Sprintf("SELECT count(*), count(DISTINCT record) FROM %s_rejects", sent.table)}
		if outcome := r.callJSON(ctx, http.MethodPost, r.config.Coordinators[0], "/v1/query", request, &response); !outcome.IsSuccess() {
			return getError(outcome)
		}
		if counts := strings.Join(slices.Concat(response.Rows...), " "); counts != fmt.Sprint(sent.badLineCount, sent.badLineCount) {
			return fmt.Errorf("the counts of all and of distinct rejects are %s", counts)
		}
		return nil
	})
}
