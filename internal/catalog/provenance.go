package catalog

import "math"

// Provenance says where the file of a load comes from, which can prove that two loads have no common record.
type Provenance struct {
	// Log identifies a path with its rotated names. It is empty in the loads of releases
	// before 0.4.0 and of other clients, whose commits need no claim and respect none.
	Log string `cbor:"70,keyasint,omitempty"`
	// FileID identifies the file independently of its name.
	FileID string `cbor:"71,keyasint,omitempty"`
	// Shard is the shard that the loader has named, or empty.
	Shard string `cbor:"72,keyasint,omitempty"`
	// IsFollowed is set while every record of the load is from a followed log.
	IsFollowed bool `cbor:"73,keyasint,omitempty"`
	// Lineage is shared by the loads that are proven to be rotations of each other.
	Lineage string `cbor:"74,keyasint,omitempty"`
	// HasRequestIDs and Constants are opaque to the catalog.
	HasRequestIDs bool              `cbor:"75,keyasint,omitempty"`
	Constants     map[string]string `cbor:"76,keyasint,omitempty"`
}

// IsIndependentOf reports whether the loads name different shards, or belong to different followed logs.
// A load that names no shard may have gone to any.
func (p *Provenance) IsIndependentOf(other *Provenance) bool {
	areShardsDifferent := p.Shard != "" && other.Shard != "" && p.Shard != other.Shard
	return p.Log != "" && other.Log != "" && (areShardsDifferent || p.IsFollowed && other.IsFollowed && p.Log != other.Log)
}

// TimeRange is the record times t with Oldest <= t <= Newest, in Unix microseconds.
type TimeRange struct {
	_              struct{} `cbor:",toarray"`
	Oldest, Newest int64
}

// UnboundedTimes is the range of any records of which one has no time, because that one may be a copy of any other.
var UnboundedTimes = TimeRange{Oldest: math.MinInt64, Newest: math.MaxInt64}

// Intersects reports whether r and other have a common time.
func (r TimeRange) Intersects(other TimeRange) bool {
	return r.Oldest <= other.Newest && other.Oldest <= r.Newest
}

// Extend returns the smallest range that contains r and other, which may be nil.
func (r TimeRange) Extend(other *TimeRange) TimeRange {
	if other == nil {
		return r
	}
	return TimeRange{Oldest: min(r.Oldest, other.Oldest), Newest: max(r.Newest, other.Newest)}
}

// FormatFileTag returns the tag by which a LoadFilter selects the loads with a FileID.
func FormatFileTag(fileID string) string { return "\x00file:" + fileID }

// FormatLogTag returns the tag by which a LoadFilter selects the loads of one log.
func FormatLogTag(source, log string) string { return "\x00log:" + source + "\x00" + log }
