package topk

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// SortedSource is a Source that can read the counts of its numbers in key order, as a request with a Scale needs them.
type SortedSource interface {
	// MaybeOpenSortedKeys returns lists whose counts add up to the totals. They are valid for one round, on one goroutine.
	MaybeOpenSortedKeys() (lists []SortedKeys, isOpen bool)
	// MaybeOpenDictionaries returns the keys of those lists with arbitrary counts, and so need not apply a filter.
	MaybeOpenDictionaries() (lists []SortedKeys, isOpen bool)
	// GetParallelism returns the number of cores that ForEach may use, at least 1.
	GetParallelism() int
	// ForEach calls run with each index in [0, count), on those cores.
	ForEach(count int, run func(index int))
}

// SortedKeys is distinct, ascending numbers, each with a count that may be 0.
type SortedKeys interface {
	// CountKeys returns the length of the list.
	CountKeys() int
	// CountKeysBelow returns the index of the first number that is at least key.
	CountKeysBelow(key int64) int
	// ReadBlock returns at least one entry from index on. The result is valid until the next call.
	ReadBlock(index int) (keys []int64, counts []uint32)
}

// scaledScan reads the keys of one task whose scaled hashes lie in some ranges.
type scaledScan struct {
	scaler
	lists  []SortedKeys
	ranges []keyhash.Range
	// selected is empty if there is one range. The other fields are the buffers of keepSelected.
	selected   keyhash.RangeSet
	keptKeys   []int64
	keptCounts []uint32
	hashes     []uint64
}

// reportScaled is Report for a request with a Scale. A task whose keys do not suit it declines: it reports the largest residual.
func (o *Operator) reportScaled(source Source, ranges []keyhash.Range) ([]byte, error) {
	head := header{summary: source.GetSummary()}
	sorted, isAccepted := source.(SortedSource)
	var scans []*scaledScan
	if isAccepted {
		scans, isAccepted = o.maybeOpenScans(sorted, ranges)
	}
	if !isAccepted {
		head.residual = math.MaxUint64
	}
	switch {
	case len(scans) > 0 && o.Kind == Buckets:
		return o.reportScaledBuckets(sorted, scans, head)
	case len(scans) > 0:
		return o.reportScaledKeys(sorted, scans, head)
	case o.Kind == Buckets:
		return head.encodeReport(encodeBuckets(nil)), nil
	}
	return o.encodeKeyReport(head, nil), nil
}

// maybeOpenScans divides ranges among the task's cores, in ascending order. A probe needs no scan.
func (o *Operator) maybeOpenScans(source SortedSource, ranges []keyhash.Range) (scans []*scaledScan, isAccepted bool) {
	// A probe tests the whole hash space before the search spends any time on it.
	const probedPieceCount = 64
	whole := &scaledScan{scaler: o.Scale.newScaler()}
	if whole.lists, isAccepted = source.MaybeOpenDictionaries(); !isAccepted || o.IsProbe {
		return nil, isAccepted && whole.areKeysEven(o.Range, probedPieceCount) && !whole.areKeysClustered(probedPieceCount)
	}
	if !whole.areKeysEven(o.Range, 1) {
		return nil, false
	}
	for index, count := 0, source.GetParallelism(); index < count; index++ {
		scan := &scaledScan{scaler: whole.scaler, ranges: clipRanges(ranges, o.getBoundary(index, count), o.getBoundary(index+1, count))}
		if len(scan.ranges) == 0 {
			continue
		}
		if scan.lists, isAccepted = source.MaybeOpenSortedKeys(); !isAccepted {
			return nil, false
		}
		if scans = append(scans, scan); len(scan.ranges) > 1 {
			scan.selected = keyhash.NewRangeSet(scan.ranges)
		}
	}
	return scans, true
}

// clipRanges returns a copy of the parts of the ascending ranges that lie in [start, end).
func clipRanges(ranges []keyhash.Range, start, end keyhash.Hash) []keyhash.Range {
	ranges = ranges[sort.Search(len(ranges), func(index int) bool { return ranges[index].End > start }):]
	clipped := slices.Clone(ranges[:sort.Search(len(ranges), func(index int) bool { return ranges[index].Start >= end })])
	if start == end || len(clipped) == 0 {
		return nil
	}
	clipped[0].Start, clipped[len(clipped)-1].End = max(clipped[0].Start, start), min(clipped[len(clipped)-1].End, end)
	return clipped
}

// countKeysBelow returns the index in list of the first key whose hash is at least hash.
func (s *scaledScan) countKeysBelow(list SortedKeys, hash keyhash.Hash) int {
	if key, isFound := s.findFirstKey(hash); isFound {
		return list.CountKeysBelow(key)
	}
	return list.CountKeys()
}

func (s *scaledScan) countAllKeysBelow(hash keyhash.Hash) (count int) {
	for _, list := range s.lists {
		count += s.countKeysBelow(list, hash)
	}
	return count
}

// areKeysEven reports whether none of pieceCount equal pieces of hashes has far more keys than a hash function would give it.
// The memory of a round is planned for that share.
func (s *scaledScan) areKeysEven(hashes keyhash.Range, pieceCount int) bool {
	const maxExcessFactor, slackCount = 2, 256
	width := (hashes.End - hashes.Start) / keyhash.Hash(pieceCount)
	maxCount := int(maxExcessFactor*float64(s.countAllKeysBelow(keyhash.All.End))*float64(width)/float64(keyhash.All.End)) + slackCount
	for piece, startCount := 0, s.countAllKeysBelow(hashes.Start); piece < pieceCount; piece++ {
		endCount := s.countAllKeysBelow(hashes.Start + keyhash.Hash(piece+1)*width)
		if endCount-startCount > maxCount {
			return false
		}
		startCount = endCount
	}
	return true
}

// scaledCursor is the entries of one list that are yet to be read.
type scaledCursor struct {
	*scaledScan
	list       SortedKeys
	index, end int
}

func (s *scaledScan) newCursor(list SortedKeys) *scaledCursor {
	return &scaledCursor{s, list, s.countKeysBelow(list, s.ranges[0].Start), s.countKeysBelow(list, s.ranges[len(s.ranges)-1].End)}
}

// readBlock returns the next entries in the ranges, or none. The cursor must not be at its end.
func (c *scaledCursor) readBlock() (keys []int64, counts []uint32) {
	keys, counts = c.list.ReadBlock(c.index)
	length := min(len(keys), c.end-c.index)
	if c.index += length; len(c.ranges) > 1 && c.index < c.end {
		// A search pays if the next range is further away than the block is wide.
		first, last := c.hashKey(keys[0]), c.hashKey(keys[length-1])
		next := c.ranges[sort.Search(len(c.ranges), func(index int) bool { return c.ranges[index].End > last })]
		if next.Start > last+(last-first) {
			c.index = c.countKeysBelow(c.list, next.Start)
		}
	}
	if len(c.ranges) > 1 {
		return c.keepSelected(keys[:length], counts)
	}
	return keys[:length], counts[:length]
}

// appendBuckets appends at least one prefix to run, unless none is left. The last prefix of run may receive further counts.
func (c *scaledCursor) appendBuckets(run bucketRun, bitCount uint8) bucketRun {
	for endCount := run.countBuckets() + bucketBlockSize/2; run.countBuckets() < endCount && c.index < c.end; {
		keys, counts := c.readBlock()
		run = appendScaledCounts(run, &c.scaler, bitCount, keys, counts)
	}
	return run
}

// keepSelected returns the entries in the ranges, in the scan's own memory.
func (s *scaledScan) keepSelected(keys []int64, counts []uint32) ([]int64, []uint32) {
	s.keptKeys, s.keptCounts, s.hashes = s.keptKeys[:0], s.keptCounts[:0], resize(s.hashes, len(keys))
	s.computePrefixes(s.hashes, keys, keyhash.Bits)
	for index, hash := range s.hashes {
		if s.selected.MayContain(keyhash.Hash(hash)) && s.selected.Contains(keyhash.Hash(hash)) {
			s.keptKeys, s.keptCounts = append(s.keptKeys, keys[index]), append(s.keptCounts, counts[index])
		}
	}
	return s.keptKeys, s.keptCounts
}

// appendScaledCounts adds the positive counts of keys, whose prefixes of bitCount bits continue run, to run.
func appendScaledCounts(run bucketRun, scale *scaler, bitCount uint8, keys []int64, counts []uint32) bucketRun {
	start := run.countBuckets()
	run = run.resize(start + len(keys))
	_, added := run.splitAt(start)
	scale.computePrefixes(added.prefixes, keys, bitCount)
	previous := uint64(math.MaxUint64)
	if start > 0 {
		previous = run.prefixes[start-1]
	}
	// Without a filter, nearly every block has only positive counts and distinct prefixes.
	if copyCounts(added, counts, previous) {
		return run
	}
	length := start
	for index, prefix := range added.prefixes {
		count := uint64(counts[index])
		if prefix == previous {
			run.excesses[length-1] += count
			continue
		}
		// Whether a filter has left a key any record is unpredictable, so that takes a mask.
		isPositive := isLess(0, count)
		run.prefixes[length], run.excesses[length] = prefix, count
		length, previous = length+int(isPositive), prefix|(isPositive-1)
	}
	return run.resize(length)
}

// copyCounts sets the excesses of run. It returns false as soon as one is 0, or a prefix equals the one before it.
func copyCounts(run bucketRun, counts []uint32, previous uint64) bool {
	excesses, counts := run.excesses[:len(run.prefixes)], counts[:len(run.prefixes)]
	for index, prefix := range run.prefixes {
		if prefix == previous || counts[index] == 0 {
			return false
		}
		excesses[index], previous = uint64(counts[index]), prefix
	}
	return true
}

// sumPrefixes passes the sum of the counts with each prefix of bitCount bits to visit, in ascending chunks.
func (s *scaledScan) sumPrefixes(bitCount uint8, visit func(bucketRun)) {
	inputs := make([]func(bucketRun) bucketRun, len(s.lists))
	for index, list := range s.lists {
		cursor := s.newCursor(list)
		inputs[index] = func(run bucketRun) bucketRun { return cursor.appendBuckets(run, bitCount) }
	}
	mergeCounts(inputs, visit)
}

// reportScaledBuckets is reportBuckets without a residual or a limit.
func (o *Operator) reportScaledBuckets(source SortedSource, scans []*scaledScan, head header) ([]byte, error) {
	const listBytes = 2 * bucketBlockSize * 16 // Decoded buckets, and their share of the sum.
	if err := o.Memory.Cover(int64(len(scans)*len(scans[0].lists)) * listBytes); err != nil {
		return nil, err
	}
	reports := make([][]byte, len(scans))
	source.ForEach(len(scans), func(index int) { reports[index] = scans[index].reportBuckets(o.BucketBits) })
	pieces, lists, err := openReports(reports)
	if head.taskEntryCount = pieces.taskEntryCount; err != nil {
		return nil, err
	}
	if len(lists) == 1 {
		return head.encodeReport(lists[0]), nil
	}
	encoder := newBucketEncoder()
	defer encoder.release()
	err = mergeBucketLists(lists, 0, encoder.add)
	return head.encodeReport(encoder.finish()), err
}

// reportBuckets returns a report without a summary.
func (s *scaledScan) reportBuckets(bitCount uint8) []byte {
	// Where the task's keys rarely share a bucket, their sum bounds them as closely as their maximum, and takes two passes less.
	const minBucketsPerKey = 64
	var head header
	if uint64(s.countAllKeysBelow(keyhash.All.End))*minBucketsPerKey <= 1<<bitCount {
		encoder := newBucketEncoder()
		defer encoder.release()
		s.sumPrefixes(bitCount, func(chunk bucketRun) {
			encoder.add(chunk)
			head.taskEntryCount += uint64(chunk.countBuckets())
		})
		return head.encodeReport(encoder.finish())
	}
	maxima := &Operator{Request: Request{BucketBits: bitCount}}
	return maxima.reportBuckets(func(visit func([]Entry)) {
		var buffer []Entry
		s.sumPrefixes(keyhash.Bits, func(chunk bucketRun) {
			buffer = resize(buffer, chunk.countBuckets())
			entries, excesses := buffer[:len(chunk.prefixes)], chunk.excesses[:len(chunk.prefixes)]
			for index, prefix := range chunk.prefixes {
				entries[index] = Entry{keyhash.Hash(prefix), excesses[index]}
			}
			visit(entries)
		})
	}, head)
}

// keyCount is an entry of SortedKeys.
type keyCount struct {
	key   int64
	count uint32
}

// reportScaledKeys is reportKeys without a limit.
func (o *Operator) reportScaledKeys(source SortedSource, scans []*scaledScan, head header) ([]byte, error) {
	var mu sync.Mutex
	entryCount := 0
	coverEntries := func(count int) error {
		// An entry is in a buffer that grows, and then in the report.
		const entryBytes = 2*16 + keyCopyCount*(intKeySize+totalBytes)
		mu.Lock()
		defer mu.Unlock()
		entryCount += count
		return o.Memory.Cover(int64(entryCount) * entryBytes)
	}
	byScan, errs := make([][]keyCount, len(scans)), make([]error, len(scans))
	source.ForEach(len(scans), func(index int) { byScan[index], errs[index] = scans[index].listKeys(coverEntries) })
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return o.reportScannedKeys(head, func(visit func([]byte, aggregate.Total)) {
		for _, entries := range byScan {
			for start, end := 0, 0; start < len(entries); start = end {
				total := aggregate.Total{Valid: true}
				for ; end < len(entries) && entries[end].key == entries[start].key; end++ {
					total.Sum.Low += uint64(entries[end].count)
				}
				visit([]byte(value.NewIntKey(entries[start].key)), total)
			}
		}
	})
}

// listKeys returns the selected entries with positive counts of all lists, in key order. It calls coverEntries with each growth of their buffer.
func (s *scaledScan) listKeys(coverEntries func(count int) error) (entries []keyCount, _ error) {
	coveredCount := 0
	for _, list := range s.lists {
		for cursor := s.newCursor(list); cursor.index < cursor.end; {
			keys, counts := cursor.readBlock()
			if len(entries)+len(keys) > coveredCount {
				addedCount := len(keys) + len(entries)/8
				if err := coverEntries(addedCount); err != nil {
					return nil, err
				}
				coveredCount += addedCount
			}
			for index, key := range keys {
				if counts[index] > 0 {
					entries = append(entries, keyCount{key, counts[index]})
				}
			}
		}
	}
	slices.SortFunc(entries, func(a, b keyCount) int { return cmp.Compare(a.key, b.key) })
	return entries, nil
}
