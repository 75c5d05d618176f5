package segment_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

const hashedKeyID, hashedTimeID = 1, 2

// openHashedSegment returns a segment in key order with 60,000 keys, of which one in repeatedKeyDivisor has 8 or more rows.
// One row in 100 is late, and one in 1,000 has a NULL key.
func openHashedSegment(t *testing.T, cache *pagecache.Cache, repeatedKeyDivisor int) *segment.Segment {
	const keyCount = 60_000
	random := rand.New(rand.NewPCG(uint64(repeatedKeyDivisor), 3))
	rows := &batch.Batch{Vectors: []batch.Vector{{Column: hashedKeyID, Type: value.Text}, {Column: hashedTimeID, Type: value.Timestamp}}}
	for key := range keyCount {
		rowCount := 1 + key%2
		if key%repeatedKeyDivisor == 0 {
			rowCount = 8 + key%5
		}
		for range rowCount {
			rows.RowCount++
			if rows.RowCount%1000 == 0 {
				rows.Vectors[0].AppendNull()
			} else {
				rows.Vectors[0].AppendText(fmt.Appendf(nil, "/files/%d", key))
			}
			timestamp := 10*calendar.Hour + random.Int64N(calendar.Hour)
			if rows.RowCount%100 == 0 {
				timestamp -= 2*calendar.Hour + random.Int64N(calendar.Hour)
			}
			rows.Vectors[1].AppendNumber(timestamp)
		}
	}
	options := segment.Options{Layout: schema.Layout{Order: schema.KeyOrder, KeyColumn: hashedKeyID}}
	data := segmenttest.Encode(t, func(output *pagefile.Writer) error {
		return segment.Build(t.Context(), output, []*batch.Batch{rows}, options)
	})
	file, err := pagefile.Open(pagefile.Config{Source: bytes.NewReader(data), Size: int64(len(data)), Owner: cache.NewOwner()}, nil)
	require.NoError(t, err)
	opened, err := segment.Open(file, nil)
	require.NoError(t, err)
	require.True(t, opened.GetColumn(hashedKeyID).HasCheapHashes())
	return opened
}

// listTextHashes returns the hash of each code, and 0 for that of NULL.
func listTextHashes(key *segment.Column) (hashes []uint64) {
	for _, text := range key.ScanTexts(0, key.DistinctCount) {
		hashes = append(hashes, uint64(keyhash.Hasher{}.HashText(text)))
	}
	return append(hashes, 0)
}

// checkStoredHashes reads the hashes of codes as a new query, and returns the bytes that it has read from the file.
func checkStoredHashes(t *testing.T, source *segment.Segment, codes []uint32, expected []uint64) int64 {
	access, hashes := pagecache.NewAccess(), make([]uint64, len(codes))
	source.WithAccess(access).GetColumn(hashedKeyID).ReadStoredHashes(codes, hashes)
	for index, code := range codes {
		if hashes[index] != expected[code] {
			t.Fatalf("code %d has the hash %x, expected %x", code, hashes[index], expected[code])
		}
	}
	return access.TakeDiskBytes()
}

func TestStoredHashesAreEqualWithAndWithoutTheCopy(t *testing.T) {
	t.Parallel()
	// With the divisor 2, too many keys repeat for a copy.
	for _, repeatedKeyDivisor := range []int{2, 10} {
		cache, random := pagecache.New(1<<30), rand.New(rand.NewPCG(4, 1))
		source := openHashedSegment(t, cache, repeatedKeyDivisor)
		expected := listTextHashes(source.GetColumn(hashedKeyID))
		for trial := range 60 {
			codes := []uint32{0, uint32(len(expected) - 2), uint32(len(expected) - 1)}
			for range 1 << random.IntN(11) {
				codes = append(codes, random.Uint32N(uint32(len(expected))))
			}
			if trial%2 == 0 {
				slices.Sort(codes)
			}
			cache.SetCapacity([]int64{0, 100 << 10, 1 << 30}[trial/10%3])
			checkStoredHashes(t, source, codes, expected)
		}
	}
}

func TestLateAndRepeatedKeysNeedNoPageOfHashes(t *testing.T) {
	t.Parallel()
	cache := pagecache.New(1 << 30)
	source := openHashedSegment(t, cache, 10)
	key := source.GetColumn(hashedKeyID)
	expected, codes := listTextHashes(key), source.OpenLateRows().OpenCodes(key).AppendAll(nil)
	for code := range uint32(key.DistinctCount) {
		if key.CountRows(code) >= 3 {
			codes = append(codes, code)
		}
	}
	slices.Sort(codes)
	// The cache holds a third of the pages.
	pageBytes := int64(5 * key.DistinctCount)
	cache.SetCapacity(0)
	cache.SetCapacity(pageBytes / 3)
	for range 3 { // The third query builds the copy.
		require.Greater(t, checkStoredHashes(t, source, codes, expected), pageBytes/2)
	}
	require.Zero(t, checkStoredHashes(t, source, codes, expected))
}

// A ranking of a bigint column asks it for the stored hashes of no codes.
func TestColumnWithoutStoredHashesLeavesNoCopy(t *testing.T) {
	t.Parallel()
	source := openHashedSegment(t, pagecache.New(1<<30), 10)
	source.GetColumn(hashedTimeID).ReadStoredHashes(nil, nil)
	expected := listTextHashes(source.GetColumn(hashedKeyID))
	codes := make([]uint32, len(expected))
	for code := range codes {
		codes[code] = uint32(code)
	}
	checkStoredHashes(t, source, codes, expected)
}
