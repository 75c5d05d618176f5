package textpack

import (
	"bytes"
	"math/bits"
)

const (
	// laneCount buckets are walked together.
	laneCount = 16
	// MaxMatchedTexts is the largest number of texts in one call of SuffixMatcher.AppendMatches.
	MaxMatchedTexts = laneCount * BucketSize
)

// An element of entryWalk.symbols has the length of a code's operand, and what the code tells as the last of a text.
const (
	operandLengthMask = 0x0f
	mayHaveSuffix     = 0x10
	hasSuffix         = 0x20 | mayHaveSuffix
)

// SuffixMatcher finds the texts that end with a literal, on their compressed form. It only skips over most symbols, and the last one
// usually decides. One goroutine uses it at a time.
type SuffixMatcher struct {
	suffix []byte
	// walk.symbols describes table.
	table *Table
	walk  entryWalk
	text  []byte
}

// entryWalk locates the entries of laneCount buckets. Its arrays are indexed by the position in the bucket, and then by the bucket.
type entryWalk struct {
	// Code 0 stands for an entry without symbols.
	symbols [256]uint8
	// offsets has the next entry of each bucket.
	offsets [laneCount]uint32
	// The stored codes of an entry are Data[codesStarts:codesEnds], and their operands end at ends.
	codesStarts, codesEnds, ends, firstCodes [BucketSize][laneCount]uint32
	// These have a bit for each bucket whose last symbol has mayHaveSuffix, and for each whose last symbol has hasSuffix.
	candidates, matches [BucketSize]uint16
}

// NewSuffixMatcher returns the matcher of a suffix that is not empty.
func NewSuffixMatcher(suffix string) *SuffixMatcher { return &SuffixMatcher{suffix: []byte(suffix)} }

func (m *SuffixMatcher) loadTable(table *Table) {
	m.table = table
	for code, length := range table.operandLengths {
		m.walk.symbols[code] = length | m.judgeSymbol(uint8(code))
	}
	m.walk.symbols[0], m.walk.symbols[escapeCode] = mayHaveSuffix, mayHaveSuffix|1
}

func (m *SuffixMatcher) judgeSymbol(code uint8) uint8 {
	literalLength, length := int(m.table.literalLengths[code]), int(m.table.textLengths[code])
	for distance := 1; distance <= min(length, len(m.suffix)); distance++ {
		expected, position := m.suffix[len(m.suffix)-distance], length-distance
		isDigit := '0' <= expected && expected <= '9' || 'a' <= expected && expected <= 'f'
		if position >= literalLength && !isDigit || position < literalLength && expected != byte(m.table.literals[code]>>(8*position)) {
			return 0
		}
	}
	if length == literalLength && length >= len(m.suffix) {
		return hasSuffix
	}
	return mayHaveSuffix
}

// AppendMatches appends the indexes in page of those of count texts, from the first of a bucket on, that have the suffix. They are in no particular order.
func (m *SuffixMatcher) AppendMatches(indexes []int, page Page, bucket, count int) []int {
	if page.Table == nil {
		var offset int
		for index := bucket * BucketSize; index < bucket*BucketSize+count; index++ {
			if index == bucket*BucketSize {
				m.text, offset = page.AppendText(m.text[:0], index)
			} else {
				m.text, offset = page.Advance(m.text, offset, 1)
			}
			if bytes.HasSuffix(m.text, m.suffix) {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	if page.Table != m.table {
		m.loadTable(page.Table)
	}
	walk := &m.walk
	for lane := range (count + BucketSize - 1) / BucketSize {
		walk.offsets[lane] = uint32(page.findBucket(bucket + lane))
	}
	if !walk.maybeRunVectorized(page, count) {
		walk.run(page, count)
	}
	for position, candidates := range walk.candidates {
		for ; candidates != 0; candidates &= candidates - 1 {
			lane := bits.TrailingZeros16(candidates)
			if index := (bucket+lane)*BucketSize + position; walk.matches[position]>>lane&1 != 0 || m.testCandidate(page, index, lane) {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

// run defines the behavior of the vectorized kernel, for count texts from offsets on.
func (w *entryWalk) run(page Page, count int) {
	clear(w.candidates[:])
	clear(w.matches[:])
	for index := range count {
		lane, position := index/BucketSize, index%BucketSize
		_, codeCount, firstCode, start := page.parseHeader(int(w.offsets[lane]))
		last := w.symbols[firstCode]
		end := start + codeCount + int(last&operandLengthMask)
		for _, code := range page.Data[start : start+codeCount] {
			last = w.symbols[code]
			end += int(last & operandLengthMask)
		}
		w.codesStarts[position][lane], w.codesEnds[position][lane] = uint32(start), uint32(start+codeCount)
		w.ends[position][lane], w.firstCodes[position][lane], w.offsets[lane] = uint32(end), uint32(firstCode), uint32(end)
		w.candidates[position] |= uint16(last/mayHaveSuffix&1) << lane
		w.matches[position] |= uint16(last/(hasSuffix&^mayHaveSuffix)) << lane
	}
}

// testCandidate decodes only the last symbols, unless the suffix reaches into the prefix that the text shares with its predecessor.
func (m *SuffixMatcher) testCandidate(page Page, index, lane int) bool {
	walk, position := &m.walk, index%BucketSize
	codes := page.Data[walk.codesStarts[position][lane]:walk.codesEnds[position][lane]]
	first, operandOffset, length := len(codes), int(walk.ends[position][lane]), 0
	for ; first > 0 && length < len(m.suffix); first-- {
		code := codes[first-1]
		operandOffset, length = operandOffset-int(walk.symbols[code]&operandLengthMask), length+max(int(page.Table.textLengths[code]), 1)
	}
	m.text = m.text[:0]
	if firstCode := uint8(walk.firstCodes[position][lane]); length < len(m.suffix) && firstCode != 0 {
		m.text, _ = page.appendSymbol(m.text, firstCode, int(walk.codesEnds[position][lane]))
	}
	for _, code := range codes[first:] {
		m.text, operandOffset = page.appendSymbol(m.text, code, operandOffset)
	}
	if len(m.text) < len(m.suffix) {
		if !bytes.HasSuffix(m.suffix, m.text) {
			return false
		}
		m.text, _ = page.AppendText(m.text[:0], index)
	}
	return bytes.HasSuffix(m.text, m.suffix)
}
