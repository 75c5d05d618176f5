package summary

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/storage/segment"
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
	buckets                    map[keyhash.Hash][]*listedKey
	groupTotals, nullKeyTotals []int64
}

// isLarge reports whether a group gets long lists and histograms.
func (b *builder) isLarge(group Group) bool {
	return b.groupSizes[group] >= b.options.RecordsPerKey*b.options.LongListKeys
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

// planKeyLists returns an element per group, which is nil for a group without lists.
func (b *builder) planKeyLists() []*groupKeys {
	metricCount := 1 + len(b.Measures)
	keyBytes := metricCount * max(sketchGrowth*sketchEntryBytes, 2*(listedKeyBytes+8*len(b.newPeriodTotals())))
	// With too little memory, the largest groups come first.
	order := make([]Group, len(b.groupSizes))
	for index := range order {
		order[index] = Group(index)
	}
	slices.SortStableFunc(order, func(x, y Group) int { return cmp.Compare(b.groupSizes[y], b.groupSizes[x]) })
	groups, remainingKeys := make([]*groupKeys, len(order)), int(b.tableBytes)/keyBytes
	for _, group := range order {
		// Every cut of a sketch raises its residual, and that of all records is cut most often.
		length, sizeFactor := b.getListLength(group), 1
		if group == AllRecords {
			sizeFactor = allRecordsFactor
		}
		if length = min(length, remainingKeys/sizeFactor); length == 0 {
			continue
		}
		remainingKeys -= length * sizeFactor
		// A search has prefixes with two bits more than its record count, so each of them lies within one bucket.
		keys := &groupKeys{bucketShift: uint8(max(keyhash.Bits-2-bits.Len(uint(b.groupSizes[group])), 0))}
		for range metricCount {
			keys.sketches = append(keys.sketches, newSketch(length, length*sizeFactor))
		}
		groups[group], keys.groupTotals, keys.nullKeyTotals = keys, b.newPeriodTotals(), b.newPeriodTotals()
	}
	return groups
}

func (b *builder) writeKeyLists() error {
	groups := b.planKeyLists()
	if b.KeyColumn == 0 || groups[AllRecords] == nil {
		return nil
	}
	for _, source := range b.segments {
		if err := b.scanRuns(source, groups, (*groupKeys).sketchRun); err != nil {
			return err
		}
	}
	for _, keys := range groups {
		if keys != nil {
			keys.chooseBuckets()
		}
	}
	counter := keyCounter{Header: &b.Header, remainingBytes: b.tableBytes}
	for _, source := range b.segments {
		counter.known = map[groupCode]*listedKey{}
		if err := b.scanRuns(source, groups, counter.countRun); err != nil || counter.remainingBytes < 0 {
			return err // Keys that are too long for the memory get no lists.
		}
	}
	for metric := range Metric(1 + len(b.Measures)) {
		section := b.addGroupSection(newTag(keyListsSection, 0, int(metric)))
		for group, keys := range groups {
			if keys != nil {
				section.addPage(Group(group), b.encodeKeyList(keys.newDraft(metric), metric))
			}
			if err := cpu.Yield(b.ctx); err != nil {
				return err
			}
		}
		section.pages.Flush()
	}
	return nil
}

// keyRun is adjacent rows of a page with one key and one cluster.
type keyRun struct {
	rows       *rowReader
	start, end int
	column     *segment.Column
	code       uint32
	// hash is not set if the key is NULL.
	hash keyhash.Hash
}

func (r *keyRun) isNull() bool { return r.code == r.column.GetNullCode() }

// scanRuns calls visit for each run of source, once for each of its groups that has lists.
func (b *builder) scanRuns(source *segment.Segment, groups []*groupKeys, visit func(*groupKeys, *keyRun)) error {
	keys := &codeReader{Column: source.GetColumn(b.KeyColumn)}
	digests, reader := make([]segment.Digest, 0, keys.DistinctCount+1), keys.NewDigestReader()
	for start := 0; start < keys.DistinctCount; start += segment.PageValues {
		if err := cpu.Yield(b.ctx); err != nil {
			return err
		}
		digests = reader.AppendDigests(digests, start, min(start+segment.PageValues, keys.DistinctCount))
	}
	digests = append(digests, 0)
	return b.scanPages(source, keys, func(rows *rowReader, rowCount int) {
		for run := (&keyRun{rows: rows, column: keys.Column}); run.end < rowCount; {
			run.start, run.code = run.end, keys.codes[run.end]
			group := rows.getGroup(run.start)
			for run.end++; run.end < rowCount && keys.codes[run.end] == run.code && rows.getGroup(run.end) == group; {
				run.end++
			}
			run.hash = digests[run.code].GetHash()
			visit(groups[AllRecords], run)
			if group != AllRecords && groups[group] != nil {
				visit(groups[group], run)
			}
		}
	})
}

// sketchRun leaves out negative values, so that the residual bounds every subset of the records.
func (g *groupKeys) sketchRun(run *keyRun) {
	if run.isNull() {
		return
	}
	for metric, each := range g.sketches {
		each.addWeight(run.hash>>g.bucketShift, run.rows.sumPositiveParts(Metric(metric), run.start, run.end))
	}
}

func (g *groupKeys) chooseBuckets() {
	g.buckets = map[keyhash.Hash][]*listedKey{}
	for _, each := range g.sketches {
		each.keepHeaviest(each.resultLength)
		each.excesses = maps.Collect(maps.All(each.excesses)) // The second pass needs the memory of its capacity.
		for bucket := range each.excesses {
			g.buckets[bucket] = nil
		}
	}
}

func (g *groupKeys) newDraft(metric Metric) *listDraft {
	chosen := g.sketches[metric]
	draft := &listDraft{
		residual: chosen.residual, isComplete: !chosen.isTruncated, bucketShift: g.bucketShift,
		groupTotals: g.groupTotals, nullKeyTotals: g.nullKeyTotals,
	}
	for bucket := range chosen.excesses {
		draft.keys = append(draft.keys, g.buckets[bucket]...)
	}
	return draft
}

// keyCounter adds up the exact totals of the chosen buckets.
type keyCounter struct {
	*Header
	// known spares decoding a key of the current segment again.
	known          map[groupCode]*listedKey
	remainingBytes int64
}

type groupCode struct {
	group *groupKeys
	code  uint32
}

func (c *keyCounter) countRun(group *groupKeys, run *keyRun) {
	c.addRun(group.groupTotals, run)
	if run.isNull() {
		c.addRun(group.nullKeyTotals, run)
	} else if _, isChosen := group.buckets[run.hash>>group.bucketShift]; isChosen && c.remainingBytes >= 0 {
		c.addRun(c.findOrAddKey(group, run).totals, run)
	}
}

func (c *keyCounter) addRun(periodTotals []int64, run *keyRun) {
	for row := run.start; row < run.end; row++ {
		run.rows.addToTotals(c.getTotals(periodTotals, run.rows.getSlot(row).getPeriodIndex()), row)
	}
}

func (c *keyCounter) findOrAddKey(group *groupKeys, run *keyRun) *listedKey {
	if listed := c.known[groupCode{group, run.code}]; listed != nil {
		return listed
	}
	key, bucket := run.column.GetKey(run.code), run.hash>>group.bucketShift
	index := slices.IndexFunc(group.buckets[bucket], func(listed *listedKey) bool { return listed.key == key })
	if index < 0 {
		added := &listedKey{key: key, hash: run.hash, totals: c.newPeriodTotals()}
		index, group.buckets[bucket] = len(group.buckets[bucket]), append(group.buckets[bucket], added)
		c.remainingBytes -= int64(listedKeyBytes + len(key) + 8*len(added.totals))
	}
	c.known[groupCode{group, run.code}] = group.buckets[bucket][index]
	return group.buckets[bucket][index]
}
