package logformat

import (
	"errors"
	"fmt"
	"slices"
	"unsafe"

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
	// hashRecord is nil without Options.HashRecords.
	hashRecord recordHasher
	hashes     []RecordHash
	// checkRow is nil until the first row of Options.CheckedTable.
	checkRow RowCheck
	// rejectsLongRecords makes a record of more than MaxRecordBytes a bad one, instead of the end of the input.
	rejectsLongRecords bool
	// isTextVerified is set if the whole chunk is valid text, and so is each inputCell.
	isTextVerified bool
	escapeBuffer   []byte
	// part is the result of the last binding.extractPart.
	part cell
	// timeIndex is the binding whose values must not precede timeCutoff, or -1.
	timeIndex  int
	timeCutoff int64
	// isCutoffRefreshed is set once Options.RefreshTimeCutoff has been called.
	isCutoffRefreshed bool
	// rejectBytes is the size of rejects, and reservedBytes what Options.ReserveMemory has granted.
	rejectBytes, reservedBytes int
}

func (m *rowMapping) newBuilder(rowCapacity int) *builder {
	b := &builder{rowMapping: m, timeIndex: -1, maxRowCount: min(batch.MaxRows, batch.MaxMemoryBytes/m.getFixedRowBytes())}
	for index, binding := range m.bindings {
		b.vectors = append(b.vectors, newVector(binding.column, min(rowCapacity, b.maxRowCount)))
		if m.options.GetTimeCutoff != nil && binding.column.ID == m.timeColumn {
			b.timeIndex, b.timeCutoff = index, m.options.GetTimeCutoff()
		}
	}
	return b
}

// reserveMemory extends the reservation to what the builder holds, and what finish will add.
func (b *builder) reserveMemory() error {
	byteCount := b.rejectBytes + b.rowCount*b.getConstantRowBytes() + cap(b.hashes)*int(unsafe.Sizeof(RecordHash{}))
	for index := range b.vectors {
		vector := &b.vectors[index]
		byteCount += 8*cap(vector.Numbers) + 4*(cap(vector.TextEnds)+cap(vector.NullRows)) + cap(vector.TextBytes)
	}
	missingBytes := byteCount - b.reservedBytes
	b.reservedBytes = max(b.reservedBytes, byteCount)
	return b.options.reserveMemory(missingBytes)
}

func newVector(column schema.Column, rowCapacity int) batch.Vector {
	vector := batch.Vector{Column: column.ID, Type: column.Type.GetStorageType()}
	if vector.Type == value.Text {
		vector.TextEnds = make([]uint32, 0, rowCapacity)
	} else {
		vector.Numbers = make([]int64, 0, rowCapacity)
	}
	return vector
}

// appendHashedRow is appendRow that also appends the record's hash, if hashes are requested.
func (b *builder) appendHashedRow(record []byte, cells []cell) error {
	err := b.appendRow(cells)
	if err == nil && b.hashRecord != nil {
		b.hashes = append(b.hashes, b.hashRecord(record, cells))
	}
	return err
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
		if err := b.appendCell(&b.vectors[index], &b.bindings[index].column, source); err != nil {
			b.discardPartialRow()
			return &recordError{column: b.bindings[index].column.Name, value: source.text, cause: err, cells: cells}
		}
	}
	if err := b.checkRecordID(cells); err != nil {
		return err
	}
	if b.timeIndex >= 0 && b.vectors[b.timeIndex].Numbers[b.rowCount] < b.timeCutoff && !isLastRowNull(&b.vectors[b.timeIndex]) && b.confirmExpiry() {
		recordTime := b.vectors[b.timeIndex].Numbers[b.rowCount]
		b.discardPartialRow()
		binding := &b.bindings[b.timeIndex]
		cause := fmt.Errorf("%w, %s", errExpired, value.Timestamp.Format(value.NewIntKey(b.timeCutoff)))
		return &recordError{column: binding.column.Name, value: binding.selectCell(cells).text, cause: cause, time: recordTime, cells: cells}
	}
	if err := b.checkGeneratedColumns(cells); err != nil {
		return err
	}
	if b.options.RejectionCause != nil {
		b.discardPartialRow()
		return &recordError{cause: b.options.RejectionCause, cells: cells}
	}
	b.rowCount++
	return nil
}

// confirmExpiry reports whether the time of the pending row, which precedes b.timeCutoff, also precedes the refreshed cutoff.
func (b *builder) confirmExpiry() bool {
	if b.options.RefreshTimeCutoff != nil && !b.isCutoffRefreshed {
		b.timeCutoff, b.isCutoffRefreshed = min(b.timeCutoff, b.options.RefreshTimeCutoff()), true
	}
	return b.vectors[b.timeIndex].Numbers[b.rowCount] < b.timeCutoff
}

func isLastRowNull(vector *batch.Vector) bool {
	return len(vector.NullRows) > 0 && int(vector.NullRows[len(vector.NullRows)-1]) == vector.Len()-1
}

func (b *binding) selectCell(cells []cell) *cell {
	source := &cells[b.cellIndexes[0]]
	for next := 1; source.kind == nullCell && next < len(b.cellIndexes); next++ {
		source = &cells[b.cellIndexes[next]]
	}
	return source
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

// discardPartialRow removes the values from row b.rowCount on.
func (b *builder) discardPartialRow() {
	for index := range b.vectors {
		vector := &b.vectors[index]
		for len(vector.NullRows) > 0 && int(vector.NullRows[len(vector.NullRows)-1]) >= b.rowCount {
			vector.NullRows = vector.NullRows[:len(vector.NullRows)-1]
		}
		if vector.Type != value.Text {
			vector.Numbers = vector.Numbers[:b.rowCount]
		} else if vector.TextEnds = vector.TextEnds[:b.rowCount]; b.rowCount > 0 {
			vector.TextBytes = vector.TextBytes[:vector.TextEnds[b.rowCount-1]]
		} else {
			vector.TextBytes = vector.TextBytes[:0]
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
	reject.Column, reject.Message, reject.PrecedingRowCount = recordErr.column, makeStorable([]byte(recordErr.Error())), b.rowCount
	reject.Value, reject.Record = makeStorable(recordErr.value), makeStorable(record)
	reject.IsExpired, reject.Time = errors.Is(recordErr.cause, errExpired), recordErr.time
	b.identifyReject(&reject, recordErr.cells)
	b.rejects = append(b.rejects, reject)
	b.rejectBytes += int(unsafe.Sizeof(reject)) + len(reject.Value) + len(reject.Message) + len(reject.Record) + len(reject.ID)
	return nil
}

// finish returns the batch, without the columns that are NULL in every row.
func (b *builder) finish() Result {
	vectors := b.vectors
	for _, constant := range b.constants {
		vectors = append(vectors, repeatRow(constant, b.rowCount))
	}
	vectors = slices.DeleteFunc(vectors, func(vector batch.Vector) bool { return len(vector.NullRows) == b.rowCount })
	return Result{Batch: &batch.Batch{RowCount: b.rowCount, Vectors: vectors}, Rejects: b.rejects, Hashes: b.hashes}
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
