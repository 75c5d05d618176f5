package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// FaultKind is what happens to a node.
type FaultKind string

// The faults. Each lasts until the end of its query set, except that Wipe and Rebalance end a closed loop once the copies are complete.
const (
	NoFault FaultKind = ""
	Kill    FaultKind = "kill"
	Pause   FaultKind = "pause"
	// Slow lets the node run for slowRunTime out of every slowdown*slowRunTime.
	Slow FaultKind = "slow"
	// Wipe restarts a worker on an empty directory.
	Wipe FaultKind = "wipe"
	// Rebalance has no target.
	Rebalance FaultKind = "rebalance"
)

const (
	slowdown    = 20
	slowRunTime = 2 * time.Millisecond
	// probeCount runs of a query outweigh the background traffic.
	probeCount = 6
	// zoneTarget is the FaultConfig.Target of a zone outage.
	zoneTarget = "zone"
	// failoverTime separates the queries that meet the start of a fault from those of FaultReport.LaterLatencyMS.
	failoverTime = 3 * time.Second
)

// FaultConfig describes the fault that is injected into each query set.
type FaultConfig struct {
	Kind FaultKind
	// Target is a node ID or a role. The roles "driver", "aggregator" and "leaf" select the
	// worker with the most, the third most and the median traffic in trial runs of the query
	// with which the fault begins; "leader" and "follower" select a coordinator.
	// "zone" selects the leader and the workers of one zone.
	Target string
}

func (c FaultConfig) validate() error {
	if !slices.Contains([]FaultKind{NoFault, Kill, Pause, Slow, Wipe, Rebalance}, c.Kind) {
		return fmt.Errorf("fault %q is not %s, %s, %s, %s or %s", c.Kind, Kill, Pause, Slow, Wipe, Rebalance)
	}
	return nil
}

// fault is one injection. The zero fault does nothing.
type fault struct {
	kind        FaultKind
	nodeIDs     []string
	description string
	cluster     *localcluster.Cluster
	// coordinator is not among nodeIDs, if the target is a zone.
	coordinator *client.Client

	startTime time.Time
	stop      context.CancelFunc
	injector  sync.WaitGroup
	// hasFinished is set once a transfer has ended, with transfer or transferErr as its result.
	hasFinished *atomic.Bool
	transfer    *TransferReport
	transferErr error
	disks       DiskReport
}

// prepareFault selects the target of Config.Fault, for a fault that begins together with query.
// It also returns the queries that it ran to find a role.
func (s *session) prepareFault(ctx context.Context, query workload.Query) (_ *fault, probes []*execution, err error) {
	config := s.config.Fault
	if s.hasFaultFinished.Store(false); config.Kind == NoFault {
		return &fault{}, nil, nil
	}
	workerCount := len(s.cluster.workers)
	trafficRanks := map[string]int{"driver": 0, "aggregator": min(2, workerCount-1), "leaf": workerCount / 2}
	result := &fault{kind: config.Kind, cluster: s.cluster.local, coordinator: s.cluster.getCoordinator(0), hasFinished: &s.hasFaultFinished}
	if config.Kind.isTransfer() { // The workers of a reopened cluster first verify their copies.
		if err := waitUntilReplicated(ctx, result.coordinator); err != nil || config.Kind == Rebalance {
			result.description = string(config.Kind)
			return result, nil, err
		}
	}
	if rank, isRole := trafficRanks[config.Target]; isRole {
		probes = s.newExecutions(querySet{warmups: slices.Repeat([]workload.Query{query}, 2*probeCount)})
		result.nodeIDs = []string{s.rankWorkersByTraffic(ctx, probes)[rank].id}
	} else if result.nodeIDs, err = s.findTargetNodes(ctx, config.Target); err != nil {
		return nil, nil, err
	}
	result.coordinator = s.cluster.getCoordinator(0) // The choice of a zone has excluded its coordinator.
	result.description = fmt.Sprintf("%s %s", config.Kind, result.nodeIDs[0])
	if len(result.nodeIDs) > 1 {
		result.description += fmt.Sprintf(" and %d workers", len(result.nodeIDs)-1)
	}
	if config.Target != result.nodeIDs[0] {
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

// findTargetNodes returns the IDs of the nodes that target selects. A zone's coordinator comes first.
func (s *session) findTargetNodes(ctx context.Context, target string) ([]string, error) {
	if target != zoneTarget {
		id, err := s.findNode(ctx, target)
		return []string{id}, err
	}
	leaderID, err := s.findNode(ctx, "leader")
	if err != nil {
		return nil, err
	}
	leaderIndex := slices.IndexFunc(s.cluster.local.ListCoordinators(), func(node localcluster.Node) bool { return node.ID == leaderID })
	// A load balancer would remove the zone's coordinator. Its clients would otherwise measure only their own timeout.
	s.cluster.excludedCoordinator = &leaderIndex
	ids, zoneCount := []string{leaderID}, s.config.Local.ZoneCount
	for index := leaderIndex % zoneCount; index < len(s.cluster.workers); index += zoneCount {
		ids = append(ids, s.cluster.workers[index].id)
	}
	return ids, nil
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
	return "", fmt.Errorf("fault target %q is not a node ID, driver, aggregator, leaf, leader, follower or zone", target)
}

// begin starts the fault without waiting for it.
func (f *fault) begin() {
	if f.kind == NoFault {
		return
	}
	var active context.Context
	f.startTime = time.Now()
	active, f.stop = context.WithCancel(context.Background())
	f.injector.Go(func() {
		switch f.kind {
		case Kill:
			f.applyToNodes(f.cluster.KillNode)
		case Pause:
			f.applyToNodes(f.cluster.PauseNode)
		case Wipe, Rebalance:
			if err := f.runTransfer(active); err != nil {
				f.transferErr = fmt.Errorf("the fault %s must end before its query set: %w", f.kind, err)
			}
			f.hasFinished.Store(true)
		case Slow:
			for active.Err() == nil {
				f.applyToNodes(f.cluster.PauseNode)
				_ = clock.Sleep(active, (slowdown-1)*slowRunTime)
				f.applyToNodes(f.cluster.ResumeNode)
				_ = clock.Sleep(active, slowRunTime)
			}
		}
	})
}

// applyToNodes calls action for all nodes at once.
func (f *fault) applyToNodes(action func(id string)) {
	runConcurrently(len(f.nodeIDs), len(f.nodeIDs), func(index int) { action(f.nodeIDs[index]) })
}

// end undoes begin, and waits until the nodes are ready.
func (f *fault) end(ctx context.Context) error {
	if f.kind == NoFault {
		return nil
	}
	f.stop()
	f.injector.Wait()
	if f.kind.isTransfer() {
		return cmp.Or(f.transferErr, f.measureDisks(ctx))
	}
	if !slices.ContainsFunc(f.cluster.ListCoordinators(), func(node localcluster.Node) bool { return slices.Equal(f.nodeIDs, []string{node.ID}) }) {
		if err := f.measureDisks(ctx); err != nil {
			return err
		}
	}
	for _, id := range f.nodeIDs {
		if f.kind != Kill {
			f.cluster.ResumeNode(id)
		} else if err := f.cluster.RestartNode(id); err != nil {
			return err
		}
	}
	for _, id := range f.nodeIDs {
		if err := f.cluster.WaitUntilReady(ctx, id); err != nil {
			return err
		}
	}
	return nil
}

// FaultReport describes what the clients of the healthy nodes have seen of a fault.
type FaultReport struct {
	// LaterLatencyMS covers the queries that started at least failoverTime after the fault.
	LaterLatencyMS Distribution `json:"later_latency_ms"`
	// MaxAcknowledgementMS is the slowest write of the shards whose own worker is healthy.
	MaxAcknowledgementMS float64         `json:"max_acknowledgement_ms"`
	Transfer             *TransferReport `json:"transfer,omitempty"`
	// Disks is zero if the fault's only target is a coordinator, which may be needed for the status.
	Disks DiskReport `json:"disks,omitzero"`
}

// summarizeEffects returns nil if there was no fault. The fault has ended at endTime.
func (f *fault) summarizeEffects(timed []*execution, shards []shardWriter, history *writeHistory, endTime time.Time) *FaultReport {
	if f.kind == NoFault {
		return nil
	}
	later := slices.DeleteFunc(slices.Clone(timed), func(e *execution) bool { return e.err != nil || e.start.Sub(f.startTime) < failoverTime })
	report := &FaultReport{LaterLatencyMS: summarizeSamples(later, func(e *execution) float64 { return convertToMilliseconds(e.getLatency()) })}
	report.Transfer, report.Disks = f.summarizeTransfer(timed), f.disks
	for shard, writes := range history.writes {
		for _, write := range writes {
			if write.acknowledgedAt.After(f.startTime) && write.sentAt.Before(endTime) && !slices.Contains(f.nodeIDs, shards[shard].name) {
				report.MaxAcknowledgementMS = max(report.MaxAcknowledgementMS, convertToMilliseconds(write.acknowledgedAt.Sub(write.sentAt)))
			}
		}
	}
	return report
}
