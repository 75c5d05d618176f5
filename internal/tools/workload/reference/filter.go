package reference

import (
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// conditionFamily is the equality conditions on the same bits of one column. One look-up per row serves them all.
type conditionFamily struct {
	column schema.ColumnID
	mask   int64
	// codes are the accepted values of those bits, as groupIndex.findCodes extracts them.
	codes []Group
	index *groupIndex
}

// compiledCondition is a condition that may belong to a family.
type compiledCondition struct {
	workload.Condition
	// codeIndexes is nil unless the condition accepts just these elements of the codes of family familyIndex.
	familyIndex int
	codeIndexes []int
}

// compileConditions adds the equalities among conditions to families.
func compileConditions(conditions []workload.Condition, families *[]*conditionFamily) (compiled []compiledCondition) {
	for _, condition := range conditions {
		next := compiledCondition{Condition: condition}
		if condition.Operands == nil && !slices.ContainsFunc(condition.Ranges, func(accepted workload.CodeRange) bool { return accepted.Min != accepted.Max }) {
			next.familyIndex = slices.IndexFunc(*families, func(f *conditionFamily) bool { return f.column == condition.Column && f.mask == condition.Mask })
			if next.familyIndex < 0 {
				next.familyIndex, *families = len(*families), append(*families, &conditionFamily{column: condition.Column, mask: condition.Mask})
			}
			next.codeIndexes = (*families)[next.familyIndex].addCodes(condition.Ranges)
		}
		compiled = append(compiled, next)
	}
	return compiled
}

// addCodes returns the distinct indexes of the codes in equalities.
func (f *conditionFamily) addCodes(equalities []workload.CodeRange) (codeIndexes []int) {
	for _, equality := range equalities {
		code := Group{equality.Min >> bits.TrailingZeros64(uint64(f.mask))}
		codeIndex := slices.Index(f.codes, code)
		if codeIndex < 0 {
			codeIndex, f.codes = len(f.codes), append(f.codes, code)
		}
		codeIndexes = append(codeIndexes, codeIndex)
	}
	return slices.Compact(slices.Sorted(slices.Values(codeIndexes)))
}

// rowSet is some rows of a chunk.
type rowSet struct {
	rows []int32
	// rowsByCode[familyIndex][1+codeIndex] has the rows with that code, and element 0 the rest.
	rowsByCode [][][]int32
}

func (s *rowSet) setRows(rows []int32, records *workload.Records, families []*conditionFamily, scratch *rowBuffer) {
	s.rows = rows
	for familyIndex, family := range families {
		if familyIndex == len(s.rowsByCode) {
			s.rowsByCode = append(s.rowsByCode, make([][]int32, 1+len(family.codes)))
		}
		lists := s.rowsByCode[familyIndex]
		for index := range lists {
			lists[index] = lists[index][:0]
		}
		family.index.findCodes(records[family.column], family.mask, rows, scratch[:])
		for position, row := range rows {
			index := 1 + scratch[position]
			lists[index] = append(lists[index], row)
		}
	}
}

// selectRows returns the rows that meet all conditions, in any order. The result may use buffer.
func (s *rowSet) selectRows(conditions []compiledCondition, records *workload.Records, buffer *rowBuffer) []int32 {
	rows, firstIndex, minRowCount := s.rows, -1, len(s.rows)
	for index := range conditions {
		condition, rowCount := &conditions[index], 0
		for _, codeIndex := range condition.codeIndexes {
			rowCount += len(s.rowsByCode[condition.familyIndex][1+codeIndex])
		}
		if condition.codeIndexes != nil && rowCount <= minRowCount {
			firstIndex, minRowCount = index, rowCount
		}
	}
	if firstIndex >= 0 {
		rows = buffer[:0]
		for _, codeIndex := range conditions[firstIndex].codeIndexes {
			rows = append(rows, s.rowsByCode[conditions[firstIndex].familyIndex][1+codeIndex]...)
		}
	}
	for index := range conditions {
		if condition := &conditions[index]; condition.Operands != nil {
			rows = keepRowsInAnyOperand(rows, records, condition.Operands, buffer)
		} else if index != firstIndex {
			rows = keepRowsInRanges(rows, records[condition.Column], condition.Mask, condition.Ranges, buffer)
		}
	}
	return rows
}

// countInRange returns 1 if code lies in accepted, and otherwise 0. It compiles without a branch.
func countInRange(code int64, accepted workload.CodeRange) int {
	if uint64(code-accepted.Min) <= uint64(accepted.Max-accepted.Min) {
		return 1
	}
	return 0
}

// Inlined, the loop keeps its variables on the stack, and is much slower.
//
//go:noinline
func keepRowsInRange(rows []int32, codes []int64, mask int64, accepted workload.CodeRange, buffer *rowBuffer) []int32 {
	keptCount := 0
	for _, row := range rows {
		buffer[uint(keptCount)%maxChunkRows] = row
		keptCount += countInRange(codes[row]&mask, accepted)
	}
	return buffer[:keptCount]
}

func keepRowsInRanges(rows []int32, codes []int64, mask int64, ranges []workload.CodeRange, buffer *rowBuffer) []int32 {
	if len(ranges) == 1 {
		return keepRowsInRange(rows, codes, mask, ranges[0], buffer)
	}
	keptCount := 0
	for _, row := range rows {
		matchCount := 0
		for _, accepted := range ranges {
			matchCount |= countInRange(codes[row]&mask, accepted)
		}
		buffer[keptCount] = row
		keptCount += matchCount
	}
	return buffer[:keptCount]
}

func keepRowsInAnyOperand(rows []int32, records *workload.Records, operands []workload.Condition, buffer *rowBuffer) []int32 {
	keptCount := 0
	for _, row := range rows {
		matchCount := 0
		for index := range operands {
			operand := &operands[index]
			for _, accepted := range operand.Ranges {
				matchCount |= countInRange(records[operand.Column][row]&operand.Mask, accepted)
			}
		}
		buffer[keptCount] = row
		keptCount += matchCount
	}
	return buffer[:keptCount]
}
