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

// writeParquetOnce returns a directory with the dataset as Parquet files, in shard and row order.
func (b *testBed) writeParquetOnce() (string, error) {
	if b.parquetDirectory != "" {
		return b.parquetDirectory, nil
	}
	b.parquetDirectory = filepath.Join(b.directory, "parquet")
	if err := os.MkdirAll(b.parquetDirectory, 0o700); err != nil {
		return "", err
	}
	var group errgroup.Group
	group.SetLimit(max(1, runtime.NumCPU()/4))
	for shard, rowCount := range b.dataset.ListRowCounts() {
		for startRow := 0; startRow < rowCount; startRow += rowsPerParquetFile {
			group.Go(func() error {
				generated := b.dataset.GenerateBatch(shard, startRow, min(startRow+rowsPerParquetFile, rowCount))
				return b.writeParquetFile(filepath.Join(b.parquetDirectory, fmt.Sprintf("%05d-%010d.parquet", shard, startRow)), generated)
			})
		}
	}
	return b.parquetDirectory, group.Wait()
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

func (b *testBed) writeParquetFile(path string, records *batch.Batch) error {
	nodes := parquet.Group{}
	for _, column := range b.dataset.ListColumns() {
		nodes[column.Name] = newParquetNode(&column)
	}
	fileSchema := parquet.NewSchema("requests", nodes)
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := parquet.NewWriter(file, fileSchema, parquet.Compression(&parquet.Snappy), parquet.DataPageVersion(1))
	values := make([]parquet.Value, records.RowCount)
	for index, column := range b.dataset.ListColumns() {
		leaf, _ := fileSchema.Lookup(column.Name)
		for row := range values {
			values[row] = getParquetValue(&records.Vectors[index], row).Level(0, 0, leaf.ColumnIndex)
		}
		for page := range slices.Chunk(values, rowsPerWrite) {
			if _, err := writer.ColumnWriters()[leaf.ColumnIndex].WriteRowValues(page); err != nil {
				return errors.Join(err, file.Close())
			}
		}
	}
	return errors.Join(writer.Close(), file.Close())
}
