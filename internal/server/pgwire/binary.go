package pgwire

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/server/pgcatalog"
)

// appendBinaryCell appends key in the format of the type's send function in PostgreSQL.
func appendBinaryCell(buffer []byte, key value.Key, cellType value.Type) []byte {
	switch cellType {
	case value.Text, value.Varchar:
		return append(buffer, key...)
	case value.Timestamp, value.LocalTimestamp:
		return appendIntegers(buffer, 8, key.Int()-calendar.PostgresEpoch)
	case value.Date:
		return appendIntegers(buffer, 4, (key.Int()-calendar.PostgresEpoch)/calendar.Day)
	case value.Double:
		return binary.BigEndian.AppendUint64(buffer, math.Float64bits(value.DecodeDouble(key.Int())))
	case value.Real:
		return binary.BigEndian.AppendUint32(buffer, math.Float32bits(float32(value.DecodeDouble(key.Int()))))
	case value.Numeric, value.WideInteger:
		return appendBinaryNumeric(buffer, cellType.Format(key))
	case value.Interval:
		months, days, microseconds := key.Interval()
		return appendIntegers(appendIntegers(buffer, 8, microseconds), 4, days, months)
	case value.Inet, value.Cidr:
		const ipv4Family = 2 // That of IPv6 is 3.
		prefix := key.Inet()
		address := prefix.Addr().AsSlice()
		family := ipv4Family + value.EncodeBoolean(prefix.Addr().Is6())
		buffer = appendIntegers(buffer, 1, family, int64(prefix.Bits()), value.EncodeBoolean(cellType == value.Cidr), int64(len(address)))
		return append(buffer, address...)
	}
	if cellType.IsArray() {
		return appendBinaryArray(buffer, key.ListElements(), cellType.GetElementType())
	}
	return appendIntegers(buffer, int(pgcatalog.GetTypeSize(cellType)), key.Int())
}

// appendIntegers appends the last byteCount big-endian bytes of each number.
func appendIntegers(buffer []byte, byteCount int, numbers ...int64) []byte {
	for _, number := range numbers {
		for shift := 8 * (byteCount - 1); shift >= 0; shift -= 8 {
			buffer = append(buffer, byte(number>>shift))
		}
	}
	return buffer
}

// appendBinaryArray appends the number of dimensions, whether an element is NULL, the
// elements' type, the length and lower bound of the dimension, and each element after its length.
func appendBinaryArray(buffer []byte, elements []value.Value, elementType value.Type) []byte {
	hasNull := slices.Contains(elements, value.Value{})
	buffer = appendIntegers(buffer, 4, int64(min(len(elements), 1)), value.EncodeBoolean(hasNull), int64(pgcatalog.GetTypeOID(elementType)))
	if len(elements) > 0 {
		buffer = appendIntegers(buffer, 4, int64(len(elements)), 1)
	}
	for _, element := range elements {
		if element.Valid {
			data := appendBinaryCell(nil, element.Key, elementType)
			buffer = append(appendIntegers(buffer, 4, int64(len(data))), data...)
		} else {
			buffer = appendIntegers(buffer, 4, -1)
		}
	}
	return buffer
}

// appendBinaryNumeric appends a decimal as four 16-bit header fields (digit count,
// weight of the first digit, sign, scale), followed by its digits in base 10,000.
func appendBinaryNumeric(buffer []byte, decimal string) []byte {
	if sign, isSpecial := map[string]int64{"NaN": 0xc000, "Infinity": 0xd000, "-Infinity": 0xf000}[decimal]; isSpecial {
		return appendIntegers(buffer, 2, 0, 0, sign, 0)
	}
	const negativeSign = 0x4000
	decimal, isNegative := strings.CutPrefix(decimal, "-")
	whole, fraction, _ := strings.Cut(decimal, ".")
	padded := "000"[:-len(whole)&3] + whole + fraction + "000"[:-len(fraction)&3]
	buffer = appendIntegers(buffer, 2,
		int64(len(padded)/4), int64((len(whole)-1)/4), negativeSign*value.EncodeBoolean(isNegative), int64(len(fraction)))
	for ; padded != ""; padded = padded[4:] {
		digit, _ := strconv.ParseInt(padded[:4], 10, 16)
		buffer = appendIntegers(buffer, 2, digit)
	}
	return buffer
}
