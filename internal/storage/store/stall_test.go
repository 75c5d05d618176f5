package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

func writeSmallScratchFile(s *Store) error {
	_, remove, err := s.WriteScratchFile(func(writer *pagefile.Writer) error { writer.WriteSection(1, []byte("values")); return nil })
	if err == nil {
		remove()
	}
	return err
}

func TestDiskIsStalledOnlyWhileOneCallTakesLong(t *testing.T) {
	for _, slowOperation := range []vfstest.Operation{vfstest.OperationRead, vfstest.OperationCreate, vfstest.OperationWrite} {
		for delay, isStallExpected := range map[time.Duration]bool{stallTimeout - time.Second: false, stallTimeout: true} {
			clocktest.RunInBubble(t, func(t *testing.T) {
				fs, wasStalled := vfstest.NewMemory(), false
				s, err := Open(Config{FS: fs, Directory: "data"})
				require.NoError(t, err)
				defer s.Close()
				fs.SetFaultHook(func(operation vfstest.Operation, _ string) error {
					if operation == slowOperation {
						time.Sleep(delay)
						wasStalled = wasStalled || s.IsDiskStalled()
					}
					return nil
				})
				require.NoError(t, writeSmallScratchFile(s))
				require.Equal(t, isStallExpected, wasStalled, "%s takes %s", slowOperation, delay)
				require.False(t, s.IsDiskStalled())
			})
		}
	}
}

type fixedSpaceFS struct {
	vfs.FS
	space vfs.Space
}

func (f fixedSpaceFS) GetSpace(string) (vfs.Space, error) { return f.space, nil }

func TestScratchReserveIsCappedAndLeavesTheTaskToTheOtherCopy(t *testing.T) {
	for space, expectedCode := range map[vfs.Space]errcode.Code{
		{FreeBytes: 6 << 20, TotalBytes: 600 << 20}: errcode.ScratchFull,
		{FreeBytes: 7 << 30, TotalBytes: 4 << 40}:   errcode.ScratchFull,
		{FreeBytes: 9 << 30, TotalBytes: 4 << 40}:   "",
	} {
		s, err := Open(Config{FS: fixedSpaceFS{vfstest.NewMemory(), space}, Directory: "data"})
		require.NoError(t, err)
		require.Equal(t, expectedCode, errcode.Get(writeSmallScratchFile(s)), "%+v", space)
		s.Close()
	}
}
