package store_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/storage/store/storetest"
)

func encodeZipfBatch(rowCount int) []byte {
	random := rand.New(rand.NewPCG(1, 1))
	keys := rand.NewZipf(random, 1.01, 1, 1e7)
	generated := batch.New(&schema.Table{Columns: storetest.Columns})
	generated.RowCount = rowCount
	for row := range rowCount {
		generated.Vectors[0].AppendNumber(time.Second.Microseconds() * int64(row) / int64(rowCount))
		generated.Vectors[1].AppendNumber(int64(keys.Uint64()))
	}
	return batch.Encode(generated)
}

func openBenchmarkStore(b *testing.B) *store.Store {
	opened, err := store.Open(store.Config{FS: vfs.OS, Directory: b.TempDir()})
	require.NoError(b, err)
	b.Cleanup(opened.Close)
	return opened
}

// BenchmarkAppend measures one durable append of 1,000 rows.
func BenchmarkAppend(b *testing.B) {
	opened, group := openBenchmarkStore(b), &store.Group{Extent: testExtent, Batches: [][]byte{encodeZipfBatch(1000)}}
	for ; b.Loop(); group.Start++ {
		require.NoError(b, opened.Append(b.Context(), group))
	}
}

// BenchmarkAcquire measures the cost of pinning an indexed range.
func BenchmarkAcquire(b *testing.B) {
	opened, ranges := openBenchmarkStore(b), []snapshot.BatchRange{newRange(0, 1)}
	require.NoError(b, opened.Append(b.Context(), &store.Group{Extent: testExtent, Batches: [][]byte{encodeZipfBatch(1000)}}))
	b.ReportAllocs()
	for b.Loop() {
		lease, err := opened.Acquire(b.Context(), ranges)
		if err != nil {
			b.Fatal(err)
		}
		lease.Release()
	}
}

// BenchmarkAcquireTail measures a query that must first index a new batch of 1,000 rows.
func BenchmarkAcquireTail(b *testing.B) {
	opened, group := openBenchmarkStore(b), &store.Group{Extent: testExtent, Batches: [][]byte{encodeZipfBatch(1000)}}
	for ; b.Loop(); group.Start++ {
		b.StopTimer()
		require.NoError(b, opened.Append(b.Context(), group))
		b.StartTimer()
		lease, err := opened.Acquire(b.Context(), []snapshot.BatchRange{newRange(0, int(group.Start)+1)})
		require.NoError(b, err)
		lease.Release()
	}
}
