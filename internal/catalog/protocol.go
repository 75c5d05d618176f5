package catalog

import (
	"github.com/shardstat/shardstat/internal/catalog/consensus/logposition"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// The procedures that workers call. Methods 48 to 63 are for calls between coordinators.
var (
	RegisterProcedure         = leader.Procedure[RegisterRequest, RegisterReply]{Method: 16}
	HeartbeatProcedure        = leader.Procedure[HeartbeatRequest, HeartbeatReply]{Method: 17}
	ListAssignmentsProcedure  = leader.Procedure[AssignmentRequest, AssignmentList]{Method: 18, Lane: rpc.Bulk}
	ReportCopiesProcedure     = leader.Procedure[ReportRequest, struct{}]{Method: 19}
	OpenExtentProcedure       = leader.Procedure[OpenRequest, OpenReply]{Method: 20}
	SealExtentProcedure       = leader.Procedure[snapshot.ExtentID, snapshot.Sequence]{Method: 21}
	CommitProcedure           = leader.Procedure[Group, CommitReply]{Method: 22}
	CheckBatchesProcedure     = leader.Procedure[CheckRequest, []IdentityCheckResult]{Method: 23}
	CreateTableProcedure      = leader.Procedure[CreateTableRequest, Table]{Method: 24}
	ListTablesProcedure       = leader.Procedure[ListTablesRequest, TableList]{Method: 25}
	ListLoadsProcedure        = leader.Procedure[ListLoadsRequest, []Load]{Method: 26}
	ListProbeTargetsProcedure = leader.Procedure[ProbeTargetRequest, ProbeTargetList]{Method: 30}
)

// Revision is the catalog's logical clock. It increases with every command.
type Revision uint64

// ChangeID identifies a command that has changed a worker's assignments. Coordinators whose
// directories are rolled back can issue its revision again, but they do so at another time.
type ChangeID struct {
	_        struct{} `cbor:",toarray"`
	Revision Revision
	Time     int64
}

// Registration describes a starting worker.
type Registration struct {
	Peer    rpc.Peer `cbor:"1,keyasint"`
	HTTPURL string   `cbor:"2,keyasint"`
	Zone    string   `cbor:"3,keyasint"`
	// ClusterID is the one stored in the worker's directory, or 0 if the directory is new.
	ClusterID ClusterID `cbor:"4,keyasint,omitempty"`
	// ProcessID is equal in all registrations of one process. Client.Register sets it.
	ProcessID RequestID `cbor:"5,keyasint,omitempty"`
	// WasEvicted means that the last process on this directory stopped because another took its name.
	WasEvicted bool `cbor:"6,keyasint,omitempty"`
}

// RegisterRequest takes a new incarnation and seals every open extent that the worker writes or holds.
type RegisterRequest struct {
	RequestID    RequestID    `cbor:"1,keyasint"`
	Registration Registration `cbor:"2,keyasint"`
	// MaxExtent is the highest extent in the worker's directory.
	MaxExtent snapshot.ExtentID `cbor:"3,keyasint,omitempty"`
	// MaxRevision is the highest revision that the process has seen, and Generation the newest of the worker.
	MaxRevision Revision `cbor:"4,keyasint,omitempty"`
	Generation  uint64   `cbor:"5,keyasint,omitempty"`
	// LastObservation is that of the previous process on the worker's directory. Only a first registration has one.
	LastObservation *logposition.Observation `cbor:"6,keyasint,omitempty"`
}

// Incarnation identifies one process of one worker.
type Incarnation struct {
	_      struct{} `cbor:",toarray"`
	Worker snapshot.WorkerID
	// Revision is the catalog revision at which the process registered.
	Revision Revision
}

// RegisterReply answers a RegisterRequest.
type RegisterReply struct {
	Incarnation  Incarnation `cbor:"1,keyasint"`
	ClusterID    ClusterID   `cbor:"2,keyasint"`
	Coordinators []rpc.Peer  `cbor:"3,keyasint,omitempty"`
	Generation   uint64      `cbor:"4,keyasint,omitempty"`
	// AddressEpoch and FormerCoordinators are the CoordinatorList.Epoch and CoordinatorList.Former of Coordinators.
	AddressEpoch       uint64     `cbor:"5,keyasint,omitempty"`
	FormerCoordinators []rpc.Peer `cbor:"6,keyasint,omitempty"`
}

// HeartbeatRequest tells the leader that a worker is up.
type HeartbeatRequest struct {
	Incarnation Incarnation `cbor:"1,keyasint"`
	Health      Health      `cbor:"2,keyasint,omitzero"`
	// IsUnverified is set until the process has checked all its copies and reported the incomplete ones.
	IsUnverified bool `cbor:"3,keyasint,omitempty"`
	// Generation is the one that has issued Incarnation.
	Generation uint64 `cbor:"4,keyasint,omitempty"`
	// LastChange comes from the last AssignmentList with which the process has compared its copies.
	LastChange ChangeID `cbor:"5,keyasint"`
	// Position is the last entry that the worker has seen. If the catalog has lost it, the worker must register again.
	Position logposition.Position `cbor:"6,keyasint,omitzero"`
}

// HeartbeatReply answers a HeartbeatRequest.
type HeartbeatReply struct {
	IntervalMilliseconds uint32 `cbor:"1,keyasint"`
	// AssignmentRevision and SchemaRevision are at least the revisions of the last
	// change to the worker's assignments, and to any table.
	AssignmentRevision Revision `cbor:"2,keyasint,omitempty"`
	SchemaRevision     Revision `cbor:"3,keyasint,omitempty"`
	// Successor is set if the incarnation is not current. It is the process that has the worker ID now, or zero.
	Successor *rpc.Peer `cbor:"4,keyasint,omitempty"`
	// HasChanges means that HeartbeatRequest.LastChange is not the last change according to this leader.
	HasChanges bool `cbor:"5,keyasint,omitempty"`
	// LeaderID identifies the leader's process, and Observation has the last command that it has applied.
	LeaderID    RequestID               `cbor:"6,keyasint,omitempty"`
	Observation logposition.Observation `cbor:"7,keyasint,omitzero"`
}

// CopyState is what the catalog expects of one worker's copy of an extent.
type CopyState uint8

// The states. The numbers are part of the wire format.
const (
	// CopyOpen is a copy that is being written.
	CopyOpen CopyState = iota
	// CopyComplete is a copy of a sealed extent, believed to hold every committed batch.
	CopyComplete
	// CopyIncomplete is a copy that the worker must fetch.
	CopyIncomplete
	// CopyRemoved is a copy of an extent that no longer exists. The worker must delete it.
	CopyRemoved
	// CopyUnlisted is a copy that has left an extent that still exists. The worker must offer it, because the other copies may have been lost since.
	CopyUnlisted
)

// Assignment is the expected state of one worker's copy of an extent.
type Assignment struct {
	_          struct{} `cbor:",toarray"`
	Extent     snapshot.ExtentID
	Token      snapshot.Token
	State      CopyState
	BatchCount snapshot.Sequence
	// IncompleteSince is the revision at which the copy last became incomplete, if it is.
	IncompleteSince Revision
	// Sources lists the other copies of an incomplete one, best first.
	Sources []rpc.Peer
	// IsLastCopy means that at most one of Sources is complete and up, so the fetch must not yield to queries.
	IsLastCopy bool
	// NewestTime is the time of the newest record of an incomplete copy, in microseconds since the Unix epoch.
	NewestTime int64
	// Retracted lists the excluded batches of a sealed extent, as ascending, disjoint spans.
	Retracted []snapshot.Span
	// Comparison is nil unless release 0.1.0 wrote the extent. A copy that lacks Token is then recognized by its rows.
	Comparison *Comparison
	// VerifySince, if nonzero, is the revision of a decision to delete other copies, which waits until the worker has read this complete one.
	VerifySince Revision
}

// GetBatches returns the committed batches of the extent.
func (a *Assignment) GetBatches() snapshot.BatchRange {
	return snapshot.ExtentIdentity{Extent: a.Extent, Token: a.Token}.GetPrefix(a.BatchCount)
}

// Comparison tells a worker how to compare its copy with an extent of release 0.1.0, whose ID other histories have too.
type Comparison struct {
	_ struct{} `cbor:",toarray"`
	// TimeColumn is 0 unless the catalog has the bounds of that column.
	TimeColumn schema.ColumnID
	// Digest is the row digest that a copy must have to take Assignment.Token. It is nil while the extent is unconfirmed and has no token.
	Digest *snapshot.RowDigest
	// IsFinal means that a copy with another digest is wrong. Until then, such a copy must be reported and not repaired.
	IsFinal bool
}

// DigestReport is the result of a Comparison.
type DigestReport struct {
	_ struct{} `cbor:",toarray"`
	// Copy has the token that the copy had before.
	Copy   snapshot.ExtentIdentity
	Digest snapshot.RowDigest
}

// AssignmentRequest asks for the assignments that changed after Since, or for all if Since is 0.
// Since and LastChange repeat the Revision and the LastChange of the last AssignmentList that the worker received.
// The answer is also a full list if the catalog does not know LastChange.
type AssignmentRequest struct {
	Incarnation Incarnation `cbor:"1,keyasint"`
	Since       Revision    `cbor:"2,keyasint,omitempty"`
	LastChange  ChangeID    `cbor:"3,keyasint"`
}

// AssignmentList is a worker's assignments at one revision, sorted by extent.
type AssignmentList struct {
	Revision    Revision     `cbor:"1,keyasint"`
	Assignments []Assignment `cbor:"2,keyasint,omitempty"`
	// IsFull means that the worker must offer every unlisted extent whose ID is below MinExtent or NextExtent.
	IsFull     bool              `cbor:"3,keyasint,omitempty"`
	MinExtent  snapshot.ExtentID `cbor:"4,keyasint,omitempty"`
	NextExtent snapshot.ExtentID `cbor:"5,keyasint,omitempty"`
	// LastChange is the last change to the worker's assignments.
	LastChange ChangeID `cbor:"6,keyasint"`
	// UnverifiedEnd is the lowest ReportRequest.UnverifiedEnd of the incarnation that the catalog has.
	UnverifiedEnd snapshot.ExtentID `cbor:"7,keyasint,omitempty"`
}

// CopyReport is the actual state of a copy.
type CopyReport struct {
	_          struct{} `cbor:",toarray"`
	Extent     snapshot.ExtentID
	IsComplete bool
	// IncompleteSince repeats Assignment.IncompleteSince, to identify the assignment that a complete copy fulfills.
	IncompleteSince Revision
}

// CopyVerification declares that a worker has found its copy intact on its disk, after it received an Assignment with VerifySince.
type CopyVerification struct {
	_           struct{} `cbor:",toarray"`
	Extent      snapshot.ExtentID
	VerifySince Revision
}

// ReportRequest lists the copies of one worker that differ from their assignments.
type ReportRequest struct {
	Incarnation Incarnation  `cbor:"1,keyasint"`
	Copies      []CopyReport `cbor:"2,keyasint"`
	// UnverifiedEnd, if set, means that the process has read its copies of all extents from that ID on, and reported the damaged ones.
	UnverifiedEnd *snapshot.ExtentID `cbor:"3,keyasint,omitempty"`
	// Version3LeftoverEnd is set only in the logged commands of release 0.3.0, which may also have key 5.
	Version3LeftoverEnd snapshot.ExtentID  `cbor:"4,keyasint,omitempty"`
	Digests             []DigestReport     `cbor:"80,keyasint,omitempty"`
	Verifications       []CopyVerification `cbor:"280,keyasint,omitempty"`
}

// ExtentOptions describes the extent that a writer needs.
type ExtentOptions struct {
	Table schema.TableID `cbor:"1,keyasint"`
	Shard string         `cbor:"2,keyasint"`
	// IsStripe puts both replicas on other workers, apart from those of other stripes.
	IsStripe bool `cbor:"3,keyasint,omitempty"`
	// Avoid lists workers that just failed or are full, the latest first. It may include the writer.
	// They are chosen only if there are no others.
	Avoid []snapshot.WorkerID `cbor:"4,keyasint,omitempty"`
	// Unreachable lists those of Avoid that do not answer, with the address at which the writer calls them.
	Unreachable []Replica `cbor:"6,keyasint,omitempty"`
	// Probes has the results of the writer's last round of probes.
	Probes ProbeResults `cbor:"7,keyasint,omitzero"`
	// Replaces, if nonzero, is an extent to seal in the same step.
	Replaces snapshot.ExtentID `cbor:"5,keyasint,omitempty"`
	// Definition is the Group.Definition of the extent's first group.
	Definition schema.DefinitionDigest `cbor:"10,keyasint,omitempty"`
}

// OpenRequest issues a new extent to a writer.
type OpenRequest struct {
	RequestID   RequestID     `cbor:"1,keyasint"`
	Incarnation Incarnation   `cbor:"2,keyasint"`
	Options     ExtentOptions `cbor:"3,keyasint"`
}

// Replica is a worker that holds a copy of an extent.
type Replica struct {
	_      struct{} `cbor:",toarray"`
	Worker snapshot.WorkerID
	Peer   rpc.Peer
}

// OpenReply answers an OpenRequest. The writer need not be one of the two replicas.
type OpenReply struct {
	Extent   snapshot.ExtentID `cbor:"1,keyasint"`
	Replicas []Replica         `cbor:"2,keyasint"`
	Token    snapshot.Token    `cbor:"80,keyasint,omitempty"`
}

// CheckRequest asks for the check results that a commit of Group.Batches would get.
type CheckRequest struct {
	Table schema.TableID `cbor:"1,keyasint"`
	Group *Group         `cbor:"2,keyasint"`
}

// CreateTableRequest creates a table. The catalog assigns the IDs of Columns.
type CreateTableRequest struct {
	RequestID RequestID       `cbor:"1,keyasint"`
	Name      string          `cbor:"2,keyasint"`
	Columns   []schema.Column `cbor:"3,keyasint"`
	// IfNotExists returns an existing table, whatever its columns, instead of errcode.Conflict.
	IfNotExists bool `cbor:"4,keyasint,omitempty"`
}

// ListTablesRequest asks for the table with the given name, or for all if Name is empty.
type ListTablesRequest struct {
	Name string `cbor:"1,keyasint,omitempty"`
}

// TableList holds tables sorted by name.
type TableList struct {
	Tables         []*Table `cbor:"1,keyasint"`
	SchemaRevision Revision `cbor:"2,keyasint"`
	// Time is the catalog time, in microseconds since the Unix epoch.
	Time int64 `cbor:"3,keyasint,omitempty"`
}

// ListLoadsRequest asks for some loads of a table.
type ListLoadsRequest struct {
	Table  string
	Filter LoadFilter
}
