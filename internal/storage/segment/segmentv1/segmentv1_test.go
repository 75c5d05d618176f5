package segmentv1_test

import (
	"bytes"
	"fmt"
	"hash/fnv"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/storage/segment/segmentv1"
)

// expectedHashes holds, for each file that release 0.1.0 built, hashBatches of the batches that it was given.
var expectedHashes = map[string]uint64{
	"seed0": 0x07fc1e07b4bd2c5f, "seed1": 0x9b2d945ef135948a, "seed2": 0x4afecc130d2d3f88, "seed10": 0xf692661bc934733c,
}

// hashBatches depends on the rows of each batch, but not on their order.
func hashBatches(batches []*batch.Batch) uint64 {
	hash := fnv.New64a()
	for _, source := range batches {
		rows := segmenttest.ListRows([]*batch.Batch{source})
		slices.SortFunc(rows, func(a, b segmenttest.Row) int { return slices.CompareFunc(a, b, value.Compare) })
		fmt.Fprintln(hash, len(rows))
		for _, row := range rows {
			for index, cell := range row {
				if cell.Valid {
					fmt.Fprintf(hash, "%d=%q", index, string(cell.Key))
				}
			}
			fmt.Fprintln(hash)
		}
	}
	return hash.Sum64()
}

func readFile(t *testing.T, name string) []byte {
	data, err := os.ReadFile("testdata/" + name + ".segment")
	require.NoError(t, err)
	return data
}

func openBytes(data []byte) (*segmentv1.File, error) {
	return segmentv1.Open(bytes.NewReader(data), int64(len(data)))
}

func TestScanBatchesReturnsTheOriginalRowsAtAnyMemoryLimit(t *testing.T) {
	for name, expected := range expectedHashes {
		for _, maxBytes := range []int{1, 100 << 10, 1 << 30} {
			file, err := openBytes(readFile(t, name))
			require.NoError(t, err)
			var batches []*batch.Batch
			for decoded, err := range file.ScanBatches(0, maxBytes) {
				require.NoError(t, err)
				batches = append(batches, decoded)
			}
			require.Len(t, batches, file.CountBatches())
			require.Equal(t, expected, hashBatches(batches), "file %s, maxBytes %d", name, maxBytes)
		}
	}
}

func TestOpenDetectsEveryDamagedByteAndLength(t *testing.T) {
	data := readFile(t, "seed1")
	for offset := range data {
		data[offset] ^= 1 << (offset % 8)
		_, err := openBytes(data)
		require.ErrorIs(t, err, segmentv1.ErrCorrupt, "offset %d", offset)
		data[offset] ^= 1 << (offset % 8)
		_, err = openBytes(data[:offset])
		require.ErrorIs(t, err, segmentv1.ErrCorrupt, "length %d", offset)
	}
	_, err := openBytes(append(data, 0))
	require.ErrorIs(t, err, segmentv1.ErrCorrupt)
}

func TestDamageAfterOpenFailsTheScanOrLeavesItsResultIntact(t *testing.T) {
	data, failureCount := readFile(t, "seed1"), 0
	for offset := 0; offset < len(data); offset += 7 {
		file, err := openBytes(data)
		require.NoError(t, err)
		data[offset] ^= 0x80
		var batches []*batch.Batch
		for decoded, scanErr := range file.ScanBatches(0, 1<<20) {
			batches, err = append(batches, decoded), scanErr
		}
		data[offset] ^= 0x80
		if err == nil {
			require.Equal(t, expectedHashes["seed1"], hashBatches(batches), "offset %d", offset)
		} else {
			require.ErrorIs(t, err, segmentv1.ErrCorrupt)
			failureCount++
		}
	}
	require.Positive(t, failureCount)
}
