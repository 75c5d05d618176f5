package segment_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// coldDictionary is a segment file with one bigint column, which is large enough to be compressed.
type coldDictionary struct {
	data []byte
	// distinct holds the numbers by code.
	distinct []int64
}

func newColdDictionary(t *testing.T, drawNumber func() int64) coldDictionary {
	const rowCount = 1 << 18
	vector, distinct := batch.Vector{Column: 1, Type: value.Bigint}, []int64(nil)
	for row := range rowCount {
		if row%1000 == 0 {
			vector.AppendNull()
			continue
		}
		distinct = append(distinct, drawNumber())
		vector.AppendNumber(distinct[len(distinct)-1])
	}
	slices.Sort(distinct)
	return coldDictionary{encodeSegment(t, []*batch.Batch{{RowCount: rowCount, Vectors: []batch.Vector{vector}}}, segment.Options{}), slices.Compact(distinct)}
}

// openColumn returns the column with no cached page, and the access that counts its reads.
func (d coldDictionary) openColumn(t *testing.T) (*segment.Column, *pagecache.Access) {
	file, err := pagefile.Open(pagefile.Config{Source: bytes.NewReader(d.data), Size: int64(len(d.data))}, nil)
	require.NoError(t, err)
	access := pagecache.NewAccess()
	opened, err := segment.Open(file, access)
	require.NoError(t, err)
	access.TakeDiskBytes()
	return opened.GetColumn(1), access
}

func TestColdDictionaryEqualsItsSortedNumbers(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	for _, drawNumber := range []func() int64{
		func() int64 { return 10*int64(math.Exp(10+2*random.NormFloat64())) - 50_000 },
		func() int64 { return int64(random.Uint64()) },
	} {
		dictionary := newColdDictionary(t, drawNumber)
		for _, codeCount := range []int{0, 1, 6, 40, 3000} {
			checkGatheredNumbers(t, random, dictionary, codeCount)
		}
		checkFences(t, random, dictionary)
	}
}

// checkGatheredNumbers reads three times, so that some pages are cached as bytes, some decoded and some not at all.
func checkGatheredNumbers(t *testing.T, random *rand.Rand, dictionary coldDictionary, codeCount int) {
	column, _ := dictionary.openColumn(t)
	byCode := append(slices.Clone(dictionary.distinct), 0)
	for range 3 {
		codes, expected, actual := make([]uint32, codeCount), make([]int64, codeCount), slices.Repeat([]int64{-1}, codeCount)
		for index := range codes {
			codes[index] = uint32(min(random.IntN(len(byCode)*11/10), len(byCode)-1-index%2))
			expected[index] = byCode[codes[index]]
		}
		column.GatherNumbers(codes, actual)
		require.Equal(t, expected, actual)
	}
}

func checkFences(t *testing.T, random *rand.Rand, dictionary coldDictionary) {
	const pageSize, maxSearchBytes = 4096, 40 << 10
	distinct := dictionary.distinct
	for range 200 {
		column, _ := dictionary.openColumn(t)
		code := min(random.IntN(len(distinct))/pageSize*pageSize+[]int{0, pageSize - 1, random.IntN(pageSize)}[random.IntN(3)], len(distinct)-1)
		estimatedCode, _ := slices.BinarySearch(distinct, column.EstimateNumber(uint32(code)))
		require.InDelta(t, code, estimatedCode, pageSize/4)

		column, access := dictionary.openColumn(t)
		number := distinct[code] + random.Int64N(3) - 1
		expectedCode, isExpected := slices.BinarySearch(distinct, number)
		actualCode, isFound := column.FindCode(value.NewIntKey(number))
		require.Equal(t, []any{expectedCode, isExpected}, []any{actualCode, isFound})
		require.Less(t, access.TakeDiskBytes(), int64(maxSearchBytes))
		require.Equal(t, distinct[code-code%pageSize], column.EstimateNumber(uint32(code-code%pageSize)))
	}
}
