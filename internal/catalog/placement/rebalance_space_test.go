package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRebalanceReportsOnlyALackOfSpaceThatLeavesDisksUneven(t *testing.T) {
	for freeBytes, expected := range map[int64]bool{1: true, 10_000_000: true, 1_000_000_000: false} {
		topology, table := growth{oldCount: 4, newCount: 2, zoneCount: 2, dayCount: 30, replicaCount: 2, sizeSpread: 1}.build()
		disks := make([]DiskSpace, len(topology.workers))
		disks[5] = DiskSpace{FreeBytes: freeBytes}
		topology.SetDiskSpaces(disks, make([]FetchQueue, len(disks)))
		topology.NewRebalancer().AssignCopysets([]RebalanceTable{table})
		lacksSpace := slices.ContainsFunc(table.Extents, func(extent RebalanceExtent) bool { return extent.LacksSpace })
		require.Equal(t, expected, lacksSpace, "freeBytes %d", freeBytes)
	}
}
