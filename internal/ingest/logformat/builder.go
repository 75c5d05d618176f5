package logformat

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	// cellBytes is what batch.MaxMemoryBytes counts per value, apart from text.
	cellBytes = 8
	// minTypicalRecordBytes bounds the capacity that is reserved for an input of blank lines.
	minTypicalRecordBytes = 8
)

// cell is one field of one record. The zero cell is NULL.
type cell struct {
	kind cellKind
	text []byte
}

type cellKind uint8

const (
	nullCell cellKind = iota
	// inputCell holds text that is part of the chunk.
	inputCell
	// decodedCell holds text that a splitter produced, which may contain any byte.
	decodedCell
	// nestedCell holds a JSON object or array, which no column can store.
	nestedCell
)

// builder accumulates the rows and the rejects of one chunk.
type builder struct {
	*rowMapping
	// vectors[i] is the column of bindings[i]. Between calls, each has rowCount <= maxRowCount rows.
	vectors     []batch.Vector
	rowCount    int
	maxRowCount int
	rejects     []Reject
	// isTextVerified is set if the whole chunk is valid text, and so is each inputCell.
	isTextVerified bool
	escapeBuffer   []byte
	// part is the result of the last binding.extractPart.
	part cell
}

func (m *rowMapping) newBuilder(rowCapacity int) *builder {
	b := &builder{rowMapping: m, maxRowCount: min(batch.MaxRows, batch.MaxMemoryBytes/m.getFixedRowBytes())}
	for _, binding := range m.bindings {
		b.vectors = append(b.vectors, newVector(binding.column, min(rowCapacity, b.maxRowCount)))
	}
	return b
}

func newVector(column schema.Column, rowCapacity int) batch.Vector {
	vector := batch.Vector{Column: column.ID, Type: column.Type}
	if column.Type == value.Text {
		vector.TextEnds = make([]uint32, 0, rowCapacity)
	} else {
		vector.Numbers = make([]int64, 0, rowCapacity)
	}
	return vector
}

// appendRow appends a whole row or, on an error, nothing.
func (b *builder) appendRow(cells []cell) error {
	if b.rowCount == b.maxRowCount {
		return errcode.New(errcode.TooLarge, "batch has more than %d records, the limit for these columns", b.maxRowCount)
	}
	for index := range b.bindings {
		source := b.bindings[index].selectCell(cells)
		if extractPart := b.bindings[index].extractPart; extractPart != nil {
			if b.part = (cell{kind: source.kind, text: extractPart(source.text)}); len(b.part.text) == 0 {
				b.part = cell{}
			}
			source = &b.part
		}
		if err := b.appendCell(&b.vectors[index], source); err != nil {
			b.discardPartialRow()
			return &recordError{column: b.bindings[index].column.Name, value: source.text, cause: err}
		}
	}
	b.rowCount++
	return nil
}

func (b *binding) selectCell(cells []cell) *cell {
	source := &cells[b.cellIndexes[0]]
	for next := 1; source.kind == nullCell && next < len(b.cellIndexes); next++ {
		source = &cells[b.cellIndexes[next]]
	}
	return source
}

var (
	errNested   = errors.New("is an object or array; select a nested field with --map")
	errLongText = errors.New("is longer than the limit of 64 KiB")
)

func (b *builder) appendCell(vector *batch.Vector, source *cell) error {
	switch {
	case source.kind == nullCell:
		vector.AppendNull()
		return nil
	case source.kind == nestedCell:
		return errNested
	case vector.Type == value.Text:
		return b.appendText(vector, source)
	}
	text := trimSpace(source.text)
	var number int64
	var err error
	switch vector.Type {
	case value.Bigint:
		number, err = parseBigint(text)
	case value.Timestamp:
		number, err = parseTimestamp(text, b.options)
	default:
		number, err = parseDouble(text, b.options.HasDecimalComma)
	}
	switch {
	case err == nil:
		vector.AppendNumber(number)
	case isNullSpelling(text), b.isLog && string(text) == "-":
		vector.AppendNull()
	default:
		return err
	}
	return nil
}

func (b *builder) appendText(vector *batch.Vector, source *cell) error {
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
	appendText(vector, text)
	return nil
}

// appendText is Vector.AppendText, which would grow a large buffer by 25% at a
// time. Here it doubles, or grows towards what the reserved rows will need.
func appendText(vector *batch.Vector, text []byte) {
	if length := len(vector.TextBytes); cap(vector.TextBytes)-length < len(text) {
		const maxGrowthFactor = 16
		expectedLength := (length/max(1, len(vector.TextEnds)) + 2) * cap(vector.TextEnds)
		vector.TextBytes = slices.Grow(vector.TextBytes, len(text)+max(length, min(expectedLength-length, maxGrowthFactor*length)))
	}
	vector.AppendText(text)
}

func (b *builder) discardPartialRow() {
	for index := range b.vectors {
		vector := &b.vectors[index]
		if vector.Len() == b.rowCount {
			return
		}
		if last := len(vector.NullRows) - 1; last >= 0 && int(vector.NullRows[last]) == b.rowCount {
			vector.NullRows = vector.NullRows[:last]
		}
		if vector.Type == value.Text {
			vector.TextBytes = vector.TextBytes[:len(vector.TextBytes)-len(vector.GetText(b.rowCount))]
			vector.TextEnds = vector.TextEnds[:b.rowCount]
		} else {
			vector.Numbers = vector.Numbers[:b.rowCount]
		}
	}
}

// rejectRecord quarantines the record that caused err, or returns the error
// that ends the parse. unit says what reject.Line counts: "line" or "row".
func (b *builder) rejectRecord(err error, unit string, reject Reject, record []byte) error {
	recordErr, isRecordError := errors.AsType[*recordError](err)
	switch {
	case !isRecordError:
		return fmt.Errorf("%s %d: %w", unit, reject.Line, err)
	case !b.options.Quarantine:
		return recordErr.locate(unit, reject.Line)
	case len(b.rejects) == MaxRejects:
		return errcode.New(errcode.TooLarge, "more than %d bad records in one batch; %w", MaxRejects, recordErr.locate(unit, reject.Line))
	}
	reject.Column, reject.Message = recordErr.column, recordErr.Error()
	reject.Value, reject.Record = makeStorable(recordErr.value), makeStorable(record)
	b.rejects = append(b.rejects, reject)
	return nil
}

// finish returns the batch, without the columns that are NULL in every row.
func (b *builder) finish() Result {
	vectors := b.vectors
	for _, constant := range b.constants {
		vectors = append(vectors, repeatRow(constant, b.rowCount))
	}
	vectors = slices.DeleteFunc(vectors, func(vector batch.Vector) bool { return len(vector.NullRows) == b.rowCount })
	return Result{Batch: &batch.Batch{RowCount: b.rowCount, Vectors: vectors}, Rejects: b.rejects}
}

func repeatRow(row batch.Vector, rowCount int) batch.Vector {
	vector := batch.Vector{Column: row.Column, Type: row.Type}
	for range rowCount {
		switch {
		case len(row.NullRows) > 0:
			vector.AppendNull()
		case row.Type == value.Text:
			vector.AppendText(row.TextBytes)
		default:
			vector.AppendNumber(row.Numbers[0])
		}
	}
	return vector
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
