package client

import "time"

// Table is the body of GET /v1/tables/{table}.
type Table struct {
	ID      uint32   `json:"id"`
	Name    string   `json:"name"`
	Columns []Column `json:"columns"`
	// RetentionSeconds is 0 if the table keeps its records indefinitely.
	RetentionSeconds int64 `json:"retention_seconds"`
	// Replicas is the number of copies of each extent.
	Replicas int `json:"replicas"`
	// RetainedSince is the time before which the table now refuses records, or nil if it accepts any.
	RetainedSince *time.Time `json:"retained_since,omitempty"`
	// Definition is an opaque digest of ID, Name and Columns.
	Definition string `json:"definition,omitempty"`
	// Epoch changes whenever the catalog may have lost commits, as in a restore, and when a coordinator first leads after its start.
	// It is 0 in a TableList, and for a restricted token.
	Epoch uint64 `json:"epoch,omitempty,string"`
	// Restores has the restores by release 0.5.0 or later that have led to the catalog, oldest first. It is empty in a TableList, and for a restricted token.
	Restores []RestoreTimes `json:"restores,omitempty"`
}

// RestoreTimes bounds the commits that a restore may have lost.
type RestoreTimes struct {
	BackupTime time.Time `json:"backup_time"`
	Time       time.Time `json:"time"`
}

// TableList is the body of GET /v1/tables.
type TableList struct {
	Tables []Table `json:"tables"`
	// Views is in the reply of a coordinator only.
	Views []View `json:"views,omitempty"`
}

// View is the name and the result columns of a view.
type View struct {
	Name    string   `json:"name"`
	Columns []Column `json:"columns"`
}

// RetractRequest is the body of POST /v1/tables/{table}/retractions. Exactly one field is set.
type RetractRequest struct {
	Batch string `json:"batch,omitempty"`
	Load  string `json:"load,omitempty"`
}

// RetractResponse counts what later snapshots no longer contain.
type RetractResponse struct {
	Batches uint64 `json:"batches"`
	Records uint64 `json:"records"`
	// Rejects is the number of a load's quarantined records, which the other counts do not include.
	Rejects uint64 `json:"rejects,omitempty"`
}

// PinRequest is the body of PUT /v1/pins/{name}.
type PinRequest struct {
	// Snapshot is the ID of the snapshot to pin, or the name of another pin. If empty, a new one is taken.
	Snapshot string `json:"snapshot,omitempty"`
}

// Pin is a named snapshot that outlives retention.
type Pin struct {
	Name     string `json:"name"`
	Snapshot string `json:"snapshot"`
	// SnapshotTime is the value of now() in the snapshot.
	SnapshotTime time.Time `json:"snapshot_time"`
	// PartialTables names the tables whose oldest data had been purged before the pin was created.
	PartialTables []string `json:"partial_tables,omitempty"`
}

// PinList is the body of GET /v1/pins.
type PinList struct {
	Pins []Pin `json:"pins"`
}

// Status is the body of GET /v1/status.
type Status struct {
	// Time is the catalog time. Nothing expires unless TimeConfirmed says that a majority of the clocks agrees.
	Time            time.Time           `json:"time"`
	TimeConfirmed   bool                `json:"time_confirmed"`
	Coordinators    []CoordinatorStatus `json:"coordinators"`
	Workers         []WorkerStatus      `json:"workers"`
	Sources         []SourceStatus      `json:"sources"`
	Followers       []FollowerStatus    `json:"followers"`
	IncompleteLoads []IncompleteLoad    `json:"incomplete_loads"`
	Shards          []ShardStatus       `json:"shards"`
	Extents         int                 `json:"extents"`
	// UnderReplicatedExtents counts the extents with fewer verified copies on live workers than their tables ask for.
	// Like the other counts, it includes the dropped tables that can be restored.
	UnderReplicatedExtents int `json:"under_replicated_extents"`
	// UnverifiedExtents counts those of them that have enough copies, but on a worker that has not read its copy since it started.
	UnverifiedExtents int `json:"unverified_extents"`
	// UnavailableExtents counts those of them with no copy on a live worker.
	UnavailableExtents int `json:"unavailable_extents"`
	// UnavailableRanges says which tables and times they hold. Queries on those fail.
	UnavailableRanges []UnavailableRange `json:"unavailable_ranges"`
	// SameZoneExtents counts the extents whose copies on live workers all share a zone. It is 0 in a cluster with one zone.
	SameZoneExtents int `json:"same_zone_extents"`
	// RunningRepairs counts the copies that are being made now.
	RunningRepairs int `json:"running_repairs"`
	// NoSpaceExtents counts the extents whose next copy waits, because repairs and moves stop at 80% of a disk.
	NoSpaceExtents int `json:"no_space_extents"`
	// MaxReplicas is the highest number of copies that an extent needs, or 0 if there is no extent.
	MaxReplicas int `json:"max_replicas"`
	// Rebalancing is set from a request to rebalance until its last move has ended.
	Rebalancing bool `json:"rebalancing"`
	// MovingExtents counts the extents that it has yet to move, and MovingRawBytes sums their sizes before compression.
	MovingExtents  int    `json:"moving_extents"`
	MovingRawBytes uint64 `json:"moving_raw_bytes"`
	// AwaitedWorkers names the workers that must take some of them, but are down or full.
	AwaitedWorkers []string `json:"awaited_workers,omitempty"`
	// AbandonedMoves counts the moves that the last rebalance has given up, because they would cost a zone or overfill a disk.
	AbandonedMoves int `json:"abandoned_moves,omitempty"`
	// RebalanceLacksSpace means that the last rebalance has omitted moves for which the targets had no disk space.
	RebalanceLacksSpace bool `json:"rebalance_lacks_space,omitempty"`
	// Restoring is set from the start of a restore until one has succeeded.
	Restoring bool `json:"restoring,omitempty"`
	// CertificateExpiry is when the certificate of the answering coordinator or its authority expires. It is nil without TLS.
	CertificateExpiry *time.Time `json:"certificate_expiry,omitempty"`
}

// UnavailableRange describes unavailable extents of one table that are adjacent in time.
type UnavailableRange struct {
	Table string `json:"table"`
	// Dropped marks a table that is dropped, and can still be restored.
	Dropped bool `json:"dropped"`
	// OldestRecordTime and NewestRecordTime are nil if the records have no time.
	OldestRecordTime *time.Time `json:"oldest_record_time"`
	NewestRecordTime *time.Time `json:"newest_record_time"`
	Extents          int        `json:"extents"`
	Records          uint64     `json:"records"`
	// Workers names the workers whose copies are down or damaged.
	Workers []string `json:"workers"`
}

// CoordinatorStatus describes one member of the catalog.
type CoordinatorStatus struct {
	ID      string `json:"id"`
	Address string `json:"address"`
	// State is "leader", "follower", "recovering", "empty" or "unreachable".
	State string `json:"state"`
	// ClockSkewSeconds is the coordinator's wall clock minus the catalog time, or nil if it is unreachable.
	ClockSkewSeconds *float64 `json:"clock_skew_seconds"`
}

// The values of WorkerStatus.State.
const (
	WorkerUp       = "up"
	WorkerDown     = "down"
	WorkerDraining = "draining"
	// WorkerFull is a worker that answers queries, but takes no new data because its disk is full or refuses writes.
	WorkerFull = "full"
	// WorkerDrained is a worker whose data is all elsewhere, and which can be shut down.
	WorkerDrained = "drained"
)

// WorkerStatus describes one worker.
type WorkerStatus struct {
	ID    string `json:"id"`
	HTTP  string `json:"http"`
	Zone  string `json:"zone"`
	State string `json:"state"`
	// Draining is set from the start of a drain until it is canceled, whatever the State.
	Draining bool `json:"draining,omitempty"`
	// Extents is the number of extent copies that the worker holds.
	Extents int `json:"extents"`
	// StoredBytes is the size of its copies. It and the remaining fields are from the last heartbeat, and are zero while the worker is down.
	StoredBytes    int64  `json:"stored_bytes"`
	DiskFreeBytes  int64  `json:"disk_free_bytes"`
	DiskTotalBytes int64  `json:"disk_total_bytes"`
	Version        string `json:"version"`
}

// ShardStatus describes one shard of one table.
type ShardStatus struct {
	Table    string `json:"table"`
	Shard    string `json:"shard"`
	Extents  int    `json:"extents"`
	Records  uint64 `json:"records"`
	RawBytes uint64 `json:"raw_bytes"`
	// NewestRecordTime is the maximum of the time column, or nil if it has no value.
	NewestRecordTime *time.Time `json:"newest_record_time"`
}
