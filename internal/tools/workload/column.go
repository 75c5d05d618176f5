package workload

import (
	"math"
	"strconv"
	"time"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// The column IDs, which are those that CREATE TABLE assigns. A NarrowTable ends with
// CustomerColumn, a CDNTable with PopColumn, and a CDNClientTable with ClientIPColumn.
const (
	TimeColumn schema.ColumnID = iota + 1
	KeyColumn
	ValueColumn
	CustomerColumn
	StatusColumn
	CacheStatusColumn
	PopColumn
	TTFBColumn
	ClientIPColumn
	ASNColumn
	CountryColumn
	MethodColumn
	UserAgentColumn
	RequestIDColumn
)

// doubleScale is the code of the double 1.
const doubleScale = 1000

// Column maps between the values of a column and their codes, one to one. The code of a bigint is
// the number, that of a timestamp its Unix microseconds, and that of a double its thousandths.
// The codes of a text column do not follow the order of the texts.
type Column struct {
	schema.Column
	appendText func(buffer []byte, code int64) []byte
	// parseText returns the code of a text that appendText can produce, and any valid code for another text.
	parseText func(text string) int64
}

// AppendValue appends the value of code as clients receive it.
func (c *Column) AppendValue(buffer []byte, code int64) []byte {
	switch c.Type {
	case value.Text:
		return c.appendText(buffer, code)
	case value.Timestamp:
		return time.UnixMicro(code).UTC().AppendFormat(buffer, time.RFC3339Nano)
	case value.Double:
		return strconv.AppendFloat(buffer, float64(code)/doubleScale, 'f', -1, 64)
	}
	return strconv.AppendInt(buffer, code, 10)
}

// FormatValue returns the value of code as clients receive it.
func (c *Column) FormatValue(code int64) string { return string(c.AppendValue(nil, code)) }

// FormatLiteral returns the value of code as a SQL literal.
func (c *Column) FormatLiteral(code int64) string {
	if c.Type == value.Text || c.Type == value.Timestamp {
		return "'" + c.FormatValue(code) + "'"
	}
	return c.FormatValue(code)
}

// ParseValue is the inverse of FormatValue. It returns false if no code has the text.
func (c *Column) ParseValue(text string) (code int64, isValid bool) {
	switch c.Type { // Formatting the code again detects every error.
	case value.Text:
		code = c.parseText(text)
	case value.Timestamp:
		parsed, _ := time.Parse(time.RFC3339Nano, text)
		code = parsed.UnixMicro()
	case value.Double:
		parsed, _ := strconv.ParseFloat(text, 64)
		code = int64(math.Round(parsed * doubleScale))
	default:
		code, _ = strconv.ParseInt(text, 10, 64)
	}
	return code, c.FormatValue(code) == text
}

func newNumberColumn(id schema.ColumnID, name string, valueType value.Type) Column {
	return Column{Column: schema.Column{ID: id, Name: name, Type: valueType}}
}

func newTextColumn(id schema.ColumnID, name string, appendText func([]byte, int64) []byte, parseText func(string) int64) Column {
	return Column{schema.Column{ID: id, Name: name, Type: value.Text}, appendText, parseText}
}

// newEnumeratedColumn returns a column whose codes are indexes in texts, which are distinct.
func newEnumeratedColumn(id schema.ColumnID, name string, texts []string) Column {
	codes := make(map[string]int64, len(texts))
	for code, text := range texts {
		codes[text] = int64(code)
	}
	return newTextColumn(id, name,
		func(buffer []byte, code int64) []byte { return append(buffer, texts[code]...) },
		func(text string) int64 { return codes[text] })
}

func listTexts(count int, formatText func(index int) string) []string {
	texts := make([]string, count)
	for index := range texts {
		texts[index] = formatText(index)
	}
	return texts
}

// ListColumns returns the dataset's columns, by ascending ID. The caller must not modify them.
func (d *Dataset) ListColumns() []Column { return d.columns }

// GetColumn returns a column that the dataset has.
func (d *Dataset) GetColumn(id schema.ColumnID) *Column { return &d.columns[id-1] }
