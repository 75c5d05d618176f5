package summaryscan

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/topk"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// maxLookedUpKeys is the expected number of keys in a scan's ranges above which one pass over all segments beats lookups.
const maxLookedUpKeys = 1 << 15

// Totals is a topk.Source, with the hashes of the zero keyhash.Hasher, for one round on one goroutine.
// The key lists bound every key, and give the exact totals of those that they have. Other keys are looked up in the
// segments of only the extents whose lists lack them. Where the lists are too short, all segments answer as one source.
//
// Its methods raise failures with segment.RaiseReadError, so their caller must defer segment.RecoverReadError.
type Totals struct {
	ctx  context.Context
	task Task
	open SourceOpener[topk.Source]

	parts []*listPart
	// listResidual bounds the weight that a key has in the parts that do not list it.
	listResidual uint64
	listSummary  topk.Summary
	// hasCuts means that the window cuts a period of some part, whose listed weights are then upper bounds.
	hasCuts bool
	// rest has the ranges without a part, and whole has all ranges once the lists have failed. Both may be nil.
	rest, whole topk.Source
	// leaders is set by FindResidual.
	leaders *leaderList
	// lookupLimit is maxLookedUpKeys, except in tests.
	lookupLimit float64
}

var _ topk.Source = (*Totals)(nil)

// NewTotals returns the totals of key, by weight or by count if that is the zero Column, and the number of the task's records.
func NewTotals(ctx context.Context, task Task, key, weight plan.Column, open SourceOpener[topk.Source]) (_ *Totals, recordCount uint64, _ error) {
	allowsCuts := hasFewCutRecords(task)
	divided, err := divideTask(ctx, task, func(selected *selection) (*listPart, error) {
		if selected.cutPeriods != 0 && !allowsCuts {
			return nil, nil
		}
		return readListPart(selected, key, weight)
	})
	if err != nil {
		return nil, 0, err
	}
	t := &Totals{ctx: ctx, task: task, open: open, parts: divided.parts, lookupLimit: maxLookedUpKeys}
	for _, part := range t.parts {
		t.listResidual, t.hasCuts = saturating.Add(t.listResidual, part.Residual), t.hasCuts || part.cutPeriods != 0
		t.listSummary.Add(part.getSummary())
	}
	if len(divided.rest) > 0 {
		t.rest, recordCount, err = open(divided.rest, task.Filter)
	}
	return t, recordCount + divided.recordCount, err
}

// GetSummary implements topk.Source.
func (t *Totals) GetSummary() topk.Summary {
	result := t.listSummary
	if t.rest != nil {
		result.Add(t.rest.GetSummary())
	}
	return result
}

func (t *Totals) openSegments(filter *plan.Predicate, ranges ...snapshot.BatchRange) topk.Source {
	source, _, err := t.open(ranges, filter)
	segment.RaiseReadError(err)
	return source
}

func (t *Totals) openWhole() topk.Source {
	if t.whole == nil {
		t.whole = t.openSegments(t.task.Filter, t.task.Ranges...)
	}
	return t.whole
}

// canLookUp reports whether the keys in ranges are few enough to be held in memory.
func (t *Totals) canLookUp(ranges []keyhash.Range) bool {
	width := 0.0
	for _, hashes := range ranges {
		width += float64(hashes.End - hashes.Start)
	}
	keyCount := 0.0
	for _, part := range t.parts {
		if part.IsComplete {
			keyCount = max(keyCount, float64(len(part.Hashes)))
		} else {
			keyCount += float64(part.getSummary().RecordCount)
		}
	}
	if t.rest != nil {
		keyCount += float64(t.rest.GetSummary().RecordCount)
	}
	return t.whole == nil && float64(len(ranges))+keyCount*width/float64(keyhash.All.End) <= t.lookupLimit
}

// lookUp visits all records with a key in ranges, part by part: the whole periods
// of each listed key, and each source of segments with the ranges that it must answer.
func (t *Totals) lookUp(ranges []keyhash.Range, visitListed func(*listPart, int), visitSegments func(topk.Source, []keyhash.Range)) {
	for _, part := range t.parts {
		var uncovered, cut []keyhash.Range
		for _, hashes := range ranges {
			start, end, isCovered := part.FindRange(hashes)
			switch isCut := isCovered && part.hasCutRecords(start, end); {
			case !isCovered || isCut && !part.isWorthSplitting:
				uncovered = append(uncovered, hashes)
				continue
			case isCut:
				cut = append(cut, hashes)
			}
			for index := start; index < end; index++ {
				visitListed(part, index)
			}
		}
		if uncovered = part.removeAbsentRanges(uncovered); len(uncovered) > 0 && t.ctx.Err() == nil {
			visitSegments(t.openSegments(t.task.Filter, part.batches), uncovered)
		}
		if len(cut) > 0 && t.ctx.Err() == nil {
			visitSegments(t.openSegments(part.newCutFilter(), part.batches), cut)
		}
	}
	if t.rest != nil {
		visitSegments(t.rest, ranges)
	}
}

// ScanKeys implements topk.Source.
func (t *Totals) ScanKeys(ranges []keyhash.Range, visit func(key []byte, total aggregate.Total)) {
	if !t.canLookUp(ranges) {
		t.openWhole().ScanKeys(ranges, visit)
		return
	}
	var keys [][]byte
	var totals []aggregate.Total
	indexes := map[string]int{}
	add := func(key []byte, total aggregate.Total) {
		index, isKnown := indexes[string(key)]
		if !isKnown {
			index, indexes[string(key)] = len(keys), len(keys)
			keys, totals = append(keys, append([]byte(nil), key...)), append(totals, aggregate.Total{})
		}
		totals[index] = totals[index].Add(total)
	}
	t.lookUp(ranges, func(part *listPart, index int) {
		if total := part.GetTotal(index, part.periods); total.HasRecords {
			add(part.GetKey(index), aggregate.Total{Sum: value.NewInt128(total.Sum), Valid: total.IsValid})
		}
	}, func(source topk.Source, uncovered []keyhash.Range) { source.ScanKeys(uncovered, add) })
	for index, key := range keys {
		visit(key, totals[index])
	}
}

// ScanFirstKeys implements topk.Source. Only the segments have the keys in order.
func (t *Totals) ScanFirstKeys(page topk.Page, visit func(key []byte, total aggregate.Total)) {
	t.openWhole().ScanFirstKeys(page, visit)
}
