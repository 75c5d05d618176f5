package segment

import (
	"math/bits"
	"sort"
)

// numberFencesSection is one page with the first number of each page of a number column's dictionary.
// Without it, a search in a cold dictionary reads and decodes a page at each step.
const numberFencesSection sectionKind = 110

// minFencedPages is the size from which a search with fences reads fewer pages.
const minFencedPages = 4

func (b *builder) writeNumberFences(column *draftColumn) {
	var fences []int64
	for code := 0; code < len(column.numbers); code += numberPageSize {
		fences = append(fences, column.numbers[code])
	}
	if len(fences) >= minFencedPages {
		b.output.WriteSection(newTag(column.id, numberFencesSection), viewBytes(fences))
	}
}

// readNumberFences returns nil if the column has none.
func (c *Column) readNumberFences() []int64 {
	if fences := c.openSection(numberFencesSection); !fences.isAbsent() {
		return viewAs[int64](fences.readPage(0))
	}
	return nil
}

// findNumberPage returns the last page of the dictionary that starts at or below number, which is at least the minimum.
func (c *Column) findNumberPage(number int64) int {
	fences := c.readNumberFences()
	return sort.Search((c.DistinctCount-1)/numberPageSize, func(index int) bool {
		if fences != nil {
			return fences[index+1] > number
		}
		return c.GetNumber(uint32(index+1)*numberPageSize) > number
	})
}

// EstimateNumber is GetNumber, but interpolates between the fences of a page that would have to come from the disk.
// It reads the first and the last page, whose numbers are often far from evenly spaced.
func (c *Column) EstimateNumber(code uint32) int64 {
	pageIndex := int(code / numberPageSize)
	if pageIndex == 0 || pageIndex == (c.DistinctCount-1)/numberPageSize || c.numbers.pages.IsAnyFormCached(c.numbers.access, pageIndex) {
		return c.GetNumber(code)
	}
	fences := c.readNumberFences()
	if fences == nil {
		return c.GetNumber(code)
	}
	high, low := bits.Mul64(uint64(fences[pageIndex+1]-fences[pageIndex]), uint64(code%numberPageSize))
	offset, _ := bits.Div64(high, low, numberPageSize)
	return fences[pageIndex] + int64(offset)
}
