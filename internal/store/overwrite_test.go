package store_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/batch"
	"github.com/shardstat/shardstat/internal/errcode"
	"github.com/shardstat/shardstat/internal/store"
	"github.com/shardstat/shardstat/internal/store/storetest"
	"github.com/shardstat/shardstat/internal/vfs"
)

func TestWriteToMappedSegmentIsDetected(t *testing.T) {
	flipBit := func(name string) error {
		data, err := os.ReadFile(name)
		if err != nil {
			return err
		}
		data[len(data)/2] ^= 1
		return os.WriteFile(name, data, 0)
	}
	for name, test := range map[string]struct {
		modify   func(name string) error
		expected errcode.Code
	}{
		"overwritten": {flipBit, errcode.ShardUnavailable},
		"truncated":   {func(name string) error { return os.Truncate(name, 0) }, errcode.ShardUnavailable},
		"touched":     {func(string) error { return nil }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				root := t.TempDir()
				opened, err := store.Open(store.Config{FS: vfs.OS, Directory: root, Policy: storetest.SmallPolicy})
				require.NoError(t, err)
				defer opened.Close()
				require.NoError(t, opened.Append(t.Context(), &store.Group{
					Extent:  testExtent,
					Batches: [][]byte{batch.Encode(storetest.NewBatch(0, time.Now()))},
				}))
				_, err = storetest.ReadLabels(opened, newRange(0, 1))
				require.NoError(t, err)
				require.NoError(t, opened.Seal(testExtent, 1))
				time.Sleep(storetest.SmallPolicy.ScrubInterval / 4) // The idle extent becomes a segment file.
				files, err := filepath.Glob(filepath.Join(root, "*.segment"))
				require.NoError(t, err)
				require.Len(t, files, 1)

				require.NoError(t, test.modify(files[0]))
				require.NoError(t, os.Chtimes(files[0], time.Now(), time.Now())) // The kernel's clock may not have ticked.
				_, err = storetest.ReadLabels(opened, newRange(0, 1))
				require.Equal(t, test.expected, errcode.Get(err))
			})
		})
	}
}
