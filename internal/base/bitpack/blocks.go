package bitpack

// maxSparseMask is the number of selected values up to which reading each of them loads fewer cache lines than a kernel.
const maxSparseMask = 3

// MatchBlocks is Match for masks[i] and block firstBlock+i.
func (a *Array) MatchBlocks(firstBlock int, bounds Range, masks []Mask) {
	for index, block := range a.Blocks[firstBlock:][:len(masks)] {
		switch mask := &masks[index]; {
		case !block.Overlaps(bounds):
			*mask = Mask{}
		case block.IsWithin(bounds):
		case mask.Count() > maxSparseMask:
			match(a.getBits(block), block.getWidth(), block.Min, bounds, mask)
		case !mask.IsEmpty():
			matchPortable(a.getBits(block), block.getWidth(), block.Min, bounds, mask)
		}
	}
}

// ExtractBlocks is Extract for masks[i] and block i. output has room for BlockSize more values than it receives.
func (a *Array) ExtractBlocks(bounds Range, masks []Mask, output []uint32) (count, belowCount int) {
	for index := range masks {
		mask := &masks[index]
		if mask.IsEmpty() {
			continue
		}
		var added, below int
		switch block, selectedCount := a.Blocks[index], mask.Count(); {
		case block.Max < bounds.Min:
			below = selectedCount
		case block.Min > bounds.Max:
		case selectedCount > maxSparseMask:
			added, below = extract(a.getBits(block), block.getWidth(), block.Min, bounds, mask, (*[BlockSize]uint32)(output[count:]))
		default:
			added, below = extractPortable(a.getBits(block), block.getWidth(), block.Min, bounds, mask, (*[BlockSize]uint32)(output[count:]))
		}
		count, belowCount = count+added, belowCount+below
	}
	return count, belowCount
}
