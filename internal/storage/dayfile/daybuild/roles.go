package daybuild

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// The limits on values apply to each segment, because the number in the whole extent is unknown before the merge.
const (
	maxDimensionValues, maxAttributeValues = 256, 1 << 16
	// minAttributeRows is the least mean number of rows with one value of an attribute.
	minAttributeRows = 16
	// maxDimensionEntropy, in bits, limits the factor by which the dimensions together multiply the cells of a total.
	maxDimensionEntropy = 4
	// maxMinorEntropy limits the bits that the minor dimensions together add to each cell of keys and of values.
	maxMinorEntropy = 8
)

// These limit the columns that the data give each role.
const (
	maxMeasures, maxIdentifiers                      = 2, 1
	maxDimensions, maxMinorDimensions, maxAttributes = 12, 4, 8
)

// maxRoleCounts lacks the roles that only one column can have.
var maxRoleCounts = map[dayfile.Role]int{
	dayfile.MeasureRole: maxMeasures, dayfile.IdentifierRole: maxIdentifiers,
	dayfile.DimensionRole: maxDimensions, dayfile.MinorDimensionRole: maxMinorDimensions, dayfile.AttributeRole: maxAttributes,
}

// columnStatistics is what the segments' metadata tell about a column.
type columnStatistics struct {
	dayfile.Source
	valueCount int
	// absoluteSum is an upper bound on the sum of the absolute values of a bigint column.
	absoluteSum float64
	// richest is the segment with the most distinct values, and richestColumn its column.
	richest       *segment.Segment
	richestColumn *segment.Column
	profile       segment.ColumnProfile
}

func (s *columnStatistics) addColumn(owner *segment.Segment, column *segment.Column) {
	if s.richest == nil || column.DistinctCount > s.richestColumn.DistinctCount {
		s.richest, s.richestColumn = owner, column
	}
	valueCount := owner.CountRows() - column.NullCount
	if column.DistinctCount > 0 && !column.IsText() {
		low, high := column.GetNumberBounds()
		if s.valueCount == 0 {
			s.Min, s.Max = low, high
		}
		s.Min, s.Max = min(s.Min, low), max(s.Max, high)
		// The sum of the absolute values exceeds the sum by twice that of the negative ones. A negative sum, which rounding could cancel, counts as 0.
		if column.Sum.High >= 0 {
			s.absoluteSum += math.Ldexp(float64(column.Sum.High), 64) + float64(column.Sum.Low)
		}
		s.absoluteSum += 2 * float64(valueCount) * max(-float64(low), 0)
	}
	s.valueCount += valueCount
}

// collectStatistics returns the stored columns of the table, in ascending order of ID.
func collectStatistics(segments []*segment.Segment) []*columnStatistics {
	byID, rowCount := map[schema.ColumnID]*columnStatistics{}, 0
	for _, each := range segments {
		rowCount += each.CountRows()
		for _, column := range each.ListColumns() {
			if id := column.GetID(); id.IsTableColumn() {
				if byID[id] == nil {
					byID[id] = &columnStatistics{Source: dayfile.Source{ID: id, Type: column.GetType()}}
				}
				byID[id].addColumn(each, column)
			}
		}
	}
	columns := slices.SortedFunc(maps.Values(byID), func(a, b *columnStatistics) int { return cmp.Compare(a.ID, b.ID) })
	for _, column := range columns {
		// The margin covers the rounding of absoluteSum.
		column.HasNulls, column.HasSums = column.valueCount < rowCount, column.Type == value.Bigint && column.absoluteSum < math.MaxInt64/2
	}
	return columns
}

// canHaveRole excludes what the format cannot store: NULL needs a number above all values.
func (s *columnStatistics) canHaveRole(role dayfile.Role) bool {
	hasNullValue := !s.HasNulls || s.Max < math.MaxInt64
	switch role {
	case dayfile.TimeRole:
		return s.valueCount > 0 && s.Type == value.Timestamp && hasNullValue
	case dayfile.MeasureRole:
		return s.valueCount > 0 && (s.Type == value.Bigint || s.Type == value.Double) && hasNullValue
	default:
		return true
	}
}

// roleChooser gives each column at most one role.
type roleChooser struct {
	declared schema.ProjectionColumns
	columns  []*columnStatistics
	counts   map[dayfile.Role]int
	// entropies holds the sum over the columns of each role.
	entropies map[dayfile.Role]float64
}

func newRoleChooser(columns []*columnStatistics, declared schema.ProjectionColumns) *roleChooser {
	return &roleChooser{declared: declared, columns: columns, counts: map[dayfile.Role]int{}, entropies: map[dayfile.Role]float64{}}
}

// chooseRoles sets the roles of the columns. keyColumn is 0, or the column that an existing key dictionary has. fixedRoles is Options.Roles.
func (c *roleChooser) chooseRoles(segments []*segment.Segment, keyColumn schema.ColumnID, fixedRoles map[schema.ColumnID]dayfile.Role) {
	columns := c.columns
	if c.assignByID(keyColumn, dayfile.KeyRole); fixedRoles != nil {
		for _, column := range columns {
			c.assignByID(column.ID, fixedRoles[column.ID])
		}
		return
	}
	// IDs ascend in the order of the table's columns, so the first timestamp is its time column.
	if index := slices.IndexFunc(columns, func(column *columnStatistics) bool { return column.Type == value.Timestamp }); index >= 0 {
		c.assignByID(columns[index].ID, dayfile.TimeRole)
	}
	c.assignByID(findMajority(segments, (*segment.Segment).GetKeyColumn), dayfile.KeyRole)
	c.assignByID(findMajority(segments, (*segment.Segment).GetClusterColumn), dayfile.ClusterRole)
	candidates := slices.DeleteFunc(slices.Clone(columns), func(column *columnStatistics) bool {
		return column.Role != dayfile.UnusedRole || column.valueCount == 0
	})
	profiles := map[*segment.Segment]map[schema.ColumnID]segment.ColumnProfile{}
	for _, column := range candidates {
		if profiles[column.richest] == nil {
			profiles[column.richest] = column.richest.ComputeProfiles()
		}
		column.profile = profiles[column.richest][column.ID]
	}
	// The dimensions with the least entropy cost least. Of measures and identifiers, those with the most values gain most.
	slices.SortStableFunc(candidates, func(a, b *columnStatistics) int { return cmp.Compare(a.profile.Entropy, b.profile.Entropy) })
	for _, column := range candidates {
		c.assignFirst(column, c.listDimensionRoles(column))
	}
	slices.SortStableFunc(candidates, compareAsMeasures)
	for _, column := range candidates {
		c.assignFirst(column, c.listOtherRoles(column))
	}
}

// compareAsMeasures puts the column first that is most likely to be summed: a size rather than a latency.
func compareAsMeasures(a, b *columnStatistics) int {
	if isSummed := a.HasSums && !a.profile.IsIdentifier; isSummed != (b.HasSums && !b.profile.IsIdentifier) {
		if isSummed {
			return -1
		}
		return 1
	}
	return cmp.Compare(b.richestColumn.DistinctCount, a.richestColumn.DistinctCount)
}

// findMajority returns the result of getColumn, other than 0, that the segments with the most rows together have.
func findMajority(segments []*segment.Segment, getColumn func(*segment.Segment) schema.ColumnID) (majority schema.ColumnID) {
	rowCounts := map[schema.ColumnID]int{}
	for _, each := range segments {
		if id := getColumn(each); id != 0 {
			if rowCounts[id] += each.CountRows(); rowCounts[id] > rowCounts[majority] {
				majority = id
			}
		}
	}
	return majority
}

func (c *roleChooser) assignByID(id schema.ColumnID, role dayfile.Role) {
	isTaken := c.counts[role] > 0 && maxRoleCounts[role] == 0
	for _, column := range c.columns {
		if column.ID == id && !isTaken && column.Role == dayfile.UnusedRole && column.canHaveRole(role) && !slices.Contains(c.declared.Excluded[:], id) {
			column.Role = role
			c.counts[role]++
			c.entropies[role] += column.profile.Entropy
		}
	}
}

func (c *roleChooser) isIncluded(column *columnStatistics) bool {
	return slices.Contains(c.declared.Included[:], column.ID)
}

// assignFirst gives column the first of roles that is not exhausted, unless it has one.
func (c *roleChooser) assignFirst(column *columnStatistics, roles []dayfile.Role) {
	for _, role := range roles {
		if c.counts[role] < maxRoleCounts[role] || c.isIncluded(column) {
			c.assignByID(column.ID, role)
		}
	}
}

func (c *roleChooser) listDimensionRoles(column *columnStatistics) (roles []dayfile.Role) {
	if column.richestColumn.DistinctCount > maxDimensionValues {
		return nil
	}
	if c.entropies[dayfile.DimensionRole]+column.profile.Entropy <= maxDimensionEntropy {
		roles = append(roles, dayfile.DimensionRole)
	}
	if c.entropies[dayfile.MinorDimensionRole]+column.profile.Entropy <= maxMinorEntropy || c.isIncluded(column) {
		roles = append(roles, dayfile.MinorDimensionRole)
	}
	return append(roles, dayfile.AttributeRole)
}

func (c *roleChooser) listOtherRoles(column *columnStatistics) []dayfile.Role {
	distinctCount, valueCount := column.richestColumn.DistinctCount, column.richest.CountRows()-column.richestColumn.NullCount
	// A column whose values hardly repeat, such as a request ID, has no heavy keys.
	const minRepeatDivisor = 64
	switch {
	case distinctCount <= maxDimensionValues || column.Type == value.Timestamp:
		return nil
	case !column.profile.IsIdentifier:
		return []dayfile.Role{dayfile.MeasureRole}
	case c.isIncluded(column):
		return []dayfile.Role{dayfile.IdentifierRole}
	case distinctCount <= min(maxAttributeValues, valueCount/minAttributeRows):
		return []dayfile.Role{dayfile.AttributeRole}
	case distinctCount < valueCount-valueCount/minRepeatDivisor:
		return []dayfile.Role{dayfile.IdentifierRole}
	}
	return nil
}
