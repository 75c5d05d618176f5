package topkscan

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

const keyCacheTestBytes = 1 << 28

var (
	// collidingURLs have the same hash, and so have collidingObjects.
	collidingURLs    = [2]string{"553382", "1387416"}
	collidingObjects = [2]int64{keyhash.Unmix(1 << 60), keyhash.Unmix(1<<60 + 1)}
	// longURL is too long for the key cache.
	longURL      = strings.Repeat("/long", 1000)
	objectColumn = plan.Column{ID: 2, Type: value.Bigint}
)

// generateCachedKeyLog returns a row a second from startRow on. Bit i of collisions adds the i-th of the colliding keys.
func generateCachedKeyLog(random *rand.Rand, startRow, rowCount, collisions int) *batch.Batch {
	source := batch.New(&schema.Table{Columns: segmenttest.Columns[:5]})
	source.RowCount = rowCount
	for row := range rowCount {
		object := int64(math.Pow(1e7, random.Float64()))
		url := fmt.Sprintf("/c%d/%s/%x", object%7, []string{"img", "js"}[object/7%2], object)
		switch special := random.IntN(rowCount / 4); {
		case special < 2 && collisions>>special&1 != 0:
			object, url = collidingObjects[special], collidingURLs[special]
		case special == 2:
			url = longURL
		case special == 3:
			url = ""
		}
		time := int64(startRow + row)
		if random.IntN(100) == 0 {
			time = random.Int64N(time + 1)
		}
		source.Vectors[0].AppendNumber(time)
		source.Vectors[1].AppendNumber(object)
		source.Vectors[2].AppendText([]byte(url))
		if random.IntN(8) == 0 {
			source.Vectors[3].AppendNull()
		} else {
			source.Vectors[3].AppendNumber(random.Int64N(1000) - 10)
		}
		source.Vectors[4].AppendText(fmt.Appendf(nil, "c%d", object%7))
	}
	return source
}

func openCachedSegment(t *testing.T, cache *pagecache.Cache, source *batch.Batch, options segment.Options) *segment.Segment {
	data := segmenttest.Encode(t, func(output *pagefile.Writer) error {
		return segment.Build(t.Context(), output, []*batch.Batch{source}, options)
	})
	file, err := pagefile.Open(pagefile.Config{Source: bytes.NewReader(data), Size: int64(len(data)), Owner: cache.NewOwner()}, nil)
	require.NoError(t, err)
	opened, err := segment.Open(file, nil)
	require.NoError(t, err)
	return opened
}

// drawCandidates returns the hashes of the special keys, of some other keys of rows, and of some absent keys.
func drawCandidates(random *rand.Rand, rows []segmenttest.Row, key plan.Column, count int) (ranges []keyhash.Range) {
	var hasher keyhash.Hasher
	hashes := []keyhash.Hash{
		hasher.HashText([]byte(collidingURLs[0])), hasher.HashText([]byte(longURL)), hasher.HashText(nil), hasher.HashInt(collidingObjects[0]),
	}
	for range count {
		if cell := rows[random.IntN(len(rows))][key.ID-1].Key; key.Type == value.Text {
			hashes = append(hashes, hasher.HashText([]byte(cell)))
		} else {
			hashes = append(hashes, hasher.HashInt(cell.Int()))
		}
		hashes = append(hashes, hasher.HashInt(-random.Int64N(int64(4*count))))
	}
	slices.Sort(hashes)
	for _, hash := range slices.Compact(hashes) {
		ranges = append(ranges, keyhash.Range{Start: hash, End: hash + 1})
	}
	return ranges
}

func drawCachedKeyFilter(random *rand.Rand, rowCount int64) []plan.Predicate {
	start := random.Int64N(rowCount)
	return append([][]plan.Predicate{
		nil, nil,
		{scantest.NewRangePredicate(scantest.CustomerColumn, "c1", "c2")},
		{scantest.NewRangePredicate(scantest.URLColumn, "/c3/", "/c30")},
		{{Operator: plan.Like, Column: scantest.URLColumn, Pattern: "%3%"}},
		{newIntInterval(scantest.SizeColumn, 500, math.MaxInt64)},
	}[random.IntN(6)], newIntInterval(scantest.TimeColumn, start*random.Int64N(2), start+random.Int64N(rowCount)))
}

// Each query finds the results that others have left under other filters, on other segments and on another key column.
func TestCachedLookupsEqualNaiveGrouping(t *testing.T) {
	require.Equal(t, keyhash.Hasher{}.HashInt(collidingObjects[0]), keyhash.Hasher{}.HashInt(collidingObjects[1]))
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, cache := rand.New(rand.NewPCG(seed, 9)), pagecache.New(keyCacheTestBytes)
			var segments []*segment.Segment
			var segmentRows [][]segmenttest.Row
			totalRowCount := 0
			for index, rowCount := range []int{12_000, []int{12_000, 66_000}[seed/2], 300, 12_000} {
				source := generateCachedKeyLog(random, totalRowCount, rowCount, (index+int(seed))%4)
				options := scantest.GetAccessLogOptions(schema.RowOrder(random.IntN(4)))
				if rowCount > 1<<16 { // It then has stored hashes.
					options.Layout.Order = schema.KeyOrder
				}
				segments = append(segments, openCachedSegment(t, cache, source, options))
				segmentRows, totalRowCount = append(segmentRows, segmenttest.ListRows([]*batch.Batch{source})), totalRowCount+rowCount
			}
			require.True(t, segments[0].GetColumn(scantest.URLColumn.ID).HasLookupCache())
			var group sync.WaitGroup
			for client := range uint64(2) {
				group.Go(func() {
					random := rand.New(rand.NewPCG(seed, client))
					for range 12 {
						c := scantest.Case{Random: random}
						c.Input.Parallelism = random.IntN(4)
						c.Input.PrefetchKeys = func(request segment.KeyPrefetch) {
							assert.NoError(t, segments[random.IntN(len(segments))].PrefetchKeys(t.Context(), request.Hashes))
						}
						for _, index := range random.Perm(len(segments))[:1+random.IntN(len(segments))] {
							c.Input.Slices = append(c.Input.Slices, segments[index].WithAccess(pagecache.NewAccess()).SliceAll())
							c.Rows = append(c.Rows, segmentRows[index]...)
						}
						checkCachedLookups(t, c.WithFilter(drawCachedKeyFilter(random, int64(totalRowCount))...), segmentRows[0])
						if random.IntN(8) == 0 {
							cache.SetCapacity(random.Int64N(20 << 20))
							cache.SetCapacity(keyCacheTestBytes)
						}
					}
				})
			}
			group.Wait()
		})
	}
}

func checkCachedLookups(t *testing.T, c scantest.Case, candidateRows []segmenttest.Row) {
	key := []plan.Column{scantest.URLColumn, scantest.URLColumn, objectColumn}[c.Random.IntN(3)]
	weight := []plan.Column{{}, scantest.SizeColumn}[c.Random.IntN(2)]
	totals, err := NewTotals(t.Context(), c.Input, key, weight)
	if err != nil {
		t.Error(err)
		return
	}
	defer totals.Close()
	reference := newReferenceTotals(c, key, weight)
	if c.Random.IntN(2) == 0 {
		totals.FindResidual(100, 10)
	}
	for range 3 {
		ranges := drawCandidates(c.Random, candidateRows, key, []int{1, 20, 100, 2500}[c.Random.IntN(4)])
		if c.Random.IntN(3) == 0 {
			reference.checkBounds(t, totals, ranges, 0)
		}
		reference.checkKeys(t, totals, ranges)
	}
}

// evictUnusedEntries fills the cache with entries that are used once, which displace all others that were.
func evictUnusedEntries(cache *pagecache.Cache) {
	owner, slots := cache.NewOwner(), make([]pagecache.Slot[int], 2*keyCacheTestBytes>>20)
	defer owner.Close()
	for index := range slots {
		slots[index].Put(owner, nil, 0, 1<<20)
	}
}

func TestRepeatedVerificationReadsNoDictionary(t *testing.T) {
	t.Parallel()
	random, cache := rand.New(rand.NewPCG(1, 9)), pagecache.New(keyCacheTestBytes)
	source := generateCachedKeyLog(random, 0, 70_000, 0)
	opened := openCachedSegment(t, cache, source, scantest.GetAccessLogOptions(schema.KeyOrder))
	c := scantest.Case{Rows: segmenttest.ListRows([]*batch.Batch{source})}
	longHash := keyhash.Hasher{}.HashText([]byte(longURL))
	ranges := slices.DeleteFunc(drawCandidates(random, c.Rows, scantest.URLColumn, 100), func(hashes keyhash.Range) bool { return hashes.Start == longHash })
	reference := newReferenceTotals(c, scantest.URLColumn, plan.Column{})
	var readBytes []int64
	for range 3 {
		access := pagecache.NewAccess()
		c.Input.Slices = []segment.Slice{opened.WithAccess(access).SliceAll()}
		totals, err := NewTotals(t.Context(), c.Input, scantest.URLColumn, plan.Column{})
		require.NoError(t, err)
		reference.checkKeys(t, totals, ranges)
		totals.Close()
		if readBytes = append(readBytes, access.TakeDiskBytes()); len(readBytes) == 2 {
			evictUnusedEntries(cache)
		}
	}
	require.Greater(t, readBytes[0], int64(200_000))
	require.Zero(t, cmp.Or(readBytes[1:]...))
	// The pages themselves are gone.
	access := pagecache.NewAccess()
	opened.WithAccess(access).GetColumn(scantest.URLColumn.ID).AppendDigestsInRanges(nil, ranges)
	require.Greater(t, access.TakeDiskBytes(), int64(100_000))
}

func TestOnlyNewKeysOfALongWindowArePrefetched(t *testing.T) {
	t.Parallel()
	const segmentCount, rowCount = 16, 10_000
	random, cache := rand.New(rand.NewPCG(2, 9)), pagecache.New(keyCacheTestBytes)
	var input scan.Input
	var rows []segmenttest.Row
	for index := range segmentCount {
		source := generateCachedKeyLog(random, index*rowCount, rowCount, 0)
		input.Slices = append(input.Slices, openCachedSegment(t, cache, source, scantest.GetAccessLogOptions(schema.KeyOrder)).SliceAll())
		rows = segmenttest.ListRows([]*batch.Batch{source})
	}
	var requests []segment.KeyPrefetch
	input.PrefetchKeys = func(request segment.KeyPrefetch) { requests = append(requests, request) }
	verifyKeys := func(ranges []keyhash.Range, windowRowCount int64) {
		window := newIntInterval(scantest.TimeColumn, segmentCount*rowCount-windowRowCount, math.MaxInt64)
		input.Filter = &window
		totals, err := NewTotals(t.Context(), input, scantest.URLColumn, plan.Column{})
		require.NoError(t, err)
		defer totals.Close()
		require.NotEmpty(t, scantest.ListKeys(totals, ranges))
	}
	ranges := drawCandidates(random, rows, scantest.URLColumn, 20)
	verifyKeys(ranges, rowCount/2)
	require.Empty(t, requests)

	// Most of these are in one segment or in none.
	verifyKeys(drawCandidates(random, slices.DeleteFunc(slices.Clone(rows), func(row segmenttest.Row) bool {
		return row[objectColumn.ID-1].Key.Int() < 1e6
	}), scantest.URLColumn, 200), 4*rowCount)
	require.Empty(t, requests)

	verifyKeys(ranges, 8*rowCount)
	require.Len(t, requests, 1)
	require.Equal(t, ranges, requests[0].Hashes)
	require.InDelta(t, rowCount, requests[0].MinTime, 10)
	require.InDelta(t, segmentCount*rowCount, requests[0].MaxTime, 10)

	for _, slice := range input.Slices {
		require.NoError(t, slice.Segment.PrefetchKeys(t.Context(), ranges))
	}
	verifyKeys(ranges, segmentCount*rowCount)
	require.Len(t, requests, 1)
}

func TestVerificationWithoutAFirstRoundReadsOneCustomersRows(t *testing.T) {
	t.Parallel()
	log := buildRankedLog(t, rand.New(rand.NewPCG(2, 5)))
	for column, isFromRows := range map[plan.Column]bool{logCustomer: true, logStatus: false} {
		c := log.WithFilter(newIntInterval(column, 3, 4))
		totals, err := NewTotals(t.Context(), c.Input, logURL, plan.Column{})
		require.NoError(t, err)
		require.Equal(t, isFromRows, totals.parts[0].areRowsCheapToList())
		newReferenceTotals(c, logURL, plan.Column{}).checkKeys(t, totals, drawCandidates(c.Random, c.Rows, logURL, 300))
		totals.Close()
	}
}
