package recorder

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/shardstat/shardstat/test/history"
)

// idleTime is how long query traffic must pause to count as ended. It exceeds the delay between retries.
const idleTime = 2 * time.Second

var queryBytesPattern = regexp.MustCompile(`(?m)^shardstat_rpc_sent_bytes_total\{.*purpose="query".*$`)

// QueryUnavailableData requires that, with only liveWorker running, a query fails with
// shard_unavailable, and that one which would wait for an hour stops on every node when its client disconnects.
func (r *Recorder) QueryUnavailableData(ctx context.Context, liveWorker string) {
	query := history.Query{Table: history.Events, Kind: history.Summary, NoCache: true}
	r.WaitUntil(ctx, "a query on unreachable shards fails with shard_unavailable", func() error {
		if read := r.sendQuery(ctx, r.config.Coordinators[0], query, "", time.Second); read.Code != "shard_unavailable" {
			return errors.New(read.String())
		}
		return nil
	})

	queryCtx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	r.sendQuery(queryCtx, r.config.Coordinators[0], query, "", time.Hour)
	urls := append(slices.Clone(r.config.Coordinators), liveWorker)
	r.WaitUntil(ctx, "a canceled query stops sending", func() error {
		before, beforeErr := r.readQueryBytes(ctx, urls)
		Sleep(ctx, idleTime)
		after, afterErr := r.readQueryBytes(ctx, urls)
		if len(before) == 0 || !slices.Equal(before, after) {
			return errors.Join(fmt.Errorf("the counters were %q and then %q", before, after), beforeErr, afterErr)
		}
		return errors.Join(beforeErr, afterErr)
	})
}

// readQueryBytes returns the lines of /metrics that count the bytes sent for queries.
func (r *Recorder) readQueryBytes(ctx context.Context, urls []string) (lines []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for _, url := range urls {
		response, err := r.sendRequest(ctx, http.MethodGet, url+"/metrics", http.Header{}, nil)
		if err != nil {
			return nil, err
		}
		lines = append(lines, queryBytesPattern.FindAllString(string(response.body), -1)...)
	}
	return lines, nil
}
