package recorder

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/test/history"
)

// healthyPollCount is how many consecutive polls must find the cluster healthy.
// A restarted worker verifies its files in the background and reports damage a little later.
const healthyPollCount = 10

// Status is the part of GET /v1/status that the checks use.
type Status struct {
	Coordinators, Workers []struct{ ID, State string }
	UnderReplicated       int `json:"under_replicated_extents"`
	RunningRepairs        int `json:"running_repairs"`
	SameZoneExtents       int `json:"same_zone_extents"`
	Rebalancing           bool
}

// GetStatus asks each coordinator in turn until one answers.
func (r *Recorder) GetStatus(ctx context.Context) (status Status, err error) {
	for _, url := range r.config.Coordinators {
		if err = getError(r.callJSON(ctx, http.MethodGet, url, "/v1/status?shards=false", nil, &status)); err == nil {
			break
		}
	}
	return status, err
}

// WaitUntilHealthy requires that every node becomes ready and every extent has all its copies again.
func (r *Recorder) WaitUntilHealthy(ctx context.Context) bool {
	pollCount := 0
	return r.WaitUntil(ctx, "every node is ready and every extent has all its copies", func() error {
		if err := r.checkHealth(ctx); err != nil {
			pollCount = 0
			return err
		}
		if pollCount++; pollCount < healthyPollCount {
			return fmt.Errorf("healthy for only %d polls", pollCount)
		}
		return nil
	})
}

func (r *Recorder) checkHealth(ctx context.Context) error {
	for _, url := range slices.Concat(r.config.Coordinators, r.config.Workers) {
		if err := getError(r.callJSON(ctx, http.MethodGet, url, "/readyz", nil, nil)); err != nil {
			return err
		}
	}
	status, err := r.GetStatus(ctx)
	if err != nil {
		return err
	}
	isHealthy := status.UnderReplicated == 0 && status.RunningRepairs == 0
	for _, node := range slices.Concat(status.Coordinators, status.Workers) {
		isHealthy = isHealthy && slices.Contains([]string{"leader", "follower", "up"}, node.State)
	}
	if !isHealthy {
		return fmt.Errorf("status is %+v", status)
	}
	return nil
}

// WaitUntilReplicated requires that every extent gets all its copies on live workers while worker is in state.
func (r *Recorder) WaitUntilReplicated(ctx context.Context, worker, state string) bool {
	return r.WaitUntil(ctx, fmt.Sprintf("every extent has all its copies while %s is %s", worker, state), func() error {
		status, err := r.GetStatus(ctx)
		if err == nil && (status.UnderReplicated > 0 || !slices.Contains(status.Workers, struct{ ID, State string }{worker, state})) {
			return fmt.Errorf("status is %+v", status)
		}
		return err
	})
}

// WaitUntilZonesDiffer requires that every extent gets two copies in different zones.
func (r *Recorder) WaitUntilZonesDiffer(ctx context.Context) bool {
	return r.WaitUntil(ctx, "every extent has copies in two zones", func() error {
		status, err := r.GetStatus(ctx)
		if err == nil && status.SameZoneExtents+status.UnderReplicated+status.RunningRepairs > 0 {
			return fmt.Errorf("status is %+v", status)
		}
		return err
	})
}

// SetDraining starts or cancels the drain of worker.
func (r *Recorder) SetDraining(ctx context.Context, worker string, isDraining bool) {
	method, path := http.MethodDelete, "/v1/workers/"+worker+"/drain"
	if isDraining {
		method = http.MethodPut
	}
	r.waitUntilAccepted(ctx, method+" "+path, method, path, nil)
}

// ReadAllTables requires that every record of a new snapshot can be read. situation completes the condition's name.
func (r *Recorder) ReadAllTables(ctx context.Context, situation string) {
	for _, table := range history.Tables {
		if snapshot := r.retryQuery(ctx, situation, history.Query{Table: table, Kind: history.Summary, NoCache: true}, ""); snapshot != "" {
			r.retryQuery(ctx, situation, history.Query{Table: table, Kind: history.ListBatches, NoCache: true}, snapshot)
		}
	}
}

// WaitUntilWritable requires that a new batch is acknowledged.
func (r *Recorder) WaitUntilWritable(ctx context.Context, situation string) {
	random, request := r.newRandom(), newWriteRequest(history.Events, keyIdentity, r.allocateStream(), 0)
	r.WaitUntil(ctx, "a batch is acknowledged "+situation, func() error {
		return getError(r.sendWrite(ctx, r.chooseWriteURL(random), request, callTimeout).Outcome)
	})
}

// QueryThroughAllDrivers requires that different queries, whose plans select different drivers, are all answered.
// Every extent must have a reachable copy, so none of them may fail with shard_unavailable.
func (r *Recorder) QueryThroughAllDrivers(ctx context.Context, situation string) {
	const queryCount, defaultQueryTimeout = 24, 30 * time.Second
	var queries sync.WaitGroup
	for index := range queryCount {
		url := r.config.Coordinators[index%len(r.config.Coordinators)]
		query := history.Query{Table: history.Events, Kind: history.Summary, NoCache: true}
		query.WindowStart, query.WindowEnd = history.PastTime, history.FutureTime+int64(index)
		queries.Go(func() {
			r.WaitUntil(ctx, "a query is answered "+situation, func() error {
				read := r.sendQuery(ctx, url, query, "", defaultQueryTimeout)
				if read.Code == "shard_unavailable" {
					r.RecordCondition("every shard is available "+situation, read.Start, getError(read.Outcome))
				}
				return getError(read.Outcome)
			})
		})
	}
	queries.Wait()
}

// retryQuery requires that query gets a final response, and returns its snapshot, or "" if there is no answer.
func (r *Recorder) retryQuery(ctx context.Context, situation string, query history.Query, snapshot string) string {
	random := r.newRandom()
	var read history.Read
	r.WaitUntil(ctx, fmt.Sprintf("table %s can be read %s", query.Table, situation), func() error {
		if read = r.sendQuery(ctx, ChooseElement(random, r.config.Coordinators...), query, snapshot, callTimeout); !read.IsRetryable() {
			return nil
		}
		return getError(read.Outcome)
	})
	if !read.IsSuccess() {
		return ""
	}
	return read.Snapshot
}

// readMissingContents lists the batches of each snapshot that has an answer but, because of a fault, no known contents.
func (r *Recorder) readMissingContents(ctx context.Context) {
	type tableSnapshot struct {
		table    history.Table
		snapshot string
	}
	isKnown := map[tableSnapshot]bool{}
	for _, read := range r.history.Reads {
		if key := (tableSnapshot{read.Query.Table, read.Snapshot}); read.IsSuccess() {
			isKnown[key] = isKnown[key] || read.Query.Kind == history.ListBatches
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 2*conditionTimeout)
	defer cancel()
	for key, hasContents := range isKnown {
		if !hasContents && ctx.Err() == nil {
			r.retryQuery(ctx, "on an old snapshot", history.Query{Table: key.table, Kind: history.ListBatches}, key.snapshot)
		}
	}
}

// waitUntilContents requires that a new snapshot of table gets contents that satisfy isExpected.
func (r *Recorder) waitUntilContents(ctx context.Context, name string, table history.Table, isExpected func([]history.BatchRun) bool) {
	random := r.newRandom()
	r.WaitUntil(ctx, name, func() error {
		read := r.sendQuery(ctx, ChooseElement(random, r.config.Coordinators...), history.Query{Table: table, Kind: history.ListBatches}, "", callTimeout)
		if read.IsSuccess() && !isExpected(read.Contents) {
			return fmt.Errorf("the contents are %v", read.Contents)
		}
		return getError(read.Outcome)
	})
}

func (r *Recorder) waitUntilExpired(ctx context.Context) {
	r.waitUntilContents(ctx, "the batches past the retention expire", history.Expiring, func(runs []history.BatchRun) bool {
		return len(runs) == 0 || runs[0].First >= history.NewBatchNumber(history.ExpiredStream+1, 0)
	})
}

// SendOverload sends requestCount expensive queries to one coordinator and as
// many writes to one worker, all at once, and abandons what is unanswered after duration.
func (r *Recorder) SendOverload(ctx context.Context, requestCount int, duration time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	random := r.newRandom()
	coordinator, worker := ChooseElement(random, r.config.Coordinators...), ChooseElement(random, r.config.Workers...)
	query := history.Query{Table: history.Bulk, Kind: history.TopAmounts, Limit: 20, Method: "shuffle", NoCache: true}
	stream := r.allocateStream()
	var requests sync.WaitGroup
	for index := range requestCount {
		requests.Go(func() { r.sendQuery(ctx, coordinator, query, "", conditionTimeout) })
		requests.Go(func() {
			r.sendWrite(ctx, worker, newWriteRequest(history.Events, keyIdentity, stream, index), duration)
		})
	}
	requests.Wait()
}
