package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	rowsPerParquetFile = 1_000_000
	rowsPerWrite       = 4096
)

// writeParquet returns a directory with the dataset as Parquet files, in shard and row order.
func (b *testBed) writeParquet() (string, error) {
	directory := filepath.Join(b.directory, "parquet")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	var group errgroup.Group
	group.SetLimit(max(1, runtime.NumCPU()/2))
	for shard, rowCount := range b.dataset.ListRowCounts() {
		for _, rows := range b.dataset.SplitLiveRows(shard, workload.RowRange{EndRow: rowCount}, rowsPerParquetFile) {
			group.Go(func() error {
				return writeParquetFile(filepath.Join(directory, fmt.Sprintf("%05d-%010d.parquet", shard, rows.StartRow)), b.generateColumns(shard, rows))
			})
		}
	}
	return directory, group.Wait()
}

// hasFewValues reports whether a text column is worth a dictionary.
func hasFewValues(column *workload.Column) bool {
	return column.ID != workload.KeyColumn && column.ID != workload.ClientIPColumn && column.ID != workload.RequestIDColumn
}

func newParquetNode(column *workload.Column) parquet.Node {
	switch {
	case column.Type == value.Double:
		return parquet.Leaf(parquet.DoubleType)
	case column.Type != value.Text:
		return parquet.Int(64)
	case hasFewValues(column):
		return parquet.Encoded(parquet.String(), &parquet.RLEDictionary)
	}
	return parquet.Encoded(parquet.String(), &parquet.Plain)
}

func getParquetValue(vector *batch.Vector, row int) parquet.Value {
	switch vector.Type {
	case value.Text:
		return parquet.ByteArrayValue(vector.GetText(row))
	case value.Double:
		return parquet.DoubleValue(value.DecodeDouble(vector.Numbers[row]))
	}
	return parquet.Int64Value(vector.Numbers[row])
}

// parquetColumn is one column of one file.
type parquetColumn struct {
	node     parquet.Node
	getValue func(row int) parquet.Value
	rowCount int
}

// generateColumns returns the columns of rows by name. For tuned peers, each text with many values also has its code, as NAME_id.
func (b *testBed) generateColumns(shard int, rows workload.RowRange) map[string]parquetColumn {
	var codes workload.Records
	if b.isTuned {
		b.dataset.FillRecords(&codes, shard, rows.StartRow, rows.EndRow)
	}
	records, columns := b.dataset.GenerateBatch(shard, rows.StartRow, rows.EndRow), map[string]parquetColumn{}
	for index, column := range b.dataset.ListColumns() {
		getValue := func(row int) parquet.Value { return getParquetValue(&records.Vectors[index], row) }
		if columns[column.Name] = (parquetColumn{newParquetNode(&column), getValue, records.RowCount}); b.isTuned && !hasFewValues(&column) {
			getCode := func(row int) parquet.Value { return parquet.Int64Value(codes[column.ID][row]) }
			columns[column.Name+"_id"] = parquetColumn{parquet.Int(64), getCode, records.RowCount}
		}
	}
	return columns
}

func writeParquetFile(path string, columns map[string]parquetColumn) error {
	nodes := parquet.Group{}
	for name, column := range columns {
		nodes[name] = column.node
	}
	fileSchema := parquet.NewSchema("requests", nodes)
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := parquet.NewWriter(file, fileSchema, parquet.Compression(&parquet.Snappy), parquet.DataPageVersion(1))
	var values []parquet.Value
	for name, column := range columns {
		leaf, _ := fileSchema.Lookup(name)
		values = slices.Grow(values[:0], column.rowCount)[:column.rowCount]
		for row := range values {
			values[row] = column.getValue(row).Level(0, 0, leaf.ColumnIndex)
		}
		for page := range slices.Chunk(values, rowsPerWrite) {
			if _, err := writer.ColumnWriters()[leaf.ColumnIndex].WriteRowValues(page); err != nil {
				return errors.Join(err, file.Close())
			}
		}
	}
	return errors.Join(writer.Close(), file.Close())
}
