package segment

const trigramFiltersSection sectionKind = 97

const (
	// TextGroupSize consecutive codes of a text column share a trigram filter.
	TextGroupSize = 1024
	// minFilteredLength is the mean length of texts from which a column is likely to be searched by a pattern.
	minFilteredLength = 20
	trigramHashBits   = 10
	// filtersPerPage makes a page 16 KiB.
	filtersPerPage = 128
)

// trigramFilter is a Bloom filter of the sequences of three bytes in a group of texts. Sorted
// URLs share their directories and extensions, so a group has few words, and a pattern usually excludes most groups.
type trigramFilter [1 << trigramHashBits / 64]uint64

// foldedBytes makes all hexadecimal digits equal, because the trigrams of hashes and IDs would fill the filter.
var foldedBytes = func() (folded [256]uint8) {
	for index := range folded {
		folded[index] = uint8(index)
	}
	for _, digit := range "123456789abcdef" {
		folded[digit] = '0'
	}
	return folded
}()

// getTrigramMultiplier differs between groups, so that a collision does not repeat in all of them.
func getTrigramMultiplier(group int) uint32 { return 0x9e3779b1 * uint32(2*group+1) }

// shiftTrigram appends a byte to the three in the high bits of trigram, and drops the oldest.
func shiftTrigram(trigram uint32, next byte) uint32 {
	return (trigram | uint32(foldedBytes[next])) << 8
}

func hashTrigram(trigram, multiplier uint32) uint32 {
	return trigram >> 8 * multiplier >> (32 - trigramHashBits)
}

// MayContain is true if any text of a group contains substring.
func (c *Column) MayContain(group int, substring []byte) bool {
	filters := c.openSection(trigramFiltersSection)
	if filters.isAbsent() {
		return true
	}
	filter, trigram := &viewAs[trigramFilter](filters.readPage(group / filtersPerPage))[group%filtersPerPage], uint32(0)
	for index, next := range substring {
		trigram = shiftTrigram(trigram, next)
		if bit := hashTrigram(trigram, getTrigramMultiplier(group)); index >= 2 && filter[bit/64]>>(bit%64)&1 == 0 {
			return false
		}
	}
	return true
}

// trigramCollector computes the filters of ascending texts. A nil collector ignores them.
type trigramCollector struct {
	filters []trigramFilter
	// isPresent has a byte for each bit of the current filter, because a store is faster than setting a bit.
	isPresent [1 << trigramHashBits]uint8
	textCount int
}

// addText takes the result of textpack.Writer.AddText. A group starts with a bucket, so that is 0 for its first text.
func (c *trigramCollector) addText(text []byte, prefixLength int) {
	if c == nil {
		return
	}
	// The trigrams within the prefix that text shares with its predecessor are present already.
	trigram, multiplier := uint32(0), getTrigramMultiplier(len(c.filters))
	if start := max(prefixLength, 2); start < len(text) {
		trigram = shiftTrigram(shiftTrigram(0, text[start-2]), text[start-1])
		for _, next := range text[start:] {
			trigram = shiftTrigram(trigram, next)
			c.isPresent[hashTrigram(trigram, multiplier)] = 1
		}
	}
	if c.textCount++; c.textCount%TextGroupSize == 0 {
		c.finishGroup()
	}
}

func (c *trigramCollector) finishGroup() {
	var filter trigramFilter
	for bit, flag := range c.isPresent {
		filter[bit/64] |= uint64(flag) << (bit % 64)
	}
	c.filters = append(c.filters, filter)
	clear(c.isPresent[:])
}

func (b *builder) writeTrigramFilters(column *draftColumn) {
	collector := column.trigrams
	if column.trigrams = nil; collector == nil || collector.textCount <= TextGroupSize {
		return
	}
	collector.finishGroup()
	pages := b.output.AddSection(newTag(column.id, trigramFiltersSection))
	for first := 0; first < len(collector.filters); first += filtersPerPage {
		pages.AddPage(viewBytes(collector.filters[first:min(first+filtersPerPage, len(collector.filters))]))
	}
	pages.Flush()
}
