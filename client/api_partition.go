package client

import "time"

// PartitionProgress is how far the load of a Kafka partition has been consumed.
type PartitionProgress struct {
	// NextOffset is the offset of the first message that is not stored, and EndOffset the partition's high watermark.
	NextOffset uint64 `json:"next_offset"`
	EndOffset  uint64 `json:"end_offset"`
	// CaughtUpTime is the latest time at which the high watermark is known to have been at most NextOffset, or nil.
	CaughtUpTime *time.Time `json:"caught_up_time"`
	// Error says why the consumer cannot store the message at NextOffset.
	Error string `json:"error,omitempty"`
	// IsEnded means that no further message is expected, because the topic was recreated or is no longer consumed.
	IsEnded bool `json:"ended,omitempty"`
}

// Partition is the state of a load that is a Kafka partition.
type Partition struct {
	PartitionProgress
	// Lag is the number of offsets from NextOffset to EndOffset.
	Lag uint64 `json:"lag"`
	// GapCount counts the gaps that have not been accepted, and Gaps describes the latest of them.
	GapCount uint64   `json:"gap_count"`
	Gaps     []string `json:"gaps,omitempty"`
}

// PartitionUpdate changes a Partition in the commit of a LoadRange, and thereby decides the state of its load.
type PartitionUpdate struct {
	PartitionProgress
	// Gap, unless empty, describes messages that are missing. The range must then not be empty.
	Gap string `json:"gap,omitempty"`
	// AcceptsGaps removes the gaps that are listed.
	AcceptsGaps bool `json:"accept_gaps,omitempty"`
}

// PartitionTag is a tag of every load with a Partition.
const PartitionTag = "partition"

// TopicStatus summarizes the partitions of one source that have not ended.
type TopicStatus struct {
	PartitionCount uint64 `json:"partitions"`
	// StoppedCount counts the partitions with an error.
	StoppedCount uint64 `json:"stopped_partitions"`
	// Lag is the sum of the partitions, and CaughtUpTime their minimum. It is nil if one has never caught up.
	Lag          uint64     `json:"lag"`
	CaughtUpTime *time.Time `json:"caught_up_time"`
}
