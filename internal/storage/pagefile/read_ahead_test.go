package pagefile

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/storage/pagecache"
)

func TestOnlyAScanOfOneQueryReadsAhead(t *testing.T) {
	pages := generatePages(rand.New(rand.NewPCG(1, 9)), 300, 2<<10)
	data := contents{pages}.encode(t)
	for name, test := range map[string]struct {
		stride           int
		hasAccessPerPage bool
		expectedReads    int
	}{"scan": {1, false, 9}, "lookups": {2, false, 151}, "separate queries": {1, true, 301}} {
		var calls []string
		r, err := openSource(recordingSource{bytes.NewReader(data), &calls}, len(data), pagecache.New(1<<20).NewOwner())
		require.NoError(t, err)
		calls = nil
		for pageIndex, access := 0, pagecache.NewAccess(); pageIndex < len(pages); pageIndex += test.stride {
			page, err := r.FindSection(0).ReadPage(access, pageIndex)
			require.NoError(t, err)
			if require.True(t, bytes.Equal(pages[pageIndex], page)); test.hasAccessPerPage {
				access = pagecache.NewAccess()
			}
		}
		require.Len(t, calls, test.expectedReads, name)
	}
}

func TestReadAheadOfADamagedPageFailsOnlyItsOwnRead(t *testing.T) {
	const damagedPage = 20
	pages := generatePages(rand.New(rand.NewPCG(1, 9)), 40, 2<<10)
	data, access := contents{pages}.encode(t), pagecache.NewAccess()
	data[bytes.Index(data, pages[damagedPage])]++
	r, err := openSource(bytes.NewReader(data), len(data), pagecache.New(1<<20).NewOwner())
	require.NoError(t, err)
	for pageIndex, expected := range pages {
		page, err := r.FindSection(0).ReadPage(access, pageIndex)
		require.Equal(t, pageIndex == damagedPage, err != nil, "page %d", pageIndex)
		require.True(t, err != nil || bytes.Equal(expected, page))
	}
}
