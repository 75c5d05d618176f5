package aggregatescan

import (
	"math/bits"
	"slices"

	"github.com/cockroachdb/apd/v3"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
)

// productAccumulator sums a product of one or two columns that are cast to numeric, as a variance or a correlation does.
// Most such numerics are small integers times a power of ten, so it adds them as integers. Its sums and their
// scales equal those of evaluating the expression on each row, which is what it does for any other row.
type productAccumulator struct {
	definition *plan.DerivedColumn
	// factors has one element for a square, or for a single column.
	factors  []*decimalReader
	isSquare bool

	// sums are in units of 10^-(the places of both factors). scales has 1 + the largest scale of a group's terms, or 0 if it has none.
	sums   []value.Int128
	scales []uint8

	// binarySums has the other finite rows, unless a factor is a double that the cast rounds. Then it is nil.
	binarySums *binarySums
	// otherRows counts the rows that wait for the expression, and otherSums is nil until there is one.
	otherRows map[otherRow]uint64
	otherSums []aggregate.State
	err       error
}

// otherRow is a group, and the codes of the inputs of the expression.
type otherRow struct {
	group uint32
	codes [2]uint32
}

func newProductAccumulator(rows *rowfilter.Selection, definition *plan.DerivedColumn, groupLimit int) *productAccumulator {
	a := &productAccumulator{definition: definition, sums: bufferpool.GetZeroed[value.Int128](groupLimit), scales: bufferpool.GetZeroed[uint8](groupLimit)}
	a.isSquare = definition.CountNumericFactors() > len(definition.Inputs)
	for index, input := range definition.Inputs {
		isExact := definition.Expression.Contains(func(node *expression.Node) bool {
			return node.IsCall(expression.ExactNumeric) && node.Operands[0].TrimRelabeling().Input == index+1
		})
		a.factors = append(a.factors, newDecimalReader(rows.Segment.GetColumn(input.ID), input.Type, rows.RowCount, isExact))
	}
	if !slices.ContainsFunc(a.factors, func(factor *decimalReader) bool { return factor.decimalsByCode != nil && !factor.isExact }) {
		a.binarySums = newBinarySums(groupLimit)
	}
	return a
}

func (*productAccumulator) maybeAddSegment(int) bool { return false }

func (a *productAccumulator) addToGroup(rows *grouping.BlockRows, group uint32) {
	addToEachRow(a, rows, group)
}

func (a *productAccumulator) addToGroups(rows *grouping.BlockRows, groups []uint32) {
	left := a.factors[0].readDecimals(rows.Block, rows.Mask)
	right := unitDecimals[:len(left)]
	if a.isSquare {
		right = left
	} else if len(a.factors) > 1 {
		right = a.factors[1].readDecimals(rows.Block, rows.Mask)
	}
	sums, scales := a.sums, a.scales
	for index, group := range groups {
		x, y := left[index], right[index]
		if (x|y)&isIrregular != 0 {
			a.addOtherRow(group, index)
			continue
		}
		sums[group] = sums[group].Add(multiplyIntegers(x.getUnits(), y.getUnits()))
		scales[group] = max(scales[group], 1+x.getScale()+y.getScale())
	}
}

func multiplyIntegers(x, y int64) value.Int128 {
	high, low := bits.Mul64(uint64(x), uint64(y))
	return value.Int128{High: int64(high) - x>>63&y - y>>63&x, Low: low}
}

// addOtherRow skips a row with a NULL. index counts among the rows that the factors have read last.
func (a *productAccumulator) addOtherRow(group uint32, index int) {
	row := otherRow{group: group}
	for input, factor := range a.factors {
		if row.codes[input] = factor.codes[index]; row.codes[input] == factor.Column.GetNullCode() {
			return
		}
	}
	if a.binarySums != nil && a.maybeAddBinaryProduct(row) {
		return
	}
	if a.otherSums == nil {
		a.otherRows, a.otherSums = map[otherRow]uint64{}, make([]aggregate.State, len(a.sums))
	}
	if a.otherRows[row]++; len(a.otherRows) >= maxCountedPairs {
		a.evaluateOtherRows()
	}
}

func (a *productAccumulator) maybeAddBinaryProduct(row otherRow) bool {
	for index := range row.codes {
		number, isDouble := int64(1), false
		if input := min(index, len(a.factors)-1); input == index || a.isSquare {
			number, isDouble = a.factors[input].Column.GetNumber(row.codes[input]), a.factors[input].isExact
		}
		if !a.binarySums.maybeSetFactor(index, number, isDouble) {
			return false
		}
	}
	a.binarySums.addProduct(row.group)
	return true
}

func (a *productAccumulator) evaluateOtherRows() {
	defer clear(a.otherRows)
	program, err := expression.Compile(a.definition.Expression)
	inputs := make([]expression.Datum, len(a.factors))
	for row, rowCount := range a.otherRows {
		for input, factor := range a.factors {
			inputs[input] = expression.Datum{Number: factor.Column.GetNumber(row.codes[input]), Valid: true}
		}
		var result expression.Datum
		if err == nil {
			result, err = program.Evaluate(inputs)
		}
		if err != nil {
			a.err = err
			return
		}
		a.otherSums[row.group].AddNumeric(value.Key(result.Text), rowCount)
	}
}

func (a *productAccumulator) finish() error {
	if len(a.otherRows) > 0 {
		a.evaluateOtherRows()
	}
	return a.err
}

func (a *productAccumulator) addToState(group int, state *aggregate.State) {
	if a.otherSums != nil {
		state.Merge(plan.Sum, &a.otherSums[group])
	}
	if a.binarySums != nil {
		a.binarySums.addToState(group, state)
	}
	if a.scales[group] == 0 {
		return
	}
	scale, places := int64(a.scales[group]-1), a.factors[0].places
	if a.isSquare || len(a.factors) > 1 {
		places += a.factors[len(a.factors)-1].places
	}
	units := new(apd.BigInt).SetMathBigInt(a.sums[group].ToBigInt())
	units.Quo(units, apd.NewBigInt(powersOfTen[int64(places)-scale])) // No term has a digit beyond scale.
	state.AddMultiple(apd.NewWithBigInt(units, -int32(scale)), 1)
}

func (a *productAccumulator) release() {
	bufferpool.Put(a.sums)
	bufferpool.Put(a.scales)
	for _, factor := range a.factors {
		factor.release()
	}
}
