package simulation

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

var (
	firstSeed       = flag.Uint64("seed", 1, "the first seed")
	seedCount       = flag.Uint64("count", 10, "the number of seeds")
	isDeterministic = flag.Bool("deterministic", false, "set by run.sh, which builds with a deterministic Go runtime")
)

// maxMemoryBytes ends a process whose loop never lets virtual time advance. Without
// garbage collection, such a loop would use all the memory of the machine.
const maxMemoryBytes = 2 << 30

// prepareRuntime removes the sources of nondeterminism that need no change to the
// runtime: parallel execution, and garbage collection during a run.
func prepareRuntime(t *testing.T) {
	if !*isDeterministic {
		return
	}
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_DATA, &syscall.Rlimit{Cur: maxMemoryBytes, Max: maxMemoryBytes}))
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(-1)
	runtime.GC()
}

// totals shows how much the schedules exercised.
type totals struct{ schedules, faults, diskLosses, doubleLosses, acknowledged, answers int }

// runSchedule runs the random schedule of seed, after each of preparations, and returns the digest of its trace.
func runSchedule(t *testing.T, seed uint64, sum *totals, preparations ...func(*cluster)) uint64 {
	random := rand.New(rand.NewPCG(seed, 1))
	coordinatorCount, workerCount := drawElement(random, []int{1, 3, 3, 3, 3, 5}), drawElement(random, []int{3, 3, 4, 4, 4, 5, 6, treeWorkerCount})
	return runCluster(t, seed, coordinatorCount, workerCount, func(c *cluster) {
		for _, prepare := range preparations {
			prepare(c)
		}
		c.createLoadedTable()
		if workerCount == treeWorkerCount {
			for _, m := range c.workers {
				c.writeBatches(1, m)
			}
		}
		ctx, cancel := context.WithTimeout(c.ctx, 6*time.Second+drawDuration(random, 12*time.Second))
		defer cancel()
		var actors sync.WaitGroup
		startActor := func(run func(context.Context, *rand.Rand)) {
			own := c.forkRandom()
			actors.Go(func() { run(ctx, own) })
		}
		for _, producer := range []string{"", "", "producer"} {
			startActor(func(ctx context.Context, own *rand.Rand) { c.runWriter(ctx, own, producer) })
		}
		startActor(c.runReader)
		startActor(c.runReader)
		startActor(c.runRepeater)
		startActor(c.runExpiryClient)
		startActor(c.runShipper)
		startActor(c.runShipper)
		startActor(c.runLoader)
		startActor(c.runLoader)

		// A schedule uses only a few kinds of fault, so that they repeat and combine.
		i := &injector{cluster: c, backups: map[*machine][]disk{}, lostDisks: map[*machine]bool{}}
		enabled := make([]fault, 2+random.IntN(5))
		for index := range enabled {
			enabled[index] = drawElement(random, faults)
		}
		enabled = append(enabled, c.extraFaults...)
		maxFaultInterval := time.Second + drawDuration(random, 3*time.Second)
		for i.takeBackups(); sleep(ctx, drawDuration(random, maxFaultInterval)); i.takeBackups() {
			injected := drawElement(random, enabled)
			startActor(func(ctx context.Context, own *rand.Rand) { injected(i, ctx, own) })
			sum.faults++
		}
		actors.Wait()

		sum.schedules, sum.diskLosses, sum.answers = sum.schedules+1, sum.diskLosses+i.lossCount, sum.answers+len(c.history.answers)
		sum.doubleLosses += int(c.doubleLossCount.Load())
		for _, batch := range c.history.batches {
			if batch.acknowledged != 0 {
				sum.acknowledged++
			}
		}
		c.healAndVerify()
		c.checkLoadedTable()
	})
}

func runSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	for offset := range shorttest.ReduceCount(*seedCount) {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { test(t, seed) })
	}
}

func TestRandomSchedules(t *testing.T) {
	var sum totals
	runSeeds(t, func(t *testing.T, seed uint64) { runSchedule(t, seed, &sum) })
	t.Logf("totals before healing: %+v", sum)
}

func TestSeedReproducesItsTrace(t *testing.T) {
	if !*isDeterministic {
		t.Skip("the standard runtime orders select cases, simultaneous timers and map iteration at random; use run.sh")
	}
	runSeeds(t, func(t *testing.T, seed uint64) {
		digest := runSchedule(t, seed, new(totals))
		t.Logf("digest %016x", digest)
		require.Equal(t, digest, runSchedule(t, seed, new(totals)))
	})
}
