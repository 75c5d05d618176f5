package segment_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// openCachedTexts returns a column with texts, and with enough others to have a lookup cache.
func openCachedTexts(t *testing.T, cache *pagecache.Cache, texts ...string) *segment.Column {
	for index := range 5000 {
		texts = append(texts, fmt.Sprint("/other/", index))
	}
	source := &batch.Batch{RowCount: len(texts), Vectors: []batch.Vector{{Column: 1, Type: value.Text}}}
	for _, text := range texts {
		source.Vectors[0].AppendText([]byte(text))
	}
	file, err := pagefile.OpenBytes(segmenttest.Encode(t, func(output *pagefile.Writer) error {
		return segment.Build(t.Context(), output, []*batch.Batch{source}, segment.Options{Layout: schema.Layout{KeyColumn: 1}})
	}), nil, cache.NewOwner())
	require.NoError(t, err)
	opened, err := segment.Open(file, nil)
	require.NoError(t, err)
	return opened.GetColumn(1)
}

func newKeyLookup(column *segment.Column, hashes ...keyhash.Hash) *segment.KeyLookup {
	var ranges []keyhash.Range
	for _, hash := range slices.Sorted(slices.Values(hashes)) {
		ranges = append(ranges, keyhash.Range{Start: hash, End: hash + 1})
	}
	set := keyhash.NewRangeSet(ranges)
	return column.NewKeyLookup(ranges, &set)
}

// matchTexts returns the values of column that match in lookup, and the number of hashes that it had to search for.
func matchTexts(t *testing.T, lookup *segment.KeyLookup, column *segment.Column) (texts []string, searchCount int) {
	opened := lookup.OpenColumn(column)
	digests, unknown := opened.ListCachedDigests()
	digests = opened.AppendSearchedDigests(digests, unknown)
	slices.SortFunc(digests, func(a, b segment.Digest) int { return int(a.GetCode()) - int(b.GetCode()) })
	opened.MatchKeys(digests, func(position, hashIndex int) {
		require.EqualValues(t, column.GetKey(digests[position].GetCode()), lookup.GetText(hashIndex))
		texts = append(texts, lookup.GetText(hashIndex))
	})
	return texts, len(unknown)
}

// lookUpAbsentHashes adds count entries, each of which is used once.
func lookUpAbsentHashes(t *testing.T, column *segment.Column, firstHash keyhash.Hash, count int) {
	const chunkSize = 1 << 14
	for start := 0; start < count; start += chunkSize {
		hashes := make([]keyhash.Hash, min(chunkSize, count-start))
		for index := range hashes {
			hashes[index] = firstHash + keyhash.Hash(start+index)
		}
		texts, searchCount := matchTexts(t, newKeyLookup(column, hashes...), column)
		require.Empty(t, texts)
		require.Equal(t, len(hashes), searchCount)
	}
}

func TestReplacedEntryInheritsNoResult(t *testing.T) {
	const tableKeyCount = 1 << 16
	cache, hash := pagecache.New(1<<28), keyhash.Hasher{}.HashText([]byte(collidingTexts[0]))
	first, second := openCachedTexts(t, cache, collidingTexts[0]), openCachedTexts(t, cache, collidingTexts[1])
	earlier := newKeyLookup(first, hash)
	texts, _ := matchTexts(t, earlier, first)
	require.Equal(t, collidingTexts[:1], texts)

	// The next entry then has the same index and the same hash, but the other text.
	lookUpAbsentHashes(t, first, 1, tableKeyCount-1)
	lookUpAbsentHashes(t, first, tableKeyCount, tableKeyCount)
	later := newKeyLookup(second, hash)
	texts, _ = matchTexts(t, later, second)
	require.Equal(t, collidingTexts[1:], texts)
	texts, _ = matchTexts(t, later, first)
	require.Empty(t, texts)

	// A lookup that has outlived its entry keeps its own text, and its results do not reach the others.
	texts, _ = matchTexts(t, earlier, second)
	require.Empty(t, texts)
	texts, _ = matchTexts(t, earlier, first)
	require.Equal(t, collidingTexts[:1], texts)
	texts, _ = matchTexts(t, newKeyLookup(first, hash), first)
	require.Empty(t, texts)
}

func TestReusedEntrySurvivesManyOthers(t *testing.T) {
	column, hash := openCachedTexts(t, pagecache.New(1<<28)), keyhash.Hasher{}.HashText([]byte("/other/1"))
	for round := range 6 {
		texts, searchCount := matchTexts(t, newKeyLookup(column, hash), column)
		require.Equal(t, []string{"/other/1"}, texts)
		require.Equal(t, max(1-round, 0), searchCount)
		lookUpAbsentHashes(t, column, keyhash.Hash(round<<20), 30_000)
	}
}

func TestSharedHashIsAlwaysSearched(t *testing.T) {
	column := openCachedTexts(t, pagecache.New(1<<28), collidingTexts...)
	for range 3 {
		texts, searchCount := matchTexts(t, newKeyLookup(column, keyhash.Hasher{}.HashText([]byte(collidingTexts[0]))), column)
		require.Len(t, texts, 1)
		require.Equal(t, 1, searchCount)
	}
}

func TestKeyTableStaysWithinItsMemory(t *testing.T) {
	require.Nil(t, newKeyLookup(openCachedTexts(t, pagecache.New(64<<20)), 1))

	const textBytes = 4000
	var texts []string
	var hashes []keyhash.Hash
	for index := range 2000 {
		texts = append(texts, fmt.Sprintf("%04d%s", index, strings.Repeat("x", textBytes-4)))
		hashes = append(hashes, keyhash.Hasher{}.HashText([]byte(texts[index])))
	}
	cache := pagecache.New(1 << 28)
	column := openCachedTexts(t, cache, texts...)
	matches, _ := matchTexts(t, newKeyLookup(column, hashes...), column)
	require.Less(t, len(matches), len(texts))
	require.Less(t, int64(len(matches)*textBytes), cache.GetStats().UsedBytes)

	// Replaced entries return their room.
	lookUpAbsentHashes(t, column, 1, 1<<16)
	again, _ := matchTexts(t, newKeyLookup(column, hashes...), column)
	require.Len(t, again, len(matches))
}
