package summary

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/base/keyhash"
)

const (
	// allRecordsFactor lengthens the lists of AllRecords, which serve the largest limits.
	allRecordsFactor = 4
	// listedKeyBytes is the memory of a listedKey and of its bucket, without its key and totals.
	listedKeyBytes = 160
)

// groupKeys collects the lists of one group.
type groupKeys struct {
	bucketShift uint8
	// sketches has an element per metric. The first pass leaves the buckets to list in them.
	sketches []*sketch
	// buckets holds the keys of the buckets of all sketches, which the second pass counts exactly.
	buckets map[keyhash.Hash]*keyBucket
	// usedBuckets is zero if the group gets none.
	usedBuckets BucketSet
	// filter has the low bits of each of those buckets. It spares most keys the lookup in the map.
	filter                     bitpack.Set
	groupTotals, nullKeyTotals []int64
}

// keyBucket is the keys of one bucket. Nearly all have one, and holding that inline spares two cache misses per segment.
type keyBucket struct {
	keys     []listedKey
	firstKey [1]listedKey
}

// isLarge reports whether a group gets long lists and histograms.
func (b *builder) isLarge(group Group) bool {
	size, minSize, recordCount := b.groupSizes[group], b.options.RecordsPerKey*b.options.LongListKeys, int(b.RecordCount)
	// In an extent of medium size, a group with a large share may have fewer records per key.
	// A smaller extent would grow too much by that, and its segments are cheap to read.
	const minExtentFactor, minShareDivisor, minSizeDivisor = 25, 256, 5
	return size >= minSize || recordCount >= minExtentFactor*minSize && size >= max(minSize/minSizeDivisor, recordCount/minShareDivisor)
}

// getListLength returns the number of buckets in each list of a group, or 0.
func (b *builder) getListLength(group Group) int {
	// shortListDivisor leaves out the many small groups, whose segments are cheap to read.
	const shortListDivisor = 4
	switch maxLength := b.groupSizes[group] / b.options.RecordsPerKey; {
	case group == AllRecords:
		return min(maxLength/shortListDivisor, allRecordsFactor*b.options.LongListKeys)
	case b.isLarge(group):
		return b.options.LongListKeys
	case maxLength/shortListDivisor >= b.options.ShortListKeys:
		return b.options.ShortListKeys
	}
	return 0
}

// estimateKeyLength returns the mean length of a sample of the distinct keys.
func (b *builder) estimateKeyLength() int {
	const sampleSize = 32
	keys, totalLength := b.largest.GetColumn(b.KeyColumn), 0
	for index := 0; index < sampleSize && keys.DistinctCount > 0; index++ {
		totalLength += len(keys.GetKey(uint32(index * keys.DistinctCount / sampleSize)))
	}
	return totalLength / sampleSize
}

// listGroupsBySize returns AllRecords, and then the largest group first. That is their priority if memory or space is short.
func (b *builder) listGroupsBySize() []Group {
	order := make([]Group, len(b.groupSizes))
	for index := range order {
		order[index] = Group(index)
	}
	slices.SortStableFunc(order, func(x, y Group) int { return cmp.Compare(b.groupSizes[y], b.groupSizes[x]) })
	return order
}

// planKeyLists returns an element per group, which is nil for a group without lists.
func (b *builder) planKeyLists() []*groupKeys {
	metricCount := 1 + len(b.Measures)
	// The margin is for keys that share a bucket, and for an error of the estimate.
	keyBytes := metricCount * (listedKeyBytes + 8*len(b.newPeriodTotals()) + b.estimateKeyLength()) * 5 / 4
	order := b.listGroupsBySize()
	groups, remainingKeys := make([]*groupKeys, len(order)), int(b.tableBytes)/keyBytes
	for _, group := range order {
		length := min(b.getListLength(group), remainingKeys)
		if length == 0 {
			continue
		}
		remainingKeys -= length
		// A search has prefixes with two bits more than its record count, so each of them lies within one bucket.
		keys := &groupKeys{bucketShift: uint8(max(keyhash.Bits-2-bits.Len(uint(b.groupSizes[group])), 0))}
		for range metricCount {
			keys.sketches = append(keys.sketches, newSketch(length))
		}
		groups[group], keys.nullKeyTotals = keys, b.newPeriodTotals()
	}
	return groups
}

// keyTable collects the lists of all groups.
type keyTable struct {
	*builder
	// groups is the result of planKeyLists.
	groups []*groupKeys
	// remainingBytes is the memory for more listed keys.
	remainingBytes int64

	// byCode has an element per code of the loaded keys, NULL included. Each method leaves all of them 0.
	byCode []uint64
	// codes is the result of listCodes.
	codes   []uint32
	buffer  sketchBuffer
	matches []keyMatch
}

// newKeyTable returns nil if the summary gets no lists.
func (b *builder) newKeyTable() *keyTable {
	groups := b.planKeyLists()
	if b.KeyColumn == 0 || groups[AllRecords] == nil {
		return nil
	}
	return &keyTable{builder: b, groups: groups, remainingBytes: b.tableBytes}
}

// scanListedGroups yields the loaded rows of each group that has lists.
func (t *keyTable) scanListedGroups() iter.Seq2[groupRows, *groupKeys] {
	return func(visit func(groupRows, *groupKeys) bool) {
		t.byCode = resize(t.byCode, len(t.rows.digests)+1)
		for _, rows := range t.rows.groups {
			if keys := t.groups[rows.group]; keys != nil && !visit(rows, keys) {
				return
			}
		}
	}
}

// listCodes returns the distinct non-NULL keys of rows. The caller must clear byCode, which has the row count of each.
func (t *keyTable) listCodes(rows groupRows) []uint32 {
	nullCode := len(t.rows.digests)
	codes, counts, codeCount := resize(t.codes, nullCode+1), t.byCode, 0
	counts[nullCode] = 1
	for start, end := range t.scanChunks(rows.start, rows.end) {
		for _, code := range t.rows.keys[start:end] {
			count := counts[code]
			if codes[codeCount], counts[code] = code, count+1; count == 0 {
				codeCount++
			}
		}
	}
	t.codes, counts[nullCode] = codes, 0
	return codes[:codeCount]
}

// sketchSegment adds the loaded rows to the sketches. It leaves out negative values, so that a residual bounds every subset of the records.
func (t *keyTable) sketchSegment() {
	for rows, keys := range t.scanListedGroups() {
		codes := t.listCodes(rows)
		t.drainWeights(keys, RecordMetric, codes)
		for index := range t.Measures {
			measure := &t.rows.measures[index]
			for start, end := range t.scanChunks(rows.start, rows.end) {
				keyCodes, weights, numbers := t.rows.keys[start:end], t.byCode, measure.numbers
				for row, code := range measure.codes[start:end] {
					weights[keyCodes[row]] += uint64(max(numbers[code], 0))
				}
			}
			t.byCode[len(t.rows.digests)] = 0
			t.drainWeights(keys, Metric(index+1), codes)
		}
	}
}

// drainWeights moves the weights of codes from byCode to the sketch of metric. Only the heaviest get that far.
func (t *keyTable) drainWeights(keys *groupKeys, metric Metric, codes []uint32) {
	target, weights := keys.sketches[metric], t.byCode
	// Without a cut, keys of weight 0 are added too, so that the list can be complete.
	minWeight, threshold := uint64(0), uint64(0)
	if len(codes) > target.capacity {
		largest := cutoff.New(target.capacity)
		for start, end := range t.scanChunks(0, len(codes)) {
			for _, code := range codes[start:end] {
				largest.AddWeight(weights[code])
			}
		}
		threshold = largest.GetResidual()
		minWeight = threshold + 1
		target.raiseResidual(threshold)
	}
	for start, end := range t.scanChunks(0, len(codes)) {
		for _, code := range codes[start:end] {
			if weights[code] >= minWeight {
				t.buffer.addWeight(t.rows.digests[code].GetHash()>>keys.bucketShift, weights[code]-threshold)
			}
			weights[code] = 0
		}
	}
	target.drainBuffer(&t.buffer)
}

// chooseBuckets ends the first pass.
func (t *keyTable) chooseBuckets(totals *totalsTable) {
	const filterBitsPerBucket = 32
	for group, keys := range t.groups {
		if t.yield(); keys == nil {
			continue
		}
		keys.groupTotals, keys.buckets = totals.sumPeriods(Group(group)), map[keyhash.Hash]*keyBucket{}
		for _, each := range keys.sketches {
			each.keepHeaviest(each.resultLength)
			each.entries = slices.Clone(each.entries) // The second pass needs the memory of its capacity.
			for _, entry := range each.entries {
				bucket := &keyBucket{}
				bucket.keys, keys.buckets[entry.bucket] = bucket.firstKey[:0], bucket
			}
		}
		keys.filter = make(bitpack.Set, 1<<bits.Len(uint(len(keys.buckets)*filterBitsPerBucket/64)))
		for bucket := range keys.buckets {
			keys.filter.Add(keys.getFilterBit(bucket))
		}
	}
	t.planBucketSets()
}

func (g *groupKeys) getFilterBit(bucket keyhash.Hash) uint32 {
	return uint32(bucket) & uint32(64*len(g.filter)-1)
}

func (t *keyTable) writeSections() {
	for metric := range Metric(1 + len(t.Measures)) {
		section := t.addGroupSection(newTag(keyListsSection, 0, int(metric)))
		for group, keys := range t.groups {
			if keys != nil {
				section.addPage(Group(group), t.encodeKeyList(keys.newDraft(metric), metric))
			}
		}
		section.pages.Flush()
	}
	t.writeBucketSets()
}

func (g *groupKeys) newDraft(metric Metric) *listDraft {
	chosen := g.sketches[metric]
	draft := &listDraft{
		residual: chosen.residual, isComplete: !chosen.isTruncated, bucketShift: g.bucketShift,
		groupTotals: g.groupTotals, nullKeyTotals: g.nullKeyTotals,
	}
	for _, entry := range chosen.entries {
		for keys, index := g.buckets[entry.bucket].keys, 0; index < len(keys); index++ {
			draft.keys = append(draft.keys, &keys[index])
		}
	}
	return draft
}
