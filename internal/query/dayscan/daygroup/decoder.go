package daygroup

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// KeyDecoder translates group numbers into the values of their keys. It is not safe for concurrent use.
type KeyDecoder struct {
	grouping *Grouping
	// codes has an element for each key. It is used only for those without Values.
	codes []codeCells
}

// codeCells holds the cells of those codes of one key that have been loaded.
type codeCells struct {
	cells aggregate.GroupKey
	// The cell of a code starts at dense[code] if all codes have been loaded, and otherwise at sparse[code].
	dense  []int
	sparse map[int64]int
	// loadCost estimates the time of all loads so far, in units of one code of a pass over the whole dictionary.
	loadCost int64
}

// NewKeyDecoder returns a decoder that has loaded no key.
func (g *Grouping) NewKeyDecoder() *KeyDecoder {
	return &KeyDecoder{grouping: g, codes: make([]codeCells, len(g.Keys))}
}

// LoadKeys reads the dictionaries for groups, all at once.
func (d *KeyDecoder) LoadKeys(groups []int64) {
	for keyIndex := range d.codes {
		if d.grouping.Keys[keyIndex].Values != nil || d.codes[keyIndex].dense != nil {
			continue
		}
		digits := make([]int64, len(groups))
		for index, group := range groups {
			digits[index] = d.grouping.GetDigit(group, keyIndex)
		}
		d.loadDigits(keyIndex, digits)
	}
}

// LoadAllKeys is LoadKeys for all groups. The dictionaries must be small.
func (d *KeyDecoder) LoadAllKeys() {
	for keyIndex := range d.codes {
		if d.grouping.Keys[keyIndex].Values == nil && d.codes[keyIndex].dense == nil {
			d.loadDictionary(keyIndex)
		}
	}
}

// loadDigits loads the whole dictionary once the single loads have taken as long as that does.
func (d *KeyDecoder) loadDigits(keyIndex int, digits []int64) {
	const costPerCall, costPerCode, maxDenseCodes = 256, 4, 1 << 17
	loaded, source := &d.codes[keyIndex], d.grouping.Keys[keyIndex].Source
	if loaded.loadCost += costPerCall + costPerCode*int64(len(digits)); loaded.loadCost > int64(source.DistinctCount)<<d.grouping.Day.GetTask().SizeShift && source.DistinctCount <= maxDenseCodes {
		d.loadDictionary(keyIndex)
		return
	}
	if loaded.sparse == nil {
		loaded.cells, loaded.sparse = loaded.cells.AppendNull(), map[int64]int{int64(source.DistinctCount): 0}
	}
	var codes []uint32
	for _, digit := range digits {
		if _, isLoaded := loaded.sparse[digit]; !isLoaded {
			codes = append(codes, uint32(digit))
		}
	}
	slices.Sort(codes)
	codes = slices.Compact(codes)
	for index, text := range d.grouping.Day.OpenDictionary(source.ID).ScanKeys(codes) {
		loaded.sparse[int64(codes[index])], loaded.cells = len(loaded.cells), loaded.cells.AppendText(text)
	}
}

func (d *KeyDecoder) loadDictionary(keyIndex int) {
	source := d.grouping.Keys[keyIndex].Source
	loaded := codeCells{cells: aggregate.GroupKey{}.AppendNull(), dense: make([]int, source.DistinctCount+1)}
	for code, text := range d.grouping.Day.OpenDictionary(source.ID).ScanAllKeys() {
		loaded.dense[code], loaded.cells = len(loaded.cells), loaded.cells.AppendText(text)
	}
	d.codes[keyIndex] = loaded
}

// AppendCell appends the cell of a digit that has been loaded.
func (d *KeyDecoder) AppendCell(key aggregate.GroupKey, keyIndex int, digit int64) aggregate.GroupKey {
	if values := d.grouping.Keys[keyIndex].Values; values != nil {
		return key.AppendValue(values[digit])
	}
	loaded := &d.codes[keyIndex]
	start := loaded.sparse[digit]
	if loaded.dense != nil {
		start = loaded.dense[digit]
	}
	cell, _ := loaded.cells[start:].Cut()
	return append(key, cell...)
}

// AppendKey appends the first keyCount cells of a group that has been loaded.
func (d *KeyDecoder) AppendKey(key aggregate.GroupKey, group int64, keyCount int) aggregate.GroupKey {
	for keyIndex := range keyCount {
		key = d.AppendCell(key, keyIndex, d.grouping.GetDigit(group, keyIndex))
	}
	return key
}
