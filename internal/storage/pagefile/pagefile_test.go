package pagefile

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/base/vfs/vfstest"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

var testHeader = []byte("a header")

// contents holds the pages of each section. A section's tag is its index.
type contents [][][]byte

func generateContents(random *rand.Rand, maxPageBytes int) contents {
	sections := make(contents, 1+random.IntN(5))
	for tag := range sections {
		for range []int{0, 1, 2, 40}[random.IntN(4)] {
			data := make([]byte, random.IntN(1+maxPageBytes>>random.IntN(8)))
			_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32()), byte(tag)}).Read(data)
			sections[tag] = append(sections[tag], data)
		}
	}
	return sections
}

func (c contents) writeInParallel(w *Writer) error {
	var group sync.WaitGroup
	for tag, pages := range c {
		group.Go(func() {
			section := w.AddSection(Tag(tag))
			for _, data := range pages {
				section.AddPage(data)
			}
		})
	}
	group.Wait()
	return nil
}

func (c contents) encode(t testing.TB) []byte {
	data, err := Encode(testHeader, c.writeInParallel)
	require.NoError(t, err)
	return data
}

func openSource(source io.ReaderAt, size int, owner *pagecache.Owner) (*Reader, error) {
	return Open(Config{Source: source, Size: int64(size), Header: testHeader, Owner: owner}, nil)
}

// compareReads reads every section in every way. It fails the test for wrong bytes, and returns the read errors.
func (c contents) compareReads(t *testing.T, random *rand.Rand, r *Reader) (err error) {
	check := func(expected, actual []byte, readErr error) {
		if err = errors.Join(err, readErr); readErr == nil {
			require.True(t, bytes.Equal(expected, actual))
			require.Zero(t, uintptr(unsafe.Pointer(unsafe.SliceData(actual)))%alignment)
		}
	}
	for tag, pages := range c {
		section, access := r.FindSection(Tag(tag)), pagecache.NewAccess()
		require.Equal(t, len(pages), section.CountPages())
		var indexes []int
		for index, expected := range pages {
			switch random.IntN(4) {
			case 0:
				data, readErr := section.ReadPage(access, index)
				check(expected, data, readErr)
			case 1:
				data, readErr := ReadDecoded(section, access, index, func(data []byte) ([]byte, int, error) { return data, len(data), nil })
				check(expected, data, readErr)
			default:
				indexes = append(indexes, index)
			}
		}
		results, readErr := section.ReadPages(access, indexes)
		for position, data := range results {
			check(pages[indexes[position]], data, readErr)
		}
		whole, readErr := section.ReadAll(access)
		check(bytes.Join(pages, nil), whole, readErr)
		var scanned []byte
		readErr = section.ScanPages(access, func(page []byte) { scanned = append(scanned, page...) })
		check(bytes.Join(pages, nil), scanned, readErr)
	}
	return err
}

func TestReadsReturnTheWrittenPages(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected, cache := generateContents(random, 300<<10), pagecache.New(1<<(10+seed%16))
		data, owner := expected.encode(t), cache.NewOwner()
		onDisk, err := openSource(bytes.NewReader(data), len(data), owner)
		require.NoError(t, err)
		onHeap, err := OpenBytes(data, testHeader, owner)
		require.NoError(t, err)
		for _, r := range []*Reader{onDisk, onDisk, onHeap} {
			require.NoError(t, errors.Join(expected.compareReads(t, random, r), r.Verify(nil)))
			require.Nil(t, r.FindSection(Tag(len(expected))))
		}
		owner.Close()
		require.Zero(t, cache.GetStats().UsedBytes)
	}
}

func TestDamageIsDetectedAndNeverRead(t *testing.T) {
	for seed := range uint64(1000) {
		random, disk := rand.New(rand.NewPCG(seed, 1)), vfstest.NewMemory()
		expected := generateContents(random, 2000)
		require.NoError(t, vfs.WriteFile(disk, "file", expected.encode(t)))
		require.NoError(t, vfs.WriteFile(disk, "other build", expected.encode(t)))
		file, err := disk.Open("file")
		require.NoError(t, err)
		r, err := openSource(file, int(file.GetSize()), pagecache.New(1<<20).NewOwner())
		require.NoError(t, err)
		if !disk.DamageFile(random, "file", vfstest.AllDamage[seed%4]) {
			continue
		}
		_ = expected.compareReads(t, random, r)
		var readError *ReadError
		require.ErrorAs(t, r.Verify(nil), &readError, "seed %d", seed)
	}
}

func TestOpenRefusesAnotherHeaderAndEveryTruncation(t *testing.T) {
	data := contents{{[]byte("page")}}.encode(t)
	_, err := OpenBytes(data, []byte("b header"), nil)
	require.ErrorIs(t, err, ErrCorrupt)
	for size := range data {
		_, err := OpenBytes(data[:size], testHeader, nil)
		require.Error(t, err)
	}
}

func TestOnlyColdReadsCountAsDiskBytes(t *testing.T) {
	data := contents{{make([]byte, 800), make([]byte, 1600)}}.encode(t)
	r, err := openSource(bytes.NewReader(data), len(data), pagecache.New(1<<20).NewOwner())
	require.NoError(t, err)
	measureRead := func(access *pagecache.Access) int64 {
		_, err := r.FindSection(0).ReadPage(access, 1)
		require.NoError(t, err)
		return access.TakeDiskBytes()
	}
	require.EqualValues(t, 2*referenceBytes+1600, measureRead(pagecache.NewBypassAccess()))
	require.EqualValues(t, 1600, measureRead(pagecache.NewAccess()))
	require.Zero(t, measureRead(pagecache.NewAccess()))
}

func TestFinishReturnsTheFirstWriteError(t *testing.T) {
	disk := vfstest.NewMemory()
	disk.SetCapacity(100)
	file, err := disk.Create("file")
	require.NoError(t, err)
	w := NewWriter(file, testHeader)
	w.WriteSection(0, make([]byte, 200))
	require.ErrorIs(t, w.Finish(), syscall.ENOSPC)
}

func BenchmarkCachedPage(b *testing.B) {
	data := contents{{make([]byte, 16<<10), make([]byte, 16<<10)}}.encode(b)
	r, err := openSource(bytes.NewReader(data), len(data), pagecache.New(1<<20).NewOwner())
	require.NoError(b, err)
	section, access := r.FindSection(0), pagecache.NewAccess()
	for b.Loop() {
		_, _ = section.ReadPage(access, 1)
	}
}
