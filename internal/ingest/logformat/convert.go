package logformat

import (
	"bytes"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

var (
	errNested     = errors.New("is an object or array; select a nested field with --map")
	errLongText   = errors.New("is longer than the limit of 64 KiB")
	errNotBoolean = errors.New("is not a boolean: expected true or false, yes or no, on or off, 1 or 0")
	errNotInet    = errors.New("is not an inet: expected one IPv4 or IPv6 address without a port")
	errNotCidr    = errors.New("is not a cidr: expected a network such as 192.0.2.0/24, without bits set to the right of its mask")
	errNotDate    = errors.New("is not a date: expected a day without a time or a zone, as in 2026-01-31")
	errNotNumeric = errors.New("is not a numeric: expected a decimal number without a unit or a thousands separator")
	errOutOfRange = errors.New("is outside the range")
	errExpired    = errors.New("is older than the table's retention cutoff")
)

// appendCell appends the value of source to the vector of column or, on an error, nothing.
func (b *builder) appendCell(vector *batch.Vector, column *schema.Column, source *cell) error {
	switch {
	case source.kind == nullCell:
		vector.AppendNull()
		return nil
	case source.kind == nestedCell:
		return errNested
	case column.Type == value.Text || column.Type == value.Varchar:
		return b.appendText(vector, column.MaxLength, source)
	}
	text := trimSpace(source.text)
	var err error
	switch column.Type {
	case value.Inet, value.Cidr:
		err = appendInet(vector, column.Type, text)
	case value.Numeric:
		err = appendNumeric(vector, column, text, b.options.HasDecimalComma)
	default:
		var number int64
		if number, err = parseNumber(text, column.Type, b.options); err == nil {
			vector.AppendNumber(number)
		}
	}
	if err != nil && (isNullSpelling(text) || (b.isLog && string(text) == "-")) {
		vector.AppendNull()
		return nil
	}
	return err
}

// parseNumber returns the physical int64 of a value.
func parseNumber(text []byte, columnType value.Type, options *Options) (int64, error) {
	switch columnType {
	case value.Timestamp:
		return parseTimestamp(text, options)
	case value.Date:
		return parseDate(text, options.DateOrder)
	case value.Double, value.Real:
		return parseFloat(text, columnType, options.HasDecimalComma)
	case value.Boolean:
		number, err := columnType.ParseNumber(string(text))
		if err != nil {
			return 0, errNotBoolean
		}
		return number, nil
	default:
		return parseInteger(text, columnType)
	}
}

// parseDate accepts the dates that a timestamp may have. A spreadsheet may append midnight.
func parseDate(text []byte, dateOrder string) (int64, error) {
	for _, layout := range []string{"2006-1-2", "2006/1/2", "20060102", time.DateTime, "2006-01-02T15:04:05", "2006-01-02T15:04:05Z"} {
		if day, err := time.Parse(layout, string(text)); err == nil && day.Year() > 0 && value.Date.IsValidNumber(day.UnixMicro()) {
			return day.UnixMicro(), nil
		}
	}
	civil, zone, err := parseWrittenTime(string(text), dateOrder)
	if errors.Is(err, errDateOrder) {
		return 0, err
	} else if err != nil || zone != "" {
		return 0, errNotDate
	}
	midnight, err := civil.resolve(nil, time.UTC)
	if err != nil || !value.Date.IsValidNumber(midnight) {
		return 0, errNotDate
	}
	return midnight, nil
}

func appendNumeric(vector *batch.Vector, column *schema.Column, text []byte, hasDecimalComma bool) error {
	if hasDecimalComma {
		if bytes.IndexByte(text, '.') >= 0 {
			return errNotNumeric
		}
		text = bytes.Replace(text, []byte(","), []byte("."), 1)
	}
	key, err := value.ParseNumeric(string(text))
	if err != nil && !errors.Is(err, value.ErrNumericOverflow) {
		return errNotNumeric
	}
	if err == nil && column.Precision > 0 {
		key, err = value.FitNumeric(key, column.Precision, column.Scale)
	}
	if err != nil {
		return fmt.Errorf("%w of type %s", errOutOfRange, column.FormatType())
	}
	appendText(vector, []byte(key))
	return nil
}

func appendInet(vector *batch.Vector, columnType value.Type, text []byte) error {
	prefix, isValid := value.ParseInet(string(text))
	if columnType == value.Cidr && (!isValid || prefix != prefix.Masked()) {
		return errNotCidr
	} else if !isValid {
		return errNotInet
	}
	appendText(vector, []byte(value.NewInetKey(prefix)))
	return nil
}

// appendText takes a maxLength in characters, or 0 for none.
func (b *builder) appendText(vector *batch.Vector, maxLength int, source *cell) error {
	text := source.text
	if (source.kind != inputCell || !b.isTextVerified) && !isValidText(text) {
		if !b.isLog {
			return errInvalidText
		}
		b.escapeBuffer = appendEscapedText(b.escapeBuffer[:0], text)
		text = b.escapeBuffer
	}
	if len(text) > batch.MaxTextBytes {
		return errLongText
	}
	if maxLength > 0 && len(text) > maxLength && utf8.RuneCount(text) > maxLength {
		return fmt.Errorf("is too long for type character varying(%d)", maxLength)
	}
	appendText(vector, text)
	return nil
}

// isNullSpelling reports whether text means NULL in a column that is not text.
func isNullSpelling(text []byte) bool {
	return len(text) == 0 || string(text) == `\N` || bytes.EqualFold(text, []byte("null"))
}

// trimSpace is bytes.TrimSpace with an inlined test for the usual case.
func trimSpace(text []byte) []byte {
	if len(text) > 0 && text[0]-'!' < 0x5f && text[len(text)-1]-'!' < 0x5f {
		return text
	}
	return bytes.TrimSpace(text)
}
