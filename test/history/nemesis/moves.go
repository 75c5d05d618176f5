//go:build linux

package nemesis

import (
	"context"
	"errors"
	"time"

	"github.com/shardstat/shardstat/test/history/recorder"
)

// listMoveFaults returns the faults that move copies, or that need a third copy.
func listMoveFaults() []fault {
	return []fault{
		{name: "rebalance", inject: (*Nemesis).rebalanceUnderFaults},
		{name: "change-replicas", inject: (*Nemesis).changeReplicaCount},
		{name: "wipe-two-workers", inject: (*Nemesis).wipeTwoWorkers, needsThreeCopies: true},
		{name: "wipe-two-and-lower-replicas", inject: (*Nemesis).wipeTwoWorkersAndLowerCount, needsThreeCopies: true},
	}
}

// rebalanceUnderFaults first moves a worker's share to the others, so that the second rebalance has as much to do as for a new worker.
func (n *Nemesis) rebalanceUnderFaults(ctx context.Context, _ *node) error {
	emptied := n.chooseWorker(ctx)
	n.recorder.SetDraining(ctx, emptied.ID, true)
	n.recorder.StartRebalance(ctx)
	isEmptied := n.recorder.WaitUntilRebalanced(ctx)
	if n.recorder.SetDraining(ctx, emptied.ID, false); !isEmptied || !n.recorder.WaitUntilHealthy(ctx) {
		return nil
	}
	n.recorder.StartRebalance(ctx)
	if err := errors.Join(n.injectRandomFailures(ctx, nil), n.endFaults()); err != nil {
		return err
	}
	n.recorder.WaitUntilRebalanced(ctx)
	return nil
}

// changeReplicaCount switches between two and three copies faster than repair can follow, and wipes a worker meanwhile.
func (n *Nemesis) changeReplicaCount(ctx context.Context, _ *node) (err error) {
	const changeCount = 6
	defer n.recorder.SetReplicaCount(ctx, n.cluster.config.ReplicaCount)
	wipeIndex, victim := n.random.IntN(changeCount), n.chooseWorker(ctx)
	for index := 0; index < changeCount && err == nil && n.sleepUpTo(ctx, 3*time.Second); index++ {
		if n.recorder.SetReplicaCount(ctx, 2+(n.cluster.config.ReplicaCount+index+1)%2); index == wipeIndex {
			killNodes(victim, n.findLeader(ctx))
			err = errors.Join(victim.wipeDisk(), n.cluster.startStoppedNodes())
		}
	}
	return err
}

func (n *Nemesis) wipeTwoWorkers(ctx context.Context, _ *node) error {
	victims := n.shuffleNodes(n.cluster.workers)[:2]
	killNodes(victims...)
	if err := errors.Join(victims[0].wipeDisk(), victims[1].wipeDisk()); err != nil {
		return err
	}
	n.recorder.ReadAllTables(ctx, "without the disks of "+victims[0].ID+" and "+victims[1].ID)
	return n.cluster.startStoppedNodes()
}

// wipeTwoWorkersAndLowerCount makes each third copy surplus while the catalog still lists the lost ones as complete.
func (n *Nemesis) wipeTwoWorkersAndLowerCount(ctx context.Context, _ *node) error {
	const planTime = 4 * time.Second
	defer n.recorder.SetReplicaCount(ctx, n.cluster.config.ReplicaCount)
	// Neighbors most likely have the first two copies of some extent.
	first := n.random.IntN(len(n.cluster.workers))
	victims := []*node{n.cluster.workers[first], n.cluster.workers[(first+1)%len(n.cluster.workers)]}
	killNodes(victims...)
	n.recorder.SetReplicaCount(ctx, 2)
	recorder.Sleep(ctx, planTime)
	return errors.Join(victims[0].wipeDisk(), victims[1].wipeDisk(), n.cluster.startStoppedNodes())
}
