package textpack

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/substring"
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

// SuffixMatcher finds the texts that end with one of some literals, on their compressed form. It only skips over most symbols, and the last one
// usually decides. One goroutine uses it at a time.
type SuffixMatcher struct {
	suffixes    [][]byte
	maxLength   int
	ignoresCase bool
	// walk.symbols describes table.
	table *Table
	walk  entryWalk
	// lowercase is the scratch space of foldCase.
	text, lowercase []byte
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

// NewSuffixMatcher returns the matcher of suffixes that are not empty. If ignoresCase, it compares them with the texts in lowercase.
func NewSuffixMatcher(suffixes []string, ignoresCase bool) *SuffixMatcher {
	m := &SuffixMatcher{ignoresCase: ignoresCase}
	for _, suffix := range suffixes {
		m.suffixes, m.maxLength = append(m.suffixes, []byte(suffix)), max(m.maxLength, len(suffix))
	}
	return m
}

// foldCase returns what the suffixes are compared with in place of text. It is valid until the next call.
func (m *SuffixMatcher) foldCase(text []byte) []byte {
	if !m.ignoresCase {
		return text
	}
	m.lowercase = substring.AppendLowercase(m.lowercase[:0], text)
	return m.lowercase
}

func (m *SuffixMatcher) matchText(text []byte) bool {
	text = m.foldCase(text[max(len(text)-m.maxLength, 0):])
	return slices.ContainsFunc(m.suffixes, func(suffix []byte) bool { return bytes.HasSuffix(text, suffix) })
}

func (m *SuffixMatcher) loadTable(table *Table) {
	m.table = table
	for code, length := range table.operandLengths {
		m.text, m.walk.symbols[code] = binary.LittleEndian.AppendUint64(m.text[:0], table.literals[code]), length
		literal := m.foldCase(m.text[:table.literalLengths[code]])
		for _, suffix := range m.suffixes {
			m.walk.symbols[code] |= judgeSymbol(literal, int(table.textLengths[code]), suffix)
		}
	}
	m.walk.symbols[0], m.walk.symbols[escapeCode] = mayHaveSuffix, mayHaveSuffix|1
}

// judgeSymbol returns the flags of a symbol of length bytes, which are literal and then digits.
func judgeSymbol(literal []byte, length int, suffix []byte) uint8 {
	literalLength := len(literal)
	for distance := 1; distance <= min(length, len(suffix)); distance++ {
		expected, position := suffix[len(suffix)-distance], length-distance
		isDigit := '0' <= expected && expected <= '9' || 'a' <= expected && expected <= 'f'
		if position >= literalLength && !isDigit || position < literalLength && expected != literal[position] {
			return 0
		}
	}
	if length == literalLength && length >= len(suffix) {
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
			if m.matchText(m.text) {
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
	for ; first > 0 && length < m.maxLength; first-- {
		code := codes[first-1]
		operandOffset, length = operandOffset-int(walk.symbols[code]&operandLengthMask), length+max(int(page.Table.textLengths[code]), 1)
	}
	m.text = m.text[:0]
	if firstCode := uint8(walk.firstCodes[position][lane]); length < m.maxLength && firstCode != 0 {
		m.text, _ = page.appendSymbol(m.text, firstCode, int(walk.codesEnds[position][lane]))
	}
	for _, code := range codes[first:] {
		m.text, operandOffset = page.appendSymbol(m.text, code, operandOffset)
	}
	if len(m.text) < m.maxLength {
		end := m.foldCase(m.text)
		if slices.ContainsFunc(m.suffixes, func(suffix []byte) bool { return bytes.HasSuffix(suffix, end) }) {
			m.text, _ = page.AppendText(m.text[:0], index)
		}
	}
	return m.matchText(m.text)
}
