package schema

import "github.com/shardstat/shardstat/internal/model/value"

// RejectsColumns are the columns of a table of rejects.
var RejectsColumns = []Column{
	{Name: "rejected_at", Type: value.Timestamp},
	{Name: "source", Type: value.Text},
	{Name: "line", Type: value.Bigint},
	{Name: "column_name", Type: value.Text},
	{Name: "column_value", Type: value.Text},
	{Name: "message", Type: value.Text},
	{Name: "record", Type: value.Text},
}

// FindMissingRejectsColumn returns the first of RejectsColumns that t lacks or has with another type. Such a table cannot hold rejects.
func (t *Table) FindMissingRejectsColumn() (_ Column, isMissing bool) {
	for _, expected := range RejectsColumns {
		if column, _ := t.FindColumn(expected.Name); column.Type != expected.Type {
			return expected, true
		}
	}
	return Column{}, false
}

// GetRejectsTableName returns the name of the table that holds the quarantined records of table.
func GetRejectsTableName(table string) string { return table + "_rejects" }

// RejectIDColumn holds the value.Key of the ID of each record that a request with dedup=record has quarantined, as text.
// Only batches and segments have it: no statement can name it, and whatever rewrites their rows must keep it.
const RejectIDColumn = FirstComputedID - 2
