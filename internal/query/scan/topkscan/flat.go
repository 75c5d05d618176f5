package topkscan

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/query/topk"
)

var _ topk.FlatSource = (*Totals)(nil)

// SetTaskRowCount states that t belongs to a task of rowCount records, such as one with day files. It precedes all other calls.
func (t *Totals) SetTaskRowCount(rowCount int) { t.taskRowCount = rowCount }

// IsSelectionFlat implements topk.FlatSource.
func (t *Totals) IsSelectionFlat() bool {
	t.lock()
	defer t.unlock()
	_, isFlat := t.sampleFlatSelection()
	if isFlat {
		t.adoptSamples()
	}
	return isFlat
}

// maybeSkipLeaders lists no key of a flat selection, unless that is very small.
// The next round will ask for all of them, and a search for leaders would only read their texts twice.
func (t *Totals) maybeSkipLeaders() bool {
	const minMatchCount = 1 << 13
	if matchCount, isFlat := t.sampleFlatSelection(); !isFlat || matchCount < minMatchCount {
		return false
	}
	t.adoptSamples()
	t.leaders = &boundList{}
	for _, part := range t.parts {
		t.leaders.residual += part.boundCounts()
	}
	return true
}

// sampleFlatSelection reports whether a sample shows that the patterns select a small share of a large task's keys, none of which is frequent.
func (t *Totals) sampleFlatSelection() (matchCount int, isFlat bool) {
	rowCount := t.countSegmentRows()
	if len(t.parts) == 0 || max(rowCount, t.taskRowCount) < t.minLargeRowCount || len(t.parts[0].patterns) == 0 || t.parts[0].weight != nil {
		return 0, false
	}
	if slices.ContainsFunc(t.parts, func(part *totalsPart) bool { return part.sample == nil }) {
		largest := slices.MaxFunc(t.parts, func(a, b *totalsPart) int { return cmp.Compare(a.rows.maxCount, b.rows.maxCount) })
		// A sample reads pages of texts at random, which a few hot keys usually show to be needless.
		if largest.hasFrequentMatch(t.ctx) {
			return 0, false
		}
		t.maybeListMatches()
		t.forEachPart(func(index int) { t.parts[index].sampleMatches(t.ctx) })
	}
	const minMatchLimit, maxMatchShare, maxRepeatedShare = 1 << 17, 64, 16
	repeatedCount := 0
	for _, part := range t.parts {
		matchCount, repeatedCount = matchCount+part.sample.rowCount, repeatedCount+part.sample.repeatedRowCount
	}
	return matchCount, matchCount <= max(minMatchLimit, rowCount/maxMatchShare) && repeatedCount <= matchCount/maxRepeatedShare
}

// adoptSamples replaces the estimates of the parts, all of which have a sample.
func (t *Totals) adoptSamples() {
	for _, part := range t.parts {
		part.estimateRows(part.sample.rowCount)
	}
}

// hasFrequentMatch reports whether one of the part's most frequent keys matches the patterns.
func (p *totalsPart) hasFrequentMatch(ctx context.Context) bool {
	const keyCount = 256
	keys, _ := p.openWholeDirectory()
	tester := p.newKeyTester(ctx)
	return len(tester.keepMatches(keys.listKeys(max(keys.findResidual(keyCount), maxFlatCount), math.MaxUint64))) > 0
}
