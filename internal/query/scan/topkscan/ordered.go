package topkscan

import (
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// orderedCounts is the counts of a task in hash order, where its segments store that order for nearly all of its keys.
type orderedCounts struct {
	columns []*segment.Column
	// others has the keys of all other parts, such as the small segments of recent batches, in ascending order.
	others []topk.Entry
}

// maybeLoadOrderedCounts returns nil if too many keys would have to be hashed.
func (t *Totals) maybeLoadOrderedCounts() *orderedCounts {
	if t.ordered != nil {
		return t.ordered
	}
	const maxOrderedParts, maxOtherKeys, otherKeyBytes = 4, 1 << 18, 16
	ordered, otherKeyCount := &orderedCounts{}, 0
	var otherParts []*totalsPart
	for _, part := range t.parts {
		if part.hasStoredCounts() && part.key.HasHashOrder() {
			ordered.columns = append(ordered.columns, part.key)
		} else {
			otherParts, otherKeyCount = append(otherParts, part), otherKeyCount+min(part.key.DistinctCount, part.rows.maxCount)
		}
	}
	if len(ordered.columns) == 0 || len(ordered.columns) > maxOrderedParts || otherKeyCount > maxOtherKeys ||
		!t.cacheMemory.MaybeGrow(int64(otherKeyCount)*otherKeyBytes) {
		return nil
	}
	scratch := t.reserveLeaders(otherKeyCount)
	defer scratch.Release()
	table := newExcessTable(0, otherKeyCount)
	for _, part := range otherParts {
		part.scanHashedKeys(t.ctx, part.getAllCodes(), func(totals []keyTotal) {
			for index := range totals {
				table.addExcess(totals[index].digest.GetHash(), totals[index].getWeight())
			}
		})
		part.settleRows()
	}
	ordered.others, t.ordered = table.appendBounds(nil, 0), ordered
	return ordered
}

// scanOrderedBounds is ScanBounds over t.ordered, a partition at a time.
func (t *Totals) scanOrderedBounds(ranges []keyhash.Range, residual uint64, visit func([]topk.Entry)) {
	const size = 1 << segment.HashPartitionShift
	var sum, added, spare []topk.Entry
	defer func() { bufferpool.Put(sum); bufferpool.Put(added); bufferpool.Put(spare) }()
	for next := keyhash.Hash(0); len(ranges) > 0; {
		yield(t.ctx)
		start := max(next, ranges[0].Start) &^ (size - 1)
		next, sum = start+size, sum[:0]
		others := t.ordered.others
		first := sort.Search(len(others), func(index int) bool { return others[index].Hash >= max(start, ranges[0].Start) })
		for index, remaining := first, ranges; index < len(others) && others[index].Hash < next && len(remaining) > 0; {
			if hash := others[index].Hash; hash >= remaining[0].End {
				remaining = remaining[1:]
			} else if index++; hash >= remaining[0].Start {
				sum = append(bufferpool.Grow(sum, 1), others[index-1])
			}
		}
		for _, column := range t.ordered.columns {
			stored := column.ReadHashPartition(int(start / size))
			added = appendPartition(bufferpool.Grow(added[:0], len(stored.LowHashes)), stored, start, ranges)
			if len(sum) == 0 {
				sum, added = added, sum
			} else {
				sum, spare = mergeEntries(bufferpool.Grow(spare[:0], len(sum)+len(added)), sum, added), sum
			}
		}
		if residual > 0 {
			sum = slices.DeleteFunc(sum, func(entry topk.Entry) bool { return entry.Weight <= residual })
		}
		visit(sum)
		ranges = ranges[sort.Search(len(ranges), func(index int) bool { return min(ranges[index].End, keyhash.All.End) > next }):]
	}
}

// appendPartition appends the values in ranges of the partition whose first hash is start. Equal hashes
// share an entry. entries is empty, and has capacity for the whole partition. The first range ends after start.
func appendPartition(entries []topk.Entry, stored segment.HashPartition, start keyhash.Hash, ranges []keyhash.Range) []topk.Entry {
	lowHashes, counts := stored.LowHashes, stored.Counts[:len(stored.LowHashes)]
	entries = entries[:len(lowHashes)]
	count := 0
	if ranges[0].Start <= start && ranges[0].End >= start+1<<segment.HashPartitionShift {
		for index, lowHash := range lowHashes {
			entries[index] = topk.Entry{Hash: start | keyhash.Hash(lowHash), Weight: uint64(counts[index])}
		}
		count = len(lowHashes)
	} else {
		// Each step passes a value or a range. Which one is unpredictable, so the loop takes no branch on it.
		for index, rangeIndex := 0, 0; index < len(lowHashes) && rangeIndex < len(ranges); {
			hash, hashes := start|keyhash.Hash(lowHashes[index]), &ranges[rangeIndex]
			entries[count] = topk.Entry{Hash: hash, Weight: uint64(counts[index])}
			isBefore, isBeforeEnd := int(uint64(hash-hashes.Start)>>63), int(uint64(hash-hashes.End)>>63)
			count, index, rangeIndex = count+isBeforeEnd-isBefore, index+isBeforeEnd, rangeIndex+1-isBeforeEnd
		}
	}
	return addEqualEntries(entries[:count])
}

// addEqualEntries joins the ascending entries that have equal hashes, of which there are usually none.
func addEqualEntries(entries []topk.Entry) []topk.Entry {
	for index := 1; index < len(entries); index++ {
		if entries[index].Hash == entries[index-1].Hash {
			entries[index].Weight += entries[index-1].Weight
			entries = slices.Delete(entries, index-1, index)
			index--
		}
	}
	return entries
}

// mergeEntries appends the union of two ascending lists of counts to output, and adds those of equal hashes.
func mergeEntries(output, first, second []topk.Entry) []topk.Entry {
	for len(first) > 0 && len(second) > 0 {
		switch {
		case first[0].Hash < second[0].Hash:
			output, first = append(output, first[0]), first[1:]
		case first[0].Hash > second[0].Hash:
			output, second = append(output, second[0]), second[1:]
		default:
			output = append(output, topk.Entry{Hash: first[0].Hash, Weight: first[0].Weight + second[0].Weight})
			first, second = first[1:], second[1:]
		}
	}
	return append(append(output, first...), second...)
}
