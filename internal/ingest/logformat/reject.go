package logformat

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Reject is a quarantined record. Its strings are valid text values.
type Reject struct {
	// Line is the record's first line in the input, or its row in a Parquet file, from 1.
	Line int
	// Offset is the record's offset in its chunk: bytes, or rows for Parquet.
	Offset int
	// PrecedingRowCount is the number of rows of Result.Batch that precede the record.
	PrecedingRowCount int
	// Column and Value are empty if the record as a whole is bad.
	Column, Value   string
	Message, Record string
	// IsExpired is set if the only fault of the record is a time before Options.GetTimeCutoff.
	IsExpired bool
	// Time is that of an expired record, in Unix microseconds.
	Time int64
	// ID and RecordTime are the record's values in Options.IDColumn and in the time column, if that option is set.
	// They are empty and nil if the value is NULL or unreadable.
	ID         value.Key
	RecordTime *int64
}

// RejectsColumns are the columns of a table of rejects.
var RejectsColumns = schema.RejectsColumns

// GetRejectsTableName returns the name of the table that holds the rejects of table.
func GetRejectsTableName(table string) string { return schema.GetRejectsTableName(table) }

// NewRejectsBatch returns rejects as a batch of rejectsTable, which must have RejectsColumns.
func NewRejectsBatch(rejectsTable *schema.Table, source string, now time.Time, rejects []Reject) (*batch.Batch, error) {
	if missing, isMissing := rejectsTable.FindMissingRejectsColumn(); isMissing {
		return nil, newInputError("table %q cannot hold rejects: it has no column %q of type %s", rejectsTable.Name, missing.Name, missing.Type)
	}
	mapping := &rowMapping{options: &Options{}}
	for index, expected := range RejectsColumns {
		column, _ := rejectsTable.FindColumn(expected.Name)
		mapping.bindings = append(mapping.bindings, binding{column: column, cellIndexes: []int{index}})
	}
	builder := mapping.newBuilder(len(rejects))
	rejectedAt, source := now.UTC().Format(time.RFC3339Nano), makeStorable([]byte(source))
	cells := make([]cell, len(RejectsColumns))
	for _, reject := range rejects {
		texts := []string{rejectedAt, source, strconv.Itoa(reject.Line), reject.Column, reject.Value, reject.Message, reject.Record}
		for index, text := range texts {
			if cells[index] = (cell{}); text != "" {
				cells[index] = cell{kind: decodedCell, text: []byte(text)}
			}
		}
		if err := builder.appendRow(cells); err != nil {
			return nil, err
		}
	}
	return builder.finish().Batch, nil
}

// recordError says why one record is bad.
type recordError struct {
	// If column is set, cause is a predicate that follows the value: "is not a bigint".
	column string
	value  []byte
	cause  error
	// time is Reject.Time.
	time int64
	// cells is nil unless the whole record could be split.
	cells []cell
}

func newRecordError(format string, arguments ...any) error {
	return &recordError{cause: fmt.Errorf(format, arguments...)}
}

// lazyError formats its message on demand, because that takes longer than the parse of a record.
type lazyError func() string

func (e lazyError) Error() string { return e() }

func (b *binder) newUnknownFieldError(field string) *recordError {
	return &recordError{cause: lazyError(func() string { return b.describeUnknownField(field) })}
}

func (b *binder) newUnboundRecordError(record []byte) error {
	return &recordError{cause: lazyError(func() string {
		return fmt.Sprintf("no field of %s is a column of %s", quoteExcerpt(record), b.describeTable())
	})}
}

func (e *recordError) Error() string {
	if e.column == "" {
		return e.cause.Error()
	}
	return fmt.Sprintf("value %s %s", quoteExcerpt(e.value), e.cause)
}

// locate returns the error with its position.
func (e *recordError) locate(unit string, number int) error {
	code := errcode.InvalidInput
	if errors.Is(e.cause, errLongText) {
		code = errcode.TooLarge
	} else if errors.Is(e.cause, errExpired) {
		code = errcode.Expired
	}
	if e.column == "" {
		return errcode.New(code, "%s %d: %s", unit, number, e.Error())
	}
	located := errcode.New(code, "%s %d, column %q: %s", unit, number, e.column, e.Error())
	if code == errcode.Expired {
		return expiredRecordError{error: located, time: e.time}
	}
	return located
}
