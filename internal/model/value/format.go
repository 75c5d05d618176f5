package value

import (
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"
)

const microsecondsPerDay = int64(24 * time.Hour / time.Microsecond)

// Format returns the text that HTTP clients receive for key: PostgreSQL's, except
// that a Timestamp is RFC 3339 in UTC.
func (t Type) Format(key Key) string { return t.FormatInZone(key, nil) }

// AppendFormat appends Format(key) to buffer. It allocates nothing for the common types of columns.
func (t Type) AppendFormat(buffer []byte, key Key) []byte {
	switch t {
	case Bigint, Integer, Smallint:
		return strconv.AppendInt(buffer, key.Int(), 10)
	case Timestamp:
		return time.UnixMicro(key.Int()).UTC().AppendFormat(buffer, time.RFC3339Nano)
	case Double:
		return appendFloat(buffer, DecodeDouble(key.Int()), 64, 1e15)
	case WideInteger:
		if sum := key.Int128(); sum == NewInt128(int64(sum.Low)) {
			return strconv.AppendInt(buffer, int64(sum.Low), 10)
		}
	}
	return append(buffer, t.Format(key)...)
}

// FormatInZone returns the text that PostgreSQL prints for key in a session whose
// time zone is location. With a nil location it is Format.
func (t Type) FormatInZone(key Key, location *time.Location) string {
	switch t {
	case Bigint, Integer, Smallint, OID:
		return strconv.FormatInt(key.Int(), 10)
	case Text, Varchar:
		return string(key)
	case Timestamp:
		if location == nil {
			return time.UnixMicro(key.Int()).UTC().Format(time.RFC3339Nano)
		}
		return formatTime(time.UnixMicro(key.Int()).In(location), t)
	case Date, LocalTimestamp:
		return formatTime(time.UnixMicro(key.Int()).UTC(), t)
	case Double:
		return string(t.AppendFormat(make([]byte, 0, 32), key))
	case Real:
		return string(appendFloat(nil, DecodeDouble(key.Int()), 32, 1e6))
	case Boolean:
		return "ft"[key.Int():][:1]
	case WideInteger:
		return key.Int128().String()
	case Numeric:
		var number apd.Decimal
		key.ReadNumeric(&number)
		return number.Text('f')
	case Inet, Cidr:
		return formatInet(key.Inet(), t == Cidr)
	case Interval:
		return formatInterval(key.Interval())
	case TimeOfDay:
		return formatInterval(0, 0, key.Int())
	}
	if !t.IsArray() {
		return string(key)
	}
	return formatArray(key.ListElements(), func(element Key) string { return t.GetElementType().FormatInZone(element, location) })
}

// appendFloat follows PostgreSQL's float8out and float4out: the shortest digits that
// round-trip, with an exponent for a magnitude outside [1e-4, exponentThreshold).
func appendFloat(buffer []byte, number float64, bitSize int, exponentThreshold float64) []byte {
	smallestPlain := 1e-4
	if bitSize == 32 {
		smallestPlain = float64(float32(smallestPlain))
	}
	switch magnitude := math.Abs(number); {
	case math.IsInf(number, 1):
		return append(buffer, "Infinity"...)
	case math.IsInf(number, -1):
		return append(buffer, "-Infinity"...)
	case bitSize == 32 && magnitude == 0x1p-12:
		// Its last digit is a tie, which strconv's shortest form rounds up only for this power of two.
		return strconv.AppendFloat(buffer, number, 'f', 11, bitSize)
	case magnitude != 0 && (magnitude < smallestPlain || magnitude >= exponentThreshold):
		return strconv.AppendFloat(buffer, number, 'e', chooseFloatPrecision(magnitude, bitSize), bitSize)
	}
	return strconv.AppendFloat(buffer, number, 'f', -1, bitSize)
}

// chooseFloatPrecision returns the precision of strconv's format 'e' that gives PostgreSQL's digits. The shortest digits of
// package strconv may lie exactly halfway to the next float, which PostgreSQL avoids. Only an integer can be that short.
func chooseFloatPrecision(magnitude float64, bitSize int) int {
	const shortest, exactBits = -1, 1100
	below, above := math.Nextafter(magnitude, 0), math.Nextafter(magnitude, math.Inf(1))
	if bitSize == 32 {
		below, above = float64(math.Nextafter32(float32(magnitude), 0)), float64(math.Nextafter32(float32(magnitude), float32(math.Inf(1))))
	}
	if above-magnitude < 2 {
		return shortest
	}
	exact := big.NewFloat(magnitude)
	lowerSum, upperSum := new(big.Float).SetPrec(exactBits).Add(exact, big.NewFloat(below)), new(big.Float).SetPrec(exactBits).Add(exact, big.NewFloat(above))
	for precision := shortest; ; precision++ {
		printed, _ := new(big.Float).SetPrec(exactBits).SetString(strconv.FormatFloat(magnitude, 'e', precision, bitSize))
		if doubled := printed.Add(printed, printed); lowerSum.Cmp(doubled) < 0 && doubled.Cmp(upperSum) < 0 {
			return precision
		}
	}
}

// formatTime returns PostgreSQL's ISO style, such as 2021-09-05 01:00:00.5-03.
func formatTime(moment time.Time, timeType Type) string {
	year, era := moment.Year(), ""
	if year < 1 {
		year, era = 1-year, " BC"
	}
	layout := "-01-02"
	if timeType != Date {
		layout += " 15:04:05.999999"
	}
	switch _, offset := moment.Zone(); {
	case timeType != Timestamp:
	case offset%60 != 0:
		layout += "-07:00:00"
	case offset%3600 != 0:
		layout += "-07:00"
	default:
		layout += "-07"
	}
	return string(moment.AppendFormat(fmt.Appendf(nil, "%04d", year), layout)) + era
}

// formatInterval returns PostgreSQL's default style, such as "1 year 2 mons -3 days +04:05:06.7".
func formatInterval(months, days, microseconds int64) string {
	var fields []string
	plusSign := "" // A positive field that follows a negative one has an explicit sign.
	for index, count := range [...]int64{months / 12, months % 12, days} {
		unit := [...]string{"year", "mon", "day"}[index]
		if count != 1 {
			unit += "s"
		}
		if count < 0 {
			fields, plusSign = append(fields, fmt.Sprintf("%d %s", count, unit)), "+"
		} else if count > 0 {
			fields, plusSign = append(fields, fmt.Sprintf("%s%d %s", plusSign, count, unit)), ""
		}
	}
	if microseconds != 0 || len(fields) == 0 {
		sign := plusSign
		if microseconds < 0 {
			sign, microseconds = "-", -microseconds
		}
		hours := microseconds / time.Hour.Microseconds()
		fields = append(fields, fmt.Sprintf("%s%02d:%s", sign, hours, time.UnixMicro(microseconds).UTC().Format("04:05.999999")))
	}
	return strings.Join(fields, " ")
}
