package segment

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cutoff"
)

// Few of the hot keys have rows above a large minimum of the measure, so a long ranking of those rows needs lighter keys.
//
// lightHistogramsSection has the variant of histogramsSection, and two pages. The first is like the page of that section, for other keys.
// The second has ascending countBounds for the keys that are in neither section. See journal/working-set.md.
const lightHistogramsSection sectionKind = 77

// maxCountBounds halvings of the keys leave so few that nearly all of their rows are single.
const maxCountBounds = 8

// countBound states that no unlisted key has more than maxRowCount rows whose measure is at least minNumber.
type countBound struct{ minNumber, maxRowCount uint64 }

// WithLightKeys returns histograms that also read the light keys, wherever that lowers a residual.
func (h Histograms) WithLightKeys() Histograms {
	h.usesLightKeys = !h.lightPages.isAbsent()
	return h
}

// boundUnlistedCount returns the largest number of rows with a measure of at least minNumber that a key without any histogram may have.
func (h Histograms) boundUnlistedCount(minNumber uint64) uint64 {
	maxRowCount := uint64(math.MaxUint64)
	for _, bound := range viewAs[countBound](h.lightPages.readPage(1)) {
		if bound.minNumber <= minNumber {
			maxRowCount = min(maxRowCount, bound.maxRowCount)
		}
	}
	return maxRowCount
}

// measureBand is the rows whose code in the measure is at least minCode. largest has the numbers of those rows per key.
type measureBand struct {
	minCode uint32
	largest cutoff.Cutoff
}

func (m *measureBand) countRows(ascendingCodes []uint32) uint64 {
	belowCount, _ := slices.BinarySearch(ascendingCodes, m.minCode)
	return uint64(len(ascendingCodes) - belowCount)
}

// getMaxUnlistedCount is at least 1, because the keys with one row are never listed.
func (m *measureBand) getMaxUnlistedCount() uint64 { return max(m.largest.GetResidual(), 1) }

// writeLightHistograms lists, for each band, about as many keys as the frequent values do for all rows.
func (b *builder) writeLightHistograms(hot measureGroups) {
	key, measure := hot.key, hot.measure
	light := groupMeasureCodes(key, measure, listRepeatedKeys(key, hot.keyCodes))
	bands := chooseBands(light, limitFrequentKeys(b.rowCount))
	for _, groups := range []measureGroups{hot, light} {
		for _, measureCodes := range groups.scanKeys() {
			for index := 0; index < len(bands) && bands[index].minCode <= measureCodes[len(measureCodes)-1]; index++ {
				bands[index].largest.AddWeight(bands[index].countRows(measureCodes))
			}
		}
	}
	var bounds []countBound
	for index := range bands {
		bounds = append(bounds, countBound{uint64(measure.numbers[bands[index].minCode]), bands[index].getMaxUnlistedCount()})
	}
	if len(bounds) == 0 || bounds[len(bounds)-1].maxRowCount >= uint64(key.maxInfrequentCount) {
		return
	}
	page := b.maybeEncodeHistograms(light, func(_ uint32, measureCodes []uint32) bool {
		for index := 0; index < len(bands) && bands[index].minCode <= measureCodes[len(measureCodes)-1]; index++ {
			if bands[index].countRows(measureCodes) > bounds[index].maxRowCount {
				return true
			}
		}
		return false
	})
	if page != nil {
		pages := b.output.AddSection(newVariantTag(key.id, lightHistogramsSection, uint32(measure.id)))
		pages.AddPage(page)
		pages.AddPage(viewBytes(bounds))
		pages.Flush()
	}
}

// listRepeatedKeys returns the ascending codes with more than one row, except for the ascending excluded ones.
func listRepeatedKeys(key *draftColumn, excluded []uint32) (codes []uint32) {
	for code, count := range key.counts[:key.distinctCount] {
		if len(excluded) > 0 && excluded[0] == uint32(code) {
			excluded = excluded[1:]
		} else if count > 1 {
			codes = append(codes, uint32(code))
		}
	}
	return codes
}

// chooseBands returns ascending bands, each of which has rows of half as many keys of groups as the one before.
func chooseBands(groups measureGroups, keyLimit int) (bands []measureBand) {
	const sampleSize = 4096
	var maxCodes []uint32
	stride, index := len(groups.keyCodes)/sampleSize+1, 0
	for _, measureCodes := range groups.scanKeys() {
		if index++; index%stride == 0 {
			maxCodes = append(maxCodes, measureCodes[len(measureCodes)-1])
		}
	}
	slices.Sort(maxCodes)
	for count := len(maxCodes) / 2; count > 0 && len(bands) < maxCountBounds; count /= 2 {
		bands = append(bands, measureBand{maxCodes[len(maxCodes)-count], cutoff.New(keyLimit)})
	}
	return bands
}
