package recorder

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/test/history"
)

const (
	// conditionTimeout is how long a cluster without faults may take to reach a required state.
	conditionTimeout = 90 * time.Second
	pollInterval     = 100 * time.Millisecond
)

// Config describes the cluster and the load.
type Config struct {
	Seed uint64
	// Coordinators and Workers are the base URLs of all nodes of a cluster that has none of history.Tables.
	Coordinators, Workers []string
	// PostgresURLs has history.PostgresScheme and the address of each PostgreSQL port. It may be empty.
	PostgresURLs []string
	// Binary is the shardstat executable, for `ingest` and `receipt verify`.
	Binary string
	// Directory holds the followed files and the logs of the loaders and the consumers.
	Directory      string
	BulkBatchCount int
	// ThinkTime is the mean delay between the requests of one client.
	ThinkTime time.Duration
	// LifecycleClientCount is the number of clients that change the schemas, names and loads of their own tables.
	LifecycleClientCount int
	// ExtraReaderCount is the number of further readers, whose concurrent queries share snapshots and cached results.
	ExtraReaderCount int
	// ReplicaCount is the number of copies of every table.
	ReplicaCount int
	// CAFile is the cluster's ca.crt, or "" if it has no TLS.
	CAFile string
	// TokensFile is the nodes' --tokens-file, which has AdminToken, or "" if they have none. ReloadTokens makes them read it again.
	TokensFile, AdminToken string
	ReloadTokens           func()
}

// Recorder records one run. Its methods are safe for concurrent use.
type Recorder struct {
	config    Config
	client    *http.Client
	tlsConfig *tls.Config
	startTime time.Time
	// streamCount numbers the batch streams of history.Events, and randomCount the random sources.
	streamCount, randomCount atomic.Int64
	sessionCount             atomic.Int64
	followed                 *followedFile
	consumed                 *consumedTopic
	bucket                   *followedBucket
	// tokenByCustomer is complete before the first client starts.
	tokenByCustomer map[int32]string
	// lateRequests are the attempts that wait in the sockets of a paused node.
	lateRequests sync.WaitGroup
	// shownReceipts belongs to runReceiptReader until that returns.
	shownReceipts []string

	mu       sync.Mutex
	history  history.History
	sessions []*tableSession
}

// New returns a Recorder whose clock starts now.
func New(config Config) (*Recorder, error) {
	tlsConfig, err := loadTLSConfig(config.CAFile)
	if err != nil {
		return nil, err
	}
	startTime := time.Now()
	return &Recorder{
		config: config,
		client: &http.Client{
			Transport:     &http.Transport{MaxIdleConnsPerHost: 16, TLSClientConfig: tlsConfig},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		tlsConfig: tlsConfig,
		consumed:  &consumedTopic{sentBatches: sentBatches{table: history.Consumed}},
		bucket:    &followedBucket{sentBatches: sentBatches{table: history.Uploaded}},
		startTime: startTime,
		history:   history.History{Version: history.FormatVersion, Seed: config.Seed, StartTime: startTime},
	}, nil
}

// Run loads the tables and calls injectFaults while the clients run. Once that
// has returned, all nodes must come back; Run then reads the final state.
func (r *Recorder) Run(ctx context.Context, injectFaults func()) error {
	if err := r.createTables(ctx); err != nil {
		return err
	}
	if err := r.startFollowing(ctx); err != nil {
		return err
	}
	defer func() { r.followed.loader.killAndWait() }()
	defer r.consumed.stopProcesses()
	defer r.bucket.stopProcesses()
	if err := errors.Join(r.startConsuming(), r.startBucket()); err != nil {
		return err
	}
	r.loadBulkTable(ctx)

	loadCtx, stopLoad := context.WithCancel(ctx)
	var clients sync.WaitGroup
	for _, runClient := range r.listClients() {
		random := r.newRandom()
		clients.Go(func() { runClient(loadCtx, random) })
	}
	injectFaults()
	stopLoad()
	clients.Wait()

	r.WaitUntilHealthy(ctx)
	r.waitUntilFollowed(ctx)
	r.waitUntilLoaded(ctx, r.consumed.sentBatches)
	r.waitUntilLoaded(ctx, r.bucket.sentBatches)
	r.waitUntilExpired(ctx)
	r.ReadAllTables(ctx, "after the last fault")
	r.readSessionTables(ctx)
	r.readMissingContents(ctx)
	r.verifyReceipts(ctx)
	return errors.Join(r.followed.err, r.consumed.err, r.bucket.err)
}

type client func(context.Context, *rand.Rand)

func (r *Recorder) listClients() []client {
	clients := []client{
		r.newWriter(keyIdentity), r.newWriter(producerIdentity), r.newWriter(keyIdentity),
		r.newWriter(contentIdentity), r.newWriter(producerIdentity), r.newWriter(keyIdentity),
		r.runHotWriter, r.runExpiringWriter, r.runPinner, r.runFileWriter, r.runReceiptReader, r.runCutoffReader,
		r.newReader(history.Events, 4), r.newReader(history.Events, 4), r.newReader(history.Events, 4),
		r.newReader(history.Bulk, 12), r.newReader(history.Expiring, 4), r.newReader(history.Followed, 4),
	}
	for _, url := range r.config.Workers {
		clients = append(clients, r.newProber(url))
	}
	for index := range r.config.ExtraReaderCount {
		readers := []client{r.runDashboard, r.newReaderOf(history.Events, 1, r.chooseDashboardQuery), r.newReader(history.Events, 1)}
		clients = append(clients, readers[index%len(readers)])
	}
	for range r.config.LifecycleClientCount {
		clients = append(clients, r.runLifecycleClient)
	}
	return append(clients, r.newShipper(), r.newShipper(), r.runProducer, r.newReader(history.Consumed, 4), r.runUploader, r.newReader(history.Uploaded, 4))
}

func (r *Recorder) createTables(ctx context.Context) error {
	for _, table := range history.Tables {
		if err := r.createTable(ctx, table); err != nil {
			return err
		}
	}
	return errors.Join(r.setRetention(ctx, history.Expiring), r.loadTicks(ctx), r.createCustomerTokens(ctx))
}

func (r *Recorder) createTable(ctx context.Context, table history.Table) error {
	sql := fmt.Sprintf("CREATE TABLE %s (%s)%s", table, history.ColumnDefinitions, r.config.formatTableOptions())
	if outcome := r.callJSON(ctx, http.MethodPost, r.config.Coordinators[0], "/v1/query", queryRequest{SQL: sql}, nil); !outcome.IsSuccess() {
		return fmt.Errorf("%s: %v", sql, outcome)
	}
	return nil
}

// setRetention makes the cutoff of table reach PastTime plus N seconds at N seconds into the history, plus history.ExpiryDelay.
func (r *Recorder) setRetention(ctx context.Context, table history.Table) error {
	path, body := fmt.Sprintf("/v1/tables/%s/retention", table), map[string]int64{"retention_seconds": r.history.GetRetentionSeconds()}
	if outcome := r.callJSON(ctx, http.MethodPut, r.config.Coordinators[0], path, body, nil); !outcome.IsSuccess() {
		return fmt.Errorf("PUT %s: %v", path, outcome)
	}
	return nil
}

// GetHistory returns the history. No other method may run during or after this call.
func (r *Recorder) GetHistory() *history.History { return &r.history }

// GetTime returns the time on the history's clock.
func (r *Recorder) GetTime() time.Duration { return time.Since(r.startTime) }

// RecordFault adds a fault to the history.
func (r *Recorder) RecordFault(fault history.Fault) { appendEvent(r, &r.history.Faults, fault) }

// RecordDamage adds the description of a damaged range that a node has read.
func (r *Recorder) RecordDamage(description string) { appendEvent(r, &r.history.Damage, description) }

// RecordCondition adds a condition that was due since start. It held if err is nil.
func (r *Recorder) RecordCondition(name string, start time.Duration, err error) {
	condition := history.Condition{Span: history.Span{Start: start, End: r.GetTime()}, Name: name}
	if err != nil {
		condition.Failure = err.Error()
	}
	appendEvent(r, &r.history.Conditions, condition)
}

// WaitUntil polls test until it returns nil or conditionTimeout has passed, and records the result.
func (r *Recorder) WaitUntil(ctx context.Context, name string, test func() error) bool {
	start := r.GetTime()
	err := test()
	for err != nil && r.GetTime()-start < conditionTimeout && Sleep(ctx, pollInterval) {
		err = test()
	}
	r.RecordCondition(name, start, err)
	return err == nil
}

func appendEvent[Event any](r *Recorder, events *[]Event, event Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*events = append(*events, event)
}

func (r *Recorder) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(r.config.Seed, uint64(r.randomCount.Add(1))))
}

// sleepThinkTime sleeps for factor times ThinkTime on average, and returns false if ctx has ended.
func (r *Recorder) sleepThinkTime(ctx context.Context, random *rand.Rand, factor int) bool {
	return Sleep(ctx, time.Duration(random.Int64N(2*int64(factor)*int64(r.config.ThinkTime)+1)))
}

// Sleep waits for duration, and returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// ChooseElement returns a random one of choices.
func ChooseElement[Element any](random *rand.Rand, choices ...Element) Element {
	return choices[random.IntN(len(choices))]
}
