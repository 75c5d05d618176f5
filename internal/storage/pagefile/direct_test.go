package pagefile

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

// directSource is a vfs.DirectReader that fills its buffers only when it is waited for. With random set, it also refuses and truncates reads.
type directSource struct {
	*bytes.Reader
	t                                        *testing.T
	random                                   *rand.Rand
	directBytes, bufferedBytes, pendingCount int
}

func (s *directSource) ReadAt(buffer []byte, offset int64) (int, error) {
	s.bufferedBytes += len(buffer)
	return s.Reader.ReadAt(buffer, offset)
}

func (s *directSource) StartDirectReads(reads []vfs.DirectRead) (wait func()) {
	if s.random != nil && s.random.IntN(8) == 0 {
		return nil
	}
	require.LessOrEqual(s.t, len(reads), vfs.MaxDirectReads)
	for _, read := range reads {
		require.Zero(s.t, (int(uintptr(unsafe.Pointer(&read.Buffer[0])))|len(read.Buffer)|int(read.Offset))%vfs.DirectAlignment)
		clear(read.Buffer)
	}
	s.pendingCount++
	return func() {
		s.pendingCount--
		for index := range reads {
			read := &reads[index]
			if read.ByteCount, _ = s.Reader.ReadAt(read.Buffer, read.Offset); s.random != nil && s.random.IntN(8) == 0 {
				read.ByteCount = s.random.IntN(read.ByteCount)
				clear(read.Buffer[read.ByteCount:])
			}
			s.directBytes += read.ByteCount
		}
	}
}

func openDirect(t *testing.T, data []byte, buffers *DirectBuffers, random *rand.Rand) (*Reader, *directSource) {
	source := &directSource{Reader: bytes.NewReader(data), t: t, random: random}
	r, err := openSource(source, len(data), pagecache.New(64<<20).NewOwner())
	require.NoError(t, err)
	r.config.DirectBuffers = buffers
	return r, source
}

func generatePages(random *rand.Rand, pageCount, maxPageBytes int) [][]byte {
	pages, source := make([][]byte, pageCount), rand.NewChaCha8([32]byte{byte(random.Uint32())})
	for index := range pages {
		pages[index] = make([]byte, random.IntN(maxPageBytes))
		_, _ = source.Read(pages[index])
	}
	return pages
}

func addAllPages(batch *Batch, section *Section) {
	for pageIndex := range section.CountPages() {
		batch.Add(section, pageIndex)
	}
}

func TestDirectReadsReturnThePagesWhateverFailsOrIsRefused(t *testing.T) {
	directBytes := 0
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 3))
		maxPageBytes := []int{4 << 10, 40 << 10, 400 << 10, 1500 << 10}[seed%4]
		pages, buffers := generatePages(random, (12<<20)/maxPageBytes, maxPageBytes), NewDirectBuffers(int(1+seed/2)<<20)
		bufferCount := len(buffers.free)
		r, source := openDirect(t, contents{pages}.encode(t), buffers, random)
		var batch Batch
		var expected [][]byte
		for start, stride := 0, 1+random.IntN(3); start < 3; start++ {
			isCached := random.IntN(3) == 0
			for pageIndex := start * len(pages) / 3; pageIndex < (start+1)*len(pages)/3; pageIndex += stride {
				batch.Add(r.FindSection(0), pageIndex)
				if expected = append(expected, pages[pageIndex]); !isCached && random.IntN(len(pages)) < 3 {
					require.NoError(t, batch.StartUncached(nil))
				}
			}
			require.NoError(t, batchReads[map[bool]string{true: "cached", false: "uncached"}[isCached]](&batch, nil))
		}
		for index, page := range expected {
			require.True(t, bytes.Equal(page, batch.GetPage(index)), "seed %d, page %d", seed, index)
		}
		batch.Reset()
		require.Zero(t, source.pendingCount)
		require.Len(t, buffers.free, bufferCount)
		directBytes += source.directBytes
	}
	require.Greater(t, directBytes, 8<<20)
}

func TestOnlyTheFirstReadOfAPageIsDirect(t *testing.T) {
	pages := generatePages(rand.New(rand.NewPCG(1, 4)), 60, 16<<10)
	r, source := openDirect(t, contents{pages}.encode(t), NewDirectBuffers(4<<20), nil)
	section, access := r.FindSection(0), pagecache.NewAccess()
	for _, expectedBytes := range []*int{&source.directBytes, &source.bufferedBytes} {
		var batch Batch
		addAllPages(&batch, section)
		source.directBytes, source.bufferedBytes = 0, 0
		require.NoError(t, batch.ReadUncached(access))
		batch.Reset()
		require.GreaterOrEqual(t, *expectedBytes, section.CountBytes())
		require.Less(t, source.directBytes+source.bufferedBytes, section.CountBytes()*11/10)
		require.InEpsilon(t, section.CountBytes(), access.TakeDiskBytes(), 0.05)
	}
}

func TestDirectReadsAreVerifiedAndAwaitedAfterAnError(t *testing.T) {
	for name, read := range batchReads {
		pages, buffers := generatePages(rand.New(rand.NewPCG(1, 5)), 600, 16<<10), NewDirectBuffers(8<<20)
		data, bufferCount := contents{pages}.encode(t), len(buffers.free)
		data[bytes.Index(data, pages[3])]++
		r, source := openDirect(t, data, buffers, nil)
		var batch Batch
		addAllPages(&batch, r.FindSection(0))
		require.ErrorIs(t, read(&batch, nil), ErrCorrupt, name)
		batch.Reset()
		require.Greater(t, source.directBytes, 2<<20, name)
		require.Zero(t, source.pendingCount, name)
		require.Len(t, buffers.free, bufferCount, name)
	}
}

func TestDirectReadsOfARemovedFileReturnItsPages(t *testing.T) {
	pages, name := generatePages(rand.New(rand.NewPCG(1, 6)), 600, 16<<10), filepath.Join(t.TempDir(), "file")
	require.NoError(t, vfs.WriteFile(vfs.OS, name, contents{pages}.encode(t)))
	fs := vfs.LimitOpenFiles(new(vfs.StallMonitor).MonitorCalls(vfs.OS), 1)
	file, err := fs.Open(name)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, fs.Remove(name))
	r, err := openSource(file, int(file.GetSize()), nil)
	require.NoError(t, err)
	r.config.DirectBuffers = NewDirectBuffers(8 << 20)
	file.DropCache()
	var batch Batch
	defer batch.Reset()
	addAllPages(&batch, r.FindSection(0))
	require.NoError(t, batch.ReadUncached(nil))
	for index, page := range pages {
		require.True(t, bytes.Equal(page, batch.GetPage(index)), "page %d", index)
	}
	if !slices.ContainsFunc(batch.queue.groups, func(group readGroup) bool { return group.buffer != nil && group.findRun(0) != nil }) {
		t.Skip("the file system of the temporary directory has no direct reads")
	}
}
