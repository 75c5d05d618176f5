package replication

import (
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
)

const (
	// diskFailureLifetime is how long a failed write keeps new copies away from the worker.
	diskFailureLifetime = 15 * time.Second
	// inventoryInterval bounds the time for which a deleted file counts as a copy.
	inventoryInterval = 10 * time.Second
)

// monitorDisk measures the free space after each heartbeat, for the next one, and sometimes looks for deleted
// files. The heartbeat cannot do that itself: a hung disk would make a worker that still answers look down.
func (n *Node) monitorDisk() {
	for inventoryTime := time.Now(); ; {
		select {
		case <-n.heartbeats:
		case <-n.ctx.Done():
			return
		}
		n.measureDiskSpace()
		if time.Since(inventoryTime) >= inventoryInterval {
			n.store.CheckInventory(n.ctx)
			inventoryTime = time.Now()
		}
	}
}

// measureDiskSpace records the zero DiskSpace if the file system does not report its size.
func (n *Node) measureDiskSpace() {
	space, _ := n.config.FS.GetSpace(n.config.Directory)
	n.diskSpace.Store(&catalog.DiskSpace{FreeBytes: space.FreeBytes, TotalBytes: space.TotalBytes})
}

// isDiskFull reports whether the disk is below its reserve, is failing, or has refused a write recently.
func (n *Node) isDiskFull() bool {
	return n.diskSpace.Load().IsBelowReserve() || n.store.IsDiskFailing() || time.Since(n.store.GetLastDiskFailure()) < diskFailureLifetime
}

func (s replicaStorage) GetHealth() catalog.Health {
	n := s.node
	defer n.heartbeats.Notify()
	stats := n.store.GetStatsFromMemory()
	return catalog.Health{
		IsDiskFull: n.isDiskFull(), IsDiskFailing: n.store.IsDiskFailing(), Disk: *n.diskSpace.Load(), Version: n.config.Version,
		LacksRepairSpace: isRecentFailure(n.repairs.noSpaceTime.Load()), RefusedExtents: n.repairs.listRefusedExtents(),
		IsPartlyHung:       n.store.IsDiskPartlyHung(),
		PendingCompactions: stats.PendingCompactionCount, RepairProgressBytes: stats.RepairProgressBytes,
		StoredBytes: int64(stats.SegmentBytes) + stats.DayFileBytes, DerivedBytes: stats.DerivedBytes,
	}
}
