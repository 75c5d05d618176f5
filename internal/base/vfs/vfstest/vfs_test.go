package vfstest

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs"
)

func TestContract(t *testing.T) {
	for name, fileSystem := range map[string]vfs.FS{"Limited": vfs.LimitOpenFiles(NewMemory(), 1), "OS": vfs.OS, "Memory": NewMemory()} {
		t.Run(name, func(t *testing.T) {
			directory := path.Join(t.TempDir(), "a", "b")
			fileName := path.Join(directory, "file")
			require.NoError(t, fileSystem.MakeDirectory(directory))
			require.NoError(t, vfs.WriteFile(fileSystem, fileName, []byte("old")))
			reader, err := fileSystem.Open(fileName)
			require.NoError(t, err)
			defer reader.Close()

			require.NoError(t, vfs.WriteFile(fileSystem, fileName, []byte("ne"), []byte("w")))
			require.Equal(t, "new", readText(t, fileSystem, fileName))
			require.Equal(t, "old", readOpenFile(t, reader))
			file, err := fileSystem.OpenForAppend(fileName, 2)
			require.NoError(t, err)
			_, err = file.Write([]byte("xt"))
			require.NoError(t, errors.Join(err, file.Close()))
			require.Equal(t, "next", readText(t, fileSystem, fileName))
			space, err := fileSystem.GetSpace(directory)
			require.NoError(t, err)
			require.True(t, 0 < space.FreeBytes && space.FreeBytes < space.TotalBytes)
			names, err := fileSystem.List(directory)
			require.NoError(t, err)
			require.Equal(t, []string{"file"}, names)
			_, err = fileSystem.Create(fileName)
			require.ErrorIs(t, err, fs.ErrExist)
			require.NoError(t, fileSystem.Remove(fileName))
			_, err = fileSystem.ReadFile(fileName)
			require.ErrorIs(t, err, fs.ErrNotExist)

			lock, err := fileSystem.Lock(directory)
			require.NoError(t, err)
			_, err = fileSystem.Lock(directory)
			require.ErrorIs(t, err, syscall.EWOULDBLOCK)
			require.NoError(t, lock.Close())
		})
	}
}

func readText(t *testing.T, fileSystem vfs.FS, name string) string {
	t.Helper()
	data, err := fileSystem.ReadFile(name)
	require.NoError(t, err)
	return string(data)
}

func TestWriteFileIsAtomicInACrashAtAnyOperation(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		memory := NewMemory()
		require.NoError(t, vfs.WriteFile(memory, "d/file", []byte("old")))
		remainingCount := random.IntN(7)
		memory.SetFaultHook(func(Operation, string) error {
			if remainingCount--; remainingCount < 0 {
				return ErrCrashed
			}
			return nil
		})
		err := vfs.WriteFile(memory, "d/file", []byte("new"))
		text := readText(t, memory.Crash(random), "d/file")
		require.True(t, text == "new" || text == "old" && err != nil, "seed %d: %q", seed, text)
		outcomes[text] = true
	}
	require.Len(t, outcomes, 2)
}

func TestCrashDropsUnsyncedWritesAndNames(t *testing.T) {
	memory := NewMemory()
	file, err := memory.Create("d/log")
	require.NoError(t, err)
	_, _ = file.Write([]byte("synced"))
	require.NoError(t, file.Sync())
	require.NoError(t, memory.SyncDirectory("d"))
	backup := memory.Clone()
	_, _ = file.Write([]byte(" unsynced"))
	memory.SetFaultHook(func(Operation, string) error { return syscall.EIO })
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	memory.SetFaultHook(nil)
	require.NoError(t, file.Sync())
	_, err = memory.Create("d/unsynced")
	require.NoError(t, err)

	survivor := memory.Crash(nil)
	require.ErrorIs(t, file.Sync(), ErrCrashed)
	names, err := survivor.List("d")
	require.NoError(t, err)
	require.Equal(t, []string{"log"}, names)
	require.Equal(t, "synced", readText(t, survivor, "d/log"))

	require.Equal(t, "d/log", survivor.Corrupt(rand.New(rand.NewPCG(1, 1))))
	require.NotEqual(t, "synced", readText(t, survivor, "d/log"))
	require.Equal(t, "synced", readText(t, backup, "d/log"))
}

func TestFullDiskKeepsTheOldFile(t *testing.T) {
	memory := NewMemory()
	memory.SetCapacity(5)
	require.NoError(t, vfs.WriteFile(memory, "file", []byte("old")))
	require.ErrorIs(t, vfs.WriteFile(memory, "file", []byte("new")), syscall.ENOSPC)
	require.Equal(t, "old", readText(t, memory, "file"))
	require.Equal(t, 3, memory.GetUsedBytes())
}

func readOpenFile(t *testing.T, reader vfs.Reader) string {
	t.Helper()
	data, err := io.ReadAll(io.NewSectionReader(reader, 0, reader.GetSize()))
	require.NoError(t, err)
	return string(data)
}

func TestLimitedReadersShareDescriptorsAndSurviveRemoval(t *testing.T) {
	memory := NewMemory()
	limited, readers := vfs.LimitOpenFiles(memory, 2), map[string]vfs.Reader{}
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		require.NoError(t, vfs.WriteFile(limited, name, []byte(name)))
		var err error
		readers[name], err = limited.Open(name)
		require.NoError(t, err)
	}
	require.Equal(t, 2, memory.CountOpenReaders())
	require.NoError(t, limited.Remove("a"))
	require.NoError(t, vfs.WriteFile(limited, "b", []byte("new")))
	for name, reader := range readers {
		require.Equal(t, name, readOpenFile(t, reader))
	}
	require.Equal(t, 4, memory.CountOpenReaders())
	for _, reader := range readers {
		require.NoError(t, reader.Close())
	}
	require.Zero(t, memory.CountOpenReaders())
}

// panickingFS panics in Open while isBroken is set.
type panickingFS struct {
	vfs.FS
	isBroken bool
}

func (p *panickingFS) Open(name string) (vfs.Reader, error) {
	if p.isBroken {
		panic("the file system is broken")
	}
	return p.FS.Open(name)
}

func TestLimitedReaderIsUsableAfterAPanicInItsReopening(t *testing.T) {
	base := &panickingFS{FS: NewMemory()}
	limited, readers := vfs.LimitOpenFiles(base, 1), map[string]vfs.Reader{}
	for _, name := range []string{"a", "b"} {
		require.NoError(t, vfs.WriteFile(limited, name, []byte(name)))
		var err error
		readers[name], err = limited.Open(name)
		require.NoError(t, err)
	}
	base.isBroken = true
	require.Panics(t, func() { readOpenFile(t, readers["a"]) })
	base.isBroken = false
	for name, reader := range readers {
		require.Equal(t, name, readOpenFile(t, reader))
	}
}
