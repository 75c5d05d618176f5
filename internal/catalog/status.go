package catalog

import "github.com/shardstat/shardstat/internal/rpc"

// Status is the state of the cluster.
type Status struct {
	Coordinators []CoordinatorStatus
	// Workers is in the order of the roster, without removed workers.
	Workers []WorkerStatus
	// Shards is sorted by table, then shard.
	Shards      []ShardStatus
	ExtentCount int
	// UnderReplicatedCount counts the extents with fewer than two complete copies on
	// workers that are up, and UnavailableCount those of them with none.
	UnderReplicatedCount, UnavailableCount int
	// RepairCount counts the copies that are queued or being fetched on workers that are up.
	RepairCount int
	// PendingCompactions sums the last heartbeats of the workers that are up.
	PendingCompactions int
}

// CoordinatorStatus describes one member of the catalog.
type CoordinatorStatus struct {
	Peer rpc.Peer
	// Role is a consensus.Role, or "unreachable".
	Role string
}

// WorkerStatus describes one worker.
type WorkerStatus struct {
	Peer          rpc.Peer
	HTTPURL, Zone string
	// A worker that IsDraining and has an ExtentCount of 0 can be shut down.
	IsDown, IsDraining, IsDiskFull bool
	// ExtentCount is the number of copies assigned to the worker.
	ExtentCount int
}

// AcceptsWrites reports whether clients should be sent to the worker.
func (w *WorkerStatus) AcceptsWrites() bool { return !w.IsDown && !w.IsDraining && !w.IsDiskFull }

// ShardStatus describes one shard of one table.
type ShardStatus struct {
	Table, Shard          string
	ExtentCount           int
	RecordCount, RawBytes uint64
	// NewestTime is the maximum of the time column, in microseconds, or math.MinInt64 if it has no value.
	NewestTime int64
}
