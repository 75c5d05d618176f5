package rowfilter

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// maxPrefetchedIntervals limits the searches that PrefetchTextBounds repeats.
const maxPrefetchedIntervals = 4

// PrefetchTextBounds loads the pages on which Compile will find the texts of predicate, which may be nil, in all slices together.
func PrefetchTextBounds(all []segment.Slice, predicate *plan.Predicate) (err error) {
	defer segment.RecoverReadError(&err)
	if predicate == nil || len(all) < 2 {
		return nil
	}
	conjuncts := predicate.Children
	if predicate.Operator != plan.And {
		conjuncts = []plan.Predicate{*predicate}
	}
	var batch segment.PageBatch
	for _, conjunct := range conjuncts {
		if conjunct.Operator != plan.InIntervals || len(conjunct.Intervals) > maxPrefetchedIntervals {
			continue
		}
		for _, slice := range all {
			source := slice.Segment
			if conjunct.Column.ID == source.GetKeyColumn() && conjunct.Column.Type == value.Text && !isOutsideWindow(source, conjuncts) {
				addSearches(&batch, source.GetColumn(conjunct.Column.ID), conjunct.Intervals)
			}
		}
	}
	batch.Read()
	return nil
}

func addSearches(batch *segment.PageBatch, column *segment.Column, intervals []plan.Interval) {
	for _, interval := range intervals {
		for _, bound := range []value.Key{interval.Start, interval.End} {
			if bound != "" {
				batch.AddSearch(column, string(bound))
			}
		}
	}
}

// isOutsideWindow reports whether one of conjuncts excludes all times of source.
func isOutsideWindow(source *segment.Segment, conjuncts []plan.Predicate) bool {
	return slices.ContainsFunc(conjuncts, func(conjunct plan.Predicate) bool {
		if conjunct.Column.ID != source.GetTimeColumn() {
			return false
		}
		codes, others := SplitInterval(&conjunct, source.GetColumn(conjunct.Column.ID))
		return others == nil && codes.Start >= codes.End
	})
}
