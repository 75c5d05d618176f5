package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

const rowsPerParquetFile = 1_000_000

type parquetRow[Key int64 | string] struct {
	Time          int64 `parquet:"ts"`
	ObjectID      Key   `parquet:"object_id"`
	ResponseBytes int64 `parquet:"response_bytes"`
	Customer      Key   `parquet:"customer,dict"`
}

// writeParquetOnce returns a directory with the dataset as Parquet files, in shard and row order.
func (b *testBed) writeParquetOnce() (string, error) {
	if b.parquetDirectory != "" {
		return b.parquetDirectory, nil
	}
	b.parquetDirectory = filepath.Join(b.directory, "parquet")
	if err := os.Mkdir(b.parquetDirectory, 0o700); err != nil {
		return "", err
	}
	var group errgroup.Group
	group.SetLimit(max(1, runtime.NumCPU()/2))
	for shard, rowCount := range b.dataset.ListRowCounts() {
		for startRow := 0; startRow < rowCount; startRow += rowsPerParquetFile {
			group.Go(func() error {
				var records workload.Records
				b.dataset.FillRecords(&records, shard, startRow, min(startRow+rowsPerParquetFile, rowCount))
				return b.writeParquetFile(filepath.Join(b.parquetDirectory, fmt.Sprintf("%05d-%010d.parquet", shard, startRow)), &records)
			})
		}
	}
	return b.parquetDirectory, group.Wait()
}

func (b *testBed) writeParquetFile(path string, records *workload.Records) error {
	if b.dataset.Spec.KeyType == workload.IntegerKeys {
		return writeRows(path, records, b.dataset.GetIntegerKey, func(customer uint16) int64 { return int64(customer) })
	}
	var buffer [128]byte
	return writeRows(path, records,
		func(keyID uint64) string { return string(b.dataset.AppendKey(buffer[:0], keyID)) },
		func(customer uint16) string { return string(b.dataset.AppendCustomer(buffer[:0], customer)) })
}

func writeRows[Key int64 | string](path string, records *workload.Records, getKey func(uint64) Key, getCustomer func(uint16) Key) error {
	rows := make([]parquetRow[Key], len(records.Times))
	for row := range rows {
		rows[row] = parquetRow[Key]{records.Times[row], getKey(records.KeyIDs[row]), records.Values[row], getCustomer(records.Customers[row])}
	}
	return parquet.WriteFile(path, rows, parquet.Compression(&parquet.Snappy), parquet.DataPageVersion(1),
		parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain))
}
