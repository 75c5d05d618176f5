package dispatch_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// sharedStore holds each extent as one segment, for all workers.
type sharedStore map[snapshot.ExtentID]*segment.Segment

func (s sharedStore) Acquire(_ context.Context, ranges []snapshot.BatchRange) (segment.Lease, error) {
	lease := segment.Lease{Release: func() {}}
	for _, batches := range ranges {
		lease.Slices = append(lease.Slices, segment.Slice{Segment: s[batches.Extent], StartBatch: int(batches.Start), EndBatch: int(batches.End)})
	}
	return lease, nil
}

// openDamagedSegment returns a segment of batches whose file is zeroed after it has been opened.
func openDamagedSegment(t *testing.T, batches []*batch.Batch) *segment.Segment {
	data := segmenttest.Encode(t, func(output *pagefile.Writer) error {
		return segment.Build(t.Context(), output, batches, segment.Options{})
	})
	file, err := pagefile.Open(pagefile.Config{Source: bytes.NewReader(data), Size: int64(len(data))}, nil)
	require.NoError(t, err)
	opened, err := segment.Open(file, nil)
	require.NoError(t, err)
	clear(data)
	return opened
}

type testCluster struct {
	t          *testing.T
	random     *rand.Rand
	network    *simnet.Network
	roster     *snapshot.Roster
	store      sharedStore
	hasher     keyhash.Hasher
	dispatcher *dispatch.Dispatcher
	batches    map[snapshot.ExtentID][]*batch.Batch
	manifest   *snapshot.Manifest
	// These are the fields of the driver.Config of the workers that start later.
	checkGeneration  func(uint64) error
	minCachedRecords int
	sizeShift        uint
	duplicateMode    collective.DuplicateMode
}

func newTestCluster(t *testing.T, seed uint64, workerCount int, hasher keyhash.Hasher) *testCluster {
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), network: simnet.New(seed), roster: new(snapshot.Roster), hasher: hasher,
		store: sharedStore{}, batches: map[snapshot.ExtentID][]*batch.Batch{}, manifest: new(snapshot.Manifest),
	}
	c.network.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
	for index := range workerCount {
		c.roster.Workers = append(c.roster.Workers, snapshot.Worker{Peer: rpc.Peer{Name: fmt.Sprint("w", index)}})
		c.startWorker(index)
	}
	c.dispatcher = c.startCoordinator("c0")
	t.Cleanup(c.network.Close)
	return c
}

func (c *testCluster) startCoordinator(name string) *dispatch.Dispatcher {
	return dispatch.New(dispatch.Config{Transport: c.network.Listen(name, new(rpc.Mux)), GetRoster: func() *snapshot.Roster { return c.roster }})
}

func (c *testCluster) startWorker(index int) { c.startWorkerWithStore(index, c.store) }

func (c *testCluster) startWorkerWithStore(index int, store operation.Store) *rpc.Mux {
	peer, mux := c.roster.Workers[index].Peer, new(rpc.Mux)
	service := driver.NewService(driver.Config{
		Self: peer, Transport: c.network.Listen(peer.Name, mux), Store: store, Hasher: c.hasher, Seed: c.random.Uint64(), Cores: cpu.NewScheduler(1),
		CheckGeneration: c.checkGeneration, MinCachedRecords: c.minCachedRecords, SizeShift: c.sizeShift, DuplicateMode: c.duplicateMode,
	})
	service.Register(mux)
	c.t.Cleanup(service.Close)
	return mux
}

// addExtent stores batches on worker and its successor, and commits the first batchCount.
func (c *testCluster) addExtent(worker int, batches []*batch.Batch, batchCount int) {
	id := snapshot.ExtentID(len(c.batches) + 1)
	c.batches[id], c.store[id] = batches, segmenttest.BuildSegment(c.t, c.random, batches)
	extent := &snapshot.Extent{
		ID: id, Shard: fmt.Sprint("shard", worker),
		Replicas: []snapshot.WorkerID{snapshot.WorkerID(worker), snapshot.WorkerID((worker + 1) % len(c.roster.Workers))},
	}
	c.manifest = &snapshot.Manifest{Extents: append(slices.Clip(c.manifest.Extents), extent)}
	c.changeExtent(len(c.manifest.Extents)-1, batchCount, nil)
}

func (c *testCluster) changeExtent(index, batchCount int, retracted []snapshot.Span) {
	extent := *c.manifest.Extents[index]
	extent.BatchCount, extent.Retracted = snapshot.Sequence(batchCount), retracted
	extent.RecordCount = uint64(len(c.listRows(&extent)))
	c.manifest = &snapshot.Manifest{Extents: slices.Clone(c.manifest.Extents)}
	c.manifest.Extents[index] = &extent
}

func (c *testCluster) listRows(extents ...*snapshot.Extent) (rows []segmenttest.Row) {
	for _, extent := range extents {
		for _, batches := range extent.ListRanges() {
			rows = append(rows, segmenttest.ListRows(c.batches[extent.ID][batches.Start:batches.End])...)
		}
	}
	return rows
}

func (c *testCluster) run(query *plan.Query) (*dispatch.Result, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 30*time.Second)
	defer cancel()
	return c.dispatcher.Run(ctx, dispatch.Request{Query: query, Manifest: c.manifest})
}

func (c *testCluster) requireExact(query *plan.Query) *dispatch.Result {
	result, err := c.run(query)
	require.NoError(c.t, err)
	require.ElementsMatch(c.t, computeExpected(query, c.listRows(c.manifest.Extents...)), result.Rows, "%+v", query)
	return result
}

func computeAggregate(aggregate plan.Aggregate, rows []segmenttest.Row) value.Value {
	if aggregate.Function == plan.Count {
		return value.NewInt(int64(len(rows)))
	}
	var keys []value.Key
	counts := map[value.Key]int{}
	for _, row := range rows {
		if cell := row[aggregate.Column.ID-1]; cell.Valid {
			keys = append(keys, cell.Key)
			counts[cell.Key]++
		}
	}
	if len(keys) == 0 {
		return value.Value{}
	}
	slices.Sort(keys)
	switch aggregate.Function {
	case plan.Mode:
		return value.New(slices.MaxFunc(keys, func(a, b value.Key) int { return counts[a] - counts[b] }))
	case plan.Percentile:
		return value.New(keys[max(1, (len(keys)*int(aggregate.Fraction.Numerator)+99)/100)-1])
	}
	var sum value.Int128
	for _, key := range keys {
		sum = sum.Add(value.NewInt128(key.Int()))
	}
	return value.New(sum.Key())
}

// computeExpected is the naive twin for queries without a filter and with at most one group key.
func computeExpected(query *plan.Query, rows []segmenttest.Row) (result [][]value.Value) {
	groups := map[value.Value][]segmenttest.Row{}
	if len(query.GroupBy) == 0 {
		groups[value.Value{}] = rows
	} else {
		for _, row := range rows {
			key := row[query.GroupBy[0].Column.ID-1]
			groups[key] = append(groups[key], row)
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(groups), value.Compare) {
		cells := []value.Value{key}[:len(query.GroupBy)]
		for _, aggregate := range query.Aggregates {
			cells = append(cells, computeAggregate(aggregate, groups[key]))
		}
		result = append(result, cells)
	}
	if query.TopK != nil {
		// A NULL sum has the empty key, so it is last.
		slices.SortStableFunc(result, func(a, b []value.Value) int { return cmp.Compare(b[1].Key, a[1].Key) })
		result = result[:min(len(result), query.TopK.K)]
	}
	return result
}

func getColumn(index int) plan.Column {
	return plan.Column{ID: segmenttest.Columns[index].ID, Type: segmenttest.Columns[index].Type}
}

func generateQuery(random *rand.Rand) *plan.Query {
	drawColumn := func() plan.Column { return getColumn(random.IntN(len(segmenttest.Columns))) }
	drawPercentile := func() plan.Aggregate {
		return plan.Aggregate{Function: plan.Percentile, Column: drawColumn(), Fraction: plan.Fraction{Numerator: random.Uint64N(101), Denominator: 100}}
	}
	count, sum := plan.Aggregate{Function: plan.Count}, plan.Aggregate{Function: plan.Sum, Column: getColumn(3 + 2*random.IntN(2))}
	if random.IntN(2) == 0 {
		return &plan.Query{Aggregates: []plan.Aggregate{{Function: plan.Mode, Column: drawColumn()}, drawPercentile(), sum, drawPercentile()}}
	}
	return &plan.Query{
		GroupBy:    []plan.GroupKey{{Column: drawColumn()}},
		Aggregates: [][]plan.Aggregate{{count}, {sum}, {count, drawPercentile(), sum}}[random.IntN(3)],
		TopK:       &plan.TopK{K: []int{1, 3, 20}[random.IntN(3)]},
	}
}

func TestAnswersIgnoreShardingSnapshotChangesAndFailures(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			clocktest.RunInBubble(t, func(t *testing.T) {
				workerCount := []int{2, 5, 14}[seed%3]
				c := newTestCluster(t, seed, workerCount, keyhash.Hasher{DroppedBits: uint8(seed%2) * (keyhash.Bits - 8)})
				for range 5 {
					for range c.random.IntN(4) {
						batches := segmenttest.GenerateBatches(c.random, 1+c.random.IntN(3000))
						c.addExtent(c.random.IntN(workerCount), batches, c.random.IntN(len(batches)+1))
					}
					for index, extent := range c.manifest.Extents {
						if batchCount := len(c.batches[extent.ID]); c.random.IntN(3) == 0 {
							c.changeExtent(index, batchCount, []snapshot.Span{{End: 1}}[:c.random.IntN(2)])
						}
					}
					victim := c.random.IntN(workerCount)
					name := c.roster.Workers[victim].Peer.Name
					[]func(string){c.network.Pause, c.network.Crash, func(string) {}}[c.random.IntN(3)](name)
					c.requireExact(generateQuery(c.random))
					c.network.Resume(name)
					c.startWorker(victim)
				}
			})
		})
	}
}

var modeQuery = &plan.Query{Aggregates: []plan.Aggregate{{Function: plan.Mode, Column: getColumn(1)}}}

func (c *testCluster) generateUniformBatch(rowCount, keyCount int) *batch.Batch {
	vector := batch.Vector{Column: getColumn(1).ID, Type: value.Bigint}
	for range rowCount {
		vector.AppendNumber(int64(c.random.IntN(keyCount)))
	}
	return &batch.Batch{RowCount: rowCount, Vectors: []batch.Vector{vector}}
}

func TestRepeatedSweepReusesItsBounds(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 9, keyhash.Hasher{})
		for worker := range 9 {
			c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(70_000, 90_000), c.generateUniformBatch(300, 90_000)}, 1)
		}
		first := c.requireExact(modeQuery).Stats
		for index := range c.manifest.Extents {
			c.changeExtent(index, 2, nil)
		}
		second := c.requireExact(modeQuery).Stats
		require.False(t, first.Cached)
		require.True(t, second.Cached)
		require.Less(t, second.NetworkBytes, first.NetworkBytes/10)

		c.changeExtent(0, 2, []snapshot.Span{{End: 1}})
		require.False(t, c.requireExact(modeQuery).Stats.Cached)
	})
}

func TestBoundsFromBeforeARestoreAreNotReused(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 9, keyhash.Hasher{})
		restoreTable := func(token snapshot.Token) {
			clear(c.batches)
			c.manifest = new(snapshot.Manifest)
			for worker := range 9 {
				c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(70_000, 90_000)}, 1)
			}
			for _, extent := range c.manifest.Extents {
				extent.Token = token
			}
		}
		restoreTable(1)
		c.requireExact(modeQuery)
		require.True(t, c.requireExact(modeQuery).Stats.Cached)
		restoreTable(3)
		require.False(t, c.requireExact(modeQuery).Stats.Cached)
	})
}

func TestEmptyTableNeedsNoWorker(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 0, keyhash.Hasher{})
		c.requireExact(&plan.Query{Aggregates: []plan.Aggregate{{Function: plan.Count}}})
		for range 10 {
			require.Zero(t, c.requireExact(generateQuery(c.random)).Stats.NetworkBytes)
		}
	})
}

func TestFailedPageReadMovesTheTaskToTheOtherCopy(t *testing.T) {
	for _, function := range []plan.Function{plan.Sum, plan.Mode, plan.Percentile} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newTestCluster(t, 1, 2, keyhash.Hasher{})
			c.addExtent(0, []*batch.Batch{c.generateUniformBatch(10, 1<<30)}, 1)
			c.network.Crash("w0")
			c.startWorkerWithStore(0, sharedStore{1: openDamagedSegment(t, c.batches[1])})
			c.requireExact(&plan.Query{Aggregates: []plan.Aggregate{
				{Function: function, Column: modeQuery.Aggregates[0].Column, Fraction: plan.Fraction{Numerator: 50, Denominator: 100}},
			}})
		})
	}
}

func TestMissingShardIsNamedAfterTheTimeout(t *testing.T) {
	for _, isSilent := range []bool{false, true} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newTestCluster(t, 1, 6, keyhash.Hasher{})
			c.addExtent(0, []*batch.Batch{c.generateUniformBatch(10, 5)}, 1)
			c.addExtent(3, []*batch.Batch{c.generateUniformBatch(10, 5)}, 1)
			fail := map[bool]func(string){false: c.network.Crash, true: c.network.Pause}[isSilent]
			fail("w3")
			fail("w4")
			_, err := c.run(modeQuery)
			require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "error: %v", err)
			require.ErrorContains(t, err, "[shard3]")

			time.AfterFunc(10*time.Second, func() { c.network.Resume("w4"); c.startWorker(4) })
			c.requireExact(modeQuery)
		})
	}
}

func TestRetryFollowsMovedCopiesAndStillReadsExpiredExtents(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 6, keyhash.Hasher{})
		c.addExtent(0, []*batch.Batch{c.generateUniformBatch(100, 1)}, 1)
		c.addExtent(3, []*batch.Batch{c.generateUniformBatch(10, 1000)}, 1)
		c.network.Crash("w3")
		c.network.Crash("w4")
		moved := *c.manifest.Extents[1]
		moved.Replicas = []snapshot.WorkerID{5}
		refreshManifest := func(context.Context) (*snapshot.Manifest, error) {
			return &snapshot.Manifest{Extents: []*snapshot.Extent{&moved}}, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		result, err := c.dispatcher.Run(ctx, dispatch.Request{Query: modeQuery, Manifest: c.manifest, RefreshManifest: refreshManifest})
		require.NoError(t, err)
		require.Equal(t, computeExpected(modeQuery, c.listRows(c.manifest.Extents...)), result.Rows)
	})
}

func TestQueriesBeyondTheQueueAreRefused(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 2, keyhash.Hasher{})
		c.addExtent(0, []*batch.Batch{c.generateUniformBatch(10, 5)}, 1)
		const admittedCount = dispatch.MaxQueriesPerUser
		codes := make(chan errcode.Code)
		for range admittedCount + 5 {
			go func() {
				_, err := c.run(modeQuery)
				codes <- errcode.Get(err)
			}()
		}
		counts := map[errcode.Code]int{}
		for range admittedCount + 5 {
			counts[<-codes]++
		}
		require.Equal(t, map[errcode.Code]int{"": admittedCount, errcode.Overloaded: 5}, counts)
	})
}

func TestExtentWithoutReplicasIsNamedAfterTheTimeout(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 3, keyhash.Hasher{})
		c.addExtent(0, []*batch.Batch{c.generateUniformBatch(10, 5)}, 1)
		c.addExtent(1, []*batch.Batch{c.generateUniformBatch(10, 5)}, 1)
		c.manifest.Extents[1].Replicas = nil
		_, err := c.run(modeQuery)
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "error: %v", err)
		require.ErrorContains(t, err, "[shard1]")
	})
}

func TestTopSumsOfFewerGroupsThanTheLimitNeedNoSweep(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 4, keyhash.Hasher{})
		for worker := range 4 {
			c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(20_000, 30)}, 1)
		}
		stats := c.requireExact(&plan.Query{
			GroupBy:    []plan.GroupKey{{Column: getColumn(1)}},
			Aggregates: []plan.Aggregate{{Function: plan.Sum, Column: getColumn(1)}}, TopK: &plan.TopK{K: 100},
		}).Stats
		require.LessOrEqual(t, stats.RoundCount, 3, "%+v", stats.Rounds)
	})
}

func TestPercentileOfLongTextsSamplesFewerOfThem(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		const rowCount, textBytes = 600, 32 << 10
		c := newTestCluster(t, 1, 2, keyhash.Hasher{})
		column := getColumn(slices.IndexFunc(segmenttest.Columns, func(column schema.Column) bool { return column.Type == value.Text }))
		for worker := range 2 {
			vector := batch.Vector{Column: column.ID, Type: value.Text}
			for range rowCount {
				vector.AppendText(fmt.Appendf(nil, "%0*d", textBytes, c.random.Int()))
			}
			c.addExtent(worker, []*batch.Batch{{RowCount: rowCount, Vectors: []batch.Vector{vector}}}, 1)
			c.manifest.Extents[worker].RawBytes = rowCount * textBytes
		}
		median := plan.Aggregate{Function: plan.Percentile, Column: column, Fraction: plan.Fraction{Numerator: 50, Denominator: 100}}
		for _, round := range c.requireExact(&plan.Query{Aggregates: []plan.Aggregate{median}}).Stats.Rounds {
			require.Less(t, round.Bytes, uint64(rowCount*textBytes/2))
		}
	})
}

func TestSlowDriverIsReplaced(t *testing.T) {
	medianQuery := &plan.Query{Aggregates: []plan.Aggregate{{Function: plan.Percentile, Column: getColumn(1), Fraction: plan.Fraction{Numerator: 50, Denominator: 100}}}}
	for slowWorker := range 4 {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newTestCluster(t, 1, 4, keyhash.Hasher{})
			for worker := range 4 {
				c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(5000, 1<<30)}, 1)
			}
			slowName := fmt.Sprint("w", slowWorker)
			var slowRunCount atomic.Int32
			c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
				if message.To != slowName {
					return simnet.Verdict{}
				}
				if message.Method == driver.Run.Method {
					slowRunCount.Add(1)
				}
				// Pings are late but far from their timeout, and the rounds take longer still.
				if message.IsReply {
					return simnet.Verdict{Delay: 120 * time.Millisecond}
				}
				return simnet.Verdict{Delay: 30 * time.Millisecond}
			})
			for range 5 {
				c.requireExact(medianQuery)
			}
			require.LessOrEqual(t, slowRunCount.Load(), int32(1))
		})
	}
}

func TestDriverReceivesOnlyTheDaysThatQueriesRead(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		const dayCount, dayLength = 300, 86_400_000_000
		c := newTestCluster(t, 1, 2, keyhash.Hasher{})
		for day := range dayCount {
			c.addExtent(0, []*batch.Batch{c.generateUniformBatch(1, 5)}, 1)
			// Regular times would compress to almost nothing.
			c.manifest.Extents[day].MinTime = int64(day)*dayLength + c.random.Int64N(dayLength/4)
			c.manifest.Extents[day].MaxTime = int64(day+1)*dayLength - c.random.Int64N(dayLength/4)
		}
		// Without a filter, the count is the number of extents that the window selects.
		countDays := func(first, last int64) dispatch.Stats {
			window := &plan.Window{Min: first*dayLength + dayLength/2, Max: last*dayLength + dayLength/2}
			result, err := c.run(&plan.Query{Window: window, Aggregates: []plan.Aggregate{{Function: plan.Count}}})
			require.NoError(t, err)
			require.Equal(t, [][]value.Value{{value.NewInt(last - first + 1)}}, result.Rows)
			return result.Stats
		}
		oneDay, allDays := countDays(7, 7), countDays(0, dayCount-1)
		require.Less(t, 5*oneDay.CoordinatorBytes, allDays.CoordinatorBytes)
		for range 40 {
			first := c.random.Int64N(dayCount - 30)
			countDays(first, first+c.random.Int64N(30))
		}
	})
}
