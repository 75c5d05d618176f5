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

// convertToText returns the text format of a scalar in binary format.
func convertToText(types *pgtype.Map, oid uint32, data []byte) (string, error) {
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
// pgx's own decoder would silently flatten several dimensions and discard the lower bound.
func splitBinaryArray(types *pgtype.Map, elementOID uint32, data []byte) (elements []value.Value, err error) {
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
		return nil, fmt.Errorf("the array has %d dimensions and the lower bound %d; expected 1 and 1", dimensionCount, lowerBound)
	}
	for len(elements) < elementCount && err == nil {
		var element value.Value
		if length := readInteger(); length > len(data) || err != nil {
			return nil, errTruncatedArray
		} else if length >= 0 {
			var text string
			text, err = convertToText(types, elementOID, data[:length])
			element, data = value.NewText(text), data[length:]
		}
		elements = append(elements, element)
	}
	if err == nil && len(data) > 0 {
		err = errTruncatedArray
	}
	return elements, err
}
