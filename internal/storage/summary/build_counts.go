package summary

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
)

// keyMatch is a code of the loaded keys that lies in a chosen bucket of group.
type keyMatch struct {
	group  *groupKeys
	bucket *keyBucket
	code   uint32
	// nextNumber is 1 plus the index of another match of code, or 0.
	nextNumber uint32
	// totals aliases the totals of the matching listedKey. resolveMatches sets it.
	totals []int64
}

// countSegment adds the loaded rows to the exact totals of the chosen buckets. It reports whether their keys fit the memory.
func (t *keyTable) countSegment() bool {
	matches := t.matches[:0]
	for rows, keys := range t.scanListedGroups() {
		matches = t.appendMatches(matches, rows, keys)
	}
	if t.matches = matches; !t.resolveMatches(matches) {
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
			if keys.usedBuckets.bits != nil {
				keys.usedBuckets.addBucket(bucket)
			}
			if t.byCode[code] = 0; keys.filter.GetBit(keys.getFilterBit(bucket)) == 0 {
				continue
			}
			if chosen := keys.buckets[bucket]; chosen != nil {
				matches = append(matches, keyMatch{group: keys, bucket: chosen, code: code})
			}
		}
	}
	return matches
}

// resolveMatches compares the keys themselves, since equal hashes prove nothing. It reads
// them in the order of their codes, so that it needs each page of the dictionary once.
func (t *keyTable) resolveMatches(matches []keyMatch) bool {
	for start, end := range t.scanChunks(0, len(matches)) {
		for index := start; index < end; index++ {
			match := &matches[index]
			match.nextNumber, t.byCode[match.code] = uint32(t.byCode[match.code]), uint64(index+1)
		}
	}
	codes := t.codes[:0]
	for start, end := range t.scanChunks(0, len(t.rows.digests)) {
		for code := start; code < end; code++ {
			if t.byCode[code] != 0 {
				codes = append(codes, uint32(code))
			}
		}
	}
	// A key costs a cache miss or two, and may cost a page.
	const keysPerYield = 256
	column := t.rows.source.GetColumn(t.KeyColumn)
	for chunk := range slices.Chunk(codes, keysPerYield) {
		for index, key := range column.ScanKeys(chunk) {
			for number := uint32(t.byCode[chunk[index]]); number != 0; number = matches[number-1].nextNumber {
				matches[number-1].totals = t.findOrAddKey(&matches[number-1], key)
			}
			t.byCode[chunk[index]] = 0
		}
		if t.yield(); t.remainingBytes < 0 {
			return false
		}
	}
	return true
}

// findOrAddKey returns the totals of key.
func (t *keyTable) findOrAddKey(match *keyMatch, key []byte) []int64 {
	bucket := match.bucket
	if index := slices.IndexFunc(bucket.keys, func(listed listedKey) bool { return string(listed.key) == string(key) }); index >= 0 {
		return bucket.keys[index].totals
	}
	added := listedKey{key: value.Key(key), hash: t.rows.digests[match.code].GetHash(), totals: t.newPeriodTotals()}
	bucket.keys = append(bucket.keys, added)
	t.remainingBytes -= int64(listedKeyBytes + len(key) + 8*len(added.totals))
	return added.totals
}

// countMatches adds each of rows whose key is among matches to its totals. offsets comes from a layout with one cell per period.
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
