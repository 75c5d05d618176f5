package replication

import (
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
)

// diskFailureLifetime is how long a failed write keeps new copies away from the worker.
const diskFailureLifetime = 15 * time.Second

// monitorDisk measures the free space after each heartbeat, for the next one. The
// heartbeat cannot do it itself: a hung disk would make a worker that still answers look down.
func (n *Node) monitorDisk() {
	for {
		select {
		case <-n.heartbeats:
			n.measureDiskSpace()
		case <-n.ctx.Done():
			return
		}
	}
}

// measureDiskSpace records the zero DiskSpace if the file system does not report its size.
func (n *Node) measureDiskSpace() {
	space, _ := n.config.FS.GetSpace(n.config.Directory)
	n.diskSpace.Store(&catalog.DiskSpace{FreeBytes: space.FreeBytes, TotalBytes: space.TotalBytes})
}

// isDiskFull reports whether the disk is below its reserve, or has refused a write recently.
func (n *Node) isDiskFull() bool {
	return n.diskSpace.Load().IsBelowReserve() || time.Since(n.store.GetLastDiskFailure()) < diskFailureLifetime
}

func (s replicaStorage) GetHealth() catalog.Health {
	n := s.node
	defer n.heartbeats.Notify()
	return catalog.Health{
		IsDiskFull: n.isDiskFull(), Disk: *n.diskSpace.Load(), Version: n.config.Version,
		PendingCompactions: n.store.GetStats().PendingCompactionCount,
	}
}
