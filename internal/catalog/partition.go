package catalog

// A partition of a Kafka topic is a load. The compare-and-set of its ranges stores each message once,
// and this file adds what an operator needs in order to tell whether messages are missing.

// PartitionTag is a tag of every load with a Partition.
const PartitionTag = "partition"

const (
	// MaxListedGaps limits Partition.Gaps.
	MaxListedGaps = 10
	// MaxPartitionTextBytes limits the description of a gap or an error.
	MaxPartitionTextBytes = 1024
)

// PartitionProgress is what a consumer reports with each commit.
type PartitionProgress struct {
	// NextOffset is the offset of the first message that is not stored, and EndOffset the partition's high watermark.
	NextOffset uint64 `cbor:"1,keyasint,omitempty"`
	EndOffset  uint64 `cbor:"2,keyasint,omitempty"`
	// CaughtUpTime is a time, in Unix microseconds, at which the high watermark was at most NextOffset. It is 0 if none is known.
	CaughtUpTime int64 `cbor:"3,keyasint,omitempty"`
	// Error says why the consumer cannot store the message at NextOffset.
	Error string `cbor:"4,keyasint,omitempty"`
	// IsEnded means that no further message is expected, because the topic was recreated or is no longer consumed.
	IsEnded bool `cbor:"5,keyasint,omitempty"`
}

// CountLag returns the number of offsets between the stored messages and the end of the partition.
func (p *PartitionProgress) CountLag() uint64 { return p.EndOffset - min(p.NextOffset, p.EndOffset) }

// Partition is the state of a load that is a partition.
type Partition struct {
	PartitionProgress
	// GapCount counts the gaps that have not been accepted, and Gaps describes the latest of them.
	GapCount uint64   `cbor:"6,keyasint,omitempty"`
	Gaps     []string `cbor:"7,keyasint,omitempty"`
}

// PartitionUpdate changes a Partition in the commit of a range. A gap is therefore
// listed if and only if its load moves beyond it, and a stale consumer cannot list one.
type PartitionUpdate struct {
	PartitionProgress
	// Gap, unless empty, describes messages that are missing.
	Gap string `cbor:"6,keyasint,omitempty"`
	// AcceptsGaps removes the gaps that are listed.
	AcceptsGaps bool `cbor:"7,keyasint,omitempty"`
}

// Apply returns the partition after a commit at the time now. previous is nil for a new load.
func (u *PartitionUpdate) Apply(previous *Partition, now int64) *Partition {
	if previous == nil {
		previous = new(Partition)
	}
	updated := &Partition{PartitionProgress: u.PartitionProgress}
	updated.CaughtUpTime = min(now, max(u.CaughtUpTime, previous.CaughtUpTime))
	if !u.AcceptsGaps {
		updated.GapCount, updated.Gaps = previous.GapCount, previous.Gaps
	}
	if u.Gap != "" {
		updated.GapCount++
		updated.Gaps = append(updated.Gaps[max(0, len(updated.Gaps)+1-MaxListedGaps):], u.Gap)
	}
	return updated
}

// GetLoadState returns the LoadAttributes.State of the partition's load.
func (p *Partition) GetLoadState() string {
	switch {
	case p.GapCount > 0:
		return LoadGap
	case !p.IsEnded && (p.Error != "" || p.CaughtUpTime == 0):
		return LoadIncomplete
	}
	return LoadComplete
}

// isValid requires a gap to advance its load, so that a retry is a duplicate and does not list it again.
func (u *PartitionUpdate) isValid(load *LoadRange) bool {
	return max(len(u.Error), len(u.Gap)) <= MaxPartitionTextBytes && (u.Gap == "" || load.EndOffset > load.StartOffset) &&
		load.Pipeline == 0 && !load.IsRejects && (load.Attributes == nil || load.Attributes.Replaces == "")
}
