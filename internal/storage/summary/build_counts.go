package summary

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/model/value"
)

// keyMatch is a code of the loaded keys that lies in a chosen bucket of group.
type keyMatch struct {
	group *groupKeys
	code  uint32
	// totals is that of the listedKey. resolveMatches sets it.
	totals []int64
}

// countSegment adds the loaded rows to the exact totals of the chosen buckets. It reports whether their keys fit the memory.
func (t *keyTable) countSegment() bool {
	var matches []keyMatch
	for rows, keys := range t.scanListedGroups() {
		matches = t.appendMatches(matches, rows, keys)
	}
	if !t.resolveMatches(matches) {
		return false
	}
	layout := t.newCellLayout(func(*Period) Level { return PeriodLevel })
	for rows, keys := range t.scanListedGroups() {
		matchCount := 0
		for matchCount < len(matches) && matches[matchCount].group == keys {
			matchCount++
		}
		nullKey := keyMatch{code: uint32(len(t.rows.digests)), totals: keys.nullKeyTotals}
		t.countMatches(rows, append(matches[:matchCount:matchCount], nullKey), layout.offsets)
		matches = matches[matchCount:]
	}
	return true
}

func (t *keyTable) appendMatches(matches []keyMatch, rows groupRows, keys *groupKeys) []keyMatch {
	codes := t.listCodes(rows)
	for start, end := range t.scanChunks(0, len(codes)) {
		for _, code := range codes[start:end] {
			bucket := t.rows.digests[code].GetHash() >> keys.bucketShift
			if t.byCode[code] = 0; keys.filter.GetBit(keys.getFilterBit(bucket)) == 0 {
				continue
			}
			if _, isChosen := keys.buckets[bucket]; isChosen {
				matches = append(matches, keyMatch{group: keys, code: code})
			}
		}
	}
	return matches
}

// resolveMatches compares the keys themselves, since equal hashes prove nothing. It reads
// them in the order of their codes, so that it needs each page of the dictionary once.
func (t *keyTable) resolveMatches(matches []keyMatch) bool {
	order, codes := make([]radix.Item, len(matches)), make([]uint32, len(matches))
	for index, match := range matches {
		order[index] = radix.Item{Key: uint64(match.code), Index: uint32(index)}
	}
	radix.Sort(order, make([]radix.Item, len(order)))
	for index, item := range order {
		codes[index] = uint32(item.Key)
	}
	// A key costs a cache miss or two, and may cost a page.
	const keysPerYield = 128
	for index, key := range t.rows.source.GetColumn(t.KeyColumn).ScanKeys(codes) {
		if index%keysPerYield == 0 {
			t.yield()
		}
		match := &matches[order[index].Index]
		if match.totals = t.findOrAddKey(match, key).totals; t.remainingBytes < 0 {
			return false
		}
	}
	return true
}

func (t *keyTable) findOrAddKey(match *keyMatch, key []byte) *listedKey {
	hash, buckets := t.rows.digests[match.code].GetHash(), match.group.buckets
	bucket := hash >> match.group.bucketShift
	listed := buckets[bucket]
	if index := slices.IndexFunc(listed, func(each *listedKey) bool { return string(each.key) == string(key) }); index >= 0 {
		return listed[index]
	}
	added := &listedKey{key: value.Key(key), hash: hash, totals: t.newPeriodTotals()}
	buckets[bucket] = append(listed, added)
	t.remainingBytes -= int64(listedKeyBytes + len(key) + 8*len(added.totals))
	return added
}

// countMatches adds each of rows whose key is among matches to its totals. offsets is that of a layout with one cell per period.
func (t *keyTable) countMatches(rows groupRows, matches []keyMatch, offsets []uint32) {
	for index, match := range matches {
		t.byCode[match.code] = uint64(index + 1)
	}
	keys := t.rows.keys
	for start, end := range t.scanChunks(rows.start, rows.end) {
		for row := start; row < end; row++ {
			matchNumber := t.byCode[keys[row]]
			if matchNumber == 0 {
				continue
			}
			runStart := row
			for row+1 < end && keys[row+1] == keys[row] {
				row++
			}
			t.addRows(matches[matchNumber-1].totals, offsets, runStart, row+1)
		}
	}
	for _, match := range matches {
		t.byCode[match.code] = 0
	}
}
