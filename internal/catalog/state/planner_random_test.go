package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/placement"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// plannerHistory applies an operator's commands, workers' reports and the leader's plans in a random order.
// A plan can wait while other commands are applied, as it does between a read of the state and its commit.
type plannerHistory struct {
	*fixture
	random       *rand.Rand
	pendingPlans []Command
	isDiskFull   map[int]bool
}

func (h *plannerHistory) drawWorker() int { return h.random.IntN(len(h.workers)) }

func (h *plannerHistory) registerInZone(index int) {
	registration := catalog.Registration{Peer: rpc.Peer{Name: fmt.Sprintf("w%d", index)}, Zone: fmt.Sprint("zone", index%3)}
	incarnation := run[catalog.Incarnation](h.fixture, &RegisterWorker{Registration: registration})
	if index == len(h.workers) {
		h.workers = append(h.workers, incarnation)
	}
	h.workers[index] = incarnation
}

func (h *plannerHistory) writeBatch() {
	writer := h.drawWorker()
	command, release, err := h.machine.PlanExtent(h.workers[writer], catalog.ExtentOptions{Table: h.table, Shard: fmt.Sprint("w", writer)})
	if err != nil {
		return
	}
	defer release()
	if opened, err := GetValue[*catalog.OpenReply](h.apply(0, command)); err == nil {
		h.commit(opened.Extent, 0, catalog.BatchSummary{RecordCount: 1, RawBytes: 1 + h.random.Uint64N(1<<20)})
	}
}

// answerAssignments makes a worker that is up finish its fetches and its verifications.
func (h *plannerHistory) answerAssignments(index int) {
	w := h.machine.workers[index]
	if w.IsDown {
		return
	}
	request := catalog.ReportRequest{Incarnation: h.workers[index], UnverifiedEnd: new(snapshot.ExtentID(0))}
	for _, id := range slices.Sorted(maps.Keys(w.held)) {
		assignment := h.machine.getAssignment(w, w.held[id])
		if assignment.IncompleteSince != 0 {
			request.Copies = append(request.Copies, catalog.CopyReport{Extent: id, IsComplete: true, IncompleteSince: assignment.IncompleteSince})
		}
		request.Verifications = append(request.Verifications, catalog.CopyVerification{Extent: id, VerifySince: assignment.VerifySince})
	}
	h.apply(0, &ReportCopies{Request: request})
}

func (h *plannerHistory) damageCopy() {
	index := h.drawWorker()
	if held := slices.Sorted(maps.Keys(h.machine.workers[index].held)); len(held) > 0 {
		reports := []catalog.CopyReport{{Extent: held[h.random.IntN(len(held))]}}
		h.apply(0, &ReportCopies{Request: catalog.ReportRequest{Incarnation: h.workers[index], Copies: reports}})
	}
}

// runPlanners runs each reader of the leader's control loops, and returns the commands that they propose.
func (h *plannerHistory) runPlanners() (commands []Command) {
	m, now := h.machine, h.now.UnixMicro()
	states, disks := make([]placement.CopyVerificationState, len(h.workers)), make([]placement.DiskSpace, len(h.workers))
	for index, w := range m.workers {
		states[index], disks[index] = placement.Verified, placement.DiskSpace{StoredBytes: 1 << 20, FreeBytes: 1 << 40}
		if w.IsDown {
			states[index] = []placement.CopyVerificationState{placement.Unverified, placement.Absent, placement.Lost}[h.random.IntN(3)]
		}
		if h.isDiskFull[index] {
			disks[index].FreeBytes = 1
		}
	}
	m.ListExtentsToMeasure(states)
	m.SetDiskSpaces(disks)
	m.GetStatus(now)
	m.ListRepairTargets()
	m.PlanReplicaPairs()
	m.PlanEarlyPurge([]snapshot.WorkerID{snapshot.WorkerID(h.drawWorker())}, now)
	if command := m.PlanCopysets(); command != nil {
		commands = append(commands, command)
	}
	if m.IsRebalanceRequested() {
		for _, command := range m.PrepareRebalance(nil).PlanCommands() {
			commands = append(commands, command)
		}
	}
	if command := m.PlanSeals(states, make([]catalog.Revision, len(states))); command != nil {
		commands = append(commands, command)
	}
	if command := m.PlanRepairs(states).Command; command != nil {
		commands = append(commands, command)
	}
	retention := m.PlanRetention(now)
	for _, due := range retention.Purge {
		commands = append(commands, due.Command)
	}
	deletion := &DeleteExtents{}
	for _, purged := range retention.Delete {
		deletion.Extents = append(deletion.Extents, purged.ID)
	}
	return append(commands, &SealExtents{Extents: retention.Seal}, deletion)
}

func (h *plannerHistory) applyPendingPlans() {
	for _, command := range h.pendingPlans {
		h.apply(0, command)
	}
	h.pendingPlans = nil
}

// runStep ignores refusals, because an operator may send any command in any state.
func (h *plannerHistory) runStep() {
	index := h.drawWorker()
	name := fmt.Sprint("w", index)
	switch draw := h.random.IntN(100); {
	case draw < 15:
		h.writeBatch()
	case draw < 30:
		h.answerAssignments(index)
	case draw < 60:
		h.applyPendingPlans()
		h.pendingPlans = h.runPlanners()
	case draw < 70:
		h.apply(0, &RequestRebalance{})
	case draw < 76:
		h.apply(0, &SetDraining{Worker: name, IsDraining: h.random.IntN(2) == 0})
	case draw < 82:
		h.isDiskFull[index] = h.random.IntN(3) == 0
		h.apply(0, &SetWorkerHealth{Workers: []WorkerHealth{{Incarnation: h.workers[index], IsDown: h.random.IntN(3) == 0, IsDiskFull: h.isDiskFull[index]}}})
	case draw < 86:
		h.registerInZone(h.random.IntN(len(h.workers) + 1))
	case draw < 88:
		h.apply(0, &RemoveWorker{Worker: name})
	case draw < 90:
		h.apply(0, &SetReplicaCount{Table: testTable, ReplicaCount: 2 + h.random.IntN(2)})
	case draw < 92:
		h.damageCopy()
	case draw < 94:
		h.now = h.now.Add(time.Duration(h.random.IntN(30)) * time.Hour)
		h.apply(0, &RecordTime{IsConfirmed: true})
	case draw < 96:
		h.apply(0, []Command{&DropTable{Name: testTable}, &UndropTable{Name: testTable}, &UndropTable{Name: testTable}, &PurgeTable{Name: testTable}}[h.random.IntN(4)])
	default:
		h.twin.restart(h.t)
	}
}

// healWorkers brings every worker back with a usable disk.
func (h *plannerHistory) healWorkers() {
	clear(h.isDiskFull)
	for index := range h.workers {
		h.registerInZone(index)
		h.apply(0, &SetWorkerHealth{Workers: []WorkerHealth{{Incarnation: h.workers[index]}}})
		h.apply(0, &SetDraining{Worker: fmt.Sprint("w", index)})
	}
}

func TestRandomCommandsPanicNoPlannerAndEveryRebalanceEnds(t *testing.T) {
	const stepCount, maxHealthyRoundCount = 300, 100
	for seed := range uint64(shorttest.ReduceCount(300)) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			h := &plannerHistory{fixture: newFixture(t, 0, new(newReplica(t))), random: rand.New(rand.NewPCG(seed, 0)), isDiskFull: map[int]bool{}}
			for index := range 3 + h.random.IntN(4) {
				h.registerInZone(index)
			}
			run[any](h.fixture, &SetRetention{Table: testTable, Retention: modelRetention})
			require.NotPanics(t, func() {
				for range stepCount {
					h.runStep()
				}
				h.healWorkers()
				for round := 0; round < maxHealthyRoundCount && h.machine.GetStatus(h.now.UnixMicro()).IsRebalancing; round++ {
					h.applyPendingPlans()
					for index := range h.workers {
						h.answerAssignments(index)
					}
					h.pendingPlans = h.runPlanners()
				}
			})
			require.False(t, h.machine.GetStatus(h.now.UnixMicro()).IsRebalancing)
			require.Equal(t, dumpStore(h.replica), dumpStore(*h.twin))
		})
	}
}
