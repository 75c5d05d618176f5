package catalog

import (
	"time"

	"github.com/shardstat/shardstat/internal/rpc"
)

// Status is the state of the cluster.
type Status struct {
	// Time is the catalog time. Nothing expires unless it IsTimeConfirmed by a majority of the clocks.
	Time            time.Time
	IsTimeConfirmed bool
	// IsRestoring is set from the start of a restore until one has succeeded.
	IsRestoring  bool
	Coordinators []CoordinatorStatus
	// Workers is in the order of the roster, without removed workers.
	Workers []WorkerStatus
	// Sources, IncompleteLoads, Partitions and Shards are sorted by table, then name.
	Sources         []SourceStatus
	IncompleteLoads []IncompleteLoad
	Partitions      []IncompleteLoad
	Shards          []ShardStatus
	// Followers is sorted by table, then ID.
	Followers []Follower
	// ExtentCount, like the other counts, includes the extents of dropped tables that can be restored.
	ExtentCount int
	// UnderReplicatedCount counts the extents with fewer complete and verified copies on workers that are up than their tables ask for.
	// Of those, UnavailableCount have no complete copy there, and UnverifiedCount only await a verification.
	UnderReplicatedCount, UnavailableCount, UnverifiedCount int
	// SameZoneCount counts the extents whose copies on workers that are up all share a zone, in a cluster with several zones.
	SameZoneCount int
	// Unavailable says which records the unavailable extents hold. It is sorted by table, then time.
	Unavailable []UnavailableRange
	// RepairCount counts the copies that are queued or being fetched on workers that are up.
	RepairCount int
	// NoSpaceCount counts the extents that lack a copy or a zone, whose next copy would fill
	// every possible target beyond placement.MaxFillPercent. Only the leader knows it.
	NoSpaceCount int
	// MaxReplicaCount is the highest number of copies that an extent needs.
	MaxReplicaCount int
	// IsRebalancing is set from a request to rebalance until MovingCount, the number of extents that it has yet to move, is 0.
	IsRebalancing  bool
	MovingCount    int
	MovingRawBytes uint64
	// AwaitedWorkers names the workers that must take some of those extents but accept no copies, in ascending order.
	AwaitedWorkers []string
	// AbandonedMoveCount counts the moves that the last rebalance has given up.
	AbandonedMoveCount int
	// RebalanceLacksSpace means that the last rebalance has omitted moves for which the targets had no disk space.
	RebalanceLacksSpace bool
	// PendingCompactions sums the last heartbeats of the workers that are up.
	PendingCompactions int
}

// CoordinatorStatus describes one member of the catalog.
type CoordinatorStatus struct {
	Peer rpc.Peer
	// Role is a consensus.Role, or "unreachable".
	Role string
	// ClockSkew is the member's wall clock minus the catalog time, or nil if the member is unreachable.
	ClockSkew *time.Duration
}

// WorkerStatus describes one worker.
type WorkerStatus struct {
	Peer                           rpc.Peer
	HTTPURL, Zone                  string
	IsDown, IsDraining, IsDiskFull bool
	// IsDrained marks a draining worker that can be removed: it has no copy, or is down with all its copies replaced.
	IsDrained bool
	// ExtentCount is the number of copies assigned to the worker.
	ExtentCount int
	// StoredBytes, Disk and Version are from the last heartbeat. They are zero if the worker is down, or the leader is new.
	StoredBytes int64
	Disk        DiskSpace
	Version     string
}

// UnavailableRange describes extents of one table, with overlapping or adjacent times, that have no complete copy on a worker that is up.
type UnavailableRange struct {
	Table string
	// IsDropped marks a table that is dropped, but not purged.
	IsDropped bool
	// MinTime and MaxTime bound the time column, in microseconds. Without a value, MinTime > MaxTime.
	MinTime, MaxTime int64
	ExtentCount      int
	RecordCount      uint64
	// Workers names the workers with a copy that is down or damaged, in ascending order.
	Workers []string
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
