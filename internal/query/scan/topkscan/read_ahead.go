package topkscan

import (
	"iter"

	"github.com/shardstat/shardstat/internal/storage/segment"
)

// A key that is not cached in one part is usually not cached in the others. So once a round has read from the disk, a loop over
// the parts loads the pages of all remaining ones together. A round that finds everything in the cache pays nothing for that.

// scanKeysByPart yields the start and the keys of each part in keys, which are sorted by part. The caller may overwrite the yielded keys.
func scanKeysByPart(keys []partKey) iter.Seq2[int, []partKey] {
	return func(yield func(int, []partKey) bool) {
		for start, end := 0, 0; start < len(keys); start = end {
			for end < len(keys) && keys[end].partIndex == keys[start].partIndex {
				end++
			}
			if !yield(start, keys[start:end]) {
				return
			}
		}
	}
}

// scanPrefetchedKeys is scanKeysByPart that loads texts ahead. It leaves out those that lookup, which may be nil, has compared.
func (t *Totals) scanPrefetchedKeys(keys []partKey, lookup *segment.KeyLookup) iter.Seq2[int, []partKey] {
	return func(visit func(int, []partKey) bool) {
		isPrefetched := false
		for start, partKeys := range scanKeysByPart(keys) {
			yield(t.ctx)
			if !isPrefetched && t.parts[partKeys[0].partIndex].rows.segment.HasReadFromDisk() {
				t.prefetchKeyTexts(keys[start:], lookup)
				isPrefetched = true
			}
			if !visit(start, partKeys) {
				return
			}
		}
	}
}

func (t *Totals) prefetchKeyTexts(keys []partKey, lookup *segment.KeyLookup) {
	var batch segment.PageBatch
	var codes []uint32
	for _, partKeys := range scanKeysByPart(keys) {
		yield(t.ctx)
		column := t.parts[partKeys[0].partIndex].key
		var results *segment.ColumnLookup
		if lookup != nil {
			results = lookup.OpenColumn(column)
		}
		codes = codes[:0]
		for _, key := range partKeys {
			if results == nil || !results.IsMatched(key.digest) {
				codes = append(codes, key.getCode())
			}
		}
		batch.AddKeys(column, codes)
	}
	batch.Read()
}

// prefetchFirstKeys loads the text of the first of each part's keys.
func (t *Totals) prefetchFirstKeys(byPart [][]keyTotal) {
	var batch segment.PageBatch
	for index, totals := range byPart {
		if len(totals) > 0 {
			batch.AddText(t.parts[index].key, totals[0].getCode())
		}
	}
	batch.Read()
}

// prefetchHeadHashes loads the pages that hashHead reads in parts, each for the weights above its threshold.
func (t *Totals) prefetchHeadHashes(parts []*totalsPart, thresholds []uint64) {
	var batch segment.PageBatch
	var codes []uint32
	for index, part := range parts {
		yield(t.ctx)
		codes = codes[:0]
		for position := range part.head.totals {
			if total := &part.head.totals[position]; total.digest.GetHash() == 0 && total.getWeight() > thresholds[index] {
				codes = append(codes, total.getCode())
			}
		}
		batch.AddHashes(part.key, codes)
	}
	batch.Read()
}
