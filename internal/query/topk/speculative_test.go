package topk

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// flatSource claims to be flat, whatever its keys are.
type flatSource struct{ Source }

func (flatSource) IsSelectionFlat() bool { return true }

// probedCluster probes its first task. The first round ends only after onSpeculation has been called.
type probedCluster struct {
	*memoryCluster
	taskRecordCount uint64
	// onSpeculation, unless it returns nil, fails the speculative round.
	onSpeculation func(context.Context) error
	isSpeculating chan struct{}
}

func (c *probedCluster) ProbeTask(_ context.Context, request Request) ([]byte, uint64, error) {
	report, err := (&Operator{Request: request, Format: c.format}).Report(flatSource{c.sources[0]})
	return report, c.taskRecordCount, err
}

func (c *probedCluster) RunRound(ctx context.Context, round Round) ([][]byte, error) {
	if round.Request.MaxRecordCount > 0 {
		close(c.isSpeculating)
		if err := c.onSpeculation(ctx); err != nil {
			return nil, err
		}
	}
	<-c.isSpeculating
	return c.memoryCluster.RunRound(ctx, round)
}

func TestDirectSweepRunsBesideTheFirstRound(t *testing.T) {
	const taskCount, taskRecordCount, matchCount = 16, 1 << 24, 500
	succeed := func(context.Context) error { return nil }
	for _, test := range []struct {
		name string
		// The last task has lastMatchCount records, and each task has hotCount more of one key.
		lastMatchCount, hotCount int
		onSpeculation            func(context.Context) error
		expectedMethods          []string
	}{
		{"prediction holds", matchCount, 0, succeed, []string{"-bit buckets", "heavy hitters", "verify"}},
		{"largest task is at the limit", 4 * matchCount, 0, succeed, []string{"-bit buckets", "heavy hitters", "verify"}},
		{"largest task declines", 4*matchCount + 1, 0, succeed, []string{"-bit buckets", "-bit buckets", "heavy hitters", "verify"}},
		{"round fails", matchCount, 0, func(context.Context) error { return errors.New("no memory") }, []string{"-bit buckets", "heavy hitters", "verify"}},
		{"first round proves the answer", matchCount, 50, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, []string{"heavy hitters"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			random, tasks := rand.New(rand.NewPCG(1, 1)), make([][]record, taskCount)
			one := aggregate.Total{Sum: value.NewInt128(1), Valid: true}
			for index := range tasks {
				tasks[index] = slices.Repeat([]record{{Key: value.NewInt(-1), Total: one}}, test.hotCount)
				for range map[bool]int{false: matchCount, true: test.lastMatchCount}[index == taskCount-1] {
					tasks[index] = append(tasks[index], record{Key: value.NewInt(random.Int64N(200_000)), Total: one})
				}
			}
			query := Query{K: 1, TaskCount: taskCount, Parallelism: taskCount, RecordCount: taskCount * taskRecordCount, KeyBytes: 8}
			limits := defaultLimits
			limits.candidateLimit, limits.shuffleBytes, limits.pilotRecordCount = 1024, 100, 512
			cluster := &probedCluster{newMemoryCluster(t, random, tasks, query.Format), taskRecordCount, test.onSpeculation, make(chan struct{})}
			result, err := newSearch(cluster, query, limits).run(t.Context())
			require.NoError(t, err)
			requireGroups(t, findExpectedGroups(slices.Concat(tasks...), query), result.Groups, 1, cluster.memoryCluster)
			require.Equal(t, test.expectedMethods, slices.Sorted(slices.Values(cluster.methods)))
		})
	}
}

// unsynchronizedCluster lets the speculative round finish at any point of the search.
type unsynchronizedCluster struct{ *probedCluster }

func (c unsynchronizedCluster) RunRound(ctx context.Context, round Round) ([][]byte, error) {
	return c.memoryCluster.RunRound(ctx, round)
}

func TestSearchWithAnyProbeMatchesNaiveTwin(t *testing.T) {
	usedCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		query, limits := generateQuery(random), generateLimits(random)
		query.Method, query.IsWeighted, query.RecordCount = Planned, false, 1<<30
		limits.largeTaskRecordCount, limits.candidateLimit, limits.nodeMemoryBytes = 1<<20, drawElement(random, 8, 64), 1<<20
		tasks := generateTasks(random, query, drawElement(random, 300, 2000))
		// The probe may underestimate or overestimate the selection.
		taskRecordCount := query.RecordCount / uint64(query.TaskCount) * drawElement[uint64](random, 1, 4, 16, 24) / 4
		cluster := newMemoryCluster(t, random, tasks, query.Format)
		search := newSearch(unsynchronizedCluster{&probedCluster{memoryCluster: cluster, taskRecordCount: taskRecordCount}}, query, limits)
		result, err := search.run(t.Context())
		require.NoError(t, err)
		requireGroups(t, findExpectedGroups(slices.Concat(tasks...), query), result.Groups, seed, cluster)
		if search.hasSweptDirectly && search.speculation.waitForResult() {
			usedCount++
		}
	}
	require.Greater(t, usedCount, 10)
}
