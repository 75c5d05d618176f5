package placement

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

func newZonedTopology(workerCount, zoneCount int) *Topology {
	topology := new(Topology)
	for index := range workerCount {
		topology.SetWorker(snapshot.WorkerID(index), Worker{Zone: strconv.Itoa(index % zoneCount)})
	}
	return topology
}

func TestProbeSamplesAreBoundedAndCoverTheOtherZones(t *testing.T) {
	const workerCount = 1_000
	for _, zoneCount := range []int{1, 2, 3, 16, 17, 40, workerCount} {
		topology, isProbed := newZonedTopology(workerCount, zoneCount), map[snapshot.WorkerID]bool{}
		for sampleIndex := range 70 {
			targets := topology.ListProbeTargets(0, sampleIndex)
			require.LessOrEqual(t, len(targets), maxProbeTargets)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(targets))), len(targets))
			for _, id := range targets {
				isProbed[id] = true
			}
		}
		require.False(t, isProbed[0])
		for index := range workerCount {
			require.True(t, index%zoneCount == 0 || isProbed[snapshot.WorkerID(index)], "worker %d of %d zones", index, zoneCount)
		}
	}
}

func TestOneProbeSampleDecidesAboutLargeZones(t *testing.T) {
	for _, zoneCount := range []int{2, 3, 16, 40, 500} {
		for _, isStripe := range []bool{false, true} {
			topology, request := newZonedTopology(1_000, zoneCount), Request{IsStripe: isStripe}
			for _, id := range topology.ListProbeTargets(0, 0) {
				if int(id)%zoneCount == 0 {
					request.PassedProbes = append(request.PassedProbes, id)
				} else {
					request.FailedProbes = append(request.FailedProbes, id)
				}
			}
			extent, _ := topology.PlaceExtent(request)
			for _, id := range listWorkers(extent) {
				require.Zero(t, int(id)%zoneCount, "%d zones, stripe %t", zoneCount, isStripe)
			}
			recovered := request.FailedProbes[0]
			request.PassedProbes, request.FailedProbes = append(request.PassedProbes, recovered), request.FailedProbes[1:]
			extent, _ = topology.PlaceExtent(request)
			require.Contains(t, listWorkers(extent), recovered, "%d zones, stripe %t", zoneCount, isStripe)
		}
	}
}
