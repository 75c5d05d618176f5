package dispatch_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan/plantest"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// cachingCluster caches the results of any query, however small.
type cachingCluster struct{ *testCluster }

func newCachingCluster(t *testing.T, seed uint64, workerCount int) *cachingCluster {
	c := &cachingCluster{testCluster: newTestCluster(t, seed, workerCount, keyhash.Hasher{})}
	c.minCachedRecords, c.sizeShift = 1, []uint{0, 14}[seed/4%2] // The second takes the steps of large tasks.
	for worker := range workerCount {
		c.startWorker(worker)
	}
	return c
}

// addDay adds an extent for a day, and commits all but its last 3 of 40 batches. Some records are late, and many lie next to a full hour.
func (c *cachingCluster) addDay(worker int, day int64) {
	const batchCount = 40
	var batches []*batch.Batch
	for index := range int64(batchCount) {
		generated := slices.MaxFunc(segmenttest.GenerateBatches(c.random, 20), func(a, b *batch.Batch) int { return a.RowCount - b.RowCount })
		times := batch.Vector{Column: getColumn(0).ID, Type: value.Timestamp}
		for range generated.RowCount {
			timestamp := day*calendar.Day + (index*calendar.Day+c.random.Int64N(calendar.Day))/batchCount
			switch c.random.IntN(12) {
			case 0:
				times.AppendNull()
			case 1:
				times.AppendNumber(timestamp - c.random.Int64N(2*calendar.Day))
			case 2, 3, 4:
				times.AppendNumber(timestamp/calendar.Hour*calendar.Hour + c.random.Int64N(3) - 1)
			default:
				times.AppendNumber(timestamp)
			}
		}
		generated.Vectors = append([]batch.Vector{times}, slices.DeleteFunc(generated.Vectors, func(vector batch.Vector) bool { return vector.Column == times.Column })...)
		batches = append(batches, generated)
	}
	c.addExtent(worker, batches, 0)
	c.commitBatches(len(c.manifest.Extents)-1, batchCount-3, nil)
}

// commitBatches is changeExtent with the times of the extent.
func (c *cachingCluster) commitBatches(index, batchCount int, retracted []snapshot.Span) {
	c.changeExtent(index, batchCount, retracted)
	extent := c.manifest.Extents[index]
	extent.MinTime, extent.MaxTime = math.MaxInt64, math.MinInt64
	for _, row := range c.listRows(extent) {
		if row[0].Valid {
			extent.MinTime, extent.MaxTime = min(extent.MinTime, row[0].Key.Int()), max(extent.MaxTime, row[0].Key.Int())
		}
	}
}

func (c *testCluster) newRequest(text string) dispatch.Request {
	statement, err := sql.Parse(text)
	require.NoError(c.t, err, text)
	table := &schema.Table{Name: "t", Columns: segmenttest.Columns}
	bound, err := sql.Bind(c.t.Context(), statement.(*sql.Select), sql.Environment{Table: table})
	require.NoError(c.t, err, text)
	return dispatch.Request{Query: bound.Query, Manifest: c.manifest, TimeColumn: getColumn(0).ID}
}

// requireExactAnswer reports whether the answer used a cached result.
func (c *testCluster) requireExactAnswer(request dispatch.Request) (isCached bool) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 30*time.Second)
	defer cancel()
	result, err := c.dispatcher.Run(ctx, request)
	require.NoError(c.t, err)
	var records [][]value.Value
	for _, row := range c.listRows(request.Manifest.Extents...) {
		records = append(records, row)
	}
	expected, err := plantest.Evaluate(request.Query, records)
	require.NoError(c.t, err)
	require.ElementsMatch(c.t, expected, result.Rows, "%+v", request.Query)
	return result.Stats.Cached
}

var dashboardFormats = []string{
	"SELECT count(*), sum(size), min(url), sum(latency) FROM t WHERE %s",
	"SELECT date_trunc('hour', ts), count(*), max(size) FROM t WHERE %s GROUP BY 1",
	"SELECT url, count(*) FROM t WHERE %s AND customer <> 'c2' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
	"SELECT object, sum(size) FROM t WHERE %s GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 3",
	"SELECT mode(customer), median(size), percentile_disc(0.95) WITHIN GROUP (ORDER BY url) FROM t WHERE %s",
	"SELECT size %% 3, median(size), count(*) FROM t WHERE %s AND object %% 2 = 0 GROUP BY 1",
}

func formatTime(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format("'2006-01-02 15:04:05.000000Z'")
}

// drawWindow returns a function that formats a condition on the times before now.
func drawWindow(random *rand.Rand) func(now int64) string {
	length := []int64{3 * calendar.Hour, calendar.Day, 2 * calendar.Day}[random.IntN(3)]
	format := []string{"ts >= %[1]s", "ts > %s AND ts <= %s", "ts >= %s AND ts < %s", "ts < %[2]s", "(ts >= %[1]s OR ts IS NULL)", "size > 0%.0[1]s"}[random.IntN(6)]
	return func(now int64) string { return fmt.Sprintf(format, formatTime(now-length), formatTime(now)) }
}

func TestCachedResultsStayExactWhileWindowsSlideAndSnapshotsChange(t *testing.T) {
	var hitCount, queryCount atomic.Int64
	t.Cleanup(func() { require.Greater(t, 4*hitCount.Load(), queryCount.Load()) })
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			clocktest.RunInBubble(t, func(t *testing.T) {
				workerCount := []int{1, 2, 3, 40}[seed%4]
				c := newCachingCluster(t, seed, workerCount)
				for index := range max(6, workerCount) {
					c.addDay(index%workerCount, int64(index%3))
				}
				format, formatWindow := dashboardFormats[(seed+seed/8)%6], drawWindow(c.random)
				manifests, now := []*snapshot.Manifest{c.manifest}, 60*calendar.Hour
				for step := range 40 {
					if step == 20 {
						formatWindow = drawWindow(c.random)
					}
					now += []int64{0, 1, calendar.Minute, 7 * calendar.Minute, calendar.Hour - now%calendar.Hour}[c.random.IntN(5)*c.random.IntN(2)]
					index := c.random.IntN(len(c.manifest.Extents))
					switch extent := c.manifest.Extents[index]; c.random.IntN(16) {
					case 0, 1, 2, 3, 4, 5:
						c.commitBatches(index, min(int(extent.BatchCount)+1, len(c.batches[extent.ID])), extent.Retracted)
					case 6: // A retraction, or the end of one.
						start := snapshot.Sequence(c.random.IntN(int(extent.BatchCount)))
						c.commitBatches(index, int(extent.BatchCount), []snapshot.Span{{Start: start, End: start + 1}}[:1-len(extent.Retracted)])
					case 7:
						c.addDay(c.random.IntN(workerCount), c.random.Int64N(4))
					case 8: // An extent expires.
						c.manifest = &snapshot.Manifest{Extents: slices.Delete(slices.Clone(c.manifest.Extents), index, index+min(1, len(c.manifest.Extents)-1))}
					case 9:
						time.Sleep(3 * time.Hour)
					}
					manifests = append(manifests, c.manifest)
					request := c.newRequest(fmt.Sprintf(format, formatWindow(now)))
					if c.random.IntN(6) == 0 {
						request.Manifest = manifests[c.random.IntN(len(manifests))]
					}
					if queryCount.Add(1); c.requireExactAnswer(request) {
						hitCount.Add(1)
					}
				}
			})
		})
	}
}

func TestCachedResultServesOnlyTheSameQuestion(t *testing.T) {
	const text = "SELECT count(*), sum(size) FROM t WHERE ts >= '1970-01-01 07:10:00Z' AND customer < 'c4'"
	for name, test := range map[string]struct {
		change   func(*cachingCluster, *dispatch.Request)
		isCached bool
	}{
		"same query":       {func(*cachingCluster, *dispatch.Request) {}, true},
		"no_cache":         {func(_ *cachingCluster, r *dispatch.Request) { r.NoCache = true }, false},
		"other partition":  {func(_ *cachingCluster, r *dispatch.Request) { r.CachePartition = []byte{1} }, false},
		"other generation": {func(_ *cachingCluster, r *dispatch.Request) { r.Generation++ }, false},
		"other table":      {func(_ *cachingCluster, r *dispatch.Request) { r.Query.Table++ }, false},
		"other column":     {func(_ *cachingCluster, r *dispatch.Request) { r.Query.Aggregates[1].Column = getColumn(5) }, false},
		"other history": {func(_ *cachingCluster, r *dispatch.Request) {
			replaced := *r.Manifest.Extents[0]
			replaced.Token++
			r.Manifest = &snapshot.Manifest{Extents: append([]*snapshot.Extent{&replaced}, r.Manifest.Extents[1:]...)}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				c := newCachingCluster(t, 1, 1) // Every query has the same driver.
				c.addDay(0, 0)
				c.addDay(0, 1)
				for _, isCached := range []bool{false, false, true} {
					require.Equal(t, isCached, c.requireExactAnswer(c.newRequest(text)))
				}
				request := c.newRequest(text)
				test.change(c, &request)
				require.Equal(t, test.isCached, c.requireExactAnswer(request))
			})
		})
	}
}

func TestRefreshReadsOnlyTheEndsOfItsWindow(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newCachingCluster(t, 1, 2)
		store := &countingStore{sharedStore: c.store}
		for worker := range 2 {
			c.startWorkerWithStore(worker, store)
		}
		for day := range int64(10) {
			c.addDay(0, 10*day)
		}
		for minute, expectedCount := range []int64{10, 11, 2, 2} {
			c.commitBatches(9, 37+minute, nil)
			store.rangeCount.Store(0)
			c.requireExactAnswer(c.newRequest("SELECT count(*) FROM t WHERE ts > " + formatTime(calendar.Hour+int64(minute)*calendar.Second)))
			require.Equal(t, expectedCount, store.rangeCount.Load(), "refresh %d", minute)
		}
	})
}

func TestEqualQueriesOnEqualBatchesRunOnce(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 2, keyhash.Hasher{})
		c.addExtent(0, []*batch.Batch{c.generateUniformBatch(100_001, 50), c.generateUniformBatch(10_000, 1)}, 1)
		earlier := dispatch.Request{Query: modeQuery, Manifest: c.manifest}
		c.requireExact(modeQuery)
		c.changeExtent(0, 2, nil)
		later := dispatch.Request{Query: modeQuery, Manifest: c.manifest}
		otherUser, uncached := later, later
		otherUser.User, uncached.NoCache = "other", true
		var runCount atomic.Int64
		c.network.SetFilter(func(message simnet.Message) (verdict simnet.Verdict) {
			if message.Method == driver.Run.Method && !message.IsReply {
				runCount.Add(1)
			}
			return verdict
		})
		var queries sync.WaitGroup
		start := func(request dispatch.Request, timeout time.Duration, expectedCode errcode.Code) {
			expected := computeExpected(modeQuery, c.listRows(request.Manifest.Extents...))
			queries.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if result, err := c.dispatcher.Run(ctx, request); assert.Equal(t, expectedCode, errcode.Get(err)) && err == nil {
					assert.Equal(t, expected, result.Rows)
					result.Rows[0][0] = value.Value{}
				}
			})
			time.Sleep(time.Microsecond)
		}
		for _, request := range []dispatch.Request{earlier, earlier, later, later, otherUser, later, uncached} {
			start(request, time.Minute, "")
		}
		queries.Wait()
		require.EqualValues(t, 4, runCount.Load())

		start(later, time.Millisecond, errcode.Timeout)
		for range 2 {
			start(later, time.Minute, "")
		}
		queries.Wait()
		require.EqualValues(t, 4+2, runCount.Load(), "one follower replaces the leader that has timed out")
	})
}

// failingStore fails the first failureCount calls of Acquire with errcode.TooLarge, for which a query has no retry.
type failingStore struct {
	sharedStore
	failureCount, callCount atomic.Int64
}

func (s *failingStore) Acquire(ctx context.Context, ranges []snapshot.BatchRange) (segment.Lease, error) {
	if s.callCount.Add(1) <= s.failureCount.Load() {
		return segment.Lease{}, errcode.New(errcode.TooLarge, "injected failure")
	}
	return s.sharedStore.Acquire(ctx, ranges)
}

func TestFollowersOfFailedQueryRunOnceMore(t *testing.T) {
	const queryCount = 20
	for _, test := range []struct{ failureCount, expectedErrorCount int64 }{{1, 1}, {math.MaxInt64, queryCount}} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newTestCluster(t, 1, 2, keyhash.Hasher{})
			store := &failingStore{sharedStore: c.store}
			for worker := range 2 {
				c.startWorkerWithStore(worker, store)
			}
			c.addExtent(0, []*batch.Batch{c.generateUniformBatch(100_001, 50)}, 1)
			request := c.newRequest("SELECT count(*) FROM t")
			c.requireExactAnswer(request)
			store.failureCount.Store(test.failureCount)
			store.callCount.Store(0)
			var errorCount atomic.Int64
			var queries sync.WaitGroup
			for range queryCount {
				queries.Go(func() {
					if result, err := c.dispatcher.Run(t.Context(), request); err != nil {
						assert.Equal(t, errcode.TooLarge, errcode.Get(err))
						errorCount.Add(1)
					} else {
						assert.Equal(t, [][]value.Value{{value.NewInt(100_001)}}, result.Rows)
					}
				})
				time.Sleep(time.Microsecond)
			}
			queries.Wait()
			require.Equal(t, test.expectedErrorCount, errorCount.Load())
			require.EqualValues(t, 2, store.callCount.Load())
		})
	}
}

func TestFollowerIsAnsweredIfOnlyItsLeadersExceedTheirMemory(t *testing.T) {
	const queryCount, fittingIndex = 20, 10
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 2, keyhash.Hasher{})
		c.addExtent(0, []*batch.Batch{c.generateUniformBatch(100_001, 50)}, 1)
		request := c.newRequest("SELECT count(*) FROM t")
		c.requireExactAnswer(request)
		var queries sync.WaitGroup
		for index := range queryCount {
			request, expectedCode := request, errcode.Code("")
			request.ResultMemory = memory.NewBudget(256<<20).NewReservation(memory.Query, "the result")
			if index != fittingIndex {
				require.NoError(t, request.ResultMemory.TryGrow(request.ResultMemory.GetMaxBytes()))
				expectedCode = errcode.TooLarge
			}
			queries.Go(func() {
				_, err := c.dispatcher.Run(t.Context(), request)
				assert.Equal(t, expectedCode, errcode.Get(err), "query %d: %v", index, err)
			})
			time.Sleep(time.Microsecond)
		}
		queries.Wait()
	})
}

func TestMergedQueriesReportDamagedCopiesAsAnOutage(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 2, keyhash.Hasher{})
		c.addExtent(0, []*batch.Batch{c.generateUniformBatch(100_001, 50)}, 1)
		c.store[1] = openDamagedSegment(t, c.batches[1])
		var queries sync.WaitGroup
		for _, timeout := range []time.Duration{6 * time.Second, 3 * time.Second, 6 * time.Second, 6 * time.Second, 9 * time.Second} {
			queries.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, err := c.dispatcher.Run(ctx, dispatch.Request{Query: modeQuery, Manifest: c.manifest})
				assert.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "timeout=%s: %v", timeout, err)
			})
			time.Sleep(time.Microsecond)
		}
		queries.Wait()
	})
}

// countingStore counts the ranges that it is asked for.
type countingStore struct {
	sharedStore
	rangeCount atomic.Int64
}

func (s *countingStore) Acquire(ctx context.Context, ranges []snapshot.BatchRange) (segment.Lease, error) {
	s.rangeCount.Add(int64(len(ranges)))
	return s.sharedStore.Acquire(ctx, ranges)
}
