package aggregatescan

import (
	"math"
	"slices"
	"strconv"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// decimal is a numeric as a multiple of 10^-places, above its scale and two flags. The zero decimal has not been computed yet.
type decimal int64

const (
	isComputed decimal = 1 << iota
	// isIrregular marks NULL, and a numeric that has more than places decimal places or at least maxUnits units.
	isIrregular

	scaleShift, unitsShift = 2, 8
	// castDigits is the precision of a cast from double precision to numeric.
	castDigits = 15
	// maxUnits is below 2^50, so an Int128 holds the sum of a product of two decimals over a segment.
	maxUnits             = 1e15
	minPlaces, maxPlaces = 3, 9
)

func newDecimal(units int64, scale int) decimal {
	return decimal(units<<unitsShift|int64(scale)<<scaleShift) | isComputed
}

func (d decimal) getUnits() int64 { return int64(d >> unitsShift) }
func (d decimal) getScale() uint8 { return uint8(d) >> scaleShift }

var unitDecimals = slices.Repeat([]decimal{newDecimal(1, 0)}, bitpack.BlockSize)

var powersOfTen = func() (powers [2*maxPlaces + 1]int64) {
	for exponent := range powers {
		powers[exponent] = int64(math.Pow10(exponent))
	}
	return powers
}()

// decimalReader reads a column of integers or doubles as the numerics that a cast gives. It must not outlive a round.
type decimalReader struct {
	scan.NumberReader
	places int
	// isExact selects the numerics of expression.ExactNumeric instead.
	isExact bool
	// decimalsByCode is nil for integers.
	decimalsByCode []decimal
	// codes and decimals hold the codes and the values of the latest block.
	codes    rowfilter.CodeBuffer
	decimals [bitpack.BlockSize]decimal
}

func newDecimalReader(column *segment.Column, columnType value.Type, rowCount int, isExact bool) *decimalReader {
	r := &decimalReader{NumberReader: scan.NewNumberReader(column, rowCount), isExact: isExact}
	if columnType != value.Double {
		return r
	}
	r.places, r.decimalsByCode = maxPlaces, bufferpool.GetZeroed[decimal](column.DistinctCount+1)
	r.decimalsByCode[column.GetNullCode()] = isComputed | isIrregular
	if column.DistinctCount > 0 {
		low, high := column.GetNumberBounds()
		for r.places > minPlaces && !(value.DecodeDouble(max(high, -low))*float64(powersOfTen[r.places]) < maxUnits) {
			r.places--
		}
	}
	return r
}

func (r *decimalReader) release() { bufferpool.Put(r.decimalsByCode) }

// readDecimals returns the decimal of each row of a block that mask selects.
func (r *decimalReader) readDecimals(block int, mask *bitpack.Mask) []decimal {
	codes := r.codes.ReadCodes(r.Column, block, mask)
	decimals := r.decimals[:len(codes)]
	if r.decimalsByCode == nil {
		for index, number := range r.ReadNumbers(codes) {
			if decimals[index] = newDecimal(number, 0); number <= -maxUnits || number >= maxUnits || codes[index] == r.Column.GetNullCode() {
				decimals[index] = isComputed | isIrregular
			}
		}
		return decimals
	}
	for index, code := range codes {
		if r.decimalsByCode[code] == 0 {
			r.decimalsByCode[code] = r.castDouble(value.DecodeDouble(r.ReadNumbers(codes[index : index+1])[0]))
		}
		decimals[index] = r.decimalsByCode[code]
	}
	return decimals
}

// castDouble relies on this: if a double is the nearest to a decimal of at most castDigits digits, the cast gives that decimal.
func (r *decimalReader) castDouble(number float64) decimal {
	if shifted := math.Ldexp(number, r.places); r.isExact && shifted != math.Trunc(shifted) { // A double has as many decimal places as binary ones.
		return isComputed | isIrregular
	}
	factor := float64(powersOfTen[r.places])
	units := math.Round(number * factor)
	if units/factor != number { // It may differ only in the digits that the cast drops, as 0.1 + 0.2 does.
		number, _ = strconv.ParseFloat(strconv.FormatFloat(number, 'g', castDigits, 64), 64) // An overflow gives an infinity.
	}
	if !(math.Abs(units) < maxUnits) || units/factor != number {
		return isComputed | isIrregular
	}
	scale := r.places
	for rest := int64(units); scale > 0 && rest%10 == 0; rest /= 10 {
		scale--
	}
	return newDecimal(int64(units), scale)
}
