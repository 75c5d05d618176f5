package pgwire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/shardstat/shardstat/internal/model/value"
)

var errTruncatedArray = errors.New("the array's length differs from that of its elements")

// A binary numeric has digits of base 10,000, so the bounds of countNumericDigits exceed its decimal digits by less than digitsPerWord.
const (
	digitsPerWord   = 4
	maxBinaryDigits = max(value.MaxNumericDigits, value.MaxNumericScale) + digitsPerWord
)

// countNumericDigits bounds the decimal digits before and after the point of a binary numeric. Its header has the word count, the weight, the sign and the scale.
func countNumericDigits(data []byte) (integerCount, fractionCount int) {
	const weightOffset, scaleOffset, headerBytes = 2, 6, 8
	if len(data) < headerBytes {
		return 0, 0
	}
	firstPosition := digitsPerWord * (int(int16(binary.BigEndian.Uint16(data[weightOffset:]))) + 1)
	return max(0, firstPosition), max(-firstPosition, int(binary.BigEndian.Uint16(data[scaleOffset:])))
}

// countNumericTextBytes bounds the digits that convertToText returns for a binary numeric.
func countNumericTextBytes(data []byte) int {
	integerCount, fractionCount := countNumericDigits(data)
	return min(integerCount, maxBinaryDigits) + min(fractionCount, maxBinaryDigits)
}

// convertToText returns the text format of a scalar in binary format.
func convertToText(types *pgtype.Map, oid uint32, data []byte) (string, error) {
	if oid == pgtype.NumericOID {
		if integerCount, fractionCount := countNumericDigits(data); integerCount > maxBinaryDigits || fractionCount > maxBinaryDigits {
			return "", value.ErrNumericOverflow
		}
	}
	known, _ := types.TypeForOID(oid)
	decoded, err := known.Codec.DecodeValue(types, oid, pgtype.BinaryFormatCode, data)
	if err != nil {
		return "", err
	}
	if number, isNumeric := decoded.(pgtype.Numeric); isNumeric && number.Int != nil && number.Int.Sign() == 0 {
		const scaleOffset = 6 // pgx discards the scale of zero.
		return strconv.FormatFloat(0, 'f', int(binary.BigEndian.Uint16(data[scaleOffset:])), 64), nil
	}
	text, err := types.Encode(oid, pgtype.TextFormatCode, decoded, []byte{})
	return string(text), err
}

// splitBinaryArray is the inverse of appendBinaryArray, and returns the elements in text format.
func splitBinaryArray(types *pgtype.Map, elementOID uint32, data []byte) (elements []value.Value, err error) {
	err = visitBinaryArray(data, func(element []byte) error {
		if element == nil {
			elements = append(elements, value.Value{})
			return nil
		}
		text, err := convertToText(types, elementOID, element)
		elements = append(elements, value.NewText(text))
		return err
	})
	return elements, err
}

// visitBinaryArray calls visit with each element of an array in binary format, which is nil for NULL.
// pgx's own decoder would silently flatten several dimensions and discard the lower bound.
func visitBinaryArray(data []byte, visit func(element []byte) error) (err error) {
	readInteger := func() int {
		if len(data) < 4 {
			err = errTruncatedArray
			return 0
		}
		number := int32(binary.BigEndian.Uint32(data))
		data = data[4:]
		return int(number)
	}
	dimensionCount, _, _ := readInteger(), readInteger(), readInteger()
	elementCount, lowerBound := 0, 1
	if dimensionCount != 0 {
		elementCount, lowerBound = readInteger(), readInteger()
	}
	if dimensionCount < 0 || dimensionCount > 1 || (elementCount > 0 && lowerBound != 1) {
		return fmt.Errorf("the array has %d dimensions and the lower bound %d; expected 1 and 1", dimensionCount, lowerBound)
	}
	for ; elementCount > 0 && err == nil; elementCount-- {
		var element []byte
		if length := readInteger(); length > len(data) || err != nil {
			return errTruncatedArray
		} else if length >= 0 {
			element, data = data[:length], data[length:]
		}
		err = visit(element)
	}
	if err == nil && len(data) > 0 {
		err = errTruncatedArray
	}
	return err
}
