package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// raftLog is the Raft state of a member, in memory. While the member replicates,
// it is ahead of the log file by the writes in progress.
type raftLog struct {
	// isVersion1 is set if the log was read from a file of release 0.1.0.
	isVersion1 bool

	identity identity
	// slot selects the checkpoint that belongs to this log.
	slot       slot
	term, vote uint64
	// start is the last compacted entry: entries[i] has index start.Index+1+i.
	start position
	// entries is never modified in place, so a copy of the raftLog is a snapshot.
	entries []*raftpb.Entry
}

func (l *raftLog) getLast() position {
	last, _ := l.findPosition(l.start.Index + uint64(len(l.entries)))
	return last
}

// findPosition returns the position at index, if start.Index <= index <= getLast().Index.
func (l *raftLog) findPosition(index uint64) (position, bool) {
	switch {
	case index == l.start.Index:
		return l.start, true
	case index < l.start.Index || index > l.start.Index+uint64(len(l.entries)):
		return position{}, false
	}
	return position{Term: l.entries[index-l.start.Index-1].GetTerm(), Index: index}, true
}

func (l *raftLog) hasPosition(expected position) bool {
	found, ok := l.findPosition(expected.Index)
	return ok && found == expected
}

// listEntriesAfter requires start.Index <= index <= getLast().Index.
func (l *raftLog) listEntriesAfter(index uint64) []*raftpb.Entry {
	return slices.Clip(l.entries[index-l.start.Index:])
}

// appendEntries appends consecutive entries, in place of any at or after the first one's index.
func (l *raftLog) appendEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if keptCount := entries[0].GetIndex() - l.start.Index - 1; keptCount < uint64(len(l.entries)) {
		l.entries = slices.Clip(l.entries[:keptCount])
	}
	l.entries = append(l.entries, entries...)
}

// maybeCompact drops entries up to checkpointIndex, except the newest retainedCount
// or retainedBytes of them. It acts only if it can drop as many as it retains,
// which bounds the cost of rewriting the log file, and reports whether it did.
func (l *raftLog) maybeCompact(checkpointIndex, retainedCount uint64, retainedBytes int) bool {
	checkpointedCount := checkpointIndex - l.start.Index
	droppedCount := checkpointedCount
	for droppedCount > 0 && checkpointedCount-droppedCount < retainedCount && retainedBytes > 0 {
		droppedCount--
		retainedBytes -= len(l.entries[droppedCount].GetData())
	}
	if droppedCount == 0 || 2*droppedCount < checkpointedCount {
		return false
	}
	l.dropEntriesUpTo(l.start.Index + droppedCount)
	return true
}

// dropEntriesUpTo releases the entries at or before index, which may lie outside the log.
func (l *raftLog) dropEntriesUpTo(index uint64) {
	if start, ok := l.findPosition(min(index, l.getLast().Index)); ok {
		l.start, l.entries = start, slices.Clone(l.listEntriesAfter(start.Index))
	}
}

// limitEntries returns the longest prefix of entries within maxBytes, but at least one entry.
func limitEntries(entries []*raftpb.Entry, maxBytes uint64) []*raftpb.Entry {
	const overheadBytes = 16
	var totalBytes uint64
	for index, entry := range entries {
		totalBytes += uint64(len(entry.GetData()) + overheadBytes)
		if index > 0 && totalBytes > maxBytes {
			return entries[:index:index]
		}
	}
	return slices.Clip(entries)
}
