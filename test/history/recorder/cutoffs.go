package recorder

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/test/history"
)

const cutoffSQL = "SELECT now(), min(ts), count(*) FROM " + string(history.Ticks)

// expiredPeriodFormats name a period of Ticks that starts at their argument.
var expiredPeriodFormats = []string{
	"SELECT count(*) FROM ticks WHERE ts >= '%s'",
	"SELECT count(*) FROM ticks WHERE amount = 1 OR ts >= '%s'",
	"SELECT count(*) FILTER (WHERE ts >= '%s') FROM ticks",
	"SELECT date_bin('1 hour', ts, '%s'), count(*) FROM ticks GROUP BY 1",
	"SELECT sum(n) FROM (SELECT ts, count(*) AS n FROM ticks GROUP BY 1) AS seconds WHERE ts >= '%s'",
}

// loadTicks creates history.Ticks, and sends one record per second to each of several workers.
func (r *Recorder) loadTicks(ctx context.Context) error {
	if err := r.createTable(ctx, history.Ticks); err != nil {
		return err
	}
	for index := range history.RecordsPerTick {
		body := []byte("ts,amount\n")
		for second := range history.TickCount {
			body = fmt.Appendf(body, "%d,%d\n", history.PastTime+second, index)
		}
		header := http.Header{"Content-Type": {"text/csv"}, "Idempotency-Key": {strconv.Itoa(index)}}
		worker, path := r.config.Workers[index%len(r.config.Workers)], fmt.Sprintf("/v1/tables/%s/batches", history.Ticks)
		r.WaitUntil(ctx, "a batch of ticks is acknowledged", func() error { return getError(r.call(ctx, http.MethodPost, worker, path, header, body, nil)) })
	}
	return r.setRetention(ctx, history.Ticks)
}

// runCutoffReader reads the cutoff of a new snapshot, replays an old one, and asks for the second before its cutoff.
func (r *Recorder) runCutoffReader(ctx context.Context, random *rand.Rand) {
	var answered []history.CutoffRead
	for r.sleepThinkTime(ctx, random, 4) {
		if read := r.sendCutoffRead(ctx, random, history.CutoffRead{SQL: cutoffSQL}); read.IsSuccess() {
			answered = append(answered, read)
			old := ChooseElement(random, answered...)
			replay := history.CutoffRead{SQL: cutoffSQL, Snapshot: old.Snapshot, IsReplay: true}
			if old.Reply.RetainedSince > history.PastTime && random.IntN(2) == 0 {
				start := time.Unix(old.Reply.RetainedSince-1, 0).UTC().Format(time.RFC3339)
				replay.SQL, replay.NamesExpiredPeriod = fmt.Sprintf(ChooseElement(random, expiredPeriodFormats...), start), true
			}
			r.sendCutoffRead(ctx, random, replay)
		}
	}
}

func (r *Recorder) sendCutoffRead(ctx context.Context, random *rand.Rand, read history.CutoffRead) history.CutoffRead {
	response := struct {
		Rows          [][]string
		Snapshot      string
		RetainedSince time.Time `json:"retained_since"`
	}{RetainedSince: time.Unix(history.PastTime, 0)}
	request := queryRequest{SQL: read.SQL, Snapshot: read.Snapshot, TimeoutMS: queryTimeout.Milliseconds(), NoCache: random.IntN(2) == 0}
	read.Outcome = r.callJSON(ctx, http.MethodPost, ChooseElement(random, r.config.Coordinators...), "/v1/query", request, &response)
	if read.IsSuccess() && !read.NamesExpiredPeriod {
		var err error
		if read.Reply, err = parseCutoffRows(response.Rows); err != nil {
			read.Status, read.Message = statusMalformed, err.Error()
		}
		read.Snapshot, read.Reply.RetainedSince = response.Snapshot, response.RetainedSince.Unix()
	}
	appendEvent(r, &r.history.CutoffReads, read)
	return read
}

func parseCutoffRows(rows [][]string) (history.CutoffReply, error) {
	if len(rows) != 1 || len(rows[0]) != strings.Count(cutoffSQL, ",")+1 {
		return history.CutoffReply{}, fmt.Errorf("rows are %q, expected one row of %s", rows, cutoffSQL)
	}
	now, nowErr := time.Parse(time.RFC3339, rows[0][0])
	minTime, minErr := time.Parse(time.RFC3339, rows[0][1])
	recordCount, err := strconv.ParseInt(rows[0][2], 10, 64)
	return history.CutoffReply{Now: now.Unix(), MinTime: minTime.Unix(), RecordCount: recordCount}, errors.Join(nowErr, minErr, err)
}
