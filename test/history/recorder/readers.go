package recorder

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/test/history"
)

const (
	// queryTimeout is the usual timeout_ms. The client waits responseGrace longer, to receive the error.
	queryTimeout  = 2 * time.Second
	responseGrace = time.Second
)

type queryRequest struct {
	SQL       string `json:"sql"`
	Snapshot  string `json:"snapshot,omitempty"`
	TimeoutMS int64  `json:"timeout_ms,omitempty"`
	NoCache   bool   `json:"no_cache,omitempty"`
	Method    string `json:"method,omitempty"`
}

type queryResponse struct {
	Rows     [][]*string
	Snapshot string
	Receipt  string
	Stats    history.ReadStats
}

// sendQuery runs and records one query, on a new snapshot if snapshot is "".
func (r *Recorder) sendQuery(
	ctx context.Context, baseURL string, query history.Query, snapshot string, timeout time.Duration,
) history.Read {
	ctx, cancel := context.WithTimeout(ctx, timeout+responseGrace)
	defer cancel()
	isPostgres := strings.HasPrefix(baseURL, history.PostgresScheme)
	if isPostgres {
		// That port has no setting for the method, and does not say whether it used a cache.
		query.Method, query.NoCache = "", true
	}
	request := queryRequest{
		SQL:       query.FormatSQL(),
		Snapshot:  snapshot,
		TimeoutMS: timeout.Milliseconds(),
		NoCache:   query.NoCache,
		Method:    query.Method,
	}
	var response queryResponse
	read := history.Read{Query: query, IsReplay: snapshot != "", Snapshot: snapshot}
	if isPostgres {
		read.Outcome = r.callPostgres(ctx, baseURL, r.getToken(query), request, &response)
	} else {
		body, _ := json.Marshal(request) // Its fields always encode.
		read.Outcome = r.call(ctx, http.MethodPost, baseURL, "/v1/query", newAuthorization(r.getToken(query)), body, &response)
	}
	if read.IsSuccess() {
		if err := copyResponse(&read, response); err != nil {
			read.Status, read.Message = statusMalformed, err.Error()
		}
	}
	appendEvent(r, &r.history.Reads, read)
	return read
}

func copyResponse(read *history.Read, response queryResponse) error {
	if response.Snapshot == "" || read.IsReplay && response.Snapshot != read.Snapshot {
		return fmt.Errorf("the response names snapshot %q, the request %q", response.Snapshot, read.Snapshot)
	}
	read.Snapshot, read.Stats, read.Receipt = response.Snapshot, response.Stats, response.Receipt
	for _, row := range history.ReplaceNulls(response.Rows) {
		if read.Query.Kind != history.ListBatches {
			read.Rows = append(read.Rows, row)
			continue
		}
		if len(row) != 2 {
			return fmt.Errorf("row %q has %d values, expected 2", row, len(row))
		}
		number, numberErr := strconv.ParseInt(row[0], 10, 64)
		recordCount, countErr := strconv.Atoi(row[1])
		if numberErr != nil || countErr != nil {
			return fmt.Errorf("row %q is not a batch number and a count", row)
		}
		read.Contents = history.AppendBatch(read.Contents, history.BatchNumber(number), recordCount)
	}
	return nil
}

func chooseQuery(random *rand.Rand, table history.Table) history.Query {
	query := history.Query{Table: table, NoCache: random.IntN(2) == 0}
	query.Kind = ChooseElement(random, history.Summary, history.Summary, history.Mode, history.Percentile, history.TopObjects, history.TopSums, history.TopAmounts,
		history.CustomerSummaries, history.CustomerTopSums, history.DistinctObjects, history.CountPercentile, history.BilledRates)
	switch query.Kind {
	case history.CustomerSummaries, history.CustomerTopSums, history.CountPercentile, history.BilledRates:
		query.Percent, query.Limit = ChooseElement(random, 0, 50, 95), ChooseElement(random, 1, 3)
		query.Method = ChooseElement(random, "", "", "shuffle")
	case history.Percentile:
		query.Percent = ChooseElement(random, 0, 50, 55, 99)
		query.Method = ChooseElement(random, "", "", "", "bisection")
	case history.TopObjects, history.TopSums, history.TopAmounts:
		query.Limit = ChooseElement(random, 1, 20)
		query.Method = ChooseElement(random, "", "", "", "", "shuffle", "tput")
	}
	if random.IntN(3) == 0 {
		query.Customer = 1 + random.Int32N(history.CustomerCount)
	}
	// Once records have expired, a query that groups by time must be refused unless it has a later lower bound.
	if random.IntN(3) == 0 || table == history.Expiring && query.Kind == history.BilledRates {
		query.WindowStart = history.PastTime + random.Int64N(2*history.TimeSpread)
		query.WindowEnd = query.WindowStart + 1 + random.Int64N(history.TimeSpread)
		if table == history.Expiring {
			query.WindowStart, query.WindowEnd = history.FutureTime, history.FutureTime+history.TimeSpread
		}
	}
	return query
}

// newReader returns a client that queries new and old snapshots of table, and abandons some of its requests.
func (r *Recorder) newReader(table history.Table, thinkFactor int) client {
	return r.newReaderOf(table, thinkFactor, r.chooseTokenAndQuery)
}

// chooseDashboardQuery draws from few queries, whose windows overlap enough to share cached results.
func (r *Recorder) chooseDashboardQuery(random *rand.Rand, table history.Table) history.Query {
	query := history.Query{Table: table, Customer: random.Int32N(2), Limit: 20, Percent: 95}
	query.Kind = ChooseElement(random, history.Summary, history.Percentile, history.TopObjects, history.TopSums)
	query.IsRestricted = r.tokenByCustomer[query.Customer] != "" && random.IntN(2) == 0
	if random.IntN(3) > 0 {
		query.WindowStart = history.PastTime - history.TimeSpread + random.Int64N(history.TimeSpread*5/4)
		query.WindowEnd = history.PastTime + 3*history.TimeSpread + random.Int64N(history.TimeSpread/4)
	}
	return query
}

// runDashboard refreshes one query several times without a delay, since each retraction invalidates its cached results.
func (r *Recorder) runDashboard(ctx context.Context, random *rand.Rand) {
	const refreshCount = 6
	for r.sleepThinkTime(ctx, random, 1) {
		query := r.chooseDashboardQuery(random, history.Events)
		url := ChooseElement(random, r.config.Coordinators...)
		var snapshots []string
		for range refreshCount {
			if read := r.sendQuery(ctx, url, query, "", queryTimeout); read.IsSuccess() {
				snapshots = append(snapshots, read.Snapshot)
			}
			if query.WindowEnd != 0 {
				query.WindowStart, query.WindowEnd = query.WindowStart+1, query.WindowEnd+1
			}
		}
		for _, snapshot := range slices.Compact(snapshots) {
			r.sendQuery(ctx, url, history.Query{Table: history.Events, Kind: history.ListBatches, NoCache: true}, snapshot, queryTimeout)
		}
	}
}

// newReaderOf is newReader for the queries of drawQuery.
func (r *Recorder) newReaderOf(table history.Table, thinkFactor int, drawQuery func(*rand.Rand, history.Table) history.Query) client {
	listBatches := history.Query{Table: table, Kind: history.ListBatches, NoCache: true}
	urls := slices.Concat(r.config.Coordinators, r.config.Coordinators, r.config.PostgresURLs) // A third are PostgreSQL ports.
	return func(ctx context.Context, random *rand.Rand) {
		var snapshots []string
		sendQuery := func(ctx context.Context, query history.Query, snapshot string) history.Read {
			return r.sendQuery(ctx, ChooseElement(random, urls...), query, snapshot, queryTimeout)
		}
		for r.sleepThinkTime(ctx, random, thinkFactor) {
			queryCtx, cancel := context.WithCancel(ctx)
			if random.IntN(10) == 0 {
				time.AfterFunc(time.Duration(random.Int64N(int64(10*time.Millisecond))), cancel)
			}
			if read := sendQuery(queryCtx, drawQuery(random, table), ""); read.IsSuccess() {
				snapshots = append(snapshots, read.Snapshot)
				sendQuery(ctx, listBatches, read.Snapshot)
			}
			cancel()
			if len(snapshots) > 0 && random.IntN(2) == 0 {
				sendQuery(ctx, ChooseElement(random, listBatches, drawQuery(random, table)), ChooseElement(random, snapshots...))
			}
		}
	}
}

// runPinner pins new snapshots and keeps replaying history.Expiring on each until it unpins it.
func (r *Recorder) runPinner(ctx context.Context, random *rand.Rand) {
	for index := 0; r.sleepThinkTime(ctx, random, 4); index++ {
		path := fmt.Sprintf("/v1/pins/pin-%d", index)
		var pin struct {
			Snapshot      string
			PartialTables []string `json:"partial_tables"`
		}
		outcome := r.callJSON(ctx, http.MethodPut, ChooseElement(random, r.config.Coordinators...), path, struct{}{}, &pin)
		if outcome.IsSuccess() && len(pin.PartialTables) == 0 {
			query := history.Query{Table: history.Expiring, Kind: history.ListBatches, NoCache: true}
			for replayCount := 0; replayCount < 20 && Sleep(ctx, 300*time.Millisecond); replayCount++ {
				r.sendQuery(ctx, ChooseElement(random, r.config.Coordinators...), query, pin.Snapshot, queryTimeout)
			}
			appendEvent(r, &r.history.Pins, history.Pin{Span: history.Span{Start: outcome.End, End: r.GetTime()}, Snapshot: pin.Snapshot})
		}
		r.callJSON(ctx, http.MethodDelete, ChooseElement(random, r.config.Coordinators...), path, nil, nil)
	}
}
