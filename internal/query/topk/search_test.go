package topk

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// record is a key with the total that it contributes.
type record = Group

func sumRecords(records []record) []Group {
	totals := map[value.Value]aggregate.Total{}
	for _, record := range records {
		totals[record.Key] = totals[record.Key].Add(record.Total)
	}
	var groups []Group
	for key, total := range totals {
		groups = append(groups, Group{key, total})
	}
	return groups
}

// findExpectedGroups is the naive twin of Search.
func findExpectedGroups(records []record, query Query) []Group {
	groups := slices.DeleteFunc(sumRecords(records), func(g Group) bool { return !g.Key.Valid && !query.IncludesNullKey })
	toRank := func(isLast bool) int { return map[bool]int{true: 1}[isLast] }
	slices.SortFunc(groups, func(a, b Group) int {
		keyOrder := cmp.Compare(a.Key.Key, b.Key.Key)
		if query.Order.LargestKeyFirst {
			keyOrder = -keyOrder
		}
		return cmp.Or(
			toRank(a.Total.Valid == query.Order.NullSumsFirst)-toRank(b.Total.Valid == query.Order.NullSumsFirst),
			b.Total.Sum.Compare(a.Total.Sum), toRank(!a.Key.Valid)-toRank(!b.Key.Valid), keyOrder)
	})
	return groups[:min(len(groups), query.K)]
}

type memorySource struct {
	summary Summary
	groups  []Group
	entries []memoryEntry
	isLoose bool
}

type memoryEntry struct {
	Entry
	group Group
}

func newMemorySource(records []record, format KeyFormat) *memorySource {
	source := &memorySource{groups: sumRecords(records)}
	slices.SortFunc(source.groups, func(a, b Group) int { return value.Compare(a.Key, b.Key) })
	for _, record := range records {
		if record.Key.Valid {
			source.summary.RecordCount++
		} else {
			source.summary.NullKeyRecordCount++
		}
	}
	for _, group := range source.groups {
		if !group.Key.Valid {
			source.summary.NullKeyTotal = group.Total
			continue
		}
		source.entries = append(source.entries, memoryEntry{Entry{format.hashKey(group.Key.Key), group.Total.Sum.Clamp()}, group})
		source.summary.Weight = saturating.Add(source.summary.Weight, group.Total.Sum.Clamp())
		source.summary.MayHaveNullSums = source.summary.MayHaveNullSums || !group.Total.Valid
	}
	slices.SortStableFunc(source.entries, func(a, b memoryEntry) int { return cmp.Compare(a.Hash, b.Hash) })
	return source
}

func (s *memorySource) GetSummary() Summary { return s.summary }

func (s *memorySource) FindResidual(limit, _ int) uint64 {
	var weights []uint64
	for _, entry := range s.entries {
		weights = append(weights, entry.Weight)
	}
	return findKthLargest(weights, limit+1)
}

func (s *memorySource) listEntries(ranges []keyhash.Range) []memoryEntry {
	return slices.DeleteFunc(slices.Clone(s.entries), func(entry memoryEntry) bool { return !keyhash.IsInRanges(ranges, entry.Hash) })
}

// ScanBounds loosens some bounds as far as a Source may.
func (s *memorySource) ScanBounds(ranges []keyhash.Range, residual uint64, visit func([]Entry)) {
	var selected []Entry
	for index, entry := range s.listEntries(ranges) {
		if s.isLoose && index%2 == 0 {
			entry.Weight = saturating.Add(entry.Weight, residual/2)
		}
		if entry.Weight > residual {
			selected = append(selected, entry.Entry)
		}
	}
	for chunk := range slices.Chunk(selected, 7) {
		visit(chunk)
	}
}

func (s *memorySource) ScanKeys(ranges []keyhash.Range, visit func([]byte, aggregate.Total)) {
	for _, entry := range s.listEntries(ranges) {
		visit([]byte(entry.group.Key.Key), entry.group.Total)
	}
}

func (s *memorySource) ScanFirstKeys(page Page, visit func([]byte, aggregate.Total)) {
	order := Order{LargestKeyFirst: page.IsDescending}
	groups := slices.DeleteFunc(slices.Clone(s.groups), func(group Group) bool {
		return !group.Key.Valid || page.OnlyNullSums && group.Total.Valid || page.After.Valid && order.compareKeys(group.Key.Key, page.After.Key) <= 0
	})
	if page.IsDescending {
		slices.Reverse(groups)
	}
	for _, group := range groups[:min(len(groups), page.Size)] {
		visit([]byte(group.Key.Key), group.Total)
	}
}

// memoryCluster routes each round through a random tree or grid.
type memoryCluster struct {
	t       *testing.T
	random  *rand.Rand
	format  KeyFormat
	sources []*memorySource
	mu      sync.Mutex
	methods []string
}

func newMemoryCluster(t *testing.T, random *rand.Rand, tasks [][]record, format KeyFormat) *memoryCluster {
	cluster := &memoryCluster{t: t, random: random, format: format}
	for _, records := range tasks {
		cluster.sources = append(cluster.sources, newMemorySource(records, format))
	}
	return cluster
}

func (c *memoryCluster) requireReport(report []byte, err error) []byte {
	require.NoError(c.t, err)
	return report
}

func (c *memoryCluster) reportRows(request Request, sources []*memorySource) (*Operator, [][][]byte) {
	operator := &Operator{Format: c.format}
	require.NoError(c.t, wire.Unmarshal(wire.Marshal(request), &operator.Request))
	var reports [][]byte
	for _, source := range sources {
		reports = append(reports, c.requireReport(operator.Report(source)))
	}
	return operator, slices.Collect(slices.Chunk(reports, 1+c.random.IntN(4)))
}

func (c *memoryCluster) RunRound(_ context.Context, round Round) ([][]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.methods = append(c.methods, strings.TrimLeft(round.Method, "0123456789"))
	sources := c.sources
	if round.Tasks.End > 0 {
		sources = sources[round.Tasks.Start:round.Tasks.End]
	}
	var results [][]byte
	if !round.Request.IsDivisible() || c.random.IntN(2) == 0 {
		operator, rows := c.reportRows(round.Request, sources)
		for _, row := range rows {
			results = append(results, c.requireReport(operator.Merge(row)))
		}
		return results, nil
	}
	columnCount := 1 + c.random.IntN(3)
	round.Request.ShareFinalLimit(columnCount)
	columns, err := round.Request.Divide(columnCount)
	require.NoError(c.t, err)
	for _, column := range columns {
		operator, rows := c.reportRows(column, sources)
		inputs := make([][][]byte, 1+c.random.IntN(4))
		for _, row := range rows {
			pieces, err := operator.Split(row, len(inputs))
			require.NoError(c.t, err)
			for verifier, piece := range pieces {
				inputs[verifier] = append(inputs[verifier], piece)
			}
		}
		var finalized [][]byte
		for _, input := range inputs {
			finalized = append(finalized, c.requireReport(operator.Finalize(input)))
		}
		results = append(results, c.requireReport(operator.Finalize(finalized)))
	}
	return results, nil
}

func drawElement[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func generateQuery(random *rand.Rand) Query {
	query := Query{
		K:     drawElement(random, 1, 1, 2, 5, 20, 150),
		Order: Order{LargestKeyFirst: random.IntN(4) == 0, NullSumsFirst: random.IntN(2) == 0},
		Format: KeyFormat{
			Hasher: keyhash.Hasher{DroppedBits: drawElement[uint8](random, 0, 0, keyhash.Bits-8)},
			IsText: random.IntN(2) == 0,
		},
		IsWeighted:      random.IntN(3) == 0,
		IncludesNullKey: random.IntN(2) == 0,
		Method:          drawElement(random, Planned, Planned, Planned, Planned, Planned, Planned, Shuffle, TPUT),
		TaskCount:       drawElement(random, 1, 2, 5, 17),
		KeyBytes:        8,
	}
	query.Parallelism = float64(query.TaskCount)
	return query
}

func generateTasks(random *rand.Rand, query Query, recordCount int) [][]record {
	keyCount := drawElement(random, 3, 50, 400, 100_000)
	generateRank := drawElement(random,
		func(int) int { return random.IntN(keyCount) },
		func(int) int { return int(math.Pow(float64(keyCount), random.Float64())) },
		func(int) int { return int(float64(keyCount) * math.Pow(random.Float64(), 1.5)) },
		func(index int) int { return index % keyCount },
		func(index int) int { return index / 2 })
	generateWeight := drawElement(random,
		func() int64 { return random.Int64N(1000) },
		func() int64 { return random.Int64N(7) - 3 },
		func() int64 { return -random.Int64N(5) },
		func() int64 { return random.Int64N(400) / 399 * (random.Int64N(3) - 1) },
		func() int64 { return drawElement[int64](random, math.MaxInt64, math.MaxInt64, math.MinInt64, 1) })
	routesByKey, nullShare := random.IntN(4) == 0, drawElement(random, 0, 0, 0.01, 0.4)
	tasks := make([][]record, query.TaskCount)
	for index := range recordCount {
		rank := generateRank(index)
		next := record{Key: value.NewInt(int64(rank - 20)), Total: aggregate.Total{Sum: value.NewInt128(1), Valid: true}}
		if query.Format.IsText {
			next.Key = value.New(value.Key(fmt.Sprint(rank)[1:] + fmt.Sprint(rank)[:1]))
		}
		if random.Float64() < nullShare/4 {
			next.Key = value.Value{}
		}
		if query.IsWeighted {
			next.Total.Sum = value.NewInt128(generateWeight())
			if random.Float64() < nullShare {
				next.Total = aggregate.Total{}
			}
		}
		task := min(random.IntN(len(tasks)), random.IntN(len(tasks)))
		if routesByKey {
			task = rank % len(tasks)
		}
		tasks[task] = append(tasks[task], next)
	}
	return tasks
}

func generateLimits(random *rand.Rand) limits {
	return limits{
		keyLimit:         drawElement(random, 1, 8),
		bucketLimit:      drawElement(random, 2, 16),
		firstListShare:   drawElement(random, 0, 0.004, 1),
		candidateLimit:   drawElement(random, 8, 64, 4096),
		tightenBytes:     40,
		shuffleBytes:     100,
		pilotRecordCount: drawElement[uint64](random, 64, 512, 100_000),
		nodeMemoryBytes:  drawElement[float64](random, 16<<10, 1<<20),

		largeTaskRecordCount: drawElement[uint64](random, 16, 1<<14, math.MaxUint64),
	}
}

func TestSearchMatchesNaiveTwin(t *testing.T) {
	lastMethods := map[string]int{}
	for seed := range uint64(1200) {
		random := rand.New(rand.NewPCG(seed, 1))
		query, limits := generateQuery(random), generateLimits(random)
		query.RecordCount = uint64(drawElement(random, 0, 5, 300, 2000))
		tasks := generateTasks(random, query, int(query.RecordCount))
		query.RecordCount <<= drawElement(random, 0, 0, 12) // A filter may have selected few of the records.
		cluster := newMemoryCluster(t, random, tasks, query.Format)
		for _, source := range cluster.sources {
			source.isLoose = seed%3 == 0
			// The summary is only an estimate.
			source.summary.RecordCount = source.summary.RecordCount * []uint64{4, 4, 4, 1, 12}[seed%5] / 4
		}
		search := newSearch(cluster, query, limits)
		result, err := search.run(t.Context())
		require.NoError(t, err)
		// A first round of keys moves exact totals to best, so only bucket rounds bound every key. So does a verified slice.
		if query.Method == Planned && !slices.Contains(cluster.methods, "verify slice") &&
			slices.ContainsFunc(cluster.methods, func(m string) bool { return m == "threshold" || m == "-bit buckets" }) {
			requireValidBounds(t, search, slices.Concat(tasks...), seed)
		}
		if sweepIndex := slices.Index(cluster.methods, "-bit buckets"); sweepIndex >= 0 && !search.hasSweptDirectly && slices.Contains(cluster.methods[:sweepIndex], "verify") {
			require.Contains(t, cluster.methods[:sweepIndex], "pilot", "seed %d: sweepIfSmall changed the width of verified prefixes", seed)
		}
		requireGroups(t, findExpectedGroups(slices.Concat(tasks...), query), result.Groups, seed, cluster)
		for _, method := range cluster.methods {
			lastMethods[method]++
		}
		if result.Bounds == nil {
			continue
		}

		added := generateTasks(random, query, drawElement(random, 0, 20, 500))
		increase := uint64(0)
		for _, group := range sumRecords(slices.Concat(added...)) {
			increase = max(increase, group.Total.Sum.Clamp())
		}
		for index := range tasks {
			tasks[index] = append(tasks[index], added[index]...)
		}
		cluster = newMemoryCluster(t, random, tasks, query.Format)
		result, err = newSearch(cluster, query, limits).update(t.Context(), result.Bounds, increase)
		require.NoError(t, err)
		requireGroups(t, findExpectedGroups(slices.Concat(tasks...), query), result.Groups, seed, cluster)
	}
	for _, method := range []string{
		"verify", "tighten", "threshold", "threshold sample", "pilot", "-bit buckets", "refine", "verify slice", "ties", "NULL sums", "values", "shuffle",
	} {
		require.Positive(t, lastMethods[method], "no seed reached %s", method)
	}
}

// requireValidBounds checks the invariant of search, which a rare tie may be needed to turn into a wrong answer.
func requireValidBounds(t *testing.T, s *search, records []record, seed uint64) {
	t.Helper()
	upperBounds := map[uint64]uint64{}
	for _, candidate := range s.bounds.candidates {
		upperBounds[candidate.prefix] = candidate.upperBound
	}
	for _, group := range sumRecords(records) {
		if group.Key.Valid {
			prefix := getPrefix(s.Format.hashKey(group.Key.Key), s.bounds.bitCount)
			require.LessOrEqual(t, group.Total.Sum.Clamp(), max(upperBounds[prefix], s.bounds.residual), "seed %d", seed)
		}
	}
}

func requireGroups(t *testing.T, expected, actual []Group, seed uint64, cluster *memoryCluster) {
	t.Helper()
	require.Equal(t, append([]Group{}, expected...), append([]Group{}, actual...), "seed %d, rounds %q", seed, cluster.methods)
}
