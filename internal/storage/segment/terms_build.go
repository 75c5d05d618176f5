package segment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
)

const (
	// minTermIndexRows is the size of a segment from which a pattern takes long enough to need the index.
	minTermIndexRows = 1 << 16
	// maxTrackedTerms limits the memory for a vocabulary that never ends.
	maxTrackedTerms = 1 << 12
	recentTermBits  = 10
	// The index has termIndexSlackBytes, and a byte for every textsPerIndexByte texts.
	termIndexSlackBytes, textsPerIndexByte = 32 << 10, 3
	// A term that is no parameter name may have termSlackBytes, and a byte for every textsPerTermByte texts.
	termSlackBytes, textsPerTermByte = 16 << 10, 32
	// The runs of all terms are kept within trackedSlackBytes and trackedBytesPerText.
	trackedSlackBytes, trackedBytesPerText = 512 << 10, 2
)

// termRuns is the codes of one term so far.
type termRuns struct {
	termEntry
	// encoded has the runs up to encodedEnd. The next one is [start, end), unless that is empty.
	encoded                []byte
	encodedEnd, start, end uint32
	// isParameter states that the term ends with an equals sign. Such a name follows the
	// path of a URL, so sorting never brings its texts together, and it deserves a whole bitmap.
	isParameter bool
	// isDropped states that the runs have become too long to keep.
	isDropped bool
}

// termOccurrence is a term of the previous text, and the offset after it.
type termOccurrence struct {
	runs *termRuns
	end  int
}

// termCollector finds the runs of the terms of ascending texts. A nil collector ignores them.
type termCollector struct {
	terms map[term]*termRuns
	// recentTerms is a direct-mapped cache of terms, which is several times faster than the map.
	recentTerms [1 << recentTermBits]*termRuns
	// A term outside terms may have occurred before evictionCode, but not since, unless terms is full.
	evictionCode            uint32
	occurrences             []termOccurrence
	textCount, trackedBytes int
}

func newTermCollector() *termCollector { return &termCollector{terms: map[term]*termRuns{}} }

// addText takes the result of textpack.Writer.AddText. A group starts with a bucket, so that is 0 for its first text.
func (c *termCollector) addText(text []byte, prefixLength int) {
	if c == nil {
		return
	}
	// Terms are evicted and tracked anew only between groups, so a group's runs are complete or unused.
	if c.textCount%TextGroupSize == 0 && len(c.terms) >= maxTrackedTerms {
		c.evictTerms()
	}
	// The terms within the prefix that text shares with its predecessor need no lookup.
	for len(c.occurrences) > 0 && c.occurrences[len(c.occurrences)-1].end > prefixLength {
		c.occurrences = c.occurrences[:len(c.occurrences)-1]
	}
	offset := max(prefixLength-1, 0)
	for offset > 0 && offset > prefixLength-maxTermLength && termByteClasses[text[offset]] != delimiterClass {
		offset--
	}
	for start, end := range scanTerms(text, offset) {
		if runs := c.trackTerm(text[start:end]); runs != nil && !runs.isDropped {
			c.occurrences = append(c.occurrences, termOccurrence{runs, end})
		}
	}
	code := uint32(c.textCount)
	for _, occurrence := range c.occurrences {
		if occurrence.runs.end < code {
			c.finishRun(occurrence.runs)
			occurrence.runs.start = code
		}
		occurrence.runs.end = code + 1
	}
	c.textCount++
}

// trackTerm returns nil if the term is new and there is no room for it.
func (c *termCollector) trackTerm(text []byte) *termRuns {
	low, high := loadTermWords(text)
	recent := &c.recentTerms[(low+high)*0x9e3779b97f4a7c15>>(64-recentTermBits)]
	if runs := *recent; runs != nil && binary.LittleEndian.Uint64(runs.term[:]) == low && binary.LittleEndian.Uint64(runs.term[8:]) == high {
		return runs
	}
	key := newTerm(text)
	runs := c.terms[key]
	if runs == nil && len(c.terms) < maxTrackedTerms {
		runs = &termRuns{termEntry: termEntry{term: key, firstCode: c.evictionCode}, isParameter: text[len(text)-1] == '='}
		c.terms[key] = runs
	}
	*recent = runs
	return runs
}

// loadTermWords returns the two words of newTerm(text). It avoids the copy if the capacity of text allows that.
func loadTermWords(text []byte) (low, high uint64) {
	bitCount := 8 * uint(len(text))
	if cap(text) < maxTermLength {
		padded := newTerm(text)
		return binary.LittleEndian.Uint64(padded[:]), binary.LittleEndian.Uint64(padded[8:])
	}
	text = text[:maxTermLength]
	return binary.LittleEndian.Uint64(text) & (1<<bitCount - 1), binary.LittleEndian.Uint64(text[8:]) & (1<<(max(bitCount, 64)-64) - 1)
}

func (c *termCollector) finishRun(runs *termRuns) {
	if runs.isDropped || runs.start == runs.end {
		return
	}
	c.trackedBytes -= len(runs.encoded)
	runs.encoded = binary.AppendUvarint(binary.AppendUvarint(runs.encoded, uint64(runs.start-runs.encodedEnd)), uint64(runs.end-runs.start))
	runs.encodedEnd = runs.end
	isTooLong := !runs.isParameter && len(runs.encoded) > termSlackBytes+c.textCount/textsPerTermByte
	if isTooLong || c.trackedBytes+len(runs.encoded) > trackedSlackBytes+trackedBytesPerText*c.textCount {
		runs.encoded, runs.isDropped = nil, true
	}
	c.trackedBytes += len(runs.encoded)
}

// evictTerms forgets at least the half of the terms with the fewest runs. Trigram filters decide most groups for those.
func (c *termCollector) evictTerms() {
	var sizes []int
	for _, runs := range c.terms {
		sizes = append(sizes, len(runs.encoded))
	}
	slices.Sort(sizes)
	maps.DeleteFunc(c.terms, func(_ term, runs *termRuns) bool {
		isEvicted := len(runs.encoded) <= sizes[len(sizes)/2]
		if isEvicted {
			c.trackedBytes -= len(runs.encoded)
		}
		return isEvicted
	})
	c.evictionCode, c.occurrences = uint32(c.textCount), c.occurrences[:0]
	clear(c.recentTerms[:])
}

// chooseTerms returns the terms that fit the index, in ascending order. Those with more runs leave more groups undecided
// without it, so they come first, after the parameter names.
func (c *termCollector) chooseTerms(bitmapBytes int) (chosen []*termRuns) {
	const minRunBytes, pageOverheadBytes = 16, 64
	compareTerms := func(a, b *termRuns) int { return bytes.Compare(a.term[:], b.term[:]) }
	getPriority := func(runs *termRuns) int {
		if runs.isParameter && len(runs.encoded) > termSlackBytes {
			return len(runs.encoded) + MaxRows
		}
		return len(runs.encoded)
	}
	all := slices.SortedFunc(maps.Values(c.terms), compareTerms)
	for _, runs := range all {
		c.finishRun(runs)
	}
	slices.SortStableFunc(all, func(a, b *termRuns) int { return cmp.Compare(getPriority(b), getPriority(a)) })
	remainingBytes := termIndexSlackBytes + c.textCount/textsPerIndexByte
	for _, runs := range all {
		if size := min(len(runs.encoded), bitmapBytes) + pageOverheadBytes; len(runs.encoded) >= minRunBytes && size <= remainingBytes {
			chosen, remainingBytes = append(chosen, runs), remainingBytes-size
		}
	}
	slices.SortFunc(chosen, compareTerms)
	return chosen
}

func (b *builder) writeTermIndex(column *draftColumn) {
	collector := column.terms
	if column.terms = nil; collector == nil {
		return
	}
	wordCount := (collector.textCount + 63) / 64
	chosen := collector.chooseTerms(8 * wordCount)
	if len(chosen) == 0 {
		return
	}
	column.rankedTerms = b.chooseRankedTerms(column, chosen)
	writeTermDirectories(b, column, 0, column.counts, uint64(column.maxInfrequentCount))
	entries := make([]termEntry, len(chosen))
	for index, runs := range chosen {
		if len(runs.encoded) > 8*wordCount {
			bitmap := make(bitpack.Set, wordCount)
			addRuns(bitmap, runs.encoded)
			runs.encoded, runs.isBitmap = viewBytes(bitmap), 1
		}
		entries[index] = runs.termEntry
	}
	pages := b.output.AddSection(newTag(column.id, termIndexSection))
	pages.AddPage(viewBytes(entries))
	for _, runs := range chosen {
		pages.AddPage(runs.encoded)
	}
	pages.Flush()
}
