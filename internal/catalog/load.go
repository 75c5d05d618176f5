package catalog

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// maxLoadAttributeBytes limits the encoded LoadAttributes.
const maxLoadAttributeBytes = 3072

// The values of LoadAttributes.State.
const (
	// LoadComplete means that the load has every record that its loader has seen.
	LoadComplete = ""
	// LoadIncomplete means that the loader is still at work, has failed, or was killed.
	LoadIncomplete = "incomplete"
	// LoadGap means that a follower lost the file before it had seen its end.
	LoadGap = "gap"
)

// Load is the progress of one file into one table.
type Load struct {
	ID   string `cbor:"1,keyasint"`
	Name string `cbor:"2,keyasint"`
	// Offset is the length of the stored prefix of the uncompressed file, and Digest identifies that prefix.
	Offset      uint64         `cbor:"3,keyasint"`
	Digest      string         `cbor:"4,keyasint"`
	RecordCount uint64         `cbor:"5,keyasint"`
	Attributes  LoadAttributes `cbor:"6,keyasint,omitzero"`
	Freshness   Freshness      `cbor:"7,keyasint,omitzero"`
	// Times contains the time of every record. It is nil without records, and in a load of an earlier release until the table's first claim.
	Times *TimeRange `cbor:"70,keyasint,omitempty"`
	// IsTimeRangeEstimated is set if Times may be wider than the records, because an earlier release has stored some.
	IsTimeRangeEstimated bool `cbor:"71,keyasint,omitempty"`
	// HashedRecordCount is the number of records with a line hash.
	HashedRecordCount uint64 `cbor:"72,keyasint,omitempty"`
	// RejectCount is the number of quarantined records. Of releases before 0.4.0, it has those that were stored at the upgrade.
	RejectCount uint64 `cbor:"140,keyasint,omitempty"`
	// AcceptedRejectCount is the part of RejectCount that an operator has accepted.
	AcceptedRejectCount uint64 `cbor:"142,keyasint,omitempty"`
	// Partition is nil for a file.
	Partition *Partition `cbor:"141,keyasint,omitempty"`
	// LeaseRenewalTime is the time of the last commit, in Unix microseconds, if Attributes.IsLeased is set.
	LeaseRenewalTime int64 `cbor:"210,keyasint,omitempty"`
}

// LeaseTimeout is how long a leased load may get no commit before it is listed as incomplete.
const LeaseTimeout = 15 * time.Second

// ApplyLeaseTimeout gives a load whose lease has ended by now the state LoadIncomplete.
// A reset of the catalog's time can leave a renewal that is as far in the future.
func (l *Load) ApplyLeaseTimeout(now int64) {
	if age := now - l.LeaseRenewalTime; l.Attributes.IsLeased && l.Attributes.State == LoadComplete && max(age, -age) > LeaseTimeout.Microseconds() {
		l.Attributes.State = LoadIncomplete
	}
}

// LoadAttributes are what a loader says about its load. Loads of release 0.1.0 have none.
type LoadAttributes struct {
	// Source is the machine or service that the file comes from.
	Source string `cbor:"1,keyasint,omitempty"`
	State  string `cbor:"2,keyasint,omitempty"`
	// Options identifies the loader's options. It is opaque to the catalog.
	Options string `cbor:"3,keyasint,omitempty"`
	// Tags are the keys by which a loader can find the load without its ID.
	Tags []string `cbor:"4,keyasint,omitempty"`
	// Replaces is the ID of another load. While it is set, no snapshot contains this load's batches.
	// The commit that completes this load clears it, reveals the batches and retracts the other load.
	Replaces string `cbor:"5,keyasint,omitempty"`
	// Sample is what release 0.3.0 recorded about the load's records. It is opaque to the catalog.
	Sample string `cbor:"6,keyasint,omitempty"`
	// IsLeased is set while the loader holds records that nothing can read again. It then commits within every LeaseTimeout.
	IsLeased bool `cbor:"210,keyasint,omitempty"`
	// Feed, unless empty, names the feed that records the load's changes; see LoadFeedRequest.
	Feed string `cbor:"370,keyasint,omitempty"`
	Provenance
}

// CountBytes returns the approximate size of the encoded attributes, which may be nil.
func (a *LoadAttributes) CountBytes() int { return len(wire.Marshal(a)) }

func (a *LoadAttributes) isValid(loadID string) bool {
	return slices.Contains([]string{LoadComplete, LoadIncomplete, LoadGap}, a.State) && a.Replaces != loadID && a.CountBytes() <= maxLoadAttributeBytes
}

// Freshness tells how current a load or a source is. Both times are in Unix microseconds, or 0 if unknown.
type Freshness struct {
	// NewestTime is the maximum of the time column. It is at most CommitTime, so that
	// one record from the future cannot make a stalled source look current.
	NewestTime int64 `cbor:"1,keyasint,omitempty"`
	CommitTime int64 `cbor:"2,keyasint,omitempty"`
}

// LoadRange is a compare-and-set of a Load. The batch is new if the load is at StartOffset
// and its digest begins with StartDigest (a missing load is at 0), a duplicate if the load
// is at EndOffset with EndDigest and the Options of Attributes, and a conflict otherwise. An empty range has no records,
// and only changes the attributes.
type LoadRange struct {
	ID string
	// Name is stored by the range that creates the load.
	Name        string
	StartOffset uint64
	StartDigest string
	EndOffset   uint64
	EndDigest   string
	// NewestTime is the maximum of the batch's time column, in Unix microseconds, or 0.
	NewestTime int64
	// Attributes is nil if they do not change, which keeps a follower's frequent commits small.
	Attributes *LoadAttributes
	// EndTags is set only in the commands of release 0.3.0.
	EndTags *EndTagUpdate `cbor:",omitempty"`
	// Pipeline, unless 0, is shared by consecutive ranges that one loader sends concurrently. A range
	// that overtakes its predecessor is then no conflict: it is committed, but hidden until the load reaches it.
	Pipeline uint64
	// AbsentTags makes the range a conflict if another load with an offset above 0 has one of these tags.
	AbsentTags []string `cbor:",omitempty"`
	// MaxReplacedOffset, unless 0, makes the range a conflict if the load that it replaces is beyond this offset.
	MaxReplacedOffset uint64 `cbor:",omitempty"`
	// IsRejects marks a batch of quarantined records, whose ID is the result of GetRejectsLoadID. It changes
	// no Load, and no snapshot contains it until the range that names it in Rejects is visible.
	IsRejects bool    `cbor:",omitempty"`
	Rejects   BatchID `cbor:",omitzero"`
	// Claim, unless 0, makes the range a conflict if that claim has ended or does not cover Times.
	Claim ClaimID `cbor:",omitempty"`
	// Times bounds the times of the batch's records. It is nil without records, and in the commands of releases before 0.4.0.
	Times *TimeRange `cbor:",omitempty"`
	// HasLineHashes is set if the batch has schema.LineHashColumn.
	HasLineHashes bool `cbor:",omitempty"`
	// Partition is set in every range of a Kafka partition. It overrides Attributes.State.
	Partition *PartitionUpdate `cbor:",omitempty"`
	// LacksAdminRole makes the range a conflict if the stored load replaces another.
	LacksAdminRole bool `cbor:",omitempty"`
}

// EndTagUpdate keeps the first KeptCount of a load's end tags, and appends AddedTags.
type EndTagUpdate struct {
	KeptCount int      `cbor:"1,keyasint,omitempty"`
	AddedTags []string `cbor:"2,keyasint,omitempty"`
}

// MaxRejectsLoadIDBytes bounds the result of GetRejectsLoadID.
const MaxRejectsLoadIDBytes = MaxLoadIDBytes + len("@4294967295")

// GetRejectsLoadID returns the LoadRange.ID of the rejects of a load. One table of rejects outlives many tables of the same name.
func GetRejectsLoadID(table schema.TableID, loadID string) string {
	return fmt.Sprintf("%s@%d", loadID, table)
}

// CountBytes returns the size of the encoded range.
func (r *LoadRange) CountBytes() int {
	var writer wire.Writer
	r.encode(&writer)
	return len(writer.Buffer)
}

// MaxListedLoads limits LoadFilter.Limit, because the leader applies no command while it reads loads.
const MaxListedLoads = 1000

// LoadFilter selects the loads whose IDs begin with IDPrefix and, unless Tags is empty, that have one of Tags.
type LoadFilter struct {
	IDPrefix string
	Tags     []string
	// IsRetracted selects the loads that were retracted or replaced instead of the others. They have no sample,
	// and Tags finds only the loads of objects, by the tag of their content.
	IsRetracted bool
	// Times, unless nil, selects the loads of Source that intersect it, instead of Tags.
	Times  *TimeRange
	Source string
	// Claim, unless 0, selects the loads that intersect that claim and are not exempt from it, instead of Tags.
	Claim ClaimID
	// The result is the first Limit loads with an ID above AfterID. A Limit of 0 means all.
	AfterID string
	Limit   int
}

// SourceStatus describes the loads of one source into one table.
type SourceStatus struct {
	Table, Source string
	Freshness     Freshness
	// RejectCount and AcceptedRejectCount are the sums of those fields of the loads.
	RejectCount, AcceptedRejectCount uint64
}

// IncompleteLoad is a load with the name of its table, as Status lists it.
type IncompleteLoad struct {
	Table string
	Load  Load
}

// NewLoadIdentity returns the identity of one range of a file.
func NewLoadIdentity(load LoadRange) (Identity, error) {
	maxIDBytes := MaxLoadIDBytes
	if load.IsRejects {
		maxIDBytes = MaxRejectsLoadIDBytes
	}
	switch {
	case load.ID == "" || len(load.ID) > maxIDBytes:
		return Identity{}, errcode.New(errcode.InvalidInput, "load ID has %d bytes; expected 1 to %d", len(load.ID), maxIDBytes)
	case len(load.Name) > MaxLoadNameBytes:
		return Identity{}, errcode.New(errcode.InvalidInput, "load name has %d bytes; the limit is %d", len(load.Name), MaxLoadNameBytes)
	case max(len(load.StartDigest), len(load.EndDigest)) > MaxLoadDigestBytes:
		return Identity{}, errcode.New(errcode.InvalidInput, "a digest of load %q exceeds the limit of %d bytes",
			load.ID, MaxLoadDigestBytes)
	case len(wire.Marshal(load.AbsentTags)) > maxLoadAttributeBytes:
		return Identity{}, errcode.New(errcode.InvalidInput, "absent_tags of load %q exceeds the limit of %d bytes", load.ID, maxLoadAttributeBytes)
	case load.EndOffset < load.StartOffset || (load.EndOffset == load.StartOffset && load.Attributes == nil && load.Partition == nil):
		return Identity{}, errcode.New(errcode.InvalidInput, "end offset %d of load %q is not above start offset %d",
			load.EndOffset, load.ID, load.StartOffset)
	case load.Partition != nil && !load.Partition.isValid(&load):
		return Identity{}, errcode.New(errcode.InvalidInput, "the partition of load %q has a text of over %d bytes or a gap in an empty range, "+
			"or is combined with pipeline, replaces or rejects_of_table", load.ID, MaxPartitionTextBytes)
	case load.Attributes != nil && !load.Attributes.isValid(load.ID):
		return Identity{}, errcode.New(errcode.InvalidInput,
			"the attributes of load %q have an unknown state, replace the load itself, or exceed %d bytes", load.ID, maxLoadAttributeBytes)
	}
	if load.StartOffset > 0 {
		load.Name = ""
	}
	return Identity{Kind: ByLoad, Load: &load}, nil
}

// loadConditions encodes the fields of LoadRange that most ranges lack.
type loadConditions struct {
	AbsentTags        []string      `cbor:"1,keyasint,omitempty"`
	IsRejects         bool          `cbor:"2,keyasint,omitempty"`
	Rejects           BatchID       `cbor:"3,keyasint,omitzero"`
	EndTags           *EndTagUpdate `cbor:"4,keyasint,omitempty"`
	MaxReplacedOffset uint64        `cbor:"5,keyasint,omitempty"`
	Claim             ClaimID       `cbor:"6,keyasint,omitempty"`
	// TimeOffsets is Times less NewestTime, which for most batches takes a few bytes.
	TimeOffsets    *TimeRange       `cbor:"7,keyasint,omitempty"`
	HasLineHashes  bool             `cbor:"8,keyasint,omitempty"`
	Partition      *PartitionUpdate `cbor:"140,keyasint,omitempty"`
	LacksAdminRole bool             `cbor:"9,keyasint,omitempty"`
}

func (r *LoadRange) encode(writer *wire.Writer) {
	writer.PutString(r.ID)
	writer.PutString(r.Name)
	writer.PutUint(r.StartOffset)
	writer.PutString(r.StartDigest)
	writer.PutUint(r.EndOffset)
	writer.PutString(r.EndDigest)
	writer.PutUint(r.Pipeline)
	writer.PutInt(r.NewestTime)
	writer.PutBytes(wire.Marshal(r.Attributes))
	writer.PutBytes(wire.Marshal(loadConditions{
		AbsentTags: r.AbsentTags, IsRejects: r.IsRejects, Rejects: r.Rejects, EndTags: r.EndTags, MaxReplacedOffset: r.MaxReplacedOffset,
		Claim: r.Claim, TimeOffsets: shiftTimes(r.Times, -r.NewestTime), HasLineHashes: r.HasLineHashes, Partition: r.Partition,
		LacksAdminRole: r.LacksAdminRole,
	}))
}

// shiftTimes lets an overflow wrap, which the opposite shift undoes.
func shiftTimes(times *TimeRange, distance int64) *TimeRange {
	if times == nil {
		return nil
	}
	return &TimeRange{Oldest: times.Oldest + distance, Newest: times.Newest + distance}
}

func decodeLoadRange(reader *wire.Reader, kind IdentityKind) *LoadRange {
	decoded := &LoadRange{
		ID:          reader.ReadString(),
		Name:        reader.ReadString(),
		StartOffset: reader.ReadUint(),
		StartDigest: reader.ReadString(),
		EndOffset:   reader.ReadUint(),
		EndDigest:   reader.ReadString(),
	}
	if kind != byVersion1Load {
		decoded.Pipeline = reader.ReadUint()
		if decoded.NewestTime = reader.ReadInt(); wire.Unmarshal(reader.ReadBytes(), &decoded.Attributes) != nil {
			reader.Fail()
		}
	}
	if kind == ByLoad {
		var conditions loadConditions
		if wire.Unmarshal(reader.ReadBytes(), &conditions) != nil {
			reader.Fail()
		}
		decoded.AbsentTags, decoded.IsRejects, decoded.Rejects = conditions.AbsentTags, conditions.IsRejects, conditions.Rejects
		decoded.EndTags, decoded.MaxReplacedOffset = conditions.EndTags, conditions.MaxReplacedOffset
		decoded.Claim, decoded.Times, decoded.HasLineHashes = conditions.Claim, shiftTimes(conditions.TimeOffsets, decoded.NewestTime), conditions.HasLineHashes
		decoded.Partition, decoded.LacksAdminRole = conditions.Partition, conditions.LacksAdminRole
	}
	return decoded
}
