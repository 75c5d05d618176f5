package topk

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

func TestScaledHashesAscendAndInvert(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 4))
	drawKey := func() int64 {
		return drawElement(random, math.MinInt64, math.MaxInt64, random.Int64N(9)-4, int64(random.Uint64())>>random.IntN(64))
	}
	for range 20_000 {
		keys := []int64{drawKey(), drawKey(), drawKey(), drawKey()}
		scale := KeyScale{Min: min(keys[0], keys[1]), Max: max(keys[0], keys[1])}
		if slices.Sort(keys); !scale.IsSet() {
			continue
		}
		scaler := scale.newScaler()
		require.GreaterOrEqual(t, scaler.hashKey(scale.Max), keyhash.All.End-2)
		for index, key := range keys {
			hash := scaler.hashKey(key)
			require.True(t, hash < keyhash.All.End && hash >= scaler.hashKey(keys[max(index-1, 0)]), "scale %v, key %d", scale, key)
			for _, bound := range []keyhash.Hash{hash, hash + 1} {
				first, isFound := scaler.findFirstKey(bound)
				require.Equal(t, scaler.hashKey(math.MaxInt64) >= bound, isFound)
				isFirst := scaler.hashKey(first) >= bound && (first == math.MinInt64 || scaler.hashKey(first-1) < bound)
				require.True(t, isFirst || !isFound, "scale %v, hash %d", scale, bound)
			}
		}
	}
}

// memoryKeys returns blocks of blockSize entries.
type memoryKeys struct {
	keys      []int64
	counts    []uint32
	blockSize int
}

func (k *memoryKeys) CountKeys() int { return len(k.keys) }

func (k *memoryKeys) CountKeysBelow(key int64) int {
	return sort.Search(len(k.keys), func(index int) bool { return k.keys[index] >= key })
}

func (k *memoryKeys) ReadBlock(index int) ([]int64, []uint32) {
	end := min(index+k.blockSize, len(k.keys))
	return k.keys[index:end], k.counts[index:end]
}

// sortedSource divides each count among some lists, so that many of their counts are 0.
type sortedSource struct {
	*memorySource
	lists       []SortedKeys
	parallelism int
}

func newSortedSource(random *rand.Rand, source *memorySource) *sortedSource {
	lists := make([]*memoryKeys, drawElement(random, 1, 2, 7))
	sorted := &sortedSource{memorySource: source, parallelism: drawElement(random, 1, 3)}
	for index := range lists {
		lists[index] = &memoryKeys{blockSize: drawElement(random, 1, 5, 256)}
		sorted.lists = append(sorted.lists, lists[index])
	}
	for _, group := range slices.DeleteFunc(slices.Clone(source.groups), func(group Group) bool { return !group.Key.Valid }) {
		for _, list := range lists {
			list.keys, list.counts = append(list.keys, group.Key.Key.Int()), append(list.counts, 0)
		}
		for range group.Total.Sum.Low {
			list := drawElement(random, lists...)
			list.counts[len(list.counts)-1]++
		}
	}
	return sorted
}

func (s *sortedSource) MaybeOpenSortedKeys() ([]SortedKeys, bool) { return s.lists, true }

func (s *sortedSource) MaybeOpenDictionaries() ([]SortedKeys, bool) { return s.lists, true }

func (s *sortedSource) GetParallelism() int { return s.parallelism }

func (s *sortedSource) ForEach(count int, run func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { run(index) })
	}
	group.Wait()
}

// sortedCluster has sortedSources for its first acceptedRoundCount rounds with a Scale. In later ones, its last task declines.
type sortedCluster struct {
	*memoryCluster
	sorted                               []Source
	acceptedRoundCount, scaledRoundCount int
	overlappingRoundCount                int
}

func newSortedCluster(t *testing.T, random *rand.Rand, tasks [][]record, acceptedRoundCount int) *sortedCluster {
	cluster := &sortedCluster{memoryCluster: newMemoryCluster(t, random, tasks, KeyFormat{}), acceptedRoundCount: acceptedRoundCount}
	for _, source := range cluster.sources {
		cluster.sorted = append(cluster.sorted, newSortedSource(random, source))
	}
	return cluster
}

func (c *sortedCluster) RunRound(ctx context.Context, round Round) ([][]byte, error) {
	if !round.Request.Scale.IsSet() {
		return c.memoryCluster.RunRound(ctx, round)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.methods = append(c.methods, round.Method)
	sources := slices.Clone(c.sorted)
	if c.scaledRoundCount++; c.scaledRoundCount > c.acceptedRoundCount {
		sources[len(sources)-1] = c.sources[len(sources)-1]
	}
	if round.IsOverlapping {
		c.overlappingRoundCount++
	}
	pieceCount := 1
	if round.Request.IsDivisible() && !round.Request.IsProbe {
		pieceCount = 1 + c.random.IntN(3)
	}
	columns, err := round.Request.Divide(pieceCount)
	require.NoError(c.t, err)
	var results [][]byte
	for _, column := range columns {
		operator := &Operator{Request: column}
		var reports [][]byte
		for _, source := range sources {
			reports = append(reports, slices.Clone(c.requireReport(operator.Report(source))))
		}
		pieces, err := operator.Split(reports, pieceCount)
		require.NoError(c.t, err)
		if pieceCount == 1 {
			pieces = reports
		}
		results = append(results, c.requireReport(operator.Finalize(pieces)))
	}
	return results, nil
}

func generateCounts(random *rand.Rand, taskCount, recordCount int, drawKey func() int64) [][]record {
	tasks := make([][]record, taskCount)
	for range recordCount {
		task := random.IntN(taskCount)
		tasks[task] = append(tasks[task], record{Key: value.NewInt(drawKey()), Total: aggregate.Total{Sum: value.NewInt128(1), Valid: true}})
	}
	return tasks
}

func newLargeTaskLimits(candidateLimit int) limits {
	limits := defaultLimits
	limits.keyLimit, limits.bucketLimit, limits.candidateLimit, limits.pilotRecordCount = 4, 8, candidateLimit, 1<<10
	limits.shuffleBytes, limits.largeTaskRecordCount = 100, 16
	return limits
}

func TestScaledSweepMatchesNaiveTwin(t *testing.T) {
	t.Parallel()
	scaledCount, abandonedCount := 0, 0
	for seed := range uint64(80) {
		random := rand.New(rand.NewPCG(seed, 5))
		keyCount := drawElement[int64](random, 300, 3000, 100_000)
		drawKey := drawElement(random,
			func() int64 { return random.Int64N(keyCount) - 100 },
			func() int64 { return int64(keyhash.Mix(random.Int64N(keyCount))) },
			// Several keys, or hundreds, share each scaled hash.
			func() int64 { return int64(keyhash.Mix(random.Int64N(keyCount/3+1)))&^3 + random.Int64N(3) },
			func() int64 { return random.Int64N(64)<<56 + random.Int64N(keyCount/64+1) },
			// The pilot sees only the most frequent keys, or only the rarest.
			func() int64 { return int64(float64(keyCount) * math.Pow(random.Float64(), 1.3)) },
			func() int64 { return -int64(float64(keyCount) * math.Pow(random.Float64(), 1.3)) },
			func() int64 { return random.Int64N(keyCount) << (random.IntN(1000) / 999 * 40) })
		query := Query{K: drawElement(random, 1, 3, 40), TaskCount: drawElement(random, 2, 5), RecordCount: 6000, KeyBytes: 8, MemoryBytes: 1 << 14}
		query.Order.LargestKeyFirst, query.Parallelism = random.IntN(3) == 0, float64(query.TaskCount)
		tasks, limits := generateCounts(random, query.TaskCount, int(query.RecordCount), drawKey), newLargeTaskLimits(drawElement(random, 4, 64, 512))
		limits.nodeMemoryBytes = 8 << 10
		cluster := newSortedCluster(t, random, tasks, drawElement(random, math.MaxInt, math.MaxInt, random.IntN(12)))
		search := newSearch(cluster, query, limits)
		result, err := search.run(t.Context())
		require.NoError(t, err)
		requireGroups(t, findExpectedGroups(slices.Concat(tasks...), query), result.Groups, seed, cluster.memoryCluster)
		if search.scale.IsSet() {
			scaledCount++
		} else if cluster.scaledRoundCount > 0 {
			abandonedCount++
		}
		if result.Bounds == nil {
			continue
		}

		// The added keys may lie outside the scale.
		addedKey, increase := drawElement(random, drawKey(), math.MinInt64, math.MaxInt64), drawElement(random, 1, 60)
		tasks[0] = append(tasks[0], generateCounts(random, 1, increase, func() int64 { return addedKey })[0]...)
		cluster = newSortedCluster(t, random, tasks, drawElement(random, math.MaxInt, 0))
		result, err = newSearch(cluster, query, limits).update(t.Context(), result.Bounds, uint64(increase))
		require.NoError(t, err)
		requireGroups(t, findExpectedGroups(slices.Concat(tasks...), query), result.Groups, seed, cluster.memoryCluster)
	}
	require.Greater(t, scaledCount, 10)
	require.Greater(t, abandonedCount, 10)
}

// overlapCluster ends no verification of a slice before another slice has started beside it.
type overlapCluster struct {
	*sortedCluster
	hasOverlapped context.Context
	markOverlap   context.CancelFunc
}

func (c overlapCluster) RunRound(ctx context.Context, round Round) ([][]byte, error) {
	if round.IsOverlapping {
		c.markOverlap()
	} else if round.Method == "verify slice in key order" {
		<-c.hasOverlapped.Done()
	}
	return c.sortedCluster.RunRound(ctx, round)
}

func TestScaledSlicesOverlap(t *testing.T) {
	const taskCount, recordCount = 8, 60_000
	random := rand.New(rand.NewPCG(1, 6))
	tasks := generateCounts(random, taskCount, recordCount, func() int64 { return int64(keyhash.Mix(random.Int64N(2000))) })
	query := Query{K: 3, TaskCount: taskCount, Parallelism: taskCount, RecordCount: recordCount, KeyBytes: 8, MemoryBytes: 1 << 16}
	cluster, limits := overlapCluster{sortedCluster: newSortedCluster(t, random, tasks, math.MaxInt)}, newLargeTaskLimits(128)
	cluster.hasOverlapped, cluster.markOverlap = context.WithCancel(t.Context())
	// The search expects as many collisions, relative to its limit, as among 10^9 keys.
	query.Format.Hasher.DroppedBits, limits.nodeMemoryBytes, limits.pilotRecordCount = keyhash.Bits-12, 4<<10, 1<<13
	cluster.memoryCluster = newMemoryCluster(t, random, tasks, query.Format)
	result, err := newSearch(cluster, query, limits).run(t.Context())
	require.NoError(t, err)
	requireGroups(t, findExpectedGroups(slices.Concat(tasks...), query), result.Groups, 1, cluster.memoryCluster)
	require.Positive(t, cluster.overlappingRoundCount, cluster.methods)
	require.NotContains(t, cluster.methods, "pilot")
}

func TestUnevenKeysAreDeclined(t *testing.T) {
	// Twice the share of a quarter of the hashes is 500 keys, and the slack is 256.
	for firstQuarterCount, expectedResidual := range map[int64]uint64{756: 0, 757: math.MaxUint64} {
		keys := &memoryKeys{counts: slices.Repeat([]uint32{1}, 1000), blockSize: 100}
		for index := range int64(1000) {
			keys.keys = append(keys.keys, index+min(index/firstQuarterCount, 1)*5000)
		}
		request := Request{Range: keyhash.Range{End: keyhash.All.End / 4}, BucketBits: keyhash.Bits, Scale: KeyScale{Max: 8000}}
		report, err := (&Operator{Request: request}).Report(&sortedSource{new(memorySource), []SortedKeys{keys}, 1})
		require.NoError(t, err)
		head, _, err := openReports([][]byte{report})
		require.NoError(t, err)
		require.Equal(t, expectedResidual, head.residual)
	}
}
