package segment_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// sizedKeys is a segment whose keys nearly determine their sizes, with the non-NULL sizes of each code.
type sizedKeys struct {
	histograms  segment.Histograms
	sizesByCode [][]uint64
	// allSizes is ascending and distinct.
	allSizes []uint64
}

func buildSizedKeys(t *testing.T, random *rand.Rand) sizedKeys {
	const rowCount = 30_000
	rows := &batch.Batch{RowCount: rowCount, Vectors: []batch.Vector{{Column: 1, Type: value.Text}, {Column: 2, Type: value.Bigint}}}
	for range rowCount {
		key := int64(math.Pow(30_000, random.Float64()))
		rows.Vectors[0].AppendText(fmt.Appendf(nil, "/files/%d", key))
		size := int64(math.Pow(1e9, math.Pow(float64(keyhash.Mix(key)%400)/400, 3)))
		switch random.IntN(100) {
		case 0:
			rows.Vectors[1].AppendNull()
		case 1, 2:
			rows.Vectors[1].AppendNumber(random.Int64N(size))
		default:
			rows.Vectors[1].AppendNumber(size)
		}
	}
	options := segment.Options{Layout: schema.Layout{Order: schema.KeyOrder, KeyColumn: 1}, MinRankedRows: 1}
	built := segmenttest.Build(t, []*batch.Batch{rows}, options)
	key := built.GetColumn(1)
	histograms, isStored := key.OpenHistograms(built.GetColumn(2))
	require.True(t, isStored)
	keys := sizedKeys{histograms: histograms, sizesByCode: make([][]uint64, key.DistinctCount)}
	for _, row := range segmenttest.ListRows([]*batch.Batch{rows}) {
		if code, _ := key.FindCode(row[0].Key); row[1].Valid {
			size := uint64(row[1].Key.Int())
			keys.sizesByCode[code], keys.allSizes = append(keys.sizesByCode[code], size), append(keys.allSizes, size)
		}
	}
	slices.Sort(keys.allSizes)
	keys.allSizes = slices.Compact(keys.allSizes)
	return keys
}

// checkDirectory requires that listed has exact weights in ascending order of code, and that its residual bounds all other keys.
func (k sizedKeys) checkDirectory(t *testing.T, query segment.MeasureQuery, listed segment.Directory) {
	next := 0
	for code, sizes := range k.sizesByCode {
		weight := uint64(0)
		for _, size := range sizes {
			switch {
			case size < query.MinNumber || size > query.MaxNumber:
			case query.IsSum:
				weight += size
			default:
				weight++
			}
		}
		if next < len(listed.Digests) && int(listed.Digests[next].GetCode()) == code {
			if listed.Sums[next] != weight {
				t.Fatalf("%+v: code %d has the weight %d, expected %d", query, code, listed.Sums[next], weight)
			}
			next++
		} else if weight > listed.Residual {
			t.Fatalf("%+v: unlisted code %d has the weight %d, above the residual %d", query, code, weight, listed.Residual)
		}
	}
	require.Len(t, listed.Digests, next)
}

// The bounds of the light keys start at sizes of the segment, so the minimums are at, just below and just above every size.
func TestHistogramsEqualNaiveWeights(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(5, 1))
	keys := buildSizedKeys(t, random)
	allCodes := make([]uint32, len(keys.sizesByCode))
	for code := range allCodes {
		allCodes[code] = uint32(code)
	}
	loweredCount := 0
	for _, size := range keys.allSizes {
		for minNumber := max(size, 1) - 1; minNumber <= size+1; minNumber++ {
			query := segment.MeasureQuery{MinNumber: minNumber, MaxNumber: math.MaxInt64}
			extended := keys.histograms.WithLightKeys().LookUpKeys(query, allCodes)
			keys.checkDirectory(t, query, extended)
			if extended.Residual < keys.histograms.LookUpKeys(query, nil).Residual {
				loweredCount++
			}
		}
		query := segment.MeasureQuery{MinNumber: size, MaxNumber: size + random.Uint64N(1<<random.IntN(32)), IsSum: random.IntN(2) == 0}
		for _, histograms := range []segment.Histograms{keys.histograms, keys.histograms.WithLightKeys()} {
			keys.checkDirectory(t, query, histograms.ListHeaviestKeys(query, 1<<random.IntN(12)))
		}
	}
	require.Greater(t, loweredCount, len(keys.allSizes)/2)
}
