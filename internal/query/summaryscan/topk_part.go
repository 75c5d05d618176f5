package summaryscan

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

// listPart is the selected periods of one key list. It has exact totals for the whole periods. For those that
// the window cuts, its totals are upper bounds, so segments are needed only to verify the candidates.
type listPart struct {
	*summary.KeyList
	*selection
	metric summary.Metric
	// isWorthSplitting means that the whole periods have most of the records, so that segments should sum only the others.
	// A segment has the count of each key, and subtracts the few rejected rows by itself.
	isWorthSplitting bool
}

// hasFewCutRecords reports whether bounds that include all of each cut period are tight enough to choose the candidates.
func hasFewCutRecords(task Task) bool {
	const minRatio = 4
	var wholeCount, cutCount uint64
	for _, source := range task.Summaries {
		if selected := selectPeriods(source, task.Filter); selected != nil {
			wholeCount, cutCount = wholeCount+selected.countRecords(selected.periods), cutCount+selected.countRecords(selected.cutPeriods)
		}
	}
	return wholeCount >= minRatio*cutCount
}

// readListPart returns nil unless a list bounds every key of selected, and counts its NULL keys exactly.
func readListPart(selected *selection, key, weight plan.Column) (*listPart, error) {
	metric, isFound := selected.FindMetric(weight.ID)
	if !isFound || len(selected.groups) > 1 || selected.cutPeriods != 0 && !selected.IsMonotonic(metric) {
		return nil, nil
	}
	list, err := selected.ReadKeyList(key.ID, selected.groups[0], metric)
	if list == nil {
		return nil, err
	}
	for periodIndex, nullKey := range list.NullKeyTotals {
		if selected.cutPeriods.Contains(periodIndex) && nullKey.CountValues(summary.RecordMetric) > 0 {
			return nil, nil
		}
	}
	isWorthSplitting := metric != summary.RecordMetric && selected.countRecords(selected.periods) > selected.countRecords(selected.cutPeriods)
	return &listPart{KeyList: list, selection: selected, metric: metric, isWorthSplitting: isWorthSplitting}, nil
}

func (p *listPart) getSummary() (result topk.Summary) {
	for periodIndex, all := range p.GroupTotals {
		if !(p.periods | p.cutPeriods).Contains(periodIndex) {
			continue
		}
		nullKey := p.NullKeyTotals[periodIndex]
		recordCount := all.CountValues(summary.RecordMetric) - nullKey.CountValues(summary.RecordMetric)
		result.Add(topk.Summary{
			RecordCount:        uint64(recordCount),
			Weight:             uint64(max(all.GetSum(p.metric)-nullKey.GetSum(p.metric), 0)),
			NullKeyRecordCount: uint64(nullKey.CountValues(summary.RecordMetric)),
			NullKeyTotal:       aggregate.Total{Sum: value.NewInt128(nullKey.GetSum(p.metric)), Valid: nullKey.CountValues(p.metric) > 0},
			MayHaveNullSums:    all.CountValues(p.metric)-nullKey.CountValues(p.metric) < recordCount,
		})
	}
	return result
}

// getWeight returns the weight of a listed key in periods.
func (p *listPart) getWeight(index int, periods summary.PeriodSet) uint64 {
	return uint64(max(p.GetTotal(index, periods).Sum, 0))
}

// hasCutRecords reports whether one of the listed keys in [start, end) has a record in a cut period.
func (p *listPart) hasCutRecords(start, end int) bool {
	for index := start; index < end && p.cutPeriods != 0; index++ {
		if p.GetTotal(index, p.cutPeriods).HasRecords {
			return true
		}
	}
	return false
}

// removeAbsentRanges removes ranges in which the part has no key.
func (p *listPart) removeAbsentRanges(ranges []keyhash.Range) []keyhash.Range {
	// A complete list leaves no such range, and it may be of another column.
	if len(ranges) == 0 || p.IsComplete {
		return ranges
	}
	// After a failure neither excludes anything, and the store replaces the summary.
	used, _ := p.ReadBucketSet(p.groups[0])
	ranges, _ = p.RemoveAbsentRanges(slices.DeleteFunc(ranges, used.ExcludesRange))
	return ranges
}
