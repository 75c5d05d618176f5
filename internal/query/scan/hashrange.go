package scan

import (
	"iter"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// Ranges in this package are over full-width hashes, whatever the query's Hasher drops.

func getHash(digest uint64) keyhash.Hash { return keyhash.Hash(digest >> (64 - keyhash.Bits)) }

// widenRanges returns the full-width hashes that hasher truncates into ranges.
func widenRanges(ranges []keyhash.Range, hasher keyhash.Hasher) []keyhash.Range {
	if hasher.DroppedBits == 0 {
		return ranges
	}
	lowBits := keyhash.Hash(1)<<hasher.DroppedBits - 1
	var widened []keyhash.Range
	for _, hashes := range ranges {
		widened = append(widened, keyhash.Range{Start: (hashes.Start + lowBits) &^ lowBits, End: (hashes.End + lowBits) &^ lowBits})
	}
	return widened
}

// splitRanges yields consecutive groups of ranges, cutting wide ones. If keyCount
// keys are spread over the hash space, a group has about groupSize keys and ranges.
// A group is valid only during its iteration step.
func splitRanges(ranges []keyhash.Range, keyCount, groupSize int) iter.Seq[[]keyhash.Range] {
	maxWidth := keyhash.All.End/keyhash.Hash(keyCount/groupSize+1) + 1
	return func(yield func([]keyhash.Range) bool) {
		group := getBuffer[keyhash.Range](min(len(ranges), groupSize))
		defer putBuffer(group)
		width := keyhash.Hash(0)
		for _, remaining := range ranges {
			for remaining.End = min(remaining.End, keyhash.All.End); remaining.Start < remaining.End; {
				piece := keyhash.Range{Start: remaining.Start, End: min(remaining.End, remaining.Start+maxWidth-width)}
				group, width, remaining.Start = append(group, piece), width+piece.End-piece.Start, piece.End
				if width == maxWidth || len(group) == groupSize {
					if !yield(group) {
						return
					}
					group, width = group[:0], 0
				}
			}
		}
		if len(group) > 0 {
			yield(group)
		}
	}
}

// findCodeRanges returns, in a pooled buffer, the codes whose digests lie in each of
// ranges, which are not empty. digests is ascending and starts at firstCode.
func findCodeRanges(digests []uint64, firstCode uint32, ranges []keyhash.Range) []codeRange {
	// One interpolation search takes about as long as filtering searchCost digests.
	const minWalkRanges, searchCost = 32, 24
	if len(ranges) >= minWalkRanges {
		hull := keyhash.Range{Start: ranges[0].Start, End: ranges[len(ranges)-1].End}
		if float64(hull.End-hull.Start)/float64(keyhash.All.End)*float64(len(digests)) < float64(searchCost*len(ranges)) {
			found := interpolateCodeRanges(digests, 0, []keyhash.Range{hull})
			if len(found) == 0 {
				return found
			}
			defer putBuffer(found)
			return walkCodeRanges(digests[found[0].start:found[0].end], firstCode+found[0].start, ranges)
		}
	}
	return interpolateCodeRanges(digests, firstCode, ranges)
}

// walkCodeRanges is findCodeRanges for digests from the first range to the last, as a merge of both.
func walkCodeRanges(digests []uint64, firstCode uint32, ranges []keyhash.Range) (found []codeRange) {
	indexes := getBuffer[uint32](len(digests))
	defer putBuffer(indexes)
	// Each step of the merge mispredicts a branch, and each range takes a fraction of that to add to a filter.
	if 4*len(digests) > len(ranges) {
		filter := newHashFilter(ranges)
		indexes = filter.appendMatches(indexes, digests)
		putBuffer(filter.prefixes)
	} else {
		for index := range uint32(len(digests)) {
			indexes = append(indexes, index)
		}
	}
	next := 0
	for _, index := range indexes {
		hash := getHash(digests[index])
		for ranges[next].End <= hash {
			next++
		}
		if ranges[next].Start <= hash {
			found = appendCodes(found, codeRange{firstCode + index, firstCode + index + 1})
		}
	}
	return found
}

// interpolateCodeRanges is findCodeRanges by one search per range.
//
// Hashes are uniform, so interpolation finds one in a few cache misses. All
// searches advance together, one step at a time, so that their misses overlap.
func interpolateCodeRanges(digests []uint64, firstCode uint32, ranges []keyhash.Range) []codeRange {
	size := int64(len(digests))
	// Hashes are scaled down to 38 bits, so that a product with size cannot overflow.
	scale := func(difference int64) int64 { return difference >> 2 * size >> (keyhash.Bits - 2) }
	guesses := getBuffer[codeRange](len(ranges))[:len(ranges)]
	for index, hashes := range ranges {
		guesses[index].start = uint32(scale(int64(hashes.Start)))
	}
	// Each step takes the square root of the error, which starts near sqrt(size).
	for errorBits := bits.Len(uint(size)) / 2; errorBits > 1; errorBits /= 2 {
		for index, hashes := range ranges {
			guess := int64(guesses[index].start)
			guess += scale(int64(hashes.Start) - int64(getHash(digests[guess])))
			guesses[index].start = uint32(min(max(guess, 0), size-1))
		}
	}
	count := 0
	for index, hashes := range ranges {
		start := findHash(digests, int(guesses[index].start), hashes.Start)
		end := start
		if end < len(digests) {
			end += isBelow(digests[end], hashes.End)
		}
		if end < len(digests) && getHash(digests[end]) < hashes.End {
			end = findHash(digests, start+int(scale(int64(hashes.End-hashes.Start))), hashes.End)
		}
		guesses[count].start, guesses[count].end = firstCode+uint32(start), firstCode+uint32(end)
		count += min(end-start, 1)
	}
	return guesses[:count]
}

// isBelow returns 1 if the hash of digest is below target, and otherwise 0, without a branch.
func isBelow(digest uint64, target keyhash.Hash) int { return int((getHash(digest) - target) >> 63) }

// findHash returns the number of digests whose hash is below target, which is near guess.
func findHash(digests []uint64, guess int, target keyhash.Hash) int {
	const windowSize = 8
	if first := guess - windowSize/2; first >= 0 && first+windowSize <= len(digests) {
		// Counting in a window has no branch to mispredict.
		w := (*[windowSize]uint64)(digests[first:])
		count := isBelow(w[0], target) + isBelow(w[1], target) + isBelow(w[2], target) + isBelow(w[3], target) +
			isBelow(w[4], target) + isBelow(w[5], target) + isBelow(w[6], target) + isBelow(w[7], target)
		if 0 < count && count < windowSize {
			return first + count
		}
	}
	return searchExponentially(digests, min(guess, len(digests)), target)
}

func searchExponentially(digests []uint64, guess int, target keyhash.Hash) int {
	low, high := guess, guess
	for step := 1; high < len(digests) && getHash(digests[high]) < target; step *= 2 {
		low, high = high+1, min(high+step, len(digests))
	}
	for step := 1; low > 0 && getHash(digests[low-1]) >= target; step *= 2 {
		low, high = max(low-step, 0), low-1
	}
	for low < high {
		if middle := (low + high) / 2; getHash(digests[middle]) < target {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}
