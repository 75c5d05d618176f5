package tablefile

import (
	"io"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/value"
)

// AppendCSVField appends a field that is not NULL, which is the empty field. If isGuarded,
// a text that a spreadsheet would evaluate gets a leading apostrophe.
func AppendCSVField(buffer []byte, text string, isGuarded bool) []byte {
	if trimmed := strings.TrimLeft(text, " "); isGuarded && trimmed != "" && strings.IndexByte("=+-@\t\r\n", trimmed[0]) >= 0 {
		text = "'" + text
	}
	if !needsQuotes(text) {
		return append(buffer, text...)
	}
	return append(append(append(buffer, '"'), strings.ReplaceAll(text, `"`, `""`)...), '"')
}

// isSpecialByte includes semicolons and tabs, at which spreadsheets also split, depending on the locale.
var isSpecialByte = [256]bool{'"': true, ',': true, ';': true, '\t': true, '\r': true, '\n': true}

// copyEndMarker ends the data for PostgreSQL's COPY if it is alone on a line and unquoted.
const copyEndMarker = `\.`

func needsQuotes(text string) bool {
	for index := range len(text) {
		if isSpecialByte[text[index]] {
			return true
		}
	}
	return text == "" || text == copyEndMarker
}

// IsGuardedType reports whether the values of a type are users' text, which a spreadsheet must not evaluate.
func IsGuardedType(cellType value.Type) bool {
	return cellType == value.Text || cellType == value.Varchar
}

// csvWriter formats the rows of one call in several buffers at once.
type csvWriter struct {
	output  io.Writer
	columns []Column
	isRaw   bool
	header  []byte
	buffers [4][]byte
}

// NewCSVWriter returns a writer of a header and rows, with the texts of value.Type.Format. isRaw turns the guard against formulas off.
func NewCSVWriter(output io.Writer, columns []Column, isRaw bool) Writer {
	w := &csvWriter{output: output, columns: columns, isRaw: isRaw}
	for _, column := range columns {
		w.header = append(AppendCSVField(w.header, column.Name, !isRaw), ',')
	}
	w.header[len(w.header)-1] = '\n'
	return w
}

func (w *csvWriter) WriteRows(rows [][]value.Value) error {
	chunks := slices.Collect(slices.Chunk(rows, len(rows)/len(w.buffers)+1))
	group := panics.NewErrorGroup()
	for index, chunk := range chunks {
		group.Go(func() error {
			w.buffers[index] = w.appendRows(w.buffers[index][:0], chunk)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, data := range append([][]byte{w.header}, w.buffers[:len(chunks)]...) {
		if _, err := w.output.Write(data); err != nil {
			return err
		}
	}
	w.header = nil
	return nil
}

func (w *csvWriter) appendRows(buffer []byte, rows [][]value.Value) []byte {
	for _, row := range rows {
		for index, cell := range row {
			switch cellType := w.columns[index].Type; {
			case !cell.Valid:
			case cellType.GetStorageType() != value.Text: // No number and no time has a special byte.
				buffer = cellType.AppendFormat(buffer, cell.Key)
			default:
				buffer = AppendCSVField(buffer, cellType.Format(cell.Key), !w.isRaw && IsGuardedType(cellType))
			}
			buffer = append(buffer, ',')
		}
		buffer[len(buffer)-1] = '\n'
	}
	return buffer
}

func (w *csvWriter) EstimateMemory() int { return 0 }

// Close writes the header of a file without rows.
func (w *csvWriter) Close() error { return w.WriteRows(nil) }
