package pgwire

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// hasFormatCount reports whether formats is valid for count values: none, one for all, or one each.
func hasFormatCount(formats []int16, count int) bool {
	return len(formats) <= 1 || len(formats) == count
}

func getFormat(formats []int16, index int) int16 {
	if len(formats) == 0 {
		return pgtype.TextFormatCode
	}
	return formats[min(index, len(formats)-1)]
}

func newRowDescription(columns []sql.Column, formats []int16) pgproto3.BackendMessage {
	if columns == nil {
		return &pgproto3.NoData{}
	}
	oids := [...]uint32{
		value.Bigint: pgtype.Int8OID, value.Text: pgtype.TextOID, value.Timestamp: pgtype.TimestamptzOID,
		value.Double: pgtype.Float8OID, value.Numeric: pgtype.NumericOID,
	}
	fields := make([]pgproto3.FieldDescription, len(columns))
	for index, column := range columns {
		fields[index] = pgproto3.FieldDescription{
			Name: []byte(column.Name), DataTypeOID: oids[column.Type], DataTypeSize: 8, TypeModifier: -1, Format: getFormat(formats, index),
		}
		if column.Type == value.Text || column.Type == value.Numeric {
			fields[index].DataTypeSize = -1
		}
	}
	return &pgproto3.RowDescription{Fields: fields}
}

// rowEncoder encodes the rows of one result into a buffer that it reuses.
type rowEncoder struct {
	columns []sql.Column
	formats []int16
	zone    calendar.Zone

	buffer  []byte
	message pgproto3.DataRow
}

// encodeRow returns a message that is valid until the next call, and its approximate size.
func (e *rowEncoder) encodeRow(row []value.Value) (*pgproto3.DataRow, int) {
	if e.buffer == nil { // A nil slice would be sent as NULL instead of as the empty text.
		e.buffer = []byte{}
	}
	e.buffer, e.message.Values = e.buffer[:0], e.message.Values[:0]
	for index, cell := range row {
		var data []byte
		if start := len(e.buffer); cell.Valid {
			e.buffer = e.appendCell(e.buffer, cell.Key, e.columns[index].Type, getFormat(e.formats, index) == pgtype.BinaryFormatCode)
			data = e.buffer[start:]
		}
		e.message.Values = append(e.message.Values, data)
	}
	return &e.message, len(e.buffer) + 4*len(row)
}

func (e *rowEncoder) appendCell(buffer []byte, key value.Key, cellType value.Type, isBinary bool) []byte {
	switch {
	case cellType == value.Timestamp && !isBinary:
		return appendTimestamp(buffer, key.Int(), e.zone)
	case cellType == value.Text || !isBinary:
		return append(buffer, cellType.Format(key)...)
	case cellType == value.Numeric:
		return appendBinaryNumeric(buffer, cellType.Format(key))
	case cellType == value.Timestamp:
		return binary.BigEndian.AppendUint64(buffer, uint64(key.Int()-calendar.PostgresEpoch))
	case cellType == value.Double:
		return binary.BigEndian.AppendUint64(buffer, math.Float64bits(value.DecodeDouble(key.Int())))
	}
	return binary.BigEndian.AppendUint64(buffer, uint64(key.Int()))
}

// appendTimestamp appends instant in PostgreSQL's ISO style, such as 2021-09-05 01:00:00.5-03.
func appendTimestamp(buffer []byte, instant int64, zone calendar.Zone) []byte {
	offset := zone.GetOffset(instant)
	local := time.UnixMicro(instant + offset).UTC()
	year, era := local.Year(), ""
	if year < 1 {
		year, era = 1-year, " BC"
	}
	buffer = local.AppendFormat(fmt.Appendf(buffer, "%04d", year), "-01-02 15:04:05.999999")
	sign := byte('+')
	if offset < 0 {
		sign, offset = '-', -offset
	}
	layout := "15"
	if offset%calendar.Minute != 0 {
		layout = time.TimeOnly
	} else if offset%calendar.Hour != 0 {
		layout = "15:04"
	}
	return append(time.UnixMicro(offset).UTC().AppendFormat(append(buffer, sign), layout), era...)
}

// appendBinaryNumeric appends a decimal integer as four 16-bit header fields
// (digit count, weight, sign, scale), followed by its digits in base 10,000.
func appendBinaryNumeric(buffer []byte, decimal string) []byte {
	var sign uint16
	decimal, isNegative := strings.CutPrefix(decimal, "-")
	if isNegative {
		sign = 0x4000
	}
	digitCount := (len(decimal) + 3) / 4
	for _, field := range [...]uint16{uint16(digitCount), uint16(digitCount - 1), sign, 0} {
		buffer = binary.BigEndian.AppendUint16(buffer, field)
	}
	for end := len(decimal) - 4*(digitCount-1); end <= len(decimal); end += 4 {
		digit, _ := strconv.Atoi(decimal[max(0, end-4):end])
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(digit))
	}
	return buffer
}
