package pgwire

import (
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/pgcatalog"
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
	fields := make([]pgproto3.FieldDescription, len(columns))
	for index, column := range columns {
		fields[index] = pgproto3.FieldDescription{
			Name: []byte(column.Name), DataTypeOID: pgcatalog.GetTypeOID(column.Type), DataTypeSize: pgcatalog.GetTypeSize(column.Type),
			TypeModifier: pgcatalog.EncodeTypeModifier(column), Format: getFormat(formats, index),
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
	if isBinary {
		return appendBinaryCell(buffer, key, cellType)
	}
	return append(buffer, cellType.FormatInZone(key, e.zone.GetLocation())...)
}
