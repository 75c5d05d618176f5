//go:build linux

package topk_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/operation"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/rank"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

var (
	extentDirectory = flag.String("extent-directory", "", "the extents of a stopped worker that holds two copies of one cdn day")
	datasetSeed     = flag.Uint64("dataset-seed", 1, "the --seed with which the day was loaded")
	querySeed       = flag.Uint64("query-seed", 1, "seed of the queries")
	workerMiB       = flag.Int("memory-mib", 3400, "the worker's --memory")
	secondShare     = flag.Float64("second-share", 0.03, "share of the mix that also runs on the second copy; the default is that of the warm-ups")
	warmupCount     = flag.Int("warmup-queries", 1000, "queries of the mix before the measurement")
	rankingCount    = flag.Int("rankings", 100, "measured rankings, each of which runs on both copies")
	absentShare     = flag.Float64("absent-share", 0.7, "candidates of other regions per local candidate")
	filterClass     = flag.String("filter-class", "", "measure only the rankings with this class of filter, such as none, status or infix")
	mixQueryCount   = flag.Int("mix-queries", 10, "queries of the mix before each ranking, which keep the rankings from being most of what the second copy sees")
	isVerbose       = flag.Bool("print-queries", false, "print the cost of each query")
	prefetchesKeys  = flag.Bool("prefetch-keys", true, "let the store look up new keys and preload sections between the queries")
)

// twoCopyWorker runs the rounds of queries on either of two extents, with the store, the budget and the collector's settings of a worker.
type twoCopyWorker struct {
	b         *testing.B
	dataset   *workload.Dataset
	store     *store.Store
	disk      *vfstest.WaitCounter
	node      *collective.Node
	directory *collective.Directory
	copies    []collective.Part
	// answerDigest covers the results of all rankings, so that two builds can be compared.
	answerDigest uint64
	// prefetchTime is the CPU time between the queries.
	prefetchTime time.Duration
}

func openTwoCopyWorker(b *testing.B) *twoCopyWorker {
	// The windows of flat selections depend on the number of shards.
	spec, err := workload.NewSpec("cdn", 1000, 100_000_000)
	require.NoError(b, err)
	spec.Seed = *datasetSeed
	dataset, err := workload.NewDataset(spec)
	require.NoError(b, err)

	runtime.GOMAXPROCS(2)
	budget, cores := memory.NewBudget(memory.Size(*workerMiB<<20)), cpu.NewScheduler(1)
	budget.LimitRuntime()
	resources := store.Resources{Memory: budget, Cores: cores, DirectBuffers: pagefile.NewDirectBuffers(*workerMiB << 20 / 64)}
	budget.PreferHugeHeap()
	policy := store.DefaultPolicy
	policy.DayFileRows = 0
	if !*prefetchesKeys {
		policy.MaxPrefetchedSegments = 0
	}
	disk := &vfstest.WaitCounter{FS: vfs.OS}
	opened, err := store.Open(store.Config{FS: disk, Directory: *extentDirectory, Policy: policy, Resources: resources})
	require.NoError(b, err)
	b.Cleanup(opened.Close)

	self, network, mux := rpc.Peer{Name: "w0", Address: "w0"}, simnet.New(1), new(rpc.Mux)
	b.Cleanup(network.Close)
	executor := &operation.Executor{Store: opened, DayFiles: opened, Spiller: scan.NewSpiller(opened), Parallelism: 1}
	w := &twoCopyWorker{b: b, dataset: dataset, store: opened, disk: disk, directory: collective.NewDirectory([]rpc.Peer{self})}
	w.node = collective.NewNode(collective.Config{
		Self: self, Transport: network.Listen(self.Name, mux), DecodeOperation: executor.Decode, Memory: budget, Cores: cores,
	})
	w.node.Register(mux)
	w.node.PutDirectory(w.directory)
	b.Cleanup(w.node.Close)
	for _, identity := range opened.ListCopies() {
		w.copies = append(w.copies, describeCopy(b, opened, identity))
	}
	require.Len(b, w.copies, 2)
	return w
}

// describeCopy returns all batches of a copy.
func describeCopy(b *testing.B, opened *store.Store, identity snapshot.ExtentIdentity) collective.Part {
	files, err := opened.ListFiles(b.Context(), &store.FileListRequest{Identity: identity})
	require.NoError(b, err)
	span := snapshot.Span{End: files[len(files)-1].Range.End}
	lease, err := opened.Acquire(b.Context(), []snapshot.BatchRange{{Extent: identity.Extent, Token: identity.Token, Span: span}})
	require.NoError(b, err)
	defer lease.Release()
	return collective.Part{
		Extent: identity.Extent, Token: identity.Token, Spans: []snapshot.Span{span}, RecordCount: lease.CountRecords(), Replicas: []snapshot.WorkerID{0},
	}
}

// queryCost is what the rounds of one query have cost the worker, with the garbage collections during them.
type queryCost struct {
	firstRoundTime, cpuTime time.Duration
	diskBytes               uint64
	// elapsedTime includes the waitCount waits for the disk.
	elapsedTime time.Duration
	waitCount   int
}

// copyQuery is one query on one copy.
type copyQuery struct {
	root  *collective.Root
	parts []collective.Part
	scope operation.Scope
	// absentSeed depends on the conditions, as the leading keys of other regions do.
	absentSeed uint64
	cost       queryCost
}

func readUsage() (usage syscall.Rusage) {
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return usage
}

func readCPUTime() time.Duration {
	usage := readUsage()
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (q *copyQuery) runOperation(ctx context.Context, encoded []byte) (reports [][]byte, err error) {
	isFirst, startTime := q.cost.cpuTime == 0, readCPUTime()
	var stats collective.Stats
	pprof.Do(ctx, pprof.Labels("first", fmt.Sprint(isFirst)), func(ctx context.Context) {
		reports, stats, err = q.root.Reduce(ctx, q.parts, encoded, false)
	})
	q.cost.cpuTime += readCPUTime() - startTime
	q.cost.diskBytes += stats.DiskBytes
	if isFirst {
		q.cost.firstRoundTime = q.cost.cpuTime
	}
	return reports, err
}

type topKCopyQuery struct{ *copyQuery }

func (q topKCopyQuery) RunRound(ctx context.Context, round topk.Round) ([][]byte, error) {
	if round.Method == "verify" {
		if err := round.Request.AddAbsentCandidates(*absentShare, q.absentSeed); err != nil {
			return nil, err
		}
	}
	return q.runOperation(ctx, operation.EncodeTopK(&q.scope, &round.Request))
}

type rankCopyQuery struct{ *copyQuery }

func (q rankCopyQuery) RunRound(ctx context.Context, round rank.Round) ([][]byte, error) {
	return q.runOperation(ctx, operation.EncodeRank(&q.scope, &round.Request))
}

func (w *twoCopyWorker) bindQuery(query workload.Query) *plan.Query {
	statement, err := sql.Parse(w.dataset.FormatSQL(query))
	require.NoError(w.b, err)
	bound, err := sql.Bind(w.b.Context(), statement.(*sql.Select), sql.Environment{Table: w.dataset.GetTable()})
	require.NoError(w.b, err)
	return bound.Query
}

// runQuery labels its samples in a CPU profile with the phase, the copy and the class.
func (w *twoCopyWorker) runQuery(query workload.Query, copyIndex int, phase string) queryCost {
	bound := w.bindQuery(query)
	q := &copyQuery{
		root: w.node.StartQuery(w.directory, collective.Health{IsBackground: copyIndex == 1}, time.Time{}), parts: w.copies[copyIndex:][:1],
		scope: operation.Scope{Filter: bound.Filter}, absentSeed: xxh3.HashString(fmt.Sprint(query.Filter.Conditions, query.Aggregates)),
	}
	defer q.root.Close()
	reservation := q.root.NewReservation("the query's result")
	defer reservation.Release()
	labels := pprof.Labels("phase", phase, "copy", fmt.Sprint(copyIndex+1), "class", w.dataset.GetQueryClass(query))
	startTime, startWaitCount := time.Now(), w.disk.GetWaitCount()
	pprof.Do(memory.WithReservation(w.b.Context(), reservation), labels, func(ctx context.Context) {
		require.NoError(w.b, w.runSearch(ctx, q, bound))
	})
	q.cost.elapsedTime, q.cost.waitCount = time.Since(startTime), w.disk.GetWaitCount()-startWaitCount
	if *isVerbose {
		fmt.Printf("%-7s copy %d: %6.1f ms, round 1 %6.1f ms, %6.2f MB: %s\n", phase, copyIndex+1,
			1e3*q.cost.cpuTime.Seconds(), 1e3*q.cost.firstRoundTime.Seconds(), float64(q.cost.diskBytes)/1e6, w.dataset.FormatSQL(query))
	}
	w.waitForPrefetches()
	return q.cost
}

// waitForPrefetches stands for the idle time between queries.
func (w *twoCopyWorker) waitForPrefetches() {
	startTime := readCPUTime()
	for stats := w.store.GetStats(); stats.PendingPrefetchCount+stats.PendingPreloadCount > 0; stats = w.store.GetStats() {
		time.Sleep(time.Millisecond)
	}
	w.prefetchTime += readCPUTime() - startTime
}

func (w *twoCopyWorker) runSearch(ctx context.Context, q *copyQuery, bound *plan.Query) error {
	const urlBytes = 70
	call, recordCount := bound.Aggregates[0], q.parts[0].RecordCount
	search := topk.Query{K: 1, Format: topk.KeyFormat{IsText: true}, TaskCount: 1, Parallelism: 1, RecordCount: recordCount, KeyBytes: urlBytes}
	switch q.scope.Column = call.Column; {
	case bound.TopK != nil:
		q.scope.Column, q.scope.Weight = bound.GroupBy[0].Column, call.Column
		search.K, search.IsWeighted = bound.TopK.K, call.Column.ID != 0
	case call.Function == plan.Percentile:
		_, err := rank.Search(ctx, rankCopyQuery{q}, rank.Query{
			Percentiles: bound.Aggregates, IsText: call.Column.Type == value.Text, TaskCount: 1, RunCount: 1, RecordCount: recordCount, KeyBytes: 8,
		})
		return err
	case call.Function != plan.Mode:
		_, err := q.runOperation(ctx, operation.EncodeAggregate(&operation.Scope{Filter: bound.Filter, Aggregates: bound.Aggregates}))
		return err
	}
	search.MemoryBytes = float64(memory.GetReservation(ctx).GetMaxBytes())
	result, err := topk.Search(ctx, topKCopyQuery{q}, search)
	w.answerDigest = xxh3.HashStringSeed(fmt.Sprint(result.Groups), w.answerDigest)
	return err
}

// costTable has the costs of each class of queries on both copies.
type costTable map[string]*[2][]queryCost

func (t costTable) addCost(class string, copyIndex int, cost queryCost) {
	if t[class] == nil {
		t[class] = new([2][]queryCost)
	}
	t[class][copyIndex] = append(t[class][copyIndex], cost)
}

func (t costTable) printRows() {
	fmt.Println("class        copy queries | CPU ms: mean round 1    p50    p90    max | MB read: mean    max | waits: mean  p99 | elapsed ms: mean    p99")
	for _, class := range slices.Sorted(maps.Keys(t)) {
		for copyIndex, costs := range t[class] {
			if len(costs) > 0 {
				printCosts(class, copyIndex, costs)
			}
		}
	}
}

func printCosts(class string, copyIndex int, costs []queryCost) {
	var sum queryCost
	var times, elapsedTimes []float64
	var waitCounts []int
	maxBytes, count := uint64(0), float64(len(costs))
	for _, cost := range costs {
		sum = queryCost{
			sum.firstRoundTime + cost.firstRoundTime, sum.cpuTime + cost.cpuTime, sum.diskBytes + cost.diskBytes,
			sum.elapsedTime + cost.elapsedTime, sum.waitCount + cost.waitCount,
		}
		elapsedTimes, waitCounts = append(elapsedTimes, 1e3*cost.elapsedTime.Seconds()), append(waitCounts, cost.waitCount)
		times, maxBytes = append(times, 1e3*cost.cpuTime.Seconds()), max(maxBytes, cost.diskBytes)
	}
	slices.Sort(times)
	slices.Sort(elapsedTimes)
	slices.Sort(waitCounts)
	fmt.Printf("%-12s %4d %7d | %12.1f %7.1f %6.1f %6.1f %6.1f | %13.2f %6.1f | %11.1f %4d | %16.1f %6.1f\n", class, copyIndex+1, len(costs),
		1e3*sum.cpuTime.Seconds()/count, 1e3*sum.firstRoundTime.Seconds()/count, times[len(times)/2], times[len(times)*9/10], times[len(times)-1],
		float64(sum.diskBytes)/count/1e6, float64(maxBytes)/1e6,
		float64(sum.waitCount)/count, waitCounts[len(costs)*99/100], 1e3*sum.elapsedTime.Seconds()/count, elapsedTimes[len(costs)*99/100])
}

// runMix runs count queries of the mix on the first copy, and -second-share of them on the second.
func (w *twoCopyWorker) runMix(random *rand.Rand, count int, phase string, costs costTable) {
	for range count {
		query := w.dataset.DrawProductionQuery(random)
		costs.addCost(phase, 0, w.runQuery(query, 0, phase))
		if random.Float64() < *secondShare {
			costs.addCost(phase, 1, w.runQuery(query, 1, phase))
		}
	}
}

// drawRanking returns the next query of the mix whose class starts with class.
func (w *twoCopyWorker) drawRanking(random *rand.Rand, class string) workload.Query {
	for {
		query := w.dataset.DrawProductionQuery(random)
		hasFilterClass := *filterClass == "" || *filterClass == w.dataset.GetFilterClass(query.Filter)
		if hasFilterClass && strings.HasPrefix(w.dataset.GetQueryClass(query), class) {
			return query
		}
	}
}

// BenchmarkSecondCopy compares new rankings on a worker's two copies, while the production mix runs on the first. See docs/benchmarks.md.
func BenchmarkSecondCopy(b *testing.B) {
	if *extentDirectory == "" {
		b.Skip("-extent-directory is not set")
	}
	w, costs := openTwoCopyWorker(b), costTable{}
	mixRandom, rankingRandom := rand.New(rand.NewPCG(*querySeed, 1)), rand.New(rand.NewPCG(*querySeed, 2))
	w.runMix(mixRandom, *warmupCount, "warm-up", costs)
	for index := range *rankingCount {
		w.runMix(mixRandom, *mixQueryCount, "mix", costs)
		class := []string{"top-1000", "bytes"}[index%2]
		query := w.drawRanking(rankingRandom, class)
		for turn := range w.copies {
			copyIndex := (turn + index/2) % 2
			costs.addCost(class, copyIndex, w.runQuery(query, copyIndex, "ranking"))
		}
	}
	costs.printRows()
	fmt.Printf("%.1f s of CPU time between the queries\n", w.prefetchTime.Seconds())
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	fmt.Printf("answers %016x; %d collections, %.0f MB allocated, at most %d MiB resident\n",
		w.answerDigest, stats.NumGC, float64(stats.TotalAlloc)/1e6, readUsage().Maxrss>>10)
}
