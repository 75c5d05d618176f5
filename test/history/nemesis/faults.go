//go:build linux

package nemesis

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/shardstat/shardstat/test/history/recorder"
)

// signalDelay is the time for all threads of a node to stop after SIGSTOP.
const signalDelay = 100 * time.Millisecond

// fault is one kind of failure. No fault loses more than the disks of one worker, or
// of two with three copies, and a minority of the coordinators, and the cluster is healthy before the next.
type fault struct {
	name string
	// chooseTarget returns the one node that fails. It is nil if several do.
	chooseTarget     func(*Nemesis, context.Context) *node
	inject           func(n *Nemesis, ctx context.Context, target *node) error
	needsIsolation   bool
	needsInjector    bool
	needsZones       bool
	needsThreeCopies bool
	needsTmpfs       bool
	needsLoopDevices bool
}

// listFaults returns every fault, with names such as "kill-worker" and "kill-leader".
func listFaults() []fault {
	faults := []fault{
		{name: "kill-all", inject: (*Nemesis).killAll},
		{name: "kill-all-and-lose-disks", inject: (*Nemesis).killAllAndLoseDisks},
		{name: "power-loss-all", inject: (*Nemesis).cutAllPower, needsLoopDevices: true},
		{name: "kill-most-workers", inject: (*Nemesis).killMostWorkers},
		{name: "overload", inject: (*Nemesis).sendOverload},
		{name: "random", inject: (*Nemesis).injectRandomFailures},
		{name: "step-all-clocks", inject: (*Nemesis).stepAllClocks, needsInjector: true},
		{name: "step-clock-follower", chooseTarget: (*Nemesis).findFollower, inject: (*Nemesis).stepClock, needsInjector: true},
		{name: "split", inject: (*Nemesis).splitNetwork, needsIsolation: true},
		{name: "lose-packets", inject: func(*Nemesis, context.Context, *node) error { return dropRandomPackets(10) }, needsIsolation: true},
		{name: "cut-link-worker", chooseTarget: (*Nemesis).chooseWorker, inject: (*Nemesis).cutLink, needsIsolation: true},
		{name: "cut-link-follower", chooseTarget: (*Nemesis).findFollower, inject: (*Nemesis).cutLink, needsIsolation: true},
		{name: "pause-follower", chooseTarget: (*Nemesis).findFollower, inject: (*Nemesis).pauseNode},
		{
			name:           "isolate-follower",
			chooseTarget:   (*Nemesis).findFollower,
			inject:         newPartition(dropPackets, true, true),
			needsIsolation: true,
		},
		{name: "drain-worker", chooseTarget: (*Nemesis).chooseWorker, inject: (*Nemesis).drainWorker},
		{name: "replace-worker", chooseTarget: (*Nemesis).chooseWorker, inject: (*Nemesis).replaceWorker},
		{name: "corrupt-running-worker", chooseTarget: (*Nemesis).chooseWorker, inject: newRunningDiskFault((*node).corruptFiles)},
		{name: "truncate-running-worker", chooseTarget: (*Nemesis).chooseWorker, inject: newRunningDiskFault((*node).truncateFiles)},
		{name: "unlink-running-worker", chooseTarget: (*Nemesis).chooseWorker, inject: newRunningDiskFault((*node).deleteFiles)},
		{name: "fill-worker", chooseTarget: (*Nemesis).getTmpfsWorker, inject: (*Nemesis).fillDisk, needsTmpfs: true},
		{name: "fill-coordinator", chooseTarget: (*Nemesis).getTmpfsCoordinator, inject: (*Nemesis).fillDisk, needsTmpfs: true},
	}
	for _, nodeFault := range []fault{
		{name: "kill", inject: (*Nemesis).killNode},
		{name: "power-loss", inject: (*Nemesis).cutNodePower, needsLoopDevices: true},
		{name: "restart", inject: (*Nemesis).restartNode},
		{name: "pause", inject: (*Nemesis).pauseNode},
		{name: "wipe", inject: newDiskFault(func(_ *Nemesis, target *node) error { return target.wipeDisk() })},
		{name: "rollback", inject: (*Nemesis).rollBackDisk},
		{name: "truncate", inject: newDiskFault(func(n *Nemesis, target *node) error { return target.truncateFiles(n.random) })},
		{name: "corrupt", inject: newDiskFault(func(n *Nemesis, target *node) error { return target.corruptFiles(n.random) })},
		{name: "unlink", inject: newDiskFault(func(n *Nemesis, target *node) error { return target.deleteFiles(n.random) })},
		{name: "damage-reads", inject: (*Nemesis).damageReads, needsInjector: true},
		{name: "step-clock", inject: (*Nemesis).stepClock, needsInjector: true},
		{name: "isolate", inject: newPartition(dropPackets, true, true), needsIsolation: true},
		{name: "drop-from", inject: newPartition(dropPackets, true, false), needsIsolation: true},
		{name: "drop-to", inject: newPartition(dropPackets, false, true), needsIsolation: true},
		{name: "block-calls-from", inject: newPartition(dropConnections, true, false), needsIsolation: true},
		{name: "block-calls-to", inject: newPartition(dropConnections, false, true), needsIsolation: true},
	} {
		onWorker, onLeader := nodeFault, nodeFault
		onWorker.name, onWorker.chooseTarget = nodeFault.name+"-worker", (*Nemesis).chooseWorker
		onLeader.name, onLeader.chooseTarget = nodeFault.name+"-leader", (*Nemesis).findLeader
		faults = append(faults, onWorker, onLeader)
	}
	return slices.Concat(faults, listScenarios(), listMoveFaults())
}

func (n *Nemesis) chooseWorker(context.Context) *node {
	return recorder.ChooseElement(n.random, n.cluster.workers...)
}

func (n *Nemesis) getTmpfsWorker(context.Context) *node { return n.cluster.workers[0] }

func (n *Nemesis) getTmpfsCoordinator(context.Context) *node { return n.cluster.coordinators[0] }

// findLeader returns the leading coordinator, or any if there is none at the moment.
func (n *Nemesis) findLeader(ctx context.Context) *node {
	status, _ := n.recorder.GetStatus(ctx)
	for _, member := range status.Coordinators {
		if member.State == "leader" {
			return n.cluster.coordinators[slices.IndexFunc(n.cluster.coordinators, func(node *node) bool { return node.ID == member.ID })]
		}
	}
	return recorder.ChooseElement(n.random, n.cluster.coordinators...)
}

func (n *Nemesis) findFollower(ctx context.Context) *node {
	leader := n.findLeader(ctx)
	return slices.DeleteFunc(n.shuffleNodes(n.cluster.coordinators), func(node *node) bool { return node == leader })[0]
}

// cutLink separates the target from the leader or from one worker, and from nothing else.
func (n *Nemesis) cutLink(ctx context.Context, target *node) error {
	ends := []*node{target, recorder.ChooseElement(n.random, n.findLeader(ctx), n.chooseWorker(ctx))}
	return blockLinks(dropPackets, ends, ends)
}

func (*Nemesis) killNode(_ context.Context, target *node) error {
	killNodes(target)
	return nil
}

// restartNode is one step of a rolling restart.
func (n *Nemesis) restartNode(_ context.Context, target *node) error {
	stopNodes(syscall.SIGTERM, target)
	return n.cluster.startNode(target)
}

func (*Nemesis) pauseNode(_ context.Context, target *node) error {
	target.sendSignal(syscall.SIGSTOP)
	return nil
}

func (*Nemesis) fillDisk(_ context.Context, target *node) error { return target.fillDisk() }

// newDiskFault returns a fault that kills the target, damages its disk and restarts it at once.
func newDiskFault(damage func(*Nemesis, *node) error) func(*Nemesis, context.Context, *node) error {
	return func(n *Nemesis, _ context.Context, target *node) error {
		killNodes(target)
		return errors.Join(damage(n, target), n.cluster.startNode(target))
	}
}

// newRunningDiskFault returns a fault that damages the files of a running worker, also in the middle of queries.
// It restarts the worker afterwards, which must then get by without its cached pages.
func newRunningDiskFault(damage func(*node, *rand.Rand) error) func(*Nemesis, context.Context, *node) error {
	const exposureTime = 5 * time.Second
	return func(n *Nemesis, ctx context.Context, target *node) error {
		// A paused worker does not rename or remove files during the directory walk.
		target.sendSignal(syscall.SIGSTOP)
		recorder.Sleep(ctx, signalDelay)
		err := damage(target, n.random)
		target.sendSignal(syscall.SIGCONT)
		n.recorder.ReadAllTables(ctx, "with damaged files on "+target.ID)
		recorder.Sleep(ctx, exposureTime)
		killNodes(target)
		return errors.Join(err, n.cluster.startNode(target))
	}
}

// newPartition returns a fault on the links from the target to all nodes, to it from all nodes, or both.
func newPartition(failure linkFailure, isOutgoing, isIncoming bool) func(*Nemesis, context.Context, *node) error {
	return func(n *Nemesis, _ context.Context, target *node) (err error) {
		if isOutgoing {
			err = blockLinks(failure, []*node{target}, n.cluster.listNodes())
		}
		if isIncoming {
			err = errors.Join(err, blockLinks(failure, n.cluster.listNodes(), []*node{target}))
		}
		return err
	}
}

// rollBackDisk restarts the target on a copy of its directory that is a few seconds old.
func (n *Nemesis) rollBackDisk(ctx context.Context, target *node) error {
	killNodes(target)
	if err := errors.Join(target.saveBackup(), n.cluster.startNode(target)); err != nil {
		return err
	}
	n.sleepUpTo(ctx, 4*time.Second)
	killNodes(target)
	return errors.Join(target.restoreBackup(), n.cluster.startNode(target))
}

// drainWorker wipes a drained worker, which must hold nothing of value.
func (n *Nemesis) drainWorker(ctx context.Context, target *node) error {
	n.recorder.SetDraining(ctx, target.ID, true)
	defer n.recorder.SetDraining(ctx, target.ID, false)
	if !n.recorder.WaitUntilReplicated(ctx, target.ID, "drained") {
		return nil
	}
	killNodes(target)
	return errors.Join(target.wipeDisk(), n.cluster.startNode(target))
}

// replaceWorker keeps a worker down until repair has replaced its copies. It returns with its old disk or an empty one.
func (n *Nemesis) replaceWorker(ctx context.Context, target *node) error {
	killNodes(target)
	if n.recorder.WaitUntilReplicated(ctx, target.ID, "down") && n.random.IntN(2) == 0 {
		return target.wipeDisk()
	}
	return nil
}

func (n *Nemesis) killAll(context.Context, *node) error {
	n.cluster.Stop()
	return n.cluster.startStoppedNodes()
}

// killAllAndLoseDisks kills all nodes, and damages as many disks as the promises allow.
func (n *Nemesis) killAllAndLoseDisks(ctx context.Context, _ *node) (err error) {
	targets := n.shuffleNodes(n.cluster.coordinators)[:(len(n.cluster.coordinators)-1)/2]
	targets = append(targets, n.chooseWorker(ctx))
	n.cluster.Stop()
	for _, target := range targets {
		err = errors.Join(err, target.saveBackup())
	}
	if err := errors.Join(err, n.cluster.startStoppedNodes()); err != nil {
		return err
	}
	n.sleepUpTo(ctx, 4*time.Second)
	n.cluster.Stop()
	for _, target := range targets {
		corruptFiles := func() error { return target.corruptFiles(n.random) }
		err = errors.Join(err, recorder.ChooseElement(n.random, target.wipeDisk, target.restoreBackup, corruptFiles)())
	}
	return errors.Join(err, n.cluster.startStoppedNodes())
}

// killMostWorkers leaves two workers, on which writes go on, and then one, so that some extents have no reachable copy.
func (n *Nemesis) killMostWorkers(ctx context.Context, _ *node) error {
	workers := n.shuffleNodes(n.cluster.workers)
	killNodes(workers[2:]...)
	n.sleepUpTo(ctx, 4*time.Second)
	killNodes(workers[1])
	return nil
}

func (n *Nemesis) sendOverload(ctx context.Context, _ *node) error {
	n.recorder.SendOverload(ctx, 400, 2*time.Second)
	return nil
}

// splitNetwork blocks the links between two random sides, in one direction or both.
func (n *Nemesis) splitNetwork(context.Context, *node) error {
	nodes := n.shuffleNodes(n.cluster.listNodes())
	index := 1 + n.random.IntN(len(nodes)-1)
	err := blockLinks(recorder.ChooseElement(n.random, dropPackets, dropConnections), nodes[:index], nodes[index:])
	if n.random.IntN(2) == 0 {
		err = errors.Join(err, blockLinks(dropPackets, nodes[index:], nodes[:index]))
	}
	return err
}

// injectRandomFailures overlaps kills, pauses, partitions and restarts of any nodes, with one lost worker disk.
func (n *Nemesis) injectRandomFailures(ctx context.Context, _ *node) (err error) {
	victim := n.chooseWorker(ctx)
	for step := 0; step < 25 && err == nil && n.sleepUpTo(ctx, 800*time.Millisecond); step++ {
		target := recorder.ChooseElement(n.random, n.cluster.listNodes()...)
		switch choice := n.random.IntN(12); {
		case choice < 3:
			killNodes(target)
		case choice < 5:
			target.sendSignal(syscall.SIGSTOP)
		case choice == 5:
			killNodes(victim)
			err = errors.Join(victim.wipeDisk(), n.cluster.startNode(victim))
		case choice == 6 && n.cluster.config.IsIsolated:
			err = n.splitNetwork(ctx, nil)
		case choice < 10:
			err = n.cluster.startStoppedNodes()
		default:
			err = n.endFaults()
		}
	}
	return err
}

func (n *Nemesis) shuffleNodes(nodes []*node) []*node {
	nodes = slices.Clone(nodes)
	n.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}
