package topkscan

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// fullScratchStore accepts the first remainingBytes bytes of a file.
type fullScratchStore struct{ remainingBytes int }

func (s *fullScratchStore) Write(data []byte) (int, error) {
	if s.remainingBytes -= len(data); s.remainingBytes < 0 {
		return 0, errors.New("the disk is full")
	}
	return len(data), nil
}

func (s *fullScratchStore) WriteScratchFile(encode func(*pagefile.Writer) error) (*pagefile.Reader, func(), error) {
	return nil, nil, errors.Join(encode(pagefile.NewWriter(s, nil)), errors.New("the file is incomplete"))
}

// drawFlatKeys returns mostly distinct keys with NULL, negative and large weights. One weight in largeWeightPeriod exceeds a windowEntry.
func drawFlatKeys(t *testing.T, random *rand.Rand, key, weight plan.Column, largeWeightPeriod int) scantest.Case {
	c := scantest.Case{Random: random, Input: scan.Input{Parallelism: 1 + random.IntN(3)}}
	for _, rowCount := range []int{20_000, 9000, 300} {
		source := &batch.Batch{RowCount: rowCount, Vectors: []batch.Vector{{Column: key.ID, Type: key.Type}, {Column: weight.ID, Type: weight.Type}}}
		for range rowCount {
			switch number := int64(keyhash.Mix(random.Int64N(60_000))); {
			case random.IntN(500) == 0:
				source.Vectors[0].AppendNull()
			case key.Type == value.Text:
				source.Vectors[0].AppendText(fmt.Appendf(nil, "/objects/%d", number))
			default:
				source.Vectors[0].AppendNumber(number)
			}
			switch {
			case random.IntN(largeWeightPeriod) == 0:
				source.Vectors[1].AppendNumber(random.Int64() >> 2)
			case random.IntN(50) == 0:
				source.Vectors[1].AppendNull()
			default:
				source.Vectors[1].AppendNumber(random.Int64N(100) - 10)
			}
		}
		batches := []*batch.Batch{source}
		c.Input.Slices = append(c.Input.Slices, segmenttest.BuildSegment(t, random, batches).SliceAll())
		c.Rows = append(c.Rows, segmenttest.ListRows(batches)...)
	}
	return c
}

func TestSpilledWindowsEqualNaiveGrouping(t *testing.T) {
	size := plan.Column{ID: 2, Type: value.Bigint}
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			key, weight := plan.Column{ID: 1, Type: []value.Type{value.Bigint, value.Text}[seed%2]}, []plan.Column{{}, size}[seed/2%2]
			c, store := drawFlatKeys(t, rand.New(rand.NewPCG(seed, 5)), key, size, 1000), new(scantest.CountingScratchStore)
			if seed >= 4 {
				c.Input.Filter = new(scantest.NewRangePredicate(size, value.NewIntKey(int64(seed*5)), ""))
				matches := scantest.CompileReference(*c.Input.Filter)
				c.Rows = slices.DeleteFunc(c.Rows, func(row segmenttest.Row) bool { return !matches(row) })
			}
			c.Input.Spiller, c.Input.CacheMemory = scan.NewSpiller(store), memory.NewBudget(1<<30).NewReservation(memory.Query, "the test")
			reference := newReferenceTotals(c, key, weight)
			totals, err := newTotals(t.Context(), c.Input, key, weight, int64(len(c.Rows)>>(seed%3)))
			require.NoError(t, err)
			reference.checkBounds(t, totals, scantest.AllHashes, 0)
			require.NotNil(t, totals.spill)
			reference.checkKeys(t, totals, scantest.AllHashes)
			reference.checkBounds(t, totals, reference.drawRanges(c), 1)
			reference.checkKeys(t, totals, reference.drawRanges(c))
			totals.Close()
			require.Equal(t, [2]int32{1, 1}, [2]int32{store.WrittenCount.Load(), store.RemovedCount.Load()})
		})
	}
}

func TestFailedSpillFallsBackToOnePassPerWindow(t *testing.T) {
	key, weight := plan.Column{ID: 1, Type: value.Bigint}, plan.Column{ID: 2, Type: value.Bigint}
	for name, failure := range map[string]struct {
		store             scan.ScratchStore
		largeWeightPeriod int
	}{
		"full disk":  {&fullScratchStore{remainingBytes: 100_000}, 1000},
		"large sums": {new(scantest.CountingScratchStore), 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := drawFlatKeys(t, rand.New(rand.NewPCG(1, 6)), key, weight, failure.largeWeightPeriod)
			c.Input.Spiller = scan.NewSpiller(failure.store)
			totals, err := newTotals(t.Context(), c.Input, key, weight, int64(len(c.Rows)))
			require.NoError(t, err)
			defer totals.Close()
			newReferenceTotals(c, key, weight).checkKeys(t, totals, scantest.AllHashes)
			require.True(t, totals.prefersSpill())
			require.Nil(t, totals.spill)
		})
	}
}
