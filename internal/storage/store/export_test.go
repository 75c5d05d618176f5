package store_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/store"
)

// memoryArchive is a store.Source with the files of one export.
type memoryArchive struct {
	files    []store.FileSummary
	contents map[store.FileID][]byte
}

func (a *memoryArchive) ListFiles(context.Context, *store.FileListRequest) ([]store.FileSummary, error) {
	return slices.SortedFunc(slices.Values(a.files), func(x, y store.FileSummary) int { return int(x.Range.Start) - int(y.Range.Start) }), nil
}

func (a *memoryArchive) ReadChunk(_ context.Context, request *store.ChunkRequest) ([]byte, error) {
	return a.contents[request.File][request.Offset:][:request.Size], nil
}

// updateFrom replaces the files by those of an incremental export of batches.
func (a *memoryArchive) updateFrom(t *testing.T, source *fixture, batches snapshot.BatchRange) error {
	segments := slices.DeleteFunc(a.files, store.FileSummary.IsLog)
	a.files = nil
	reused, err := source.ExportFiles(t.Context(), batches, segments, func(file store.FileSummary, contents vfs.Reader) error {
		a.files, a.contents[file.Range] = append(a.files, file), make([]byte, file.Size)
		_, err := contents.ReadAt(a.contents[file.Range], 0)
		return err
	})
	a.files = append(a.files, reused...)
	return err
}

func (a *memoryArchive) requireBatches(t *testing.T, batchCount int) {
	target := openFixture(t, vfstest.NewMemory())
	require.NoError(t, target.Repair(t.Context(), newRange(0, batchCount), []store.Source{a}))
	target.requireBatches(0, batchCount)
}

func TestIncrementalExportsFromDifferentCopiesRestoreEachPrefix(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		const batchCount = 60
		archive := &memoryArchive{contents: map[store.FileID][]byte{}}
		for end := 1 + random.IntN(20); end <= batchCount; end += 1 + random.IntN(20) {
			// Each copy has its own logs and segment boundaries, and batches beyond the snapshot.
			source := openFixture(t, vfstest.NewMemory())
			source.fillExtent(random, end+random.IntN(10))
			synctest.Wait()
			require.NoError(t, archive.updateFrom(t, source, newRange(0, end)))
			archive.requireBatches(t, end)
		}
	})
}

func TestExportOfADamagedCopyFailsOrIsIntact(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		const batchCount = 40
		disk, isIntact := newDamagedDisk(t, random, batchCount)
		archive := &memoryArchive{contents: map[store.FileID][]byte{}}
		if err := archive.updateFrom(t, openFixture(t, disk), newRange(0, batchCount)); slices.Contains(isIntact, false) {
			require.Equal(t, errcode.ShardUnavailable, errcode.Get(err))
		} else {
			require.NoError(t, err)
			archive.requireBatches(t, batchCount)
		}
	})
}
