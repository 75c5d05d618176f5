package topkscan

import (
	"context"
	"math"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// computedSubset derives directories for the rows that satisfy one condition, without reading a row. Their Sums are exact weights.
type computedSubset interface {
	// listHeaviestKeys returns about limit keys or fewer.
	listHeaviestKeys(ctx context.Context, limit int) segment.Directory
	// lookUpKeys returns some of the ascending codes. The residual bounds only the others of those.
	lookUpKeys(codes []uint32) segment.Directory
}

// measuredSubset is the rows whose measure lies in a range.
type measuredSubset struct {
	histograms segment.Histograms
	query      segment.MeasureQuery
}

func (s *rowSubset) isMeasured() bool {
	_, isMeasured := s.computed.(*measuredSubset)
	return isMeasured
}

// maybeIncludeLightKeys extends the histograms of a measured subset if too few of the frequent keys are likely to have its rows.
func (p *totalsPart) maybeIncludeLightKeys(goal leaderGoal) {
	// Below this many keys per rank, the residual is not tolerable.
	const minKeysPerRank = 4
	if p.subset == nil {
		return
	}
	measured, isMeasured := p.subset.computed.(*measuredSubset)
	if isMeasured && minKeysPerRank*goal.rank*p.rows.segment.CountRows() > p.subset.rowCount*p.rows.segment.GetMaxFrequentKeys() {
		measured.histograms = measured.histograms.WithLightKeys()
	}
}

func (s *measuredSubset) listHeaviestKeys(_ context.Context, limit int) segment.Directory {
	return s.histograms.ListHeaviestKeys(s.query, limit)
}

func (s *measuredSubset) lookUpKeys(codes []uint32) segment.Directory {
	return s.histograms.LookUpKeys(s.query, codes)
}

// keyRangeSubset is the rows whose key lies in a range, such as those with a prefix. It has counts, which the dictionary stores.
type keyRangeSubset struct {
	part  *totalsPart
	codes bitpack.Range
}

// getKeyRange returns nil unless s, which may be nil, is a keyRangeSubset.
func (s *rowSubset) getKeyRange() *bitpack.Range {
	if s != nil {
		if keys, isKeyRange := s.computed.(*keyRangeSubset); isKeyRange {
			return &keys.codes
		}
	}
	return nil
}

// listHeaviestKeys leaves out the keys that fail a decided pattern, whatever their counts.
func (s *keyRangeSubset) listHeaviestKeys(ctx context.Context, limit int) (keys segment.Directory) {
	largest, minCount := cutoff.New(limit), uint64(1)
	s.part.scanStoredCounts(ctx, s.codes, nil, &minCount, func(totals []keyTotal) {
		for index := range totals {
			largest.AddWeight(totals[index].sum.Low)
			keys.Digests, keys.Sums = append(keys.Digests, totals[index].digest), append(keys.Sums, totals[index].sum.Low)
		}
		minCount = largest.GetResidual() + 1
	})
	keys.Residual = minCount - 1
	return keys
}

func (s *keyRangeSubset) lookUpKeys(codes []uint32) (keys segment.Directory) {
	s.part.key.PrefetchCounts(codes)
	for _, code := range codes {
		if s.codes.Min <= code && code <= s.codes.Max {
			keys.Digests, keys.Sums = append(keys.Digests, segment.Digest(code)), append(keys.Sums, uint64(s.part.key.CountRows(code)))
		}
	}
	return keys
}

// chooseDirectoryLimit returns the length of a computed directory. A search visits
// more keys than it keeps, as far as the other conditions reject their rows.
func (p *totalsPart) chooseDirectoryLimit(goal leaderGoal) int {
	const margin, maxPatternFactor = 1.25, 16
	limit := margin * float64(goal.limit) / p.subset.share
	if len(p.patterns) > 0 {
		limit *= maxPatternFactor
	}
	return int(min(limit, math.MaxInt32))
}
