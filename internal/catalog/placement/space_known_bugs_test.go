package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

const mebibyte = 1 << 20

func TestCompressibleExtentIsRepairedOnAHalfEmptyDisk(t *testing.T) {
	// Worker 1 stores the extent in 1 MiB. Like worker 2, it also has 64 MiB of incompressible records.
	const extentRawBytes = 320 * mebibyte
	topology := newTestTopology(3, 1)
	topology.SetWorker(0, Worker{IsDown: true})
	topology.SetDiskSpaces([]DiskSpace{
		{}, {StoredBytes: 65 * mebibyte, FreeBytes: 63 * mebibyte}, {StoredBytes: 64 * mebibyte, FreeBytes: 64 * mebibyte},
	}, extentRawBytes+2*64*mebibyte)
	extent := &Extent{Copies: []Copy{{Worker: 0}, {Worker: 1}}, ReplicaCount: 2, RawBytes: extentRawBytes}
	repair := topology.NewPlanner([]CopyVerificationState{Lost, Verified, Verified}).PlanRepair(extent)
	knownbug.ExpectFailure(t, "LacksSpace:true", checkRepairTarget(repair, 2))
}

func TestOversizedCopyDoesNotBlockASmallRepair(t *testing.T) {
	const oversizedRawBytes = 40 * mebibyte
	topology := newTestTopology(3, 1)
	topology.SetWorker(0, Worker{IsDown: true})
	topology.SetDiskSpaces([]DiskSpace{{}, {StoredBytes: oversizedRawBytes, FreeBytes: 216 * mebibyte}, {FreeBytes: 32 * mebibyte}}, 10*oversizedRawBytes)
	topology.AddExtent(Extent{Copies: []Copy{{Worker: 0}, {Worker: 1}, {Worker: 2, IsIncomplete: true}}, ReplicaCount: 2, RawBytes: oversizedRawBytes})
	small := &Extent{Copies: []Copy{{Worker: 0}, {Worker: 1}}, ReplicaCount: 2, RawBytes: 100}
	repair := topology.NewPlanner([]CopyVerificationState{Lost, Verified, VerifiedWithoutSpace}).PlanRepair(small)
	knownbug.ExpectFailure(t, "Add:[] Remove:[] LacksSpace:false", checkRepairTarget(repair, 2))
}

// checkRepairTarget returns an error unless repair adds a copy on expectedTarget only.
func checkRepairTarget(repair Repair, expectedTarget snapshot.WorkerID) error {
	if !slices.Equal(repair.Add, []snapshot.WorkerID{expectedTarget}) {
		return fmt.Errorf("the repair is %+v, expected a copy on worker %d", repair, expectedTarget)
	}
	return nil
}
