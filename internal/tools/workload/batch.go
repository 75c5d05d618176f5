package workload

import (
	"fmt"
	"strconv"
	"time"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// DefaultTableName is the initial Dataset.TableName.
const DefaultTableName = "requests"

// The column IDs, which are those that CREATE TABLE assigns.
const (
	TimeColumn schema.ColumnID = iota + 1
	KeyColumn
	ValueColumn
	CustomerColumn
)

// CSVHeader is the header line for the records of AppendCSV.
const CSVHeader = "ts,object_id,response_bytes,customer\n"

func (d *Dataset) getKeyColumnType() value.Type {
	if d.Spec.KeyType == URLKeys {
		return value.Text
	}
	return value.Bigint
}

// GetTable returns the definition of the dataset's table, with table ID 1.
func (d *Dataset) GetTable() *schema.Table {
	return &schema.Table{ID: 1, Name: d.TableName, Columns: []schema.Column{
		{ID: TimeColumn, Name: "ts", Type: value.Timestamp},
		{ID: KeyColumn, Name: "object_id", Type: d.getKeyColumnType()},
		{ID: ValueColumn, Name: "response_bytes", Type: value.Bigint},
		{ID: CustomerColumn, Name: "customer", Type: d.getKeyColumnType()},
	}}
}

// FormatCreateTable returns the statement that creates GetTable.
func (d *Dataset) FormatCreateTable() string {
	return fmt.Sprintf("CREATE TABLE %s (ts timestamptz, object_id %s, response_bytes bigint, customer %[2]s)",
		d.TableName, d.getKeyColumnType())
}

// GenerateBatch returns rows [startRow, endRow) of shard as a new batch.
func (d *Dataset) GenerateBatch(shard, startRow, endRow int) *batch.Batch {
	var records Records
	d.FillRecords(&records, shard, startRow, endRow)
	result := batch.New(d.GetTable())
	result.RowCount = endRow - startRow
	result.FindVector(TimeColumn).Numbers = records.Times
	result.FindVector(ValueColumn).Numbers = records.Values
	keys, customers := result.FindVector(KeyColumn), result.FindVector(CustomerColumn)
	if d.Spec.KeyType == URLKeys {
		fillTextVector(keys, records.KeyIDs, 60, d.AppendKey)
		fillTextVector(customers, records.Customers, 16, d.AppendCustomer)
		return result
	}
	keys.Numbers, customers.Numbers = make([]int64, result.RowCount), make([]int64, result.RowCount)
	for row, keyID := range records.KeyIDs {
		keys.Numbers[row], customers.Numbers[row] = d.GetIntegerKey(keyID), int64(records.Customers[row])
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

func fillTextVector[T any](vector *batch.Vector, ids []T, expectedLength int, appendText func([]byte, T) []byte) {
	vector.TextEnds, vector.TextBytes = make([]uint32, len(ids)), make([]byte, 0, len(ids)*expectedLength)
	for row, id := range ids {
		vector.TextBytes = appendText(vector.TextBytes, id)
		vector.TextEnds[row] = uint32(len(vector.TextBytes))
	}
}

// AppendCSV appends rows [startRow, endRow) of shard as CSV lines, without CSVHeader.
func (d *Dataset) AppendCSV(buffer []byte, shard, startRow, endRow int) []byte {
	var records Records
	d.FillRecords(&records, shard, startRow, endRow)
	for row, keyID := range records.KeyIDs {
		buffer = append(time.UnixMicro(records.Times[row]).UTC().AppendFormat(buffer, time.RFC3339Nano), ',')
		buffer = append(d.AppendKey(buffer, keyID), ',')
		buffer = append(strconv.AppendInt(buffer, records.Values[row], 10), ',')
		buffer = append(d.AppendCustomer(buffer, records.Customers[row]), '\n')
	}
	return buffer
}
