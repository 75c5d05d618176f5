package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// FaultKind is what happens to a node.
type FaultKind string

// The faults. Each lasts until the end of its query set.
const (
	NoFault FaultKind = ""
	Kill    FaultKind = "kill"
	Pause   FaultKind = "pause"
	// Slow lets the node run for slowRunTime out of every slowdown*slowRunTime.
	Slow FaultKind = "slow"
)

const (
	slowdown    = 20
	slowRunTime = 2 * time.Millisecond
	// probeCount runs of a query outweigh the background traffic.
	probeCount = 6
)

// FaultConfig describes the fault that is injected into each query set.
type FaultConfig struct {
	Kind FaultKind
	// Target is a node ID or a role. The roles "driver", "aggregator" and "leaf" select the
	// worker with the most, the third most and the median traffic in trial runs of the query
	// with which the fault begins; "leader" and "follower" select a coordinator.
	Target string
}

func (c FaultConfig) validate() error {
	if !slices.Contains([]FaultKind{NoFault, Kill, Pause, Slow}, c.Kind) {
		return fmt.Errorf("fault %q is not %s, %s or %s", c.Kind, Kill, Pause, Slow)
	}
	return nil
}

// fault is one injection. The zero fault does nothing.
type fault struct {
	kind        FaultKind
	nodeID      string
	description string
	cluster     *localcluster.Cluster

	stop     context.CancelFunc
	injector sync.WaitGroup
}

// prepareFault selects the target of Config.Fault, for a fault that begins together with query.
// It also returns the queries that it ran to find a role.
func (s *session) prepareFault(ctx context.Context, query workload.Query) (_ *fault, probes []*execution, err error) {
	config := s.config.Fault
	if config.Kind == NoFault {
		return &fault{}, nil, nil
	}
	workerCount := len(s.cluster.workers)
	trafficRanks := map[string]int{"driver": 0, "aggregator": min(2, workerCount-1), "leaf": workerCount / 2}
	result := &fault{kind: config.Kind, cluster: s.cluster.local}
	if rank, isRole := trafficRanks[config.Target]; isRole {
		probes = s.newExecutions(querySet{warmups: slices.Repeat([]workload.Query{query}, 2*probeCount)})
		result.nodeID = s.rankWorkersByTraffic(ctx, probes)[rank].id
	} else if result.nodeID, err = s.findNode(ctx, config.Target); err != nil {
		return nil, nil, err
	}
	result.description = fmt.Sprintf("%s %s", config.Kind, result.nodeID)
	if config.Target != result.nodeID {
		result.description += " (" + config.Target + ")"
	}
	return result, probes, nil
}

// rankWorkersByTraffic sorts the workers by their traffic during the second half of probes,
// busiest first. The first half opens the connections.
func (s *session) rankWorkersByTraffic(ctx context.Context, probes []*execution) []node {
	s.executeQueries(ctx, probes[:probeCount], 1, nil)
	before := readLinkBytes(ctx, s.cluster.workers)
	s.executeQueries(ctx, probes[probeCount:], 1, nil)
	after := readLinkBytes(ctx, s.cluster.workers)
	traffic := map[string]float64{}
	for index, worker := range s.cluster.workers {
		traffic[worker.id] = after[index].subtract(before[index]).getTotal()
	}
	return slices.SortedFunc(slices.Values(s.cluster.workers), func(a, b node) int { return cmp.Compare(traffic[b.id], traffic[a.id]) })
}

// findNode returns the ID of the node with the given ID or coordinator state.
func (s *session) findNode(ctx context.Context, target string) (string, error) {
	if slices.ContainsFunc(s.cluster.workers, func(worker node) bool { return worker.id == target }) {
		return target, nil
	}
	status, err := s.cluster.getCoordinator(0).GetStatus(ctx)
	if err != nil {
		return "", err
	}
	for _, coordinator := range status.Coordinators {
		if coordinator.State == target || coordinator.ID == target {
			return coordinator.ID, nil
		}
	}
	return "", fmt.Errorf("fault target %q is not a node ID, driver, aggregator, leaf, leader or follower", target)
}

// begin starts the fault without waiting for it.
func (f *fault) begin() {
	if f.kind == NoFault {
		return
	}
	var active context.Context
	active, f.stop = context.WithCancel(context.Background())
	f.injector.Go(func() {
		switch f.kind {
		case Kill:
			f.cluster.KillNode(f.nodeID)
		case Pause:
			f.cluster.PauseNode(f.nodeID)
		case Slow:
			for active.Err() == nil {
				f.cluster.PauseNode(f.nodeID)
				_ = clock.Sleep(active, (slowdown-1)*slowRunTime)
				f.cluster.ResumeNode(f.nodeID)
				_ = clock.Sleep(active, slowRunTime)
			}
		}
	})
}

// end undoes begin, and waits until the node is ready.
func (f *fault) end(ctx context.Context) error {
	if f.kind == NoFault {
		return nil
	}
	f.stop()
	f.injector.Wait()
	if f.kind != Kill {
		f.cluster.ResumeNode(f.nodeID)
	} else if err := f.cluster.RestartNode(f.nodeID); err != nil {
		return err
	}
	return f.cluster.WaitUntilReady(ctx, f.nodeID)
}
