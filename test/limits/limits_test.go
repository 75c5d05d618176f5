// Package limits sends statements whose sizes reach the documented limits to real processes with a small --memory.
// It compares each node's reachable heap with its reservations, and cancels each statement at a random point.
package limits

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

var (
	binaryPath      = flag.String("binary", "", "the shardstat executable; the default is built from this tree")
	firstSeed       = flag.Uint64("seed", 1, "the seed of the first statement")
	statementCount  = flag.Uint64("statements", 12, "the number of statements, each with the next seed")
	maxSampleCount  = flag.Int("samples", 10, "a statement is canceled after a random number of heap samples, up to this one")
	maxOverrun      = flag.Duration("max-overrun", time.Minute, "the CPU time that a node may use after a cancellation")
	requiredChoices = flag.String("choices", "", "a regular expression; statements whose list of choices does not match it are skipped")
	printsSQL       = flag.Bool("print-sql", false, "log the text of each statement")
)

const (
	budgetBytes = 256 << 20
	// maxUnreservedBytes is what the budget leaves for everything but the reservations and the page cache.
	// A sample includes the garbage that arises during its collection, and both arrays of a growing buffer.
	maxUnreservedBytes = budgetBytes * 38 / 100
	// A node above maxResidentBytes is killed, as a cgroup limit would have done earlier.
	maxResidentBytes = 3 * budgetBytes
	sampleInterval   = 50 * time.Millisecond
)

func TestStatementsAtTheLimitsStayWithinTheirReservationsAndEnd(t *testing.T) {
	shorttest.Skip(t)
	arguments := []string{"--pprof"}
	cluster := clustertest.Start(t, localcluster.Config{
		Binary: *binaryPath, CoordinatorCount: 1, WorkerCount: 2, WorkerThreads: 2, WorkerMemory: budgetBytes, CoordinatorMemory: budgetBytes,
		WorkerArguments: arguments, CoordinatorArguments: arguments,
	})
	api := clustertest.NewClient(t, client.Config{}, cluster.ListCoordinators()...)
	for _, table := range tables {
		table.load(t, api)
	}
	for _, worker := range cluster.ListWorkers() {
		waitUntilZero(t, worker, "shardstat_store_pending_compactions", "the load")
	}
	for seed := *firstSeed; seed < *firstSeed+*statementCount; seed++ {
		checkStatement(t, cluster, seed)
	}
}

func waitUntilZero(t *testing.T, node localcluster.Node, series, step string) {
	require.Eventually(t, func() bool {
		current, err := readMetrics(t.Context(), node)
		return err == nil && current.sumSeries(series) == 0
	}, clustertest.ConvergenceTimeout, clustertest.PollInterval, "%s of %s after %s", series, node.ID, step)
}

func checkStatement(t *testing.T, cluster *localcluster.Cluster, seed uint64) {
	g := &generator{random: rand.New(rand.NewPCG(seed, 0))}
	send, text := g.generateRequest()
	sampleCount := *maxSampleCount - g.random.IntN(*maxSampleCount)*g.random.IntN(2)
	description := fmt.Sprintf("seed %d (%s)", seed, strings.Join(g.choices, "; "))
	if !regexp.MustCompile(*requiredChoices).MatchString(description) {
		return
	}
	if *printsSQL {
		t.Log(text)
	}
	nodes := append(cluster.ListCoordinators(), cluster.ListWorkers()...)
	monitors := make([]heapMonitor, len(nodes))
	sampleNodes := func() {
		runForEachNode(nodes, func(index int, node localcluster.Node) { monitors[index].addSample(t.Context(), node) })
	}

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	outcome := make(chan error, 1)
	go func() {
		outcome <- send(ctx, nodes[0], sampleNodes)
		cancel()
	}()
	for ; sampleCount > 0 && ctx.Err() == nil; sampleCount-- {
		select {
		case <-ctx.Done():
		case <-time.After(sampleInterval):
			sampleNodes()
		}
		for index := range monitors {
			if monitors[index].getError() != nil {
				cancel()
			}
		}
	}
	cancel()
	requestErr := <-outcome
	t.Logf("%s: %.200v", description, fmt.Sprint(requestErr))
	assert.NotRegexp(t, `status 500|XX000|syntax`, fmt.Sprint(requestErr), description)

	runForEachNode(nodes, func(index int, node localcluster.Node) {
		endErr := waitUntilIdle(t.Context(), node, nodes[0])
		if err := errors.Join(monitors[index].getError(), endErr); err != nil {
			t.Errorf("node %s: %s: %v", node.ID, description, err)
		}
		if endErr != nil {
			assert.NoError(t, cluster.RestartNode(node.ID))
		}
	})
	for _, node := range nodes {
		require.NoError(t, cluster.WaitUntilReady(t.Context(), node.ID))
	}
	waitUntilZero(t, nodes[0], `shardstat_memory_reserved_bytes{class="SQL parsing"}`, description)
}

func runForEachNode(nodes []localcluster.Node, run func(index int, node localcluster.Node)) {
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { run(index, node) })
	}
	group.Wait()
}

// heapMonitor keeps the first sample of a node that has more than maxUnreservedBytes.
type heapMonitor struct {
	mu  sync.Mutex
	err error
}

func (m *heapMonitor) addSample(ctx context.Context, node localcluster.Node) {
	sample, err := sampleHeap(ctx, node)
	if err == nil && sample.countUnreservedBytes() > maxUnreservedBytes {
		sites := slices.SortedFunc(maps.Keys(sample.bytesBySite), func(a, b string) int { return cmp.Compare(sample.bytesBySite[b], sample.bytesBySite[a]) })
		err = fmt.Errorf("%d MiB are reachable and %d MiB are reserved or cached", sample.liveBytes>>20, sample.accountedBytes>>20)
		for _, site := range sites[:min(3, len(sites))] {
			err = fmt.Errorf("%w\n%d MiB from %s", err, sample.bytesBySite[site]>>20, site)
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.err = cmp.Or(m.err, err)
}

func (m *heapMonitor) getError() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.err
}

// waitUntilIdle returns once no goroutine of node computes for a statement. The CPU time during a warm-up of coordinator does not count.
func waitUntilIdle(ctx context.Context, node, coordinator localcluster.Node) error {
	initial, err := readMetrics(ctx, node)
	if err != nil {
		return err
	}
	for {
		sites, err := listRunningSites(ctx, node)
		if err != nil || len(sites) == 0 {
			return err
		}
		current, err := readMetrics(ctx, node)
		if err != nil {
			return err
		}
		stacks, err := readPage(ctx, coordinator, goroutinePath)
		if err == nil && node.ID != coordinator.ID && strings.Contains(stacks, "runWarmup") {
			initial = current
		}
		const cpuSeries = "process_cpu_seconds_total"
		overrun := time.Duration((current.sumSeries(cpuSeries) - initial.sumSeries(cpuSeries)) * float64(time.Second))
		if residentBytes := int64(current.sumSeries("process_resident_memory_bytes")); overrun > *maxOverrun || residentBytes > maxResidentBytes {
			return fmt.Errorf("the work continues %v of CPU time after its cancellation, with %d MiB resident, in %s", overrun, residentBytes>>20, sites[0])
		}
		time.Sleep(sampleInterval)
	}
}
