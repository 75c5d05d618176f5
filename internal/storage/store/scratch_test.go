package store

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

func TestScratchFilesLeaveNothingBehind(t *testing.T) {
	config := Config{FS: vfstest.NewMemory(), Directory: "data"}
	s, err := Open(config)
	require.NoError(t, err)
	listFiles := func() []string {
		names, err := config.FS.List(config.Directory)
		require.NoError(t, err)
		return names
	}
	initialFiles := listFiles()
	encode := func(writer *pagefile.Writer) error { writer.WriteSection(1, []byte("values")); return nil }
	file, remove, err := s.WriteScratchFile(encode)
	require.NoError(t, err)
	page, err := file.FindSection(1).ReadPage(nil, 0)
	require.NoError(t, err)
	require.Equal(t, "values", string(page))
	remove()
	failure := errors.New("the encoder fails")
	_, _, err = s.WriteScratchFile(func(*pagefile.Writer) error { return failure })
	require.ErrorIs(t, err, failure)
	require.Equal(t, initialFiles, listFiles())

	_, _, err = s.WriteScratchFile(encode)
	require.NoError(t, err)
	s.Close()
	s, err = Open(config)
	require.NoError(t, err)
	defer s.Close()
	require.Equal(t, initialFiles, listFiles())
}

func TestScratchFileStopsBeforeTheDiskIsFull(t *testing.T) {
	// The third check finds less free space than the reserve.
	const pageBytes, capacityBytes = 1 << 20, 3*scratchCheckBytes + 1<<20
	fs := vfstest.NewMemory()
	s, err := Open(Config{FS: fs, Directory: "data"})
	require.NoError(t, err)
	defer s.Close()
	fs.SetCapacity(capacityBytes)
	_, _, err = s.WriteScratchFile(func(writer *pagefile.Writer) error {
		section, page := writer.AddSection(1), make([]byte, pageBytes)
		for range capacityBytes / pageBytes {
			section.AddPage(page)
		}
		return nil
	})
	require.ErrorContains(t, err, "free bytes")
}
