package collective

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

type slowFile struct{ delay time.Duration }

func (f slowFile) ReadAt(buffer []byte, _ int64) (int, error) {
	time.Sleep(f.delay)
	return len(buffer), nil
}

// newProfiledCluster returns a cluster in which every message takes 1 ms.
func newProfiledCluster(t *testing.T, workerCount int) *testCluster {
	c := newTestCluster(t, 1, workerCount)
	c.network.SetFaults(simnet.Faults{MinDelay: time.Millisecond, MaxDelay: time.Millisecond})
	c.health.IsProfiled = true
	for _, worker := range c.workers {
		worker.node.sessions.config.Cores = cpu.NewScheduler(1)
	}
	return c
}

func TestProfileAttributesADelayToItsPhaseAndWorker(t *testing.T) {
	const workerCount, slowWorker, delay = 100, 57, 10 * time.Millisecond
	for name, test := range map[string]struct {
		phase      Phase
		beforeTask func(context.Context)
	}{
		"computation": {PhaseCompute, func(context.Context) { time.Sleep(delay) }},
		"read with a core": {PhaseDisk, func(ctx context.Context) {
			_, _ = pagecache.GetAccess(ctx).ReadAt(slowFile{delay}, make([]byte, 100), 0)
		}},
		"read without a core": {PhaseDisk, func(ctx context.Context) {
			cpu.Block(ctx, func() { _, _ = pagecache.GetAccess(ctx).ReadAt(slowFile{delay}, make([]byte, 100), 0) })
		}},
		"lock": {PhaseOtherWait, func(ctx context.Context) { cpu.Block(ctx, func() { time.Sleep(delay) }) }},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				c := newProfiledCluster(t, workerCount)
				_, err := c.runRound("wide") // The aggregators fetch the directory.
				require.NoError(t, err)
				c.workers[slowWorker].beforeTask = func(ctx context.Context, _ []snapshot.BatchRange) { test.beforeTask(ctx) }
				stats, err := c.runRound("wide")
				require.NoError(t, err)

				summary := stats.Profile.Summarize()
				require.EqualValues(t, workerCount, summary.TaskCount)
				require.EqualValues(t, 90, summary.Most.TaskCount)
				require.Equal(t, 3*time.Millisecond, summary.HalfTime)
				require.Equal(t, 3*time.Millisecond, summary.Most.FinishTime)
				require.Zero(t, summary.Most.Phases[test.phase])
				expected := [phaseCount]time.Duration{PhaseRequest: 2 * time.Millisecond, PhaseReply: time.Millisecond}
				expected[test.phase] = delay
				require.Equal(t, expected, summary.Last.Task.Phases)
				require.Equal(t, delay+3*time.Millisecond, summary.Last.Task.FinishTime)
				require.EqualValues(t, slowWorker, summary.Last.Worker)
				require.EqualValues(t, 2*recordsPerPart, summary.Last.Task.RecordCount)
				require.Equal(t, stats.DiskBytes, summary.Last.Task.DiskBytes)
				require.False(t, summary.Last.IsRepeated)
			})
		})
	}
}

func TestProfileMeasuresTheWaitForACore(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newProfiledCluster(t, 4)
		go func() {
			_ = c.workers[2].node.sessions.config.Cores.NewJob().Run(t.Context(), func(context.Context) error {
				time.Sleep(2 * time.Millisecond)
				return nil
			})
		}()
		stats, err := c.runRound("wide")
		require.NoError(t, err)
		last := stats.Profile.Summarize().Last
		require.EqualValues(t, 2, last.Worker)
		require.Equal(t, [phaseCount]time.Duration{PhaseRequest: time.Millisecond, PhaseCoreWait: time.Millisecond, PhaseReply: time.Millisecond}, last.Task.Phases)
	})
}

func TestProfileCountsOnlyTheWinnerOfAHedge(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newProfiledCluster(t, 100)
		c.parts[2*57+1].Replicas = c.parts[2*57].Replicas
		c.workers[57].beforeTask = func(ctx context.Context, _ []snapshot.BatchRange) { <-ctx.Done() }
		stats, err := c.runRound("wide")
		require.NoError(t, err)
		summary := stats.Profile.Summarize()
		require.EqualValues(t, 100, summary.TaskCount)
		require.EqualValues(t, 58, summary.Last.Worker)
		require.True(t, summary.Last.IsRepeated)
		require.Greater(t, summary.Last.Task.Phases[PhaseRequest], 20*time.Millisecond)
	})
}

func TestEveryTopologyProfilesEachTaskOnceAndOnlyOnRequest(t *testing.T) {
	runOnEachTopology(t, 110, func(t *testing.T, c *testCluster, topology string) {
		stats, err := c.runRound(topology)
		require.NoError(t, err)
		require.Nil(t, stats.Profile)

		c.health.IsProfiled = true
		stats, err = c.runRound(topology)
		require.NoError(t, err)
		expectedCount := map[string]uint64{"wide": 110, "narrow": 110, "grid": 220}[topology]
		require.Equal(t, expectedCount, stats.Profile.Summarize().TaskCount)
	})
}

func TestCompactionBoundsAProfileAndKeepsItsQuantiles(t *testing.T) {
	const taskCount = 10_000
	profile := new(Profile)
	for _, finishTime := range rand.New(rand.NewPCG(1, 2)).Perm(taskCount) {
		profile.groups = append(profile.groups, TaskGroup{TaskCount: 1, FinishTime: time.Duration(finishTime)})
	}
	profile.compact()
	require.LessOrEqual(t, len(profile.groups), maxProfileGroups)
	summary := profile.Summarize()
	require.EqualValues(t, taskCount, summary.TaskCount)
	require.InDelta(t, taskCount/2, int(summary.HalfTime), taskCount/maxProfileGroups)
	require.InDelta(t, taskCount*9/10, int(summary.Most.FinishTime), taskCount/maxProfileGroups)
}
