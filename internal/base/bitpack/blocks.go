package bitpack

// MatchBlocks is Match for masks[i] and block firstBlock+i.
func (a *Array) MatchBlocks(firstBlock int, bounds Range, masks []Mask) {
	for index := range masks {
		if !masks[index].IsEmpty() {
			a.Match(firstBlock+index, bounds, &masks[index])
		}
	}
}
