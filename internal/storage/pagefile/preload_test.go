package pagefile

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

func (c contents) preloadSections(r *Reader) (err error) {
	for tag := range c {
		if section := r.FindSection(Tag(tag)); section != nil {
			err = errors.Join(err, section.Preload(pagecache.NewAccess(), nil))
		}
	}
	return err
}

func TestPreloadedSectionsReturnTheWrittenPages(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected, cache := generateContents(random, 100<<10), pagecache.New(1<<(10+seed%16))
		data := expected.encode(t)
		r, err := openSource(bytes.NewReader(data), len(data), cache.NewOwner())
		require.NoError(t, err)
		preloadError := make(chan error)
		go func() { preloadError <- expected.preloadSections(r) }()
		require.NoError(t, errors.Join(expected.compareReads(t, random, r), <-preloadError, expected.compareReads(t, random, r)))
		require.LessOrEqual(t, cache.GetStats().UsedBytes, cache.GetStats().CapacityBytes)
	}
}

func TestPreloadCachesNoDamagedPage(t *testing.T) {
	expected := contents{{[]byte("first page"), nil, []byte("third page")}}
	data := expected.encode(t)
	data[bytes.Index(data, []byte("third"))] ^= 1
	r, err := openSource(bytes.NewReader(data), len(data), pagecache.New(1<<20).NewOwner())
	require.NoError(t, err)
	require.ErrorIs(t, expected.preloadSections(r), ErrCorrupt)
	require.Zero(t, r.FindSection(0).GetUsage())
	_, err = r.FindSection(0).ReadPage(nil, 2)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestUseOfOneDecodedPageKeepsThePreloadedSectionCached(t *testing.T) {
	const pageCount, pageBytes = 400, 1 << 10
	page := make([]byte, pageBytes)
	expected := contents{{page, page, page}, make([][]byte, pageCount)}
	for index := range pageCount {
		expected[1][index] = page
	}
	data := expected.encode(t)
	r, err := openSource(bytes.NewReader(data), len(data), pagecache.New(64<<10).NewOwner())
	require.NoError(t, err)
	preloaded, scanned := r.FindSection(0), r.FindSection(1)
	countDiskBytes := func(pageIndex int) int64 {
		access := pagecache.NewAccess()
		_, err := ReadDecoded(preloaded, access, pageIndex, func(data []byte) (int, int, error) { return len(data), 8, nil })
		require.NoError(t, err)
		return access.TakeDiskBytes()
	}
	require.Positive(t, countDiskBytes(0))
	_, err = preloaded.ReadPage(pagecache.NewBypassAccess(), 1)
	require.NoError(t, err)
	require.Equal(t, Usage{MissCount: 1}, preloaded.GetUsage())

	require.ErrorIs(t, preloaded.Preload(pagecache.NewAccess(), func(int) error { return io.ErrNoProgress }), io.ErrNoProgress)
	require.NoError(t, preloaded.Preload(pagecache.NewAccess(), nil))
	for pageIndex := range pageCount {
		_, err := scanned.ReadPage(pagecache.NewAccess(), pageIndex)
		require.NoError(t, err)
		require.Zero(t, countDiskBytes(0))
	}
	require.Zero(t, countDiskBytes(2))
	require.Equal(t, Usage{WasPreloaded: true}, preloaded.GetUsage())
}
