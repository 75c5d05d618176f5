package workload

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// DefaultTableName is the initial Dataset.TableName.
const DefaultTableName = "requests"

// GetTable returns the definition of the dataset's table, with table ID 1.
func (d *Dataset) GetTable() *schema.Table {
	table := &schema.Table{ID: 1, Name: d.TableName}
	for _, column := range d.columns {
		table.Columns = append(table.Columns, column.Column)
	}
	return table
}

// JoinColumns returns formatColumn of every column, with separator between them.
func (d *Dataset) JoinColumns(separator string, formatColumn func(*Column) string) string {
	return strings.Join(listTexts(len(d.columns), func(index int) string { return formatColumn(&d.columns[index]) }), separator)
}

// FormatCreateTable returns the statement that creates GetTable.
func (d *Dataset) FormatCreateTable() string {
	return fmt.Sprintf("CREATE TABLE %s (%s)", d.TableName, d.JoinColumns(", ", func(c *Column) string { return c.Name + " " + c.Type.String() }))
}

// GenerateBatch returns rows [startRow, endRow) of shard as a new batch.
func (d *Dataset) GenerateBatch(shard, startRow, endRow int) *batch.Batch {
	var records Records
	d.FillRecords(&records, shard, startRow, endRow)
	result := batch.New(d.GetTable())
	result.RowCount = endRow - startRow
	for index, column := range d.columns {
		vector, codes := &result.Vectors[index], records[column.ID]
		switch column.Type {
		case value.Text:
			column.fillTextVector(vector, codes)
		case value.Double:
			for _, code := range codes {
				vector.AppendNumber(value.EncodeDouble(float64(code) / doubleScale))
			}
		default:
			vector.Numbers = codes
		}
	}
	return result
}

// GenerateShard returns all GetRowCount(shard) rows of shard, in batches of batchRows.
func (d *Dataset) GenerateShard(shard, batchRows int) []*batch.Batch {
	var batches []*batch.Batch
	for startRow := 0; startRow < d.rowCounts[shard]; startRow += batchRows {
		batches = append(batches, d.GenerateBatch(shard, startRow, min(startRow+batchRows, d.rowCounts[shard])))
	}
	return batches
}

func (c *Column) fillTextVector(vector *batch.Vector, codes []int64) {
	const sampleRowCount = 64
	vector.TextEnds = make([]uint32, len(codes))
	for row, code := range codes {
		if row == sampleRowCount {
			vector.TextBytes = slices.Grow(vector.TextBytes, len(vector.TextBytes)*len(codes)/sampleRowCount*9/8)
		}
		vector.TextBytes = c.appendText(vector.TextBytes, code)
		vector.TextEnds[row] = uint32(len(vector.TextBytes))
	}
}

// FormatCSVHeader returns the header line for the records of AppendCSV.
func (d *Dataset) FormatCSVHeader() string {
	return d.JoinColumns(",", func(column *Column) string { return column.Name }) + "\n"
}

// AppendCSV appends rows [startRow, endRow) of shard as CSV lines, without a header.
func (d *Dataset) AppendCSV(buffer []byte, shard, startRow, endRow int) []byte {
	var records Records
	d.FillRecords(&records, shard, startRow, endRow)
	for row := range endRow - startRow {
		for index := range d.columns {
			start := len(buffer)
			buffer = d.columns[index].AppendValue(buffer, records[index+1][row])
			if bytes.IndexByte(buffer[start:], ',') >= 0 { // No text has a quotation mark.
				buffer = append(slices.Insert(buffer, start, '"'), '"')
			}
			buffer = append(buffer, ',')
		}
		buffer[len(buffer)-1] = '\n'
	}
	return buffer
}
