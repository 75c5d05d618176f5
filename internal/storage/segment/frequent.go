package segment

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

const (
	// maxFrequentValues keeps a counter for each of the frequent values within the first-level cache.
	maxFrequentValues  = 8192
	rowsPerFrequentKey = 64
	// maxCompleteDictionary is the number of distinct values up to which all of them are listed as frequent, unless they are times.
	maxCompleteDictionary = 1024
)

// FrequentValues is the values of a column that have the most rows. A value
// with the hash of a listed one is listed too. It refers to a page.
type FrequentValues struct {
	// Digests is ascending. Counts[i] is the number of rows with the value of Digests[i].
	Digests []Digest
	Counts  []uint32
	// MaxOtherCount is the largest number of rows of an unlisted value. It is 0 if all values are listed.
	MaxOtherCount int
}

// GetMaxFrequentKeys returns about how many frequent values the key column of a large segment has at most.
func (s *Segment) GetMaxFrequentKeys() int { return limitFrequentKeys(s.CountRows()) }

func limitFrequentKeys(rowCount int) int { return min(rowCount/rowsPerFrequentKey, maxFrequentValues) }

// ReadFrequentValues reads one page.
func (c *Column) ReadFrequentValues() FrequentValues {
	frequent := FrequentValues{MaxOtherCount: int(c.header.maxInfrequentCount)}
	if stored := c.openSection(frequentValuesSection); !stored.isAbsent() {
		frequent.Digests, frequent.Counts = splitFrequentValues(stored.readPage(0))
	}
	return frequent
}

// ReadFrequentDirectory returns the frequent values in ascending order of code, with their counts.
func (c *Column) ReadFrequentDirectory() Directory {
	stored := c.openSection(frequentValuesSection)
	if stored.isAbsent() {
		return Directory{Residual: uint64(c.header.maxInfrequentCount)}
	}
	sorted, err := pagefile.ReadDecoded(stored.pages, stored.access, 0, func(data []byte) (*Directory, int, error) {
		digests, counts := splitFrequentValues(data)
		items := make([]radix.Item, 2*len(digests))
		for index, digest := range digests {
			items[index] = radix.Item{Key: uint64(digest.GetCode()), Index: uint32(index)}
		}
		radix.Sort(items[:len(digests)], items[len(digests):])
		sorted := &Directory{Digests: make([]Digest, len(digests)), Counts: make([]uint32, len(digests)), Residual: uint64(c.header.maxInfrequentCount)}
		for index, item := range items[:len(digests)] {
			sorted.Digests[index], sorted.Counts[index] = digests[item.Index], counts[item.Index]
		}
		return sorted, len(data), nil
	})
	RaiseReadError(err)
	return *sorted
}

func splitFrequentValues(page []byte) (digests []Digest, counts []uint32) {
	end := len(page) / (8 + 4) * 8
	return viewAs[Digest](page[:end]), viewAs[uint32](page[end:])
}

// FindRange returns the bounds of the Digests whose hashes lie in hashes.
func (f FrequentValues) FindRange(hashes keyhash.Range) (start, end int) {
	return f.findRangeFrom(0, hashes)
}

// findRangeFrom is FindRange for hashes that follow those of Digests[:first]. Hashes are uniform, so their distance predicts the index.
func (f FrequentValues) findRangeFrom(first int, hashes keyhash.Range) (start, end int) {
	digests := f.Digests
	if start = first; first < len(digests) && digests[first].GetHash() < hashes.Start {
		start = min(first+int(uint64(hashes.Start-digests[first].GetHash())*uint64(len(digests))>>keyhash.Bits), len(digests))
	}
	for start > first && digests[start-1].GetHash() >= hashes.Start {
		start--
	}
	for start < len(digests) && digests[start].GetHash() < hashes.Start {
		start++
	}
	for end = start; end < len(digests) && digests[end].GetHash() < hashes.End; {
		end++
	}
	return start, end
}

// chooseMinFrequentCount returns the smallest count above 1 that at most limit of counts reach.
func chooseMinFrequentCount(counts []uint32, rowCount, limit int) uint32 {
	// At most limit values can have more than rowCount/limit rows.
	histogram, size := make([]uint32, rowCount/limit+2), 0
	for _, count := range counts {
		histogram[min(int(count), len(histogram)-1)]++
	}
	minCount := len(histogram)
	for ; minCount > 2 && size+int(histogram[minCount-1]) <= limit; minCount-- {
		size += int(histogram[minCount-1])
	}
	return uint32(minCount)
}

// writeFrequentValues also sets the header's counts. A column that is rarely a key lists fewer values.
func (b *builder) writeFrequentValues(column *draftColumn) {
	counts, minCount := column.counts[:column.distinctCount], uint32(1)
	if limit := b.rowCount / 1024; len(counts) > maxCompleteDictionary || column.valueType == value.Timestamp {
		if column.isIdentifier {
			limit = b.rowCount / rowsPerFrequentKey
		}
		minCount = chooseMinFrequentCount(counts, b.rowCount, min(max(limit, maxCompleteDictionary/4), maxFrequentValues))
	}
	var items []radix.Item
	maxCount := uint32(0)
	for code, count := range counts {
		if maxCount = max(maxCount, count); count >= minCount {
			items = append(items, radix.Item{Key: uint64(column.getHash(code)), Index: uint32(code)})
		}
	}
	if column.maxCount = maxCount; len(items) == 0 {
		column.maxInfrequentCount = maxCount
		writeLevels(b, column, 0, counts, uint64(maxCount))
		return
	}
	radix.Sort(items, make([]radix.Item, len(items)))
	digests, hashes := make([]Digest, len(items)), make([]keyhash.Range, 0, len(items))
	for index, item := range items {
		digests[index] = NewDigest(keyhash.Hash(item.Key), item.Index)
		if index == 0 || item.Key != items[index-1].Key {
			hashes = append(hashes, keyhash.Range{Start: keyhash.Hash(item.Key), End: keyhash.Hash(item.Key) + 1})
		}
	}
	listed, maxInfrequentCount := keyhash.NewRangeSet(hashes), uint32(0)
	for code, count := range counts {
		if count >= minCount {
			continue
		} else if hash := column.getHash(code); listed.MayContain(hash) && listed.Contains(hash) {
			index, _ := slices.BinarySearch(digests, NewDigest(hash, uint32(code)))
			digests = slices.Insert(digests, index, NewDigest(hash, uint32(code)))
		} else {
			maxInfrequentCount = max(maxInfrequentCount, count)
		}
	}
	column.maxInfrequentCount = maxInfrequentCount
	writeLevels(b, column, 0, counts, uint64(maxInfrequentCount))
	b.writeFrequentDigests(column, digests)
}

func (b *builder) writeFrequentDigests(column *draftColumn, digests []Digest) {
	listedCounts := make([]uint32, len(digests))
	for index, digest := range digests {
		listedCounts[index], column.frequentCodes = column.counts[digest.GetCode()], append(column.frequentCodes, digest.GetCode())
	}
	b.output.WriteSection(newTag(column.id, frequentValuesSection), slices.Concat(viewBytes(digests), viewBytes(listedCounts)))
}
