package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/localcluster"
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
)

// FaultConfig describes the fault that is injected into each query set.
type FaultConfig struct {
	Kind FaultKind
	// Target is a node ID or a role. The roles "driver", "aggregator" and "leaf" select the
	// worker with the most, the third most and the median traffic during the warm-up queries;
	// "leader" and "follower" select a coordinator.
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

// prepareFault calls runWarmups, and selects the target of Config.Fault.
func (s *session) prepareFault(ctx context.Context, runWarmups func()) (*fault, error) {
	config := s.config.Fault
	if config.Kind == NoFault {
		runWarmups()
		return &fault{}, nil
	}
	before := readLinkBytes(ctx, s.cluster.workers)
	runWarmups()
	after := readLinkBytes(ctx, s.cluster.workers)
	traffic := map[string]float64{}
	for index, worker := range s.cluster.workers {
		traffic[worker.id] = after[index].subtract(before[index]).getTotal()
	}
	workers := slices.SortedFunc(slices.Values(s.cluster.workers), func(a, b node) int { return cmp.Compare(traffic[b.id], traffic[a.id]) })
	nodeID, err := s.selectTarget(ctx, workers)
	if err != nil {
		return nil, err
	}
	description := fmt.Sprintf("%s %s (%s)", config.Kind, nodeID, config.Target)
	return &fault{kind: config.Kind, nodeID: nodeID, description: description, cluster: s.cluster.local}, nil
}

func (s *session) selectTarget(ctx context.Context, workersByTraffic []node) (string, error) {
	target := s.config.Fault.Target
	switch target {
	case "driver":
		return workersByTraffic[0].id, nil
	case "aggregator":
		return workersByTraffic[min(2, len(workersByTraffic)-1)].id, nil
	case "leaf":
		return workersByTraffic[len(workersByTraffic)/2].id, nil
	}
	status, err := s.cluster.getCoordinator(0).GetStatus(ctx)
	if err != nil {
		return "", err
	}
	if index := slices.IndexFunc(status.Coordinators, func(c client.CoordinatorStatus) bool { return c.State == target || c.ID == target }); index >= 0 {
		return status.Coordinators[index].ID, nil
	}
	if slices.ContainsFunc(workersByTraffic, func(worker node) bool { return worker.id == target }) {
		return target, nil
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
				sleepFor(active, (slowdown-1)*slowRunTime)
				f.cluster.ResumeNode(f.nodeID)
				sleepFor(active, slowRunTime)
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
