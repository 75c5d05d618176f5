package segment

import (
	"iter"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/prefetch"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// The hot keys are the frequent and the heavy values of a key column of texts. A top-k reads mostly these, but they are spread
// over nearly every page of the dictionary, which is the largest part of a segment. So the segment has a copy of their texts.
const (
	// hotCodesSection has one page, of ascending codes.
	hotCodesSection sectionKind = 65
	// hotDigestsSection has one page, with the ascending digests of the hot keys that are not frequent and share no hash.
	hotDigestsSection sectionKind = 66
	// hotTextsVariant marks the sections of the copy, which is a dictionary of its own.
	hotTextsVariant = 1
	// minKeysPerHotKey leaves out the copy where it would not be much smaller than the dictionary.
	minKeysPerHotKey = 12
)

// ReadHotCodes returns the ascending codes that ScanKeys reads without the pages of the dictionary. It refers to a page.
func (c *Column) ReadHotCodes() []uint32 {
	if stored := c.openSection(hotCodesSection); !stored.isAbsent() {
		return viewAs[uint32](stored.readPage(0))
	}
	return nil
}

// ScanKeys yields the index and the value.Key of each of the ascending non-NULL
// codes, in no particular order. A key is valid only during its iteration step.
func (c *Column) ScanKeys(codes []uint32) iter.Seq2[int, []byte] { return c.scanKeys(codes, true) }

// scanDictionaryKeys is scanKeys without the leading values.
func (c *Column) scanDictionaryKeys(codes []uint32, mayRepeat bool) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		if len(codes) == 0 {
			return
		}
		var hotCodes []uint32
		if c.openSection(hotCodesSection).isWorthReading(len(codes)) {
			hotCodes = c.ReadHotCodes()
		}
		hot, cold := keyBatch{make([]int, 0, len(codes)), make([]uint32, 0, len(codes))}, keyBatch{}
		position := 0
		for index, code := range codes {
			if position = seekCode(hotCodes, position, code); position < len(hotCodes) && hotCodes[position] == code {
				hot.add(index, uint32(position))
			} else {
				cold.add(index, code)
			}
		}
		if len(hot.codes) == 0 || c.scanHotKeys(&hot, len(hotCodes), mayRepeat, yield) {
			cold.scan(c, yield)
		}
	}
}

// seekCode returns the first index from start on at which the ascending codes reach target. It doubles its steps, because seeks may be short or long.
func seekCode(codes []uint32, start int, target uint32) int {
	end := start + 1
	for end < len(codes) && codes[end-1] < target {
		end += end - start
	}
	offset, _ := slices.BinarySearch(codes[start:min(end, len(codes))], target)
	return start + offset
}

// scanHotKeys is keyBatch.scan for indexes of the hotCount hot codes.
func (c *Column) scanHotKeys(batch *keyBatch, hotCount int, mayRepeat bool, yield func(int, []byte) bool) bool {
	// Decoding one text at random takes as long as decoding this many in sequence.
	const sequenceSpeedup, prefetchDistance, typicalTextBytes = 32, 8, 80
	var texts *TextBlock
	if mayRepeat && len(batch.codes)*sequenceSpeedup >= hotCount {
		texts = c.loadHotTexts(hotCount)
	}
	if texts == nil {
		return batch.scan(c.openHotTexts(hotCount), yield)
	}
	prefetch.LoadElements(texts.Ends, batch.codes, 0)
	for position, code := range batch.codes {
		if ahead := position + prefetchDistance; ahead < len(batch.codes) {
			prefetch.LoadBytes(texts.Bytes, max(int(texts.Ends[batch.codes[ahead]])-typicalTextBytes, 0), typicalTextBytes)
		}
		if !yield(batch.indexes[position], texts.GetText(int(code))) {
			return false
		}
	}
	return true
}

// maxDecodedHotBytes limits the decoded texts of the hot keys, which the page cache holds as one entry.
const maxDecodedHotBytes = 4 << 20

// loadHotTexts returns the decoded texts of all hotCount hot keys, or nil if they exceed maxDecodedHotBytes.
func (c *Column) loadHotTexts(hotCount int) *TextBlock {
	stored := c.openSection(hotCodesSection)
	texts, err := pagefile.ReadDecoded(stored.pages, stored.access, 0, func([]byte) (_ *TextBlock, costBytes int, err error) {
		defer RecoverReadError(&err)
		hot, decoded := c.openHotTexts(hotCount), &TextBlock{Ends: make([]uint32, 0, hotCount)}
		if hot.texts.pages.pages.CountBytes() > maxDecodedHotBytes {
			return nil, 0, nil
		}
		hot.texts.pages.prefetchAllPages()
		for _, text := range hot.ScanTexts(0, hotCount) {
			if decoded.Bytes = append(decoded.Bytes, text...); len(decoded.Bytes) > maxDecodedHotBytes {
				return nil, 0, nil
			}
			decoded.Ends = append(decoded.Ends, uint32(len(decoded.Bytes)))
		}
		decoded.Bytes = slices.Clone(decoded.Bytes)
		return decoded, cap(decoded.Bytes) + len(viewBytes(decoded.Ends)), nil
	})
	RaiseReadError(err)
	return texts
}

// narrowByHotKeys returns two codes between which target lies, unless it is outside all texts. Each step of a search
// in the dictionary is a read from the disk, while rankings keep the hot keys in the cache.
func (c *Column) narrowByHotKeys(target string) (low, high int) {
	if high = c.DistinctCount - 1; c.isHotCopy || !c.openSection(hotCodesSection).isWorthReading(1) {
		return 0, high
	}
	hotCodes := c.ReadHotCodes()
	index, _ := c.openHotTexts(len(hotCodes)).findText(target)
	if index > 0 {
		low = int(hotCodes[index-1])
	}
	if index < len(hotCodes) {
		high = int(hotCodes[index])
	}
	return low, high
}

// keyBatch is codes of one dictionary, each with its index in a caller's list.
type keyBatch struct {
	indexes []int
	codes   []uint32
}

func (b *keyBatch) add(index int, code uint32) {
	b.indexes, b.codes = append(b.indexes, index), append(b.codes, code)
}

// scan returns false if yield does.
func (b *keyBatch) scan(column *Column, yield func(int, []byte) bool) bool {
	reader := column.NewTextReader()
	var key []byte
	for position, code := range column.ScanPrefetched(b.codes) {
		if column.IsText() {
			key = reader.ReadText(code)
		} else {
			key = column.AppendKey(key[:0], code)
		}
		if !yield(b.indexes[position], key) {
			return false
		}
	}
	return true
}

// openHotTexts returns a column that has only a dictionary, whose codes are indexes of the hot codes.
func (c *Column) openHotTexts(count int) *Column {
	open := func(kind sectionKind) section {
		return c.segment.openSection(newVariantTag(c.header.id, kind, hotTextsVariant))
	}
	return &Column{
		DistinctCount: count, segment: c.segment, header: c.header, isHotCopy: true,
		texts: textDictionary{open(textChunksSection), open(textTablesSection), open(textPagesSection)},
	}
}

// readHotDigests returns a list in which a hash belongs to no other value. Its Counts are nil.
func (c *Column) readHotDigests() (hot FrequentValues) {
	if stored := c.openSection(hotDigestsSection); !stored.isAbsent() {
		hot.Digests = viewAs[Digest](stored.readPage(0))
	}
	return hot
}

// writeHotKeys follows the writers that fill column.frequentCodes and column.heavyCodes.
func (b *builder) writeHotKeys(column *draftColumn) {
	scanTexts, frequent, heavy := column.scanTexts, column.frequentCodes, column.heavyCodes
	column.scanTexts, column.frequentCodes, column.heavyCodes = nil, nil, nil
	codes := slices.Concat(frequent, heavy)
	slices.Sort(codes)
	if codes = slices.Compact(codes); scanTexts == nil || len(codes) == 0 || minKeysPerHotKey*len(codes) > int(column.distinctCount) {
		return
	}
	b.output.WriteSection(newTag(column.id, hotCodesSection), viewBytes(codes))
	writer := newTextWriter(b.output, column.id, hotTextsVariant, false)
	scanTexts(codes, func(text []byte) { writer.AddText(text) })
	writer.finish()
	b.writeHotDigests(column, frequent, heavy)
}

func (b *builder) writeHotDigests(column *draftColumn, frequent, heavy []uint32) {
	isFrequent := make(bitpack.Set, bitpack.CountSetWords(int(column.distinctCount)))
	for _, code := range frequent {
		isFrequent.Add(code)
	}
	var digests []Digest
	for _, code := range heavy {
		if isFrequent.GetBit(code) == 0 {
			digests = append(digests, NewDigest(column.getHash(int(code)), code))
		}
	}
	slices.Sort(digests)
	var hashes []keyhash.Range
	for _, digest := range digests {
		hashes = append(hashes, keyhash.Range{Start: digest.GetHash(), End: digest.GetHash() + 1})
	}
	listed, valueCounts := keyhash.NewRangeSet(slices.Compact(hashes)), map[keyhash.Hash]int{}
	for _, hash := range column.hashes {
		if listed.MayContain(hash) && listed.Contains(hash) {
			valueCounts[hash]++
		}
	}
	if digests = slices.DeleteFunc(digests, func(digest Digest) bool { return valueCounts[digest.GetHash()] > 1 }); len(digests) > 0 {
		b.output.WriteSection(newTag(column.id, hotDigestsSection), viewBytes(digests))
	}
}

// scanMergedTexts is draftColumn.scanTexts for a merge. It reads each text from the first input that has it.
func scanMergedTexts(cursors []*dictionaryCursor, codes []uint32, visit func([]byte)) {
	nextCodes := make([]uint32, len(cursors))
	for _, code := range codes {
		for index, cursor := range cursors {
			next, end := &nextCodes[index], cursor.column.GetNullCode()
			for *next < end && (cursor.usedCodes != nil && cursor.usedCodes.GetBit(*next) == 0 || cursor.newCodes[*next] < code) {
				*next++
			}
			if *next < end && cursor.newCodes[*next] == code {
				visit(cursor.texts.ReadText(*next))
				break
			}
		}
	}
}

// scanBuiltTexts is draftColumn.scanTexts for a build, in which texts[i] has received the code newCodes[i].
func scanBuiltTexts(texts []hashedText, newCodes, codes []uint32, visit func([]byte)) {
	selected, indexes := make(bitpack.Set, bitpack.CountSetWords(len(newCodes))), make([]uint32, len(codes))
	for _, code := range codes {
		selected.Add(code)
	}
	for index, code := range newCodes {
		if selected.GetBit(code) != 0 {
			position, _ := slices.BinarySearch(codes, code)
			indexes[position] = uint32(index)
		}
	}
	for _, index := range indexes {
		visit(texts[index].text)
	}
}
