package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// modelRowBytes is the size of a row in a segment of a wide table.
const modelRowBytes = 50

// compactionModel applies DefaultPolicy to sizes alone.
type compactionModel struct {
	t                       *testing.T
	parts                   []partSize
	mergedRows, writtenRows int
}

func (m *compactionModel) runMerges(ratio mergeRatio) {
	policy := DefaultPolicy.applyBudget(Resources{CoreCount: 1})
	for {
		plan := policy.planMerge(m.parts, mergeGoal{ratio: ratio})
		if plan == (mergePlan{}) {
			return
		}
		merged := sumSizes(m.parts[plan.start:plan.end])
		require.LessOrEqual(m.t, merged.rowCount, policy.MergeRows)
		require.True(m.t, plan.persist || !merged.isDurable, "a durable batch stays durable")
		if plan.end-plan.start > 1 {
			m.mergedRows += merged.rowCount
		}
		if merged.isDurable, merged.isOnHeap = plan.persist, !plan.persist; merged.isDurable {
			m.writtenRows += merged.rowCount
		}
		m.parts = slices.Replace(m.parts, plan.start, plan.end, merged)
	}
}

func TestPolicyBoundsSegmentCountAndAmplification(t *testing.T) {
	const totalRows, maxSealedParts = 1e8, 36
	for _, test := range []struct {
		name                 string
		buildRows            int
		ratio                mergeRatio
		maxParts             int
		maxMerges, maxWrites float64
	}{
		{"bulk load", 100_000, bulkRatio, 80, 1.1, 1.1},
		{"bulk load with queries", 15_000, unreadRatio, 64, 2.5, 1.5},
		{"no queries", 6000, unreadRatio, 64, 3.5, 2},
		{"a batch per query", 1200, readRatio, 48, 7, 2.5},
		{"idle after every batch", 12_000, idleRatio, 36, 12, 12},
	} {
		random, model, maxParts := rand.New(rand.NewPCG(1, 1)), &compactionModel{t: t}, 0
		for rowCount := 0; rowCount < totalRows; {
			buildRows := test.buildRows/2 + random.IntN(test.buildRows)
			rowCount += buildRows
			model.parts = append(model.parts, partSize{rowCount: buildRows, batchCount: 1, isOnHeap: true, byteCount: modelRowBytes * int64(buildRows)})
			model.runMerges(test.ratio)
			maxParts = max(maxParts, len(model.parts))
		}
		model.runMerges(sealedRatio)
		merges, writes := float64(model.mergedRows)/totalRows, float64(model.writtenRows)/totalRows
		t.Logf("%s: at most %d segments, %d once sealed; each row merged %.1f times, written %.1f times",
			test.name, maxParts, len(model.parts), merges, writes)
		assert.LessOrEqual(t, maxParts, test.maxParts)
		assert.LessOrEqual(t, len(model.parts), maxSealedParts)
		assert.LessOrEqual(t, merges, test.maxMerges)
		assert.LessOrEqual(t, writes, test.maxWrites)
	}
}

func TestSubtractSpanMatchesASetOfSequences(t *testing.T) {
	const sequenceCount = 40
	for seed := range uint64(200) {
		random, spans, isRemoved := rand.New(rand.NewPCG(seed, 0)), []snapshot.Span{{End: sequenceCount}}, [sequenceCount]bool{}
		for range 8 {
			start := random.IntN(sequenceCount)
			end := min(sequenceCount, start+random.IntN(8))
			spans = subtractSpan(spans, snapshot.Span{Start: snapshot.Sequence(start), End: snapshot.Sequence(end)})
			copy(isRemoved[start:end], slices.Repeat([]bool{true}, end-start))
		}
		for sequence := range snapshot.Sequence(sequenceCount) {
			isKept := slices.ContainsFunc(spans, func(span snapshot.Span) bool { return span.Start <= sequence && sequence < span.End })
			require.NotEqual(t, isRemoved[sequence], isKept, "seed %d, sequence %d", seed, sequence)
		}
	}
}
