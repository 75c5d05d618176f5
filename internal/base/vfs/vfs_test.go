package vfs

import (
	"io/fs"
	"math/rand/v2"
	"path"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestContract(t *testing.T) {
	for name, fileSystem := range map[string]FS{"OS": OS, "Memory": NewMemory()} {
		t.Run(name, func(t *testing.T) {
			directory := path.Join(t.TempDir(), "a", "b")
			fileName := path.Join(directory, "file")
			require.NoError(t, fileSystem.MakeDirectory(directory))
			require.NoError(t, WriteFile(fileSystem, fileName, []byte("old")))
			mapped, err := fileSystem.Map(fileName)
			require.NoError(t, err)
			defer mapped.Unmap()

			require.NoError(t, WriteFile(fileSystem, fileName, []byte("ne"), []byte("w")))
			require.Equal(t, "new", readText(t, fileSystem, fileName))
			require.Equal(t, "old", string(mapped.Data))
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

func readText(t *testing.T, fileSystem FS, name string) string {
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
		require.NoError(t, WriteFile(memory, "d/file", []byte("old")))
		remainingCount := random.IntN(7)
		memory.SetFaultHook(func(Operation, string) error {
			if remainingCount--; remainingCount < 0 {
				return ErrCrashed
			}
			return nil
		})
		err := WriteFile(memory, "d/file", []byte("new"))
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
	require.NoError(t, WriteFile(memory, "file", []byte("old")))
	require.ErrorIs(t, WriteFile(memory, "file", []byte("new")), syscall.ENOSPC)
	require.Equal(t, "old", readText(t, memory, "file"))
	require.Equal(t, 3, memory.GetUsedBytes())
}
