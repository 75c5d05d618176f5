package daytopk

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
)

// keyList is the totals of some keys of one day, in ascending order of hash. A ranking of flat keys keeps millions
// between its rounds, and a merge reads only two of the columns. The columns are from bufferpool.
type keyList struct {
	hashes []keyhash.Hash
	codes  []uint32
	sums   []int64
	// counts is nil in a ranking by count, where both equal the sum.
	counts []keyCounts
}

type keyCounts struct{ recordCount, valueCount int64 }

// getListedKeyBytes returns the memory of one key of a keyList, with the unused part of its buffers.
func getListedKeyBytes(isWeighted bool) int64 {
	if isWeighted {
		return 44
	}
	return 24
}

func newKeyList(totals []keyTotal, isWeighted bool) (list keyList) {
	count := len(totals)
	if count == 0 {
		return list
	}
	order := bufferpool.Get[radix.Item](2 * count)[:2*count]
	defer bufferpool.Put(order)
	for index := range totals {
		order[index] = radix.Item{Key: uint64(totals[index].hash), Index: uint32(index)}
	}
	radix.Sort(order[:count], order[count:])
	list.hashes, list.codes, list.sums = bufferpool.Get[keyhash.Hash](count)[:count], bufferpool.Get[uint32](count)[:count], bufferpool.Get[int64](count)[:count]
	if isWeighted {
		list.counts = bufferpool.Get[keyCounts](count)[:count]
	}
	for index, item := range order[:count] {
		total := &totals[item.Index]
		if list.hashes[index], list.codes[index], list.sums[index] = total.hash, total.code, total.sum; isWeighted {
			list.counts[index] = keyCounts{total.recordCount, total.valueCount}
		}
	}
	return list
}

func (l *keyList) release() {
	bufferpool.Put(l.hashes)
	bufferpool.Put(l.codes)
	bufferpool.Put(l.sums)
	bufferpool.Put(l.counts)
	*l = keyList{}
}

func (l *keyList) getTotal(index int) keyTotal {
	sum := l.sums[index]
	total := keyTotal{cellTotal: cellTotal{sum, sum, sum}, hash: l.hashes[index], code: l.codes[index]}
	if l.counts != nil {
		total.recordCount, total.valueCount = l.counts[index].recordCount, l.counts[index].valueCount
	}
	return total
}

// appendSelected appends the totals whose hashes lie in the ascending ranges.
func (l *keyList) appendSelected(totals []keyTotal, ranges []keyhash.Range) []keyTotal {
	index := 0
	for _, hashes := range ranges {
		for index = seekHash(l.hashes, index, hashes.Start); index < len(l.hashes) && l.hashes[index] < hashes.End; index++ {
			totals = append(totals, l.getTotal(index))
		}
		if index == len(l.hashes) {
			break
		}
	}
	return totals
}

// seekHash returns the first index from start on whose hash is at least target. It takes logarithmic time in the distance.
func seekHash(hashes []keyhash.Hash, start int, target keyhash.Hash) int {
	end := start
	for step := 1; end < len(hashes) && hashes[end] < target; step *= 2 {
		start, end = end+1, end+step
	}
	offset, _ := slices.BinarySearch(hashes[start:min(end, len(hashes))], target)
	return start + offset
}
