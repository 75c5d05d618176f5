package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// compactionModel applies DefaultPolicy to sizes alone, at 16 bytes per row.
type compactionModel struct {
	t                       *testing.T
	parts                   []partSize
	mergedRows, writtenRows int
}

func (m *compactionModel) runMerges(ratio mergeRatio) {
	for {
		plan := DefaultPolicy.planMerge(m.parts, ratio)
		if plan == (mergePlan{}) {
			return
		}
		merged := sumSizes(m.parts[plan.start:plan.end])
		require.LessOrEqual(m.t, merged.rowCount, DefaultPolicy.MergeRows)
		if plan.end-plan.start > 1 {
			m.mergedRows += merged.rowCount
		}
		if merged.durable = plan.persist; merged.durable {
			m.writtenRows += merged.rowCount
			require.True(m.t, plan.start == 0 || m.parts[plan.start-1].durable, "durable parts form a prefix")
		}
		m.parts = slices.Replace(m.parts, plan.start, plan.end, merged)
	}
}

func TestPolicyBoundsSegmentCountAndAmplification(t *testing.T) {
	for _, test := range []struct {
		name                                string
		buildRows, totalRows                int
		ratio                               mergeRatio
		maxParts, maxMerges, maxWrites, end int
	}{
		{"bulk load", 1 << 20, 1e8, unreadRatio, 24, 2, 3, 8},
		{"no queries", 6000, 1e8, unreadRatio, 48, 5, 3, 8},
		{"a batch per query", 1200, 1e8, readRatio, 28, 8, 6, 8},
		{"idle after every batch", 12_000, 1e8, idleRatio, 13, 16, 16, 8},
	} {
		random, model, maxParts := rand.New(rand.NewPCG(1, 1)), &compactionModel{t: t}, 0
		for rowCount := 0; rowCount < test.totalRows; {
			buildRows := test.buildRows/2 + random.IntN(test.buildRows)
			rowCount += buildRows
			model.parts = append(model.parts, partSize{rowCount: buildRows, byteCount: 16 * buildRows})
			model.runMerges(test.ratio)
			maxParts = max(maxParts, len(model.parts))
		}
		model.runMerges(sealedRatio)
		merges, writes := float64(model.mergedRows)/float64(test.totalRows), float64(model.writtenRows)/float64(test.totalRows)
		t.Logf("%s: at most %d segments, %d once sealed; each row merged %.1f times, written %.1f times",
			test.name, maxParts, len(model.parts), merges, writes)
		require.LessOrEqual(t, maxParts, test.maxParts)
		require.LessOrEqual(t, len(model.parts), test.end)
		require.LessOrEqual(t, merges, float64(test.maxMerges))
		require.LessOrEqual(t, writes, float64(test.maxWrites))
	}
}
