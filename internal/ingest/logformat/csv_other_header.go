package logformat

import "slices"

// headerDetector recognizes a line that is a different header, as where files were concatenated or a title
// was taken for the header. If all columns are text, nothing else would keep it and its records from being misread.
type headerDetector struct {
	// names has the first header's names that fill a column, and after usedCount of them all other known names.
	names     []string
	usedCount int
	// Bit n of nameLengths is set if a name's length is n modulo 64.
	nameLengths uint64
	// mayBeTitle is set if the first header ends with an empty field, as a spreadsheet's title row does.
	mayBeTitle bool
}

func newHeaderDetector(header, fields []string) headerDetector {
	used := slices.DeleteFunc(slices.Clone(header), func(name string) bool { return findName(fields, name) < 0 })
	detector := headerDetector{names: slices.Concat(used, header, fields), usedCount: len(used), mayBeTitle: header[len(header)-1] == ""}
	for _, name := range detector.names {
		detector.nameLengths |= 1 << (len(name) % 64)
	}
	detector.names = slices.DeleteFunc(detector.names, func(name string) bool { return name == "" })
	return detector
}

// isHeader reports whether cells are several distinct known names and nothing else, or include every used name.
func (d *headerDetector) isHeader(cells []cell) bool {
	var foundIndexes []int
	usedCount, otherCount := 0, 0
	for _, source := range cells {
		index := -1
		if d.hasNameLength(source) {
			index = slices.IndexFunc(d.names, func(name string) bool { return isSpellingOf(source, name) })
		}
		if index < 0 || slices.Contains(foundIndexes, index) {
			if otherCount++; otherCount > len(cells)-d.usedCount {
				return false
			}
			continue
		}
		if foundIndexes = append(foundIndexes, index); index < d.usedCount {
			usedCount++
		}
	}
	return (otherCount == 0 && len(cells) > 1) || (usedCount == d.usedCount && (usedCount > 1 || d.mayBeTitle))
}

func (d *headerDetector) hasNameLength(source cell) bool {
	return d.nameLengths>>(len(trimSpace(source.text))%64)&1 != 0
}
