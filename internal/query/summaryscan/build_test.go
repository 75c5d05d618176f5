package summaryscan_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

// The builder decodes by page and computes by chunk, and the segments of the other tests have one of each.
func TestSummaryOfSegmentsWithSeveralPagesEqualsNaiveEvaluation(t *testing.T) {
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 3))
		h := &history{t: t, random: random, key: draw(random, urlColumn, objectColumn), isTidy: true}
		h.remainingReads.Store(-1)
		model := recordModel{random: random, day: firstDay, keyCount: 1e6, nullShare: 0.002, negativeShare: 0.01, strayShare: 0.01}
		options := summary.Options{
			MemoryBytes: 1 << 30, RecordsPerCluster: 1, RecordsPerCell: 1, RecordsPerKey: 1, ShortListKeys: 8, LongListKeys: 32, HistogramBytesPerRecord: 16,
		}
		h.extents = []*extent{h.newExtent(model, options, segment.PageValues+1)}
		for _, filter := range []*plan.Predicate{nil, new(newCustomerFilter(random.IntN(customerCount)))} {
			require.True(t, h.checkTopK(h.newTask(filter), h.key, plan.Column{}, 10))
			require.True(t, h.checkTopK(h.newTask(filter), h.key, sizeColumn, 10))
			require.True(t, h.checkPercentiles(h.newTask(filter), draw(random, sizeColumn, latencyColumn)))
			require.True(t, h.checkAggregate(h.newTask(filter), invoice))
		}
	}
}
