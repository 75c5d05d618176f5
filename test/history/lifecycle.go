package history

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

// StepKind is the operation of a Step.
type StepKind string

// The kinds of steps.
const (
	// CreateTable creates Step.Table with the column id.
	CreateTable StepKind = "create-table"
	DropTable   StepKind = "drop-table"
	// UndropTable restores the last dropped table of the name Step.Table as Step.NewName.
	UndropTable StepKind = "undrop-table"
	AddColumn   StepKind = "add-column"
	// CreateView defines a view of all records of Step.Table, and DropView drops it.
	CreateView StepKind = "create-view"
	DropView   StepKind = "drop-view"
	// AddTemporaryColumn adds a column that the next step, DropColumn, removes.
	AddTemporaryColumn StepKind = "add-temporary-column"
	DropColumn         StepKind = "drop-column"
	// InsertRows sends Step.Input as an INSERT.
	InsertRows StepKind = "insert-rows"
	// WriteBatch sends Step.Input with a key. A second step with the same input is a duplicate.
	WriteBatch StepKind = "write-batch"
	// LoadFile runs `ingest` on Step.Input. A second step with the same input stores it only if it was retracted.
	LoadFile StepKind = "load-file"
	// LoadCopies runs `ingest` at once on several files that each have the records of Step.Input, in another order. Exactly one must be accepted.
	LoadCopies StepKind = "load-copies"
	// WriteLoadRange sends Step.Input as a whole load, with the header Load-Range.
	WriteLoadRange StepKind = "write-load-range"
	RetractLoad    StepKind = "retract-load"
	// ReadTable selects all records, and ReadRejects the bad values in the table's rejects.
	ReadTable   StepKind = "read-table"
	ReadRejects StepKind = "read-rejects"
	// ReplayRead repeats the ReadTable that returned Step.Snapshot.
	ReplayRead StepKind = "replay-read"
)

// Step is one operation on a table that only its client uses. The client repeats it on other nodes until it has a
// final response, and only then starts the next. So each read has one right answer, whatever abandoned attempts do.
type Step struct {
	// Outcome is the outcome of the last attempt.
	Outcome
	AttemptCount int
	Kind         StepKind
	Table        string
	NewName      string `json:",omitempty"`
	// Input is also set for AddColumn, whose new column has the index Input.ColumnCount.
	Input    Input      `json:",omitzero"`
	Snapshot string     `json:",omitempty"`
	Rows     [][]string `json:",omitempty"`
	// UsesView makes a read select from the view, which joins the table with itself, so that a stale lookup changes its rows.
	UsesView bool `json:",omitempty"`
	// AcceptedCount is the number of files of LoadCopies that the last attempt has not refused.
	AcceptedCount int `json:",omitempty"`
}

// IsRefusedByPin reports whether the step is a drop that must have no effect, because another client's pin holds the table's data.
func (s Step) IsRefusedByPin() bool {
	return s.Kind == DropTable && s.Status == http.StatusConflict && strings.Contains(s.Message, `pin "pin-`)
}

// inputRecordCount is the number of valid records in an Input.
const inputRecordCount = 3

// Input describes the content of a batch or a file.
type Input struct {
	// Number is unique among the inputs of one table name.
	Number int
	// ColumnCount is the number of added columns that it has values for.
	ColumnCount int
	// HasIgnoredField says that it also has values for the next column, which the table lacks when it is first sent.
	HasIgnoredField bool `json:",omitempty"`
	// HasBadRecord says that it ends in a record that must be quarantined.
	HasBadRecord bool `json:",omitempty"`
}

// FormatColumnName returns the name of the added column at index.
func FormatColumnName(index int) string { return fmt.Sprint("added_", index) }

// ListRows returns the valid records, as a table with columnCount added columns holds them. All values differ.
func (i Input) ListRows(columnCount int) (rows [][]string) {
	for index := range inputRecordCount {
		id := i.Number*inputRecordCount + index
		row := []string{strconv.Itoa(id)}
		for columnIndex := range columnCount {
			value := Null
			if columnIndex < i.ColumnCount {
				value = fmt.Sprintf("value-%d-%d", id, columnIndex)
			}
			row = append(row, value)
		}
		rows = append(rows, row)
	}
	return rows
}

// IncludeIgnoredField returns the input as a table with that field's column reads it.
func (i Input) IncludeIgnoredField() Input {
	if i.HasIgnoredField {
		i.ColumnCount, i.HasIgnoredField = i.ColumnCount+1, false
	}
	return i
}

// FormatBadValue returns the id of the bad record, which is not a number.
func (i Input) FormatBadValue() string { return fmt.Sprintf("bad-%06d", i.Number) }
