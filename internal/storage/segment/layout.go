package segment

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	// minOrderedRows is the size below which scanning a segment costs less than using its order.
	minOrderedRows               = 1024
	minSampleRows, maxSampleRows = 1024, 8192
	// maxClusterEntropy, in bits, excludes columns whose typical value has too few rows to fill a block.
	maxClusterEntropy = 11
	maxMeasures       = 2
	// A column with fewer than minManyValues values in a sample is neither a measure nor a name.
	minManyValues = 32
	// defaultOrder applies if the key determines the cluster at least as well as minDependence. See journal/row-order.md.
	defaultOrder  = schema.KeyOrder
	minDependence = 0.5
)

// sample is the values of some rows of one column.
type sample struct {
	// cells holds a number per row, which is equal for equal values. It ascends with the values of a number column.
	cells    []int64
	nullCell int64
	// getNumber returns the value of a cell of a number column.
	getNumber func(cell int64) int64
	// meanLength is the mean length of a text column's values.
	meanLength int
}

// profile is what a sample tells about a column. A wrong guess costs only time.
type profile struct {
	// isIdentifier reports whether the column is used as a key, not as a ranked or summed value.
	isIdentifier bool
	// isMeasurement reports whether the column has the long tail of a size or a duration.
	isMeasurement bool
	// mayBeSize reports whether the column is a bigint whose values are in the range of sizes in bytes.
	mayBeSize bool
	// sampleRepeatCount is the number of sampled rows whose value an earlier one has.
	sampleDistinctCount, sampleRepeatCount int
	meanLength                             int
	entropy                                float64
}

func computeProfile(valueType value.Type, drawn sample) profile {
	cells := slices.DeleteFunc(slices.Clone(drawn.cells), func(cell int64) bool { return cell == drawn.nullCell })
	slices.Sort(cells)
	result := profile{isIdentifier: valueType == value.Text, meanLength: drawn.meanLength}
	for start, end := 0, 0; start < len(cells); start = end {
		for end = start + 1; end < len(cells) && cells[end] == cells[start]; {
			end++
		}
		share := float64(end-start) / float64(len(drawn.cells))
		result.sampleDistinctCount, result.entropy = result.sampleDistinctCount+1, result.entropy-share*math.Log2(share)
	}
	result.sampleRepeatCount = len(cells) - result.sampleDistinctCount
	if valueType == value.Bigint && len(cells) > 0 {
		// Identifiers are spread over their range, while nine in ten measurements, such as sizes, lie at the low end of theirs.
		low, high := drawn.getNumber(cells[0]), drawn.getNumber(cells[len(cells)-1])
		span, lowSpan := uint64(high-low), uint64(drawn.getNumber(cells[len(cells)*9/10])-low)
		result.isIdentifier = span > 1<<48 || result.sampleDistinctCount > len(cells)/8 && lowSpan > span/16
		result.isMeasurement = span > 1<<16 && uint64(drawn.getNumber(cells[len(cells)/2])-low) <= span/16
		result.mayBeSize = low >= 0 && high < 1<<40
	}
	return result
}

// computeProfiles sets the profile of each column.
//
// Sizes without a long tail, as those of video segments, look like identifiers. A log of URLs or names has
// a size, so its only bigint with many values is taken for that, unless the table declares another use.
func computeProfiles(columns []*draftColumn, declared schema.Layout, drawSample func(*draftColumn) sample) {
	const minNameLength = 8
	var numbers []*draftColumn
	hasNames := false
	for _, column := range columns {
		if column.id != schema.LineHashColumn.ID { // Without a profile, a column gets no role.
			column.profile = computeProfile(column.valueType, drawSample(column))
		}
		if hasManyValues := column.sampleDistinctCount >= minManyValues; hasManyValues && column.valueType == value.Bigint && column.mayBeSize {
			numbers = append(numbers, column)
		} else if hasManyValues && column.meanLength >= minNameLength {
			hasNames = true
		}
	}
	if hasNames && len(numbers) == 1 && !slices.Contains(append(declared.Projections.Included[:], declared.KeyColumn, declared.ClusterColumn), numbers[0].id) {
		numbers[0].isIdentifier = false
	}
}

// chooseLayout sets the profiles, the measures and the header's columns. It follows what the table declares.
func (b *builder) chooseLayout() {
	if b.rowCount < minOrderedRows {
		return
	}
	size := min(max(b.rowCount/32, minSampleRows), b.rowCount/4, maxSampleRows)
	computeProfiles(b.columns, b.declared, func(column *draftColumn) sample { return b.source.drawSample(column, size) })
	// IDs ascend in the order of the table's columns, so this is its time column unless that is absent.
	timeColumn := b.chooseColumn(0, nil, func(column *draftColumn) float64 {
		return convertToFloat(column.valueType == value.Timestamp)
	})
	declared := b.declared
	key := b.chooseColumn(declared.KeyColumn, []*draftColumn{timeColumn, b.findColumn(declared.ClusterColumn)}, func(column *draftColumn) float64 {
		return column.scoreAsKey(size)
	})
	var keySample sample
	if key != nil {
		key.isIdentifier, keySample = true, b.source.drawSample(key, size)
	}
	cluster := b.chooseColumn(declared.ClusterColumn, []*draftColumn{timeColumn, key}, func(column *draftColumn) float64 {
		if !column.mayBeCluster(size) {
			return 0
		}
		return column.scoreAsCluster(computeDependence(keySample, b.source.drawSample(column, size)))
	})
	b.header.timeColumn, b.header.keyColumn, b.header.clusterColumn = timeColumn.getID(), key.getID(), cluster.getID()
	// A key that occurs with many clusters has as many runs, and then gains nothing from them.
	if b.order = defaultOrder; cluster != nil && computeDependence(keySample, b.source.drawSample(cluster, size)) < minDependence {
		b.order = schema.TimeOrder
	}
	b.order = cmp.Or(declared.Order, b.order)
	for range maxMeasures {
		if measure := b.chooseColumn(0, append([]*draftColumn{key, cluster}, b.measures...), (*draftColumn).scoreAsMeasure); measure != nil {
			b.measures = append(b.measures, measure)
		}
	}
}

// chooseColumn returns the declared column if there is one, and otherwise the first with the highest positive score, or nil.
func (b *builder) chooseColumn(declared schema.ColumnID, excluded []*draftColumn, score func(*draftColumn) float64) (best *draftColumn) {
	bestScore := 0.0
	for _, column := range b.columns {
		if slices.Contains(excluded, column) || cmp.Or(declared, column.id) != column.id {
			continue
		}
		if declared != 0 {
			return column
		}
		if current := score(column); current > bestScore {
			best, bestScore = column, current
		}
	}
	return best
}

func (d *draftColumn) getID() schema.ColumnID {
	if d == nil {
		return 0
	}
	return d.id
}

// scoreAsKey prefers many long values, some of which repeat. That is a URL, not an address, a user agent or a request ID.
func (d *draftColumn) scoreAsKey(sampleSize int) float64 {
	const minLength, maxLength = 8, 48
	if !d.isIdentifier || d.sampleDistinctCount < sampleSize/16 || d.sampleRepeatCount <= sampleSize/256 {
		return 0
	}
	return float64(d.sampleDistinctCount * min(max(d.meanLength, minLength), maxLength))
}

// mayBeCluster excludes what nobody selects one value of: sizes, and long texts such as referrers and user agents.
func (d *draftColumn) mayBeCluster(sampleSize int) bool {
	const maxLength = 40
	isName := d.valueType != value.Double && !d.isMeasurement && d.meanLength <= maxLength
	return isName && d.sampleDistinctCount <= sampleSize*3/4 && d.entropy <= maxClusterEntropy
}

// scoreAsCluster prefers a column on which a filter is selective, and above all one that
// the key determines, as a URL does its customer: sorting by it first then splits few runs.
func (d *draftColumn) scoreAsCluster(dependence float64) float64 {
	return d.entropy * (0.25 + dependence) * (1 + 0.5*convertToFloat(d.valueType == value.Text))
}

func (d *draftColumn) scoreAsMeasure() float64 {
	return float64(d.sampleDistinctCount) * convertToFloat(d.valueType == value.Bigint && !d.isIdentifier && d.sampleDistinctCount >= minManyValues)
}

// computeDependence returns the share of the repeated keys whose first two rows agree in other.
// It counts keys, not rows, because the most frequent keys, such as /favicon.ico, are the least typical.
func computeDependence(keys, other sample) float64 {
	const counted = -1
	firstRows, repeatCount, agreementCount := make(map[int64]int, len(keys.cells)), 0, 0
	for row, key := range keys.cells {
		if first, isRepeated := firstRows[key]; !isRepeated {
			firstRows[key] = row
		} else if first != counted {
			firstRows[key], repeatCount = counted, repeatCount+1
			agreementCount += int(convertToFloat(other.cells[first] == other.cells[row]))
		}
	}
	return float64(agreementCount) / float64(max(repeatCount, 1))
}

func convertToFloat(flag bool) float64 {
	if flag {
		return 1
	}
	return 0
}

// locateSampleRow returns the index-th of size ascending rows below rowCount. They are
// irregular, so that a periodic input cannot hide from them.
func locateSampleRow(index, size, rowCount int) int {
	const goldenRatio = 0x9e3779b9
	start, end := index*rowCount/size, (index+1)*rowCount/size
	return start + int(uint64(uint32(index)*goldenRatio)*uint64(end-start)>>32)
}
