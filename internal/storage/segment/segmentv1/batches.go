package segmentv1

import (
	"fmt"
	"iter"
	"math"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
)

// window is the decoded rows of consecutive batches. The file stores rows by time,
// not by batch, so each window takes one pass over it.
type window struct {
	// indexesByBatch lists the rows of each batch, as indexes into the columns.
	indexesByBatch [][]uint32
	columns        []*decodedColumn
}

// ScanBatches yields the batches from firstIndex on, in order, or an error and nothing after it. The
// order of the rows within a batch is not stored. Apart from the batch that it yields,
// it holds about maxBytes of memory, or the values of one batch if those are larger.
func (f *File) ScanBatches(firstIndex, maxBytes int) iter.Seq2[*batch.Batch, error] {
	// A row has a cell and a flag per column, two indexes and two items for sorting.
	maxRows := maxBytes / 2 / (9*f.countColumns() + 40)
	return func(yield func(*batch.Batch, error) bool) {
		for start := firstIndex; start < f.CountBatches(); {
			end, maxTextBytes := start+1, math.MaxInt
			for end < f.CountBatches() && int(f.batchStarts[end+1]-f.batchStarts[start]) <= maxRows {
				end, maxTextBytes = end+1, maxBytes/2
			}
			decoded, fits := f.decodeWindow(start, end, maxTextBytes)
			if f.err != nil {
				yield(nil, f.err)
				return
			}
			if !fits {
				maxRows = int(f.batchStarts[end]-f.batchStarts[start]) / 2
				continue
			}
			for _, indexes := range decoded.indexesByBatch {
				if !yield(decoded.newBatch(indexes), nil) {
					return
				}
			}
			start = end
		}
	}
}

// decodeWindow returns the batches in [start, end), or false if their distinct texts exceed maxTextBytes.
func (f *File) decodeWindow(start, end, maxTextBytes int) (window, bool) {
	decoded := window{indexesByBatch: make([][]uint32, end-start)}
	rows := make([]uint32, 0, f.batchStarts[end]-f.batchStarts[start])
	for row := 0; row < f.CountRows() && f.err == nil; row++ {
		if row%packedBlockSize == 0 && !mayHold(f.sections[2], row, start, end) {
			row += packedBlockSize - 1
		} else if index := int(readPacked(f.sections[2], f.sections[3], row)); start <= index && index < end {
			indexes := &decoded.indexesByBatch[index-start]
			*indexes, rows = append(*indexes, uint32(len(rows))), append(rows, uint32(row))
		}
	}
	for offset, indexes := range decoded.indexesByBatch {
		if expected := int(f.batchStarts[start+offset+1] - f.batchStarts[start+offset]); f.err == nil && len(indexes) != expected {
			f.err = fmt.Errorf("%w: batch %d has %d rows, expected %d", ErrCorrupt, start+offset, len(indexes), expected)
		}
	}
	for index := 0; index < f.countColumns() && f.err == nil; index++ {
		values, fits := f.openColumn(index).decodeRows(rows, maxTextBytes)
		if !fits {
			return window{}, false
		}
		decoded.columns, maxTextBytes = append(decoded.columns, values), maxTextBytes-len(values.texts)
	}
	return decoded, true
}

// newBatch returns the rows at indexes. It has no vector for a column that is NULL in all of them.
func (w window) newBatch(indexes []uint32) *batch.Batch {
	result := &batch.Batch{RowCount: len(indexes)}
	for _, source := range w.columns {
		vector := source.newVector(indexes)
		for _, index := range indexes {
			switch {
			case source.isNull[index]:
				vector.AppendNull()
			case source.valueType == value.Text:
				vector.AppendText(source.getText(int(index)))
			default:
				vector.AppendNumber(source.cells[index])
			}
		}
		if len(vector.NullRows) < len(indexes) {
			result.Vectors = append(result.Vectors, vector)
		}
	}
	return result
}

// newVector returns an empty vector with room for the rows at indexes.
func (d *decodedColumn) newVector(indexes []uint32) batch.Vector {
	vector := batch.Vector{Column: d.id, Type: d.valueType}
	if d.valueType != value.Text {
		vector.Numbers = make([]int64, 0, len(indexes))
		return vector
	}
	textBytes := 0
	for _, index := range indexes {
		textBytes += len(d.getText(int(index)))
	}
	vector.TextEnds, vector.TextBytes = make([]uint32, 0, len(indexes)), make([]byte, 0, textBytes)
	return vector
}
