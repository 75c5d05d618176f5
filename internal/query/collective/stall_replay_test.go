package collective

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

var (
	replayQueries    = flag.Int("replay.queries", 0, "timed queries of TestReplayStalls; 0 skips it")
	replayMode       = flag.String("replay.mode", "late", "DuplicateMode: off, late or tied")
	replayTask       = flag.Duration("replay.task", 9*time.Millisecond, "CPU time of a task in the first round; 0 runs one empty round")
	replayCopyFactor = flag.Float64("replay.copy-factor", 1.2, "CPU time of a task on another copy, relative to the first")
	replayStateShare = flag.Float64("replay.state-share", 1, "share of the first round that a copy repeats if it starts with the second")
	replayCopies     = flag.Int("replay.copies", 2, "copies of each extent")
	replayRootSteal  = flag.Float64("replay.root-steal", 0.08, "steal share of the root's machine")
	replayStall      = flag.Duration("replay.stall", 3*time.Millisecond, "mean duration of a stall")
	replaySigma      = flag.Float64("replay.sigma", 0.7, "standard deviation of the logarithm of a stall's duration")
	replayVerifiers  = flag.Int("replay.verifiers", 0, "if positive, the second round is an exchange with this many verifiers per column")
	replayChangeRate = flag.Float64("replay.change-rate", 0, "probability that a machine gets a new steal share before a query")
	replayBusyShare  = flag.Float64("replay.busy-share", 0, "share of the machines whose steal share is drawn from 50 to 70%")
	replayAvoided    = flag.Int("replay.avoided", 0, "number of avoided workers, drawn from those whose steal share exceeds 50%")
	replayAreDown    = flag.Bool("replay.down", false, "report the avoided workers as down, so that they get no duplicates")
	replaySeed       = flag.Uint64("replay.seed", 1, "seed of the machines and their stalls")
)

const replayWorkerCount, replayColumnCount, replayWarmupCount = 1000, 32, 25

// replayOperator computes on a stallingCore. Its operation is the index of the round.
type replayOperator struct {
	worker snapshot.WorkerID
	core   *stallingCore
	round  byte
}

func (o replayOperator) RunTask(ctx context.Context, session *Session, ranges []snapshot.BatchRange) ([]byte, uint64, error) {
	secondRoundShare := 0.4
	if *replayVerifiers > 0 {
		secondRoundShare /= replayColumnCount
	}
	factor := 0.0
	for _, batches := range ranges {
		if batches.Extent == snapshot.ExtentID(o.worker)+1 {
			factor++
		} else {
			factor += *replayCopyFactor
		}
	}
	_, unpin, err := Load(ctx, session, fmt.Sprint(ranges), func() (struct{}, func(), error) {
		if o.round > 0 {
			return struct{}{}, nil, o.computeShare(ctx, factor**replayStateShare)
		}
		return struct{}{}, nil, o.computeShare(ctx, factor)
	})
	defer unpin()
	if err == nil && o.round > 0 {
		err = o.computeShare(ctx, factor*secondRoundShare)
	}
	return nil, uint64(len(ranges)), err
}

// computeShare computes for about share times replayTask. Some tasks also wait for a read.
func (o replayOperator) computeShare(ctx context.Context, share float64) error {
	const morsel, readProbability, meanReadTime = 500 * time.Microsecond, 0.3, 3 * time.Millisecond
	o.core.mu.Lock()
	// A busy host also shares the core's caches and its sibling thread.
	remaining := time.Duration(share * (1 + o.core.stealShare) * drawLogNormal(o.core.random, 0.25) * float64(*replayTask))
	hasRead, readTime := o.core.random.Float64() < readProbability*min(1, share/0.4), time.Duration(drawLogNormal(o.core.random, 1)*float64(meanReadTime))
	o.core.mu.Unlock()
	if hasRead && remaining > 0 {
		cpu.Block(ctx, func() { time.Sleep(readTime) })
	}
	for ; remaining > 0; remaining -= morsel {
		if err := cpu.Yield(ctx); err != nil {
			return err
		}
		o.core.compute(min(remaining, morsel))
	}
	return nil
}

func (o replayOperator) Merge(partials [][]byte) ([]byte, error) {
	o.core.compute(*replayTask * time.Duration(len(partials)) / 200)
	return nil, nil
}

func (o replayOperator) Finalize(partials [][]byte) ([]byte, error) {
	o.core.compute(*replayTask * time.Duration(len(partials)) / 100)
	return nil, nil
}

func (o replayOperator) Split(partials [][]byte, count int) ([][]byte, error) {
	_, err := o.Finalize(partials)
	return make([][]byte, count), err
}

type replayCluster struct {
	random       *rand.Rand
	root         *Node
	transport    rpc.Transport
	directory    *Directory
	parts        []Part
	cores        []*stallingCore
	health       Health
	messageCount atomic.Int64
}

// drawStealShare has a median of 8%, exceeds 35% for a tenth of the machines, and is at most 67%.
func drawStealShare(random *rand.Rand) float64 {
	if *replayBusyShare > 0 && random.Float64() < *replayBusyShare {
		return 0.5 + 0.2*random.Float64()
	}
	for {
		if share := 0.084 * math.Exp(1.3*random.NormFloat64()); share <= 0.67 {
			return share
		} else if share <= 1.5 {
			return 0.35 + 0.32*random.Float64()
		}
	}
}

func newReplayCluster(t *testing.T) *replayCluster {
	c, network, random := new(replayCluster), simnet.New(*replaySeed), rand.New(rand.NewPCG(*replaySeed, 0))
	network.SetFaults(simnet.Faults{MinDelay: oneWayDelay * 4 / 5, MaxDelay: oneWayDelay * 6 / 5})
	mode := map[string]DuplicateMode{"late": LateDuplicates, "tied": TiedDuplicates}[*replayMode]
	peers := make([]rpc.Peer, replayWorkerCount)
	for index := range peers {
		peers[index].Name = fmt.Sprint("w", index)
	}
	c.directory = NewDirectory(peers)
	c.random = random
	stealShare := *replayRootSteal
	for index, peer := range peers {
		if index > 0 && index%machineSize == 0 {
			stealShare = drawStealShare(random)
		}
		worker, mux := snapshot.WorkerID(index), new(rpc.Mux)
		core := &stallingCore{stealShare: stealShare, random: rand.New(rand.NewPCG(*replaySeed, uint64(index)+1))}
		transport := &stallingTransport{Transport: network.Listen(peer.Name, newStallingMux(mux, core)), name: peer.Name, core: core, messageCount: &c.messageCount}
		node := NewNode(Config{
			Self: peer, Transport: transport, Seed: uint64(index), Cores: cpu.NewScheduler(1), DuplicateMode: mode,
			DecodeOperation: func(_ context.Context, operation []byte) (Operator, error) {
				return replayOperator{worker, core, operation[0]}, nil
			},
		})
		node.Register(mux)
		node.PutDirectory(c.directory)
		t.Cleanup(node.Close)
		if index == 0 {
			c.root, c.transport = node, transport
		}
		part := Part{Extent: snapshot.ExtentID(index + 1), Spans: []snapshot.Span{{End: 1}}, RecordCount: 1}
		for copyIndex := range *replayCopies {
			part.Replicas = append(part.Replicas, snapshot.WorkerID((index+copyIndex*(replayWorkerCount/3))%replayWorkerCount))
		}
		c.cores, c.parts = append(c.cores, core), append(c.parts, part)
	}
	c.health.IsProfiled = true
	for _, index := range rand.New(rand.NewPCG(*replaySeed, 0)).Perm(replayWorkerCount) {
		if c.cores[index].stealShare > 0.5 && len(c.health.Avoided) < *replayAvoided {
			c.health.Avoided = append(c.health.Avoided, snapshot.WorkerID(index))
		}
	}
	if *replayAreDown {
		c.health.Down = c.health.Avoided
	}
	t.Cleanup(network.Close)
	return c
}

// replaySamples has the values of each measurement, by its name.
type replaySamples map[string][]float64

func (s replaySamples) addTime(name string, duration time.Duration) {
	s[name] = append(s[name], duration.Seconds()*1000)
}

func (s replaySamples) getQuantile(name string, quantile float64) float64 {
	if len(s[name]) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(s[name]))[int(quantile*float64(len(s[name])-1))]
}

func (s replaySamples) getMean(name string) (mean float64) {
	for _, sample := range s[name] {
		mean += sample / float64(len(s[name]))
	}
	return mean
}

func (c *replayCluster) getBusyTime() (total time.Duration) {
	for _, core := range c.cores {
		core.mu.Lock()
		total += core.busyTime
		core.mu.Unlock()
	}
	return total
}

// changeStealShares spares the root's machine.
func (c *replayCluster) changeStealShares() {
	for machine := range slices.Chunk(c.cores[machineSize:], machineSize) {
		if share := drawStealShare(c.random); c.random.Float64() < *replayChangeRate {
			for _, core := range machine {
				core.mu.Lock()
				core.stealShare = share
				core.mu.Unlock()
			}
		}
	}
}

func (c *replayCluster) runRound(ctx context.Context, root *Root, round byte) (stats Stats, err error) {
	if round == 0 || *replayVerifiers == 0 {
		_, stats, err = root.ReduceWithDuplicates(ctx, c.parts, []byte{round}, false)
		return stats, err
	}
	operations := make([][]byte, replayColumnCount)
	for column := range operations {
		operations[column] = []byte{round, byte(column)}
	}
	_, stats, err = root.ExchangeWithDuplicates(ctx, c.parts, operations, *replayVerifiers)
	return stats, err
}

func (c *replayCluster) runQuery(t *testing.T, account Account, samples replaySamples) {
	ctx, startTime := WithOrigin(t.Context(), Origin{Account: account}), time.Now()
	initialBusyTime, initialMessageCount := c.getBusyTime(), c.messageCount.Load()
	root := c.root.StartQuery(c.directory, c.health, startTime.Add(time.Minute))
	defer root.Close()
	var total Stats
	for round := range byte(1 + min(*replayTask, 1)) {
		roundStart := time.Now()
		stats, err := c.runRound(ctx, root, round)
		require.NoError(t, err)
		total.Add(stats)
		summary := stats.Profile.Summarize()
		samples.addTime(fmt.Sprint("half", round), summary.HalfTime)
		samples.addTime(fmt.Sprint("most", round), summary.Most.FinishTime)
		samples.addTime(fmt.Sprint("last", round), summary.Last.Task.FinishTime)
		samples.addTime(fmt.Sprint("end", round), time.Since(roundStart))
	}
	collectionStart := time.Now()
	c.collectBytes(ctx, root, account, &total)
	samples.addTime("collection", time.Since(collectionStart))
	samples.addTime("query", time.Since(startTime))
	time.Sleep(200 * time.Millisecond)
	samples.addTime("cpu", (c.getBusyTime()-initialBusyTime)/replayWorkerCount)
	samples["messages"] = append(samples["messages"], float64(c.messageCount.Load()-initialMessageCount))
	samples["hedges"] = append(samples["hedges"], float64(total.HedgeCount))
	samples["duplicates"] = append(samples["duplicates"], float64(total.DuplicateCount))
	samples["wins"] = append(samples["wins"], float64(len(total.OvertakenWorkers)))
}

// collectBytes asks the workers that a coordinator would ask.
func (c *replayCluster) collectBytes(ctx context.Context, root *Root, account Account, total *Stats) {
	request := TrafficRequest{Account: account, Workers: total.CancelingWorkers, Timeout: time.Second}
	if total.HasLostReports {
		request.Workers = root.ListCallers()
	}
	for _, worker := range request.Workers {
		request.Peers = append(request.Peers, c.directory.Peers[worker])
	}
	CollectCallerTraffic(ctx, c.transport, request, 0)
}

// TestReplayStalls is a benchmark in virtual time, which the package synctest offers only to tests. See journal/duplicate-tasks.md.
func TestReplayStalls(t *testing.T) {
	if *replayQueries == 0 {
		t.Skip("-replay.queries is 0")
	}
	clocktest.RunInBubble(t, func(t *testing.T) {
		c, s := newReplayCluster(t), replaySamples{}
		for index := range replayWarmupCount + *replayQueries {
			if index == replayWarmupCount {
				clear(s)
			}
			c.changeStealShares()
			c.runQuery(t, NewAccount(uint32(index)), s)
		}
		line := fmt.Sprintf("mean %.1f p50 %.0f p90 %.0f p99 %.0f", s.getMean("query"), s.getQuantile("query", 0.5), s.getQuantile("query", 0.9), s.getQuantile("query", 0.99))
		for round := range 2 {
			line += " |"
			for _, name := range []string{"half", "most", "last", "end"} {
				line += fmt.Sprintf(" %.0f", s.getMean(fmt.Sprint(name, round)))
			}
		}
		line += " |"
		for _, name := range []string{"collection", "cpu", "messages", "hedges", "duplicates", "wins"} {
			line += fmt.Sprintf(" %s %.1f", name, s.getMean(name))
		}
		t.Log(line)
	})
}
