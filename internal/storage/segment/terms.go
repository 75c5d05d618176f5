package segment

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// A term index lists the codes of the texts that contain a term. A term is a short word with the punctuation on both
// sides, such as /api/ or ?token=. A trigram filter cannot decide a group in which some texts match, and the index can.
//
// Page 0 is a sorted list of termEntry, and page i+1 has the codes of entry i. They are
// stored as a bitmap, or as two uvarints per run: the distance from the last run, and the length.
const termIndexSection sectionKind = 69

const (
	maxTermLength = 16
	// A word with more than maxTermDigits digits is likely to be an ID.
	maxTermDigits = 2
	// delimiterClass is the element of termByteClasses for punctuation.
	delimiterClass = 0xff
)

// term is padded with zeros, which no term contains.
type term [maxTermLength]byte

type termEntry struct {
	term term
	// The index says nothing about the codes below firstCode, which is the first of a text group.
	firstCode uint32
	// isBitmap is 0 or 1.
	isBitmap uint32
}

// termByteClasses has the number of digits that a byte counts as. A control character is in no term.
var termByteClasses = func() (classes [256]uint8) {
	for index := range classes {
		switch next := byte(index); {
		case next >= 0x80 || 'a' <= next|0x20 && next|0x20 <= 'z':
		case '0' <= next && next <= '9':
			classes[index] = 1
		case next < ' ':
			classes[index] = maxTermDigits + 1
		default:
			classes[index] = delimiterClass
		}
	}
	return classes
}()

// scanTerms yields the bounds of each term of text that begins at or after offset. Adjacent terms share a
// delimiter. A term depends on no byte outside it, so a text has every term of each of its substrings.
func scanTerms(text []byte, offset int) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		start, digitCount := -maxTermLength, 0
		for index := offset; index < len(text); index++ {
			class := termByteClasses[text[index]]
			if class != delimiterClass {
				digitCount += int(class)
				continue
			}
			if digitCount <= maxTermDigits && index-start > 1 && index-start < maxTermLength && !yield(start, index+1) {
				return
			}
			start, digitCount = index, 0
		}
	}
}

func newTerm(text []byte) (padded term) {
	copy(padded[:], text)
	return padded
}

// TermMatches describes the texts that contain one term.
type TermMatches struct {
	// Length is the length of the term.
	Length int
	// FirstGroup is the first text group about which anything is known.
	FirstGroup int

	column    *Column
	pageIndex int
	isBitmap  bool
}

// FindTerm returns the longest indexed term within substring. Every text that contains substring also contains that term.
func (c *Column) FindTerm(substring []byte) (longest TermMatches, isFound bool) {
	index := c.openSection(termIndexSection)
	if index.isAbsent() {
		return longest, false
	}
	for start, end := range scanTerms(substring, 0) {
		entries := viewAs[termEntry](index.readPage(0))
		position, isListed := slices.BinarySearchFunc(entries, newTerm(substring[start:end]), func(entry termEntry, target term) int {
			return bytes.Compare(entry.term[:], target[:])
		})
		if isListed && end-start > longest.Length {
			entry := entries[position]
			longest = TermMatches{end - start, int(entry.firstCode) / TextGroupSize, c, position + 1, entry.isBitmap != 0}
		}
	}
	return longest, longest.Length > 0
}

// ReadCodes returns the codes from FirstGroup on whose texts contain the term, in a set that can hold every code. The caller must not modify it.
func (m TermMatches) ReadCodes() bitpack.Set {
	index, wordCount := m.column.openSection(termIndexSection), bitpack.CountSetWords(m.column.DistinctCount+1)
	codes, err := pagefile.ReadDecoded(index.pages, index.access, m.pageIndex, func(data []byte) (bitpack.Set, int, error) {
		decoded := make(bitpack.Set, wordCount)
		if m.isBitmap {
			copy(decoded, viewAs[uint64](data))
		} else {
			addRuns(decoded, data)
		}
		return decoded, 8 * wordCount, nil
	})
	RaiseReadError(err)
	return codes
}

// MaybeScanRuns returns the result of ReadCodes as ascending runs, or nil if it is stored as a bitmap.
func (m TermMatches) MaybeScanRuns() iter.Seq[bitpack.Range] {
	if m.isBitmap {
		return nil
	}
	return scanRuns(m.column.openSection(termIndexSection).readPage(m.pageIndex))
}

func scanRuns(encoded []byte) iter.Seq[bitpack.Range] {
	return func(yield func(bitpack.Range) bool) {
		for end, runs := uint32(0), encoded; len(runs) > 0; {
			distance, distanceSize := binary.Uvarint(runs)
			length, lengthSize := binary.Uvarint(runs[distanceSize:])
			start := end + uint32(distance)
			if end, runs = start+uint32(length), runs[distanceSize+lengthSize:]; !yield(bitpack.Range{Min: start, Max: end - 1}) {
				return
			}
		}
	}
}

// addRuns adds the encoded runs to codes.
func addRuns(codes bitpack.Set, encoded []byte) {
	for run := range scanRuns(encoded) {
		codes.AddRange(run)
	}
}
