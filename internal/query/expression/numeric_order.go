package expression

import (
	"github.com/cockroachdb/apd/v3"

	"github.com/shardstat/shardstat/internal/model/value"
)

// RankedDividend has a dividend, a positive divisor, and the integer of which the dividend is a non-decreasing function.
// It returns the dividend, or fails if the rank of the quotient may not be that of the integer.
//
// A quotient has fewer decimal places from certain dividends on. Rounding can put it below
// the quotient of a smaller dividend there, but only if the two agree in about 16 digits.
const RankedDividend = "ranked_dividend"

func (l library) addRankedDividend() {
	numeric := value.Numeric
	l.addFunction(RankedDividend, signature{numeric, numeric, numeric, numeric}, func(arguments []Datum) (Datum, error) {
		const safeDigits = significantDigits - 1
		dividend, divisor := arguments[0].getNumeric(), arguments[1].getNumeric()
		findNearbyScale := func(direction int64) int {
			factor := apd.New(int64(computePowerOfTen(safeDigits))+direction, -safeDigits)
			return chooseScale(estimateQuotientMagnitude(applyExactly(exactContext.Mul, dividend, factor), divisor), dividend, divisor)
		}
		if getMagnitude(arguments[2].getNumeric()) >= safeDigits && findNearbyScale(-1) != findNearbyScale(1) &&
			isBoundaryRoundedDown(dividend, divisor, min(findNearbyScale(-1), findNearbyScale(1))) {
			return Datum{}, newUnsupportedError("ranking the quotient %s / %s by its dividend is not supported, because rounding can reorder it: "+
				"add + 0 to the aggregate's argument", dividend.Text('f'), divisor.Text('f'))
		}
		return arguments[0], nil
	})
}

// isBoundaryRoundedDown reports whether scale rounds toward zero the quotient at which the scale changes near dividend.
// Otherwise no quotient that is nearer to zero can pass it. The dividend there has at most four significant digits.
func isBoundaryRoundedDown(dividend, divisor *apd.Decimal, scale int) bool {
	const boundaryDigits, quotientDigits = 4, 4000
	var boundary, rounded apd.Decimal
	_, err := apd.BaseContext.WithPrecision(boundaryDigits).Abs(&boundary, dividend)
	calculator := apd.MakeErrDecimal(apd.BaseContext.WithPrecision(quotientDigits))
	calculator.Quantize(&rounded, calculator.Quo(&rounded, &boundary, divisor), int32(-scale))
	return err != nil || calculator.Err() != nil || applyExactly(exactContext.Mul, &rounded, divisor).Cmp(&boundary) < 0
}
