package pagefile

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

var batchReads = map[string]func(*Batch, *pagecache.Access) error{"cached": (*Batch).Read, "uncached": (*Batch).ReadUncached}

// recordingSource logs its calls.
type recordingSource struct {
	*bytes.Reader
	calls *[]string
}

func (s recordingSource) ReadAt(buffer []byte, offset int64) (int, error) {
	*s.calls = append(*s.calls, "read")
	return s.Reader.ReadAt(buffer, offset)
}

func (s recordingSource) Prefetch(_, _ int64) { *s.calls = append(*s.calls, "prefetch") }

func TestBatchReturnsThePagesOfSeveralFilesInAnyOrder(t *testing.T) {
	var batch Batch
	for seed := range uint64(40) {
		random, cache := rand.New(rand.NewPCG(seed, 2)), pagecache.New(1<<(10+seed%16))
		var sections []*Section
		var sectionPages contents
		for range 3 {
			written := generateContents(random, 300<<10)
			data := written.encode(t)
			r, err := openSource(bytes.NewReader(data), len(data), cache.NewOwner())
			require.NoError(t, err)
			for tag, pages := range written {
				sections, sectionPages = append(sections, r.FindSection(Tag(tag))), append(sectionPages, pages)
			}
		}
		var expected [][]byte
		for range 4 {
			for range 50 {
				if index := random.IntN(len(sections)); len(sectionPages[index]) > 0 {
					pageIndex := random.IntN(len(sectionPages[index]))
					require.Equal(t, len(expected), batch.Add(sections[index], pageIndex))
					expected = append(expected, sectionPages[index][pageIndex])
				}
			}
			require.NoError(t, batchReads[[]string{"cached", "uncached"}[random.IntN(2)]](&batch, pagecache.NewAccess()))
		}
		for index, page := range expected {
			require.True(t, bytes.Equal(page, batch.GetPage(index)), "seed %d, page %d", seed, index)
		}
		batch.Reset()
	}
}

func TestBatchCoalescesNeighborsAndSubmitsAllReadsBeforeItWaits(t *testing.T) {
	for name, read := range batchReads {
		var batch Batch
		var calls []string
		cache := pagecache.New(1 << 20)
		for range 3 {
			data := contents{{make([]byte, 100), make([]byte, 100), make([]byte, 100)}}.encode(t)
			r, err := openSource(recordingSource{bytes.NewReader(data), &calls}, len(data), cache.NewOwner())
			require.NoError(t, err)
			for _, pageIndex := range []int{2, 0, 2} {
				batch.Add(r.FindSection(0), pageIndex)
			}
		}
		calls = nil
		require.NoError(t, read(&batch, nil))
		pageIndexCalls, pageCalls := []string{"prefetch", "prefetch", "prefetch", "read", "read", "read"}, []string{"prefetch", "prefetch", "read", "read", "read"}
		require.Equal(t, append(pageIndexCalls, pageCalls...), calls, name)
		require.Equal(t, map[string]int64{"cached": 9, "uncached": 3}[name], cache.GetStats().EntryCount)
	}
}

func TestBatchVerifiesEveryPage(t *testing.T) {
	for name, read := range batchReads {
		data := contents{{[]byte("first page"), []byte("second page")}}.encode(t)
		data[bytes.Index(data, []byte("second"))]++
		r, err := openSource(bytes.NewReader(data), len(data), nil)
		require.NoError(t, err)
		var batch Batch
		batch.Add(r.FindSection(0), 0)
		require.NoError(t, read(&batch, nil), name)
		batch.Add(r.FindSection(0), 1)
		require.ErrorIs(t, read(&batch, nil), ErrCorrupt, name)
	}
}

// BenchmarkColdBatch reads 16 KiB pages that neither the cache nor the operating system has.
func BenchmarkColdBatch(b *testing.B) {
	const pageCount, pageBytes, batchPageCount = 16 << 10, 16 << 10, 256
	buffers := NewDirectBuffers(8 << 20)
	pages, name := make([][]byte, pageCount), filepath.Join(b.TempDir(), "file")
	for index := range pages {
		pages[index] = bytes.Repeat([]byte{byte(index)}, pageBytes)
	}
	require.NoError(b, vfs.WriteFile(vfs.OS, name, contents{pages}.encode(b)))
	file, err := vfs.OS.Open(name)
	require.NoError(b, err)
	defer file.Close()
	for mode, read := range batchReads {
		for variant := range 4 {
			stride, directBuffers := 1+variant%2*7, []*DirectBuffers{nil, buffers}[variant/2]
			b.Run(fmt.Sprintf("%s/stride=%d/direct=%t", mode, stride, directBuffers != nil), func(b *testing.B) {
				b.SetBytes(int64(pageCount / stride * pageBytes))
				var batch Batch
				for b.Loop() {
					b.StopTimer()
					file.DropCache()
					b.StartTimer()
					r, err := openSource(file, int(file.GetSize()), pagecache.New(64<<20).NewOwner())
					require.NoError(b, err)
					r.config.DirectBuffers = directBuffers
					for pageIndex := 0; pageIndex < pageCount; pageIndex += stride {
						if batch.Add(r.FindSection(0), pageIndex) == batchPageCount-1 {
							require.NoError(b, read(&batch, nil))
							batch.Reset()
						}
					}
				}
			})
		}
	}
}
