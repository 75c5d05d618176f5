//go:build linux

package nemesis

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/shardstat/shardstat/test/history/recorder"
)

// listScenarios returns the faults that send requests of their own while they last.
func listScenarios() []fault {
	return []fault{
		{name: "late-requests-worker", chooseTarget: (*Nemesis).chooseWorker, inject: (*Nemesis).pauseWithRequests},
		{name: "late-requests-follower", chooseTarget: (*Nemesis).findFollower, inject: (*Nemesis).pauseWithRequests},
		{name: "late-requests-leader", chooseTarget: (*Nemesis).findLeader, inject: (*Nemesis).pauseWithRequests},
		{name: "isolate-driver", chooseTarget: (*Nemesis).chooseWorker, inject: (*Nemesis).isolateFromWorkers, needsIsolation: true},
		{name: "kill-each-zone", inject: (*Nemesis).killEachZone, needsZones: true},
	}
}

// pauseWithRequests leaves requests in the sockets of the paused target, which it reads when the fault ends.
func (n *Nemesis) pauseWithRequests(ctx context.Context, target *node) error {
	n.recorder.AbandonRequests(ctx, recorder.Node{ID: target.ID, URL: target.HTTP}, func() {
		target.sendSignal(syscall.SIGSTOP)
		recorder.Sleep(ctx, signalDelay)
	})
	return nil
}

// isolateFromWorkers leaves the target its links to the coordinators, which therefore still choose it to drive queries.
func (n *Nemesis) isolateFromWorkers(ctx context.Context, target *node) error {
	targets := []*node{target}
	if err := errors.Join(blockLinks(dropPackets, targets, n.cluster.workers), blockLinks(dropPackets, n.cluster.workers, targets)); err != nil {
		return err
	}
	n.recorder.QueryThroughAllDrivers(ctx, "while "+target.ID+" reaches no other worker")
	return nil
}

// killEachZone requires that all tables are readable without each zone in turn. With two zones, the batches
// of one outage have both copies in the other zone, and one of them must move before the next outage.
func (n *Nemesis) killEachZone(ctx context.Context, _ *node) error {
	for _, zoneIndex := range n.random.Perm(n.cluster.config.ZoneCount) {
		if !n.recorder.WaitUntilHealthy(ctx) || !n.recorder.WaitUntilZonesDiffer(ctx) {
			return nil
		}
		zone := formatZone(zoneIndex)
		killNodes(slices.DeleteFunc(slices.Clone(n.cluster.workers), func(worker *node) bool { return worker.zone != zone })...)
		n.recorder.ReadAllTables(ctx, "without "+zone)
		n.recorder.WaitUntilWritable(ctx, "without "+zone)
		if err := n.cluster.startStoppedNodes(); err != nil {
			return err
		}
	}
	return nil
}
