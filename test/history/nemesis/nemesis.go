//go:build linux

package nemesis

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardstat/shardstat/test/history"
	"github.com/shardstat/shardstat/test/history/injector"
	"github.com/shardstat/shardstat/test/history/recorder"
)

// Nemesis injects faults one after another, and records them.
type Nemesis struct {
	cluster  *Cluster
	recorder *recorder.Recorder
	random   *rand.Rand
}

// New returns a Nemesis whose choices depend on seed.
func New(cluster *Cluster, recorder *recorder.Recorder, seed uint64) *Nemesis {
	return &Nemesis{cluster: cluster, recorder: recorder, random: rand.New(rand.NewPCG(seed, 0))}
}

// ChooseFaults returns the names of count faults that are possible here. None repeats until all have been chosen.
func (n *Nemesis) ChooseFaults(count int) (names []string) {
	faults := listFaults()
	for len(names) < count {
		for _, index := range n.random.Perm(len(faults)) {
			if n.isPossible(faults[index]) {
				names = append(names, faults[index].name)
			}
		}
	}
	return names[:count]
}

// ListFaultNames returns the names that Run accepts.
func ListFaultNames() (names []string) {
	for _, fault := range listFaults() {
		names = append(names, fault.name)
	}
	return names
}

func (n *Nemesis) isPossible(fault fault) bool {
	config := n.cluster.config
	return (!fault.needsIsolation || config.IsIsolated) &&
		(!fault.needsInjector || hasInjector(config.Binary)) &&
		(!fault.needsZones || config.ZoneCount > 1) &&
		(!fault.needsThreeCopies || config.ReplicaCount == 3) &&
		(!fault.needsTmpfs || config.hasTmpfs()) &&
		(!fault.needsLoopDevices || config.HasLoopDevices)
}

// Run injects each named fault, holds it for holdTime, ends it, and waits until the cluster is healthy.
// It stops early if the cluster does not recover, because another fault could then lose data legitimately.
func (n *Nemesis) Run(ctx context.Context, names []string, holdTime time.Duration) error {
	for _, name := range names {
		index := slices.Index(ListFaultNames(), name)
		if index < 0 {
			return fmt.Errorf("unknown fault %q, expected one of %v", name, ListFaultNames())
		}
		fault := listFaults()[index]
		if !n.isPossible(fault) {
			log.Printf("skipping %s: it needs root, ip and nft, a binary from build.sh, or other values of -zones, -replicas or -loop-devices", name)
			continue
		}
		if !n.recorder.WaitUntilHealthy(ctx) {
			return nil
		}
		if err := n.runFault(ctx, fault, holdTime); err != nil {
			return fmt.Errorf("fault %s: %w", name, err)
		}
	}
	return nil
}

func (n *Nemesis) runFault(ctx context.Context, fault fault, holdTime time.Duration) error {
	record := history.Fault{Description: fault.name}
	var target *node
	targetID := "several nodes"
	if fault.chooseTarget != nil {
		target = fault.chooseTarget(n, ctx)
		targetID = target.ID
		record.UnaffectedWorkers = slices.DeleteFunc(listURLs(n.cluster.workers), func(url string) bool { return url == target.HTTP })
	}
	record.Start = n.recorder.GetTime()
	log.Printf("%.3fs: %s on %s", record.Start.Seconds(), fault.name, targetID)
	err := fault.inject(n, ctx, target)
	recorder.Sleep(ctx, holdTime)
	record.End = n.recorder.GetTime()
	n.recorder.RecordFault(record)
	return errors.Join(err, n.endFaults())
}

func (n *Nemesis) endFaults() (err error) {
	if n.cluster.config.IsIsolated {
		err = unblockLinks()
	}
	if n.cluster.config.hasTmpfs() {
		err = errors.Join(err, n.cluster.coordinators[0].freeDisk(), n.cluster.workers[0].freeDisk())
	}
	for _, node := range n.cluster.listNodes() {
		err = errors.Join(err, node.setControl(injector.Control{}))
	}
	return errors.Join(err, n.cluster.startStoppedNodes())
}

// ReadWithoutEachWorker proves that every record has two copies, without trusting the status: all tables must be
// readable while any one worker is down. With three copies, the next worker in the list is down too.
func (n *Nemesis) ReadWithoutEachWorker(ctx context.Context) error {
	for index, worker := range n.cluster.workers {
		if !n.recorder.WaitUntilHealthy(ctx) {
			return nil
		}
		killNodes(slices.Concat(n.cluster.workers[index:], n.cluster.workers)[:n.cluster.config.ReplicaCount-1]...)
		n.recorder.ReadAllTables(ctx, "without "+worker.ID)
		if err := n.cluster.startStoppedNodes(); err != nil {
			return err
		}
	}
	return nil
}

// QueryWithOneWorker kills all other workers for good, and checks how queries fail and are canceled.
func (n *Nemesis) QueryWithOneWorker(ctx context.Context) {
	if n.recorder.WaitUntilHealthy(ctx) {
		killNodes(n.cluster.workers[1:]...)
		n.recorder.QueryUnavailableData(ctx, n.cluster.workers[0].HTTP)
	}
}

func (n *Nemesis) sleepUpTo(ctx context.Context, limit time.Duration) bool {
	return recorder.Sleep(ctx, time.Duration(n.random.Int64N(int64(limit))))
}
