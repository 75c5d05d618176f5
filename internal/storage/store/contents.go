package store

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/wal"
)

// contents says where each batch of a copy is. Queries read parts. A batch without
// a part is indexed from its log record, and one that has
// neither is missing. Only parts that are not durable have batches in common with records.
type contents struct {
	// parts are ascending and disjoint. The slice is replaced, never modified, and owns one reference to each.
	parts []*part
	// records holds the logged batches that no durable part has, in ascending order.
	records []logRecord
	// sharedFiles holds the dictionaries and the other parts of the day file. The slice is replaced, never
	// modified, and owns one reference to each. It includes the dictionary of every slim part.
	sharedFiles []*sharedFile
	// No batch from end on has been stored. committedEnd <= end is a lower bound on the catalog's batch count.
	end, committedEnd snapshot.Sequence
}

func (c *contents) release() {
	releaseParts(c.parts)
	releaseSharedFiles(c.sharedFiles)
}

func getPartsEnd(parts []*part) snapshot.Sequence {
	if len(parts) == 0 {
		return 0
	}
	return parts[len(parts)-1].End
}

// logRecord locates one batch. The bytes stay in the file, so that a backlog costs no heap.
type logRecord struct {
	wal.Record
	logStart snapshot.Sequence
	payloadSummary
	appendTime time.Time
}

func (r *logRecord) getSequence() snapshot.Sequence { return snapshot.Sequence(r.Sequence) }

func countBatches(span snapshot.Span) int { return int(span.End - span.Start) }

func overlaps(a, b snapshot.Span) bool { return max(a.Start, b.Start) < min(a.End, b.End) }

// subtractSpan returns what remains of the ascending, disjoint spans without removed. It may modify spans.
func subtractSpan(spans []snapshot.Span, removed snapshot.Span) []snapshot.Span {
	first := sort.Search(len(spans), func(index int) bool { return spans[index].End > removed.Start })
	end := sort.Search(len(spans), func(index int) bool { return spans[index].Start >= removed.End })
	if first >= end || removed.Start >= removed.End {
		return spans
	}
	edges := []snapshot.Span{{Start: spans[first].Start, End: removed.Start}, {Start: removed.End, End: spans[end-1].End}}
	return slices.Replace(spans, first, end, slices.DeleteFunc(edges, func(edge snapshot.Span) bool { return edge.Start >= edge.End })...)
}

// listGaps returns the pieces of span that none of the ascending, disjoint parts has.
func listGaps(parts []*part, span snapshot.Span) (gaps []snapshot.Span) {
	for _, p := range findParts(parts, span) {
		if span.Start < p.Start {
			gaps = append(gaps, snapshot.Span{Start: span.Start, End: p.Start})
		}
		span.Start = p.End
	}
	if span.Start < span.End {
		gaps = append(gaps, span)
	}
	return gaps
}

func findPartIndexes(parts []*part, span snapshot.Span) (first, end int) {
	first = sort.Search(len(parts), func(index int) bool { return parts[index].End > span.Start })
	return first, max(first, sort.Search(len(parts), func(index int) bool { return parts[index].Start >= span.End }))
}

// findParts returns the parts that overlap span.
func findParts(parts []*part, span snapshot.Span) []*part {
	first, end := findPartIndexes(parts, span)
	return parts[first:end]
}

func (c *contents) findRecordIndex(sequence snapshot.Sequence) int {
	index, _ := slices.BinarySearchFunc(c.records, sequence, func(record logRecord, target snapshot.Sequence) int {
		return cmp.Compare(record.getSequence(), target)
	})
	return index
}

func (c *contents) findRecords(span snapshot.Span) []logRecord {
	return c.records[c.findRecordIndex(span.Start):c.findRecordIndex(span.End)]
}

func (c *contents) deleteRecords(span snapshot.Span) {
	c.records = slices.Delete(c.records, c.findRecordIndex(span.Start), c.findRecordIndex(span.End))
}

// countMissing returns the number of batches in span that the copy cannot provide.
func (c *contents) countMissing(span snapshot.Span) (missingCount int) {
	for _, gap := range listGaps(c.parts, span) {
		missingCount += countBatches(gap) - len(c.findRecords(gap))
	}
	return missingCount
}

// measureBacklog returns the decoded size of the logged batches that have no part.
func (c *contents) measureBacklog() (byteCount int64) {
	for _, gap := range listGaps(c.parts, snapshot.Span{End: c.end}) {
		byteCount += sumDecodedBytes(c.findRecords(gap))
	}
	return byteCount
}

func sumDecodedBytes(records []logRecord) (byteCount int64) {
	for index := range records {
		byteCount += int64(records[index].size.MemoryBytes)
	}
	return byteCount
}

// putPart takes over a reference to added, and returns the parts that it replaces. None of those may reach beyond it.
func (c *contents) putPart(added *part) (replaced []*part) {
	first, end := findPartIndexes(c.parts, added.Span)
	replaced, c.parts = c.parts[first:end], slices.Concat(c.parts[:first], []*part{added}, c.parts[end:])
	if added.isDurable() {
		c.deleteRecords(added.Span)
	}
	return replaced
}
