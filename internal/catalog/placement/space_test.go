package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const mebibyte = 1 << 20

func TestOversizedCopyDoesNotBlockASmallRepair(t *testing.T) {
	topology := newTestTopology(3, 1)
	topology.SetWorker(0, Worker{IsDown: true})
	disks := []DiskSpace{{}, {StoredBytes: 40 * mebibyte, FreeBytes: 216 * mebibyte}, {FreeBytes: 32 * mebibyte}}
	topology.SetDiskSpaces(disks, []FetchQueue{{}, {}, {RefusedCount: 1}})
	oversized := &Extent{
		Copies: []Copy{{Worker: 0}, {Worker: 1}, {Worker: 2, IsIncomplete: true}}, ReplicaCount: 2, CopyBytes: 40 * mebibyte, RefusedBy: []snapshot.WorkerID{2},
	}
	topology.AddExtent(*oversized)
	planner := topology.NewPlanner([]CopyVerificationState{Lost, Verified, Verified})
	require.Equal(t, Repair{LacksSpace: true}, planner.PlanRepair(oversized))
	small := &Extent{Copies: []Copy{{Worker: 0}, {Worker: 1}}, ReplicaCount: 2, CopyBytes: 100}
	require.Equal(t, Repair{Add: []snapshot.WorkerID{2}}, planner.PlanRepair(small))
}

func TestMoveLeavesTheReserveOfADiskThatOtherProgramsFill(t *testing.T) {
	topology := newTestTopology(3, 1)
	topology.SetDiskSpaces([]DiskSpace{{}, {}, {FreeBytes: 100 * mebibyte, ReservedBytes: 90 * mebibyte}}, make([]FetchQueue, 3))
	planner := topology.NewPlanner([]CopyVerificationState{Verified, Verified, Verified})
	extent := &Extent{Copies: []Copy{{Worker: 0}, {Worker: 1}}, Copyset: Copyset{0, 2}, ReplicaCount: 2, CopyBytes: 11 * mebibyte}
	require.Equal(t, Repair{IsMoveBlocked: true}, planner.PlanRepair(extent))
	extent.CopyBytes = 9 * mebibyte
	require.Equal(t, Repair{Add: []snapshot.WorkerID{2}}, planner.PlanRepair(extent))
}
