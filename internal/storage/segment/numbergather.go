package segment

import "slices"

// GatherNumbers is ReadNumbers for all the codes that a query needs of a column. The pages of a compressed dictionary that no
// query has read yet come from the disk together, and are decoded without the packing and caching that only a second use repays.
func (c *Column) GatherNumbers(codes []uint32, numbers []int64) {
	coldPages := c.listColdNumberPages(codes)
	const minColdPages = 4
	if len(coldPages) < minColdPages {
		c.ReadNumbers(codes, numbers)
		return
	}
	pages, err := c.numbers.pages.ReadPages(c.numbers.access, coldPages)
	RaiseReadError(err)
	// An item is a code above its index in codes.
	items := make([]uint64, len(codes))
	for index, code := range codes {
		items[index] = uint64(code)<<32 | uint64(index)
	}
	slices.Sort(items)
	gaps, decoded, decodedPage := make([]uint32, numberPageSize), make([]int64, numberPageSize), -1
	for _, item := range items {
		code, index := uint32(item>>32), uint32(item)
		pageIndex := int(code / numberPageSize)
		if len(coldPages) > 0 && coldPages[0] == pageIndex {
			size := min(c.DistinctCount-pageIndex*numberPageSize, numberPageSize)
			RaiseReadError(decodeGaps(pages[0], gaps[:size], decoded[:size]))
			decodedPage, coldPages, pages = pageIndex, coldPages[1:], pages[1:]
		}
		switch {
		case code == c.GetNullCode():
			numbers[index] = 0
		case pageIndex == decodedPage:
			numbers[index] = c.scale.decode(decoded[code%numberPageSize])
		default:
			numbers[index] = c.GetNumber(code)
		}
	}
}

// listColdNumberPages returns, in ascending order, the pages of codes in a compressed dictionary that are cached in no form.
func (c *Column) listColdNumberPages(codes []uint32) (pageIndexes []int) {
	if !c.numbers.isCompressed || c.areNumbersLoaded() {
		return nil
	}
	isUsed := make([]bool, c.numbers.pages.CountPages())
	for _, code := range codes {
		if code != c.GetNullCode() {
			isUsed[code/numberPageSize] = true
		}
	}
	for pageIndex := range isUsed {
		if isUsed[pageIndex] && !c.numbers.pages.IsAnyFormCached(c.numbers.access, pageIndex) {
			pageIndexes = append(pageIndexes, pageIndex)
		}
	}
	return pageIndexes
}

// areNumbersLoaded reports whether the result of LoadNumbers is cached. The column must have a number.
func (c *Column) areNumbersLoaded() bool {
	_, isLoaded := c.caches.numbers.Find(c.segment.access)
	return isLoaded
}
