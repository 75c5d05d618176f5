package loader

import (
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/model/schema"
)

// A follower's files come and go, and it runs for too long to keep each countedChunk. Its totals
// instead omit the lines that it has already counted, which it stores again only after a rollback.

// indexRange is the half-open range [start, end).
type indexRange struct{ start, end uint64 }

// rangeSet has ranges that neither overlap nor touch.
type rangeSet []indexRange

func (s rangeSet) containsIndex(index uint64) bool {
	return slices.ContainsFunc(s, func(member indexRange) bool { return member.start <= index && index < member.end })
}

// addRange returns the number of indexes of added that s lacked.
func (s *rangeSet) addRange(added indexRange) (newCount uint64) {
	var oldCount uint64
	*s = slices.DeleteFunc(*s, func(member indexRange) bool {
		if member.end < added.start || added.end < member.start {
			return false
		}
		added, oldCount = indexRange{min(added.start, member.start), max(added.end, member.end)}, oldCount+member.end-member.start
		return true
	})
	*s = append(*s, added)
	return added.end - added.start - oldCount
}

// countedLoad includes firstRowTag, because a rollback frees the IDs of the files with one fingerprint.
type countedLoad struct {
	tableID             schema.TableID
	loadID, firstRowTag string
}

// countedRanges are the parts of a load that this process has stored.
type countedRanges struct {
	mu                         sync.Mutex
	recordIndexes, byteOffsets rangeSet
}

// countNewLines records next, which ends at f.loadRecordCount, and returns its counts without the lines of earlier calls.
func (f *fileLoad) countNewLines(next *chunk) (rowCount, rejectCount uint64) {
	entry, _ := f.countedRangesByLoad.LoadOrStore(countedLoad{f.table.ID, f.stored.ID, findFirstRowTag(f.stored)}, &countedRanges{})
	counted := entry.(*countedRanges)
	counted.mu.Lock()
	defer counted.mu.Unlock()
	for _, reject := range next.rejects {
		if !counted.byteOffsets.containsIndex(next.startOffset + uint64(reject.Offset)) {
			rejectCount++
		}
	}
	counted.byteOffsets.addRange(indexRange{next.startOffset, next.endOffset})
	return counted.recordIndexes.addRange(indexRange{f.loadRecordCount - uint64(next.rowCount), f.loadRecordCount}), rejectCount
}
