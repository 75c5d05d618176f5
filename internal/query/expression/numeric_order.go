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
		if getMagnitude(arguments[2].getNumeric()) >= safeDigits && findNearbyScale(-1) != findNearbyScale(1) {
			return Datum{}, newUnsupportedError("ranking the quotient %s / %s by its dividend is not supported, because rounding can reorder it: "+
				"add + 0 to the aggregate's argument", dividend.Text('f'), divisor.Text('f'))
		}
		return arguments[0], nil
	})
}
