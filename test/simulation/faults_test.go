package simulation

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/server/coordinator"
)

// injector injects random faults, and keeps disk losses within what the guarantees
// cover: one worker at a time, and a minority of the coordinators.
type injector struct {
	*cluster

	mu      sync.Mutex
	backups map[*machine][]disk
	// lostDisks holds the machines whose last disk loss has not been repaired.
	lostDisks map[*machine]bool
	lossCount int
}

// fault runs in its own goroutine, with its own generator. It undoes itself, or ends with ctx.
type fault func(i *injector, ctx context.Context, random *rand.Rand)

var faults = []fault{
	(*injector).crashMachine, (*injector).crashDuringDiskOperation, (*injector).cutAllPower, (*injector).pauseMachine,
	(*injector).partitionNetwork, (*injector).degradeNetwork, (*injector).degradeDisk, (*injector).drainWorker,
	(*injector).loseDisk, (*injector).loseDisk, (*injector).interruptCommit, (*injector).stepClocks,
	(*injector).damageRunningDisk,
}

// drawVictim favors the leader, whose failure has the most consequences.
func (i *injector) drawVictim(random *rand.Rand) *machine {
	victim, prefersLeader := drawElement(random, i.listMachines()), random.IntN(5) == 0
	if leader := i.findLeader(); prefersLeader && leader != nil {
		return leader
	}
	return victim
}

// waitForFaultEnd waits for a time on either side of every failure detector's timeout.
func waitForFaultEnd(ctx context.Context, random *rand.Rand) {
	sleep(ctx, drawDuration(random, drawElement(random, []time.Duration{50 * time.Millisecond, time.Second, 3 * time.Second, 10 * time.Second})))
}

func (i *injector) crashMachine(ctx context.Context, random *rand.Rand) {
	victim := i.drawVictim(random)
	victim.update(victim.failLocked)
	waitForFaultEnd(ctx, random)
	victim.start()
}

func (i *injector) crashDuringDiskOperation(ctx context.Context, random *rand.Rand) {
	victim := i.drawVictim(random)
	victim.setDiskFaults(diskFaults{operationsUntilCrash: 1 + random.IntN(12)})
	sleep(ctx, time.Second)
	waitForFaultEnd(ctx, random)
	victim.setDiskFaults(diskFaults{})
	victim.start()
}

func (i *injector) cutAllPower(ctx context.Context, random *rand.Rand) {
	machines := i.listMachines()
	i.crash(machines...)
	for _, index := range random.Perm(len(machines)) {
		sleep(ctx, drawDuration(random, 200*time.Millisecond))
		machines[index].start()
	}
}

func (i *injector) pauseMachine(ctx context.Context, random *rand.Rand) {
	victim := i.drawVictim(random)
	i.trace.record("pause %s", victim.name)
	i.network.Pause(victim.name)
	waitForFaultEnd(ctx, random)
	i.trace.record("resume %s", victim.name)
	i.network.Resume(victim.name)
}

// partitionNetwork cuts one or two machines off from some of the others, in one direction or in both.
func (i *injector) partitionNetwork(ctx context.Context, random *rand.Rand) {
	inside := []*machine{i.drawVictim(random), i.drawVictim(random)}[:1+random.IntN(2)]
	outside := listOthers(drawElement(random, [][]*machine{i.listMachines(), i.listMachines(), i.coordinators, i.workers}), inside...)
	direction := random.IntN(4)
	if direction != 0 {
		i.block(inside, outside)
	}
	if direction != 1 {
		i.block(outside, inside)
	}
	waitForFaultEnd(ctx, random)
	i.trace.record("heal the network")
	i.network.Heal()
}

func (i *injector) degradeNetwork(ctx context.Context, random *rand.Rand) {
	degraded := simnet.Faults{
		MaxDelay: drawDuration(random, 60*time.Millisecond), LossRate: random.Float64() / 8, DuplicateRate: random.Float64() / 4,
		StallRate: random.Float64() / 20, StallDelay: drawDuration(random, 6*time.Second),
	}
	i.trace.record("degrade the network: %+v", degraded)
	i.network.SetFaults(degraded)
	sleep(ctx, drawDuration(random, 8*time.Second))
	i.trace.record("restore the network")
	i.network.SetFaults(healthyNetwork)
}

func (i *injector) degradeDisk(ctx context.Context, random *rand.Rand) {
	victim := i.drawVictim(random)
	operation := drawElement(random, []vfstest.Operation{vfstest.OperationSync, vfstest.OperationWrite, vfstest.OperationCreate, vfstest.OperationRename, vfstest.OperationRemove, vfstest.OperationRead})
	victim.setDiskFaults(drawElement(random, []diskFaults{
		{maxSyncDelay: drawDuration(random, 4*time.Second)}, {failingOperation: operation, failureRate: 1},
		{failingOperation: operation, failureRate: 0.3},
	}))
	waitForFaultEnd(ctx, random)
	victim.setDiskFaults(diskFaults{})
}

// stepClocks makes the clocks of any number of coordinators wrong, each by another amount, and may restart one.
func (i *injector) stepClocks(ctx context.Context, random *rand.Rand) {
	for _, index := range random.Perm(len(i.coordinators))[:1+random.IntN(len(i.coordinators))] {
		// Two wrong clocks must not agree, because together they could be a majority.
		skew := time.Duration(1+index+len(i.coordinators)*random.IntN(200)) * time.Hour
		i.coordinators[index].setClockSkew(drawElement(random, []time.Duration{skew, -skew}))
		defer i.coordinators[index].setClockSkew(0)
	}
	if random.IntN(2) == 0 {
		i.crashMachine(ctx, random)
	}
	sleep(ctx, drawDuration(random, 15*time.Second))
}

// drainWorker moves a worker's copies away, which makes repair delete copies. At most
// one worker is ever drained, so that two remain; it may stay drained to the end.
func (i *injector) drainWorker(ctx context.Context, random *rand.Rand) {
	name, isDraining := i.workers[0].name, random.IntN(4) > 0
	if node, ok := drawElement(random, i.coordinators).getNode().(*coordinator.Coordinator); ok {
		ctx, cancel := context.WithTimeout(ctx, writeTimeout)
		defer cancel()
		i.trace.record("set draining of %s to %t", name, isDraining)
		i.checkError("drain", node.GetCatalog().SetDraining(ctx, name, isDraining), "")
	}
}

// interruptCommit delays or drops the next commit or its reply, and meanwhile fails a machine.
func (i *injector) interruptCommit(ctx context.Context, random *rand.Rand) {
	verdict := simnet.Verdict{Drop: random.IntN(3) == 0, Delay: drawDuration(random, 3*time.Second)}
	isReply, interrupted := random.IntN(2) == 0, make(chan struct{})
	var until atomic.Int64
	i.setFilter(func(message simnet.Message) simnet.Verdict {
		if message.Method != catalog.CommitProcedure.Method || message.IsReply != isReply {
			return simnet.Verdict{}
		}
		now := time.Now().UnixNano()
		if until.CompareAndSwap(0, now+int64(verdict.Delay)) {
			close(interrupted)
		}
		if now > until.Load() {
			return simnet.Verdict{}
		}
		return verdict
	})
	select {
	case <-interrupted:
		drawElement(random, []fault{(*injector).crashMachine, (*injector).loseDisk})(i, ctx, random)
	case <-ctx.Done():
	}
}

// takeBackups copies every disk, for a later rollback.
func (i *injector) takeBackups() {
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, m := range i.listMachines() {
		i.backups[m] = append(i.backups[m], m.copyDisk())
	}
}

func (i *injector) loseDisk(ctx context.Context, random *rand.Rand) {
	victim := i.drawVictim(random)
	backups, isAllowed := i.reserveDiskLoss(victim)
	if !isAllowed {
		return
	}
	switch kind := random.IntN(4); {
	case kind == 3 && !victim.isCoordinator():
		i.swapDisk(victim, drawElement(random, []snapshot.Token{snapshot.NoToken, foreignToken}))
	case kind == 0:
		victim.wipeDisk()
	case kind == 1:
		victim.rollBackDisk(drawElement(random, backups))
	default:
		victim.corruptDisk()
	}
	waitForFaultEnd(ctx, random)
	victim.start()
	i.releaseDiskLoss(ctx, victim, func() bool { return true })
}

// releaseDiskLoss allows the next loss once isDamageGone holds and the cluster has repaired that of victim.
func (i *injector) releaseDiskLoss(ctx context.Context, victim *machine, isDamageGone func() bool) {
	for sleep(ctx, time.Second) {
		if isDamageGone() && i.isRepaired(victim) {
			i.trace.record("the disk loss of %s is repaired", victim.name)
			i.mu.Lock()
			delete(i.lostDisks, victim)
			i.mu.Unlock()
			return
		}
	}
}

func (i *injector) reserveDiskLoss(victim *machine) (backups []disk, isAllowed bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	remainingCount := 1
	if victim.isCoordinator() {
		remainingCount = len(i.coordinators) / 2
	}
	for lost := range i.lostDisks {
		if lost.isCoordinator() == victim.isCoordinator() {
			remainingCount--
		}
	}
	if remainingCount == 0 || i.lostDisks[victim] {
		return nil, false
	}
	i.lostDisks[victim] = true
	i.lossCount++
	return i.backups[victim], true
}

// isRepaired reports whether the cluster again tolerates the loss of any other disk.
// A worker must have registered, because only that fences the commits that were in flight.
func (i *injector) isRepaired(victim *machine) bool {
	if victim.isCoordinator() {
		role := getConsensusStatus(victim).Role
		return role == consensus.Follower || role == consensus.Leader
	}
	return victim.getNode() != nil && i.auditCopies() == nil
}
