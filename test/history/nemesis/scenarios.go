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
		{name: "pause-zone", inject: (*Nemesis).pauseZone, needsZones: true},
		{name: "isolate-zone", inject: (*Nemesis).isolateZone, needsZones: true, needsIsolation: true},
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
		killNodes(n.listZoneWorkers(zone)...)
		n.recorder.ReadAllTables(ctx, "without "+zone)
		n.recorder.WaitUntilWritable(ctx, "without "+zone)
		if err := n.cluster.startStoppedNodes(); err != nil {
			return err
		}
	}
	return nil
}

func (n *Nemesis) listZoneWorkers(zone string) []*node {
	return slices.DeleteFunc(slices.Clone(n.cluster.workers), func(worker *node) bool { return worker.zone != zone })
}

// pauseZone stops a zone and the leader as a power loss does, without a TCP reset.
func (n *Nemesis) pauseZone(ctx context.Context, _ *node) error {
	return n.runZoneOutage(ctx, func(targets []*node) error {
		for _, target := range targets {
			target.sendSignal(syscall.SIGSTOP)
		}
		return nil
	})
}

// isolateZone cuts a zone and the leader off from all other nodes. They keep running, and their clients still reach them.
func (n *Nemesis) isolateZone(ctx context.Context, _ *node) error {
	return n.runZoneOutage(ctx, func(targets []*node) error {
		others := slices.DeleteFunc(slices.Clone(n.cluster.listNodes()), func(other *node) bool { return slices.Contains(targets, other) })
		return errors.Join(blockLinks(dropPackets, targets, others), blockLinks(dropPackets, others, targets))
	})
}

// runZoneOutage requires that all tables are readable and writable once inject has failed a random zone and the leader.
func (n *Nemesis) runZoneOutage(ctx context.Context, inject func(targets []*node) error) error {
	if !n.recorder.WaitUntilZonesDiffer(ctx) {
		return nil
	}
	zone := formatZone(n.random.IntN(n.cluster.config.ZoneCount))
	if err := inject(append(n.listZoneWorkers(zone), n.findLeader(ctx))); err != nil {
		return err
	}
	n.recorder.ReadAllTables(ctx, "without "+zone+" and the leader")
	n.recorder.WaitUntilWritable(ctx, "without "+zone+" and the leader")
	return nil
}
