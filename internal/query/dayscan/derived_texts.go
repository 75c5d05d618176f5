package dayscan

import (
	"context"
	"slices"
	"strings"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/textpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// An expression of an identifier, such as split_part(url, '/', 3) or length(url) > 100, is evaluated once on each text of the
// day's dictionary. The slim segments would evaluate twice as many texts, and decode half a bucket for each.

// runBytes is the memory of a run in a Derivation and in a key of a GROUP BY, without its text.
const runBytes = 128

// textEvaluation is the results of one derived column on the texts of a dictionary so far.
type textEvaluation struct {
	*Derivation
	column      *plan.DerivedColumn
	program     *expression.Program
	row         [1]expression.Datum
	maxRunCount int
	// isDecidingPrefix is the result of expression.MaybeNewPrefixTest.
	isDecidingPrefix func(string) bool
	hasFailed        bool
	// evaluatedCount is the number of evaluations since the last charge.
	evaluatedCount int
	// leaves are the conditions of the filter on the column. They have tests and sets of matching codes at the same indexes.
	leaves []*plan.Predicate
	tests  []func(value.Value) bool
	sets   []bitpack.Set
	// result is that of the codes from runStart on.
	result   expression.Datum
	runStart int
	// hasRuns is cleared once there are more than maxRunCount. Until then, they take runByteCount bytes.
	hasRuns      bool
	runByteCount int64
}

// hasManyTexts reports whether source, which may be nil, is an identifier with too many texts for listInputs.
func (d *Day) hasManyTexts(source *dayfile.Source) bool {
	return source != nil && (source.Role == dayfile.KeyRole || source.Role == dayfile.IdentifierRole) &&
		source.Type == value.Text && source.DistinctCount > maxEvaluations>>d.task.SizeShift
}

// leavesManyRecords reports whether the filter may leave as many records as source has texts. The segments are faster for fewer.
func (d *Day) leavesManyRecords(ctx context.Context, source *dayfile.Source) bool {
	// The totals bound the number of records. The conditions that they lack, or whose columns are not derived yet, count as true.
	filter := d.resolvePredicate(ctx, d.task.Filter)
	// Each segment evaluates a text at most once, however many records have it.
	if filter.BoundValues(source).Count()*int64(len(d.RowSpans)) < int64(source.DistinctCount) {
		return false
	}
	for index := range d.Projections {
		totals := &d.Projections[index]
		countColumn, recordCount := totals.FindColumn(dayfile.CountKind, 0), int64(0)
		if totals.Rows != dayfile.AllRows || totals.Ranked != 0 || countColumn < 0 ||
			slices.ContainsFunc(totals.Columns, func(column dayfile.Column) bool { return column.Kind == dayfile.BucketKind }) {
			continue
		}
		d.OpenProjection(totals).Scan(ctx, filter.Translate(d.File, totals).Outer, func(page *projection.Page) bool {
			recordCount += SumNumbers(page.ReadColumn(countColumn))
			return recordCount < int64(source.DistinctCount)
		})
		if recordCount < int64(source.DistinctCount) {
			return false
		}
	}
	return true
}

// listLeaves appends the conditions of predicate on column.
func listLeaves(leaves []*plan.Predicate, predicate *plan.Predicate, column plan.Column) []*plan.Predicate {
	if predicate == nil {
		return leaves
	}
	if len(predicate.Children) == 0 && predicate.Column.ID == column.ID {
		return append(leaves, predicate)
	}
	for index := range predicate.Children {
		leaves = listLeaves(leaves, &predicate.Children[index], column)
	}
	return leaves
}

// deriveTexts completes derived. It returns false if the expression fails for a text, if the
// memory is refused, or if the results form too many runs and something other than the filter reads them.
func (d *Day) deriveTexts(ctx context.Context, derived *Derivation, column *plan.DerivedColumn, program *expression.Program) (isDerived bool) {
	e := &textEvaluation{Derivation: derived, column: column, program: program, maxRunCount: maxEvaluations >> d.task.SizeShift, hasRuns: true}
	e.leaves, e.isDecidingPrefix = listLeaves(nil, d.task.Filter, column.Column), expression.MaybeNewPrefixTest(column.Expression)
	if e.isDecidingPrefix == nil {
		d.ChargeEvaluations(ctx, derived.Source.DistinctCount)
	}
	wordCount := bitpack.CountSetWords(derived.Source.DistinctCount)
	setBytes := int64(8 * wordCount * len(e.leaves))
	if !d.task.CacheMemory.MaybeGrow(setBytes) {
		return false
	}
	for _, leaf := range e.leaves {
		e.tests, e.sets = append(e.tests, newValueTest(leaf)), append(e.sets, make(bitpack.Set, wordCount))
	}
	isDerived = e.evaluateDictionary(ctx, d)
	if isDerived && !e.hasRuns {
		derived.leafMatches = map[*plan.Predicate]bitpack.Set{}
		for index, leaf := range e.leaves {
			derived.leafMatches[leaf] = e.sets[index]
		}
		return true
	}
	d.task.CacheMemory.Shrink(setBytes)
	return isDerived && d.task.CacheMemory.MaybeGrow(e.runByteCount)
}

func (e *textEvaluation) evaluateDictionary(ctx context.Context, day *Day) (isComplete bool) {
	dictionary := day.OpenDictionary(e.Source.ID)
	for _, chunk := range dictionary.Chunks {
		stream := segment.TextStream{Column: chunk.Column, Ranges: []bitpack.Range{{Max: uint32(chunk.Column.DistinctCount - 1)}}, FinishRange: func(bitpack.Range) {}}
		if e.isDecidingPrefix != nil {
			// After a failure, the block is decoded, which ends the scan.
			stream.MaybeSkipBlock = func(codes bitpack.Range, prefix []byte) bool {
				Yield(ctx)
				return e.isDecidingPrefix(viewText(prefix)) && e.evaluateText(prefix, chunk.FirstCode+int(codes.Min))
			}
		}
		if !stream.ScanBlocks(func(block segment.TextBlock) bool {
			Yield(ctx)
			if e.isDecidingPrefix != nil { // It is not known in advance how many texts their prefixes decide.
				day.ChargeEvaluations(ctx, e.evaluatedCount)
				e.evaluatedCount = 0
			}
			block.FirstCode += chunk.FirstCode
			return e.evaluateTexts(&block, 0, len(block.Ends)-1)
		}) {
			return false
		}
	}
	return e.finishRun(dictionary.DistinctCount)
}

func viewText(text []byte) string { return unsafe.String(unsafe.SliceData(text), len(text)) }

// evaluateTexts halves the texts from index first to last of block until their common prefix decides the result.
func (e *textEvaluation) evaluateTexts(block *segment.TextBlock, first, last int) (canContinue bool) {
	const minHalvedTexts = 8
	if e.isDecidingPrefix == nil || last-first < minHalvedTexts {
		for canContinue = true; first <= last && canContinue; first++ {
			canContinue = e.evaluateText(block.GetText(first), block.FirstCode+first)
		}
		return canContinue
	}
	text, middle := block.GetText(first), (first+last)/2
	if prefix := text[:textpack.CountCommonPrefix(text, block.GetText(last))]; e.isDecidingPrefix(viewText(prefix)) {
		return e.evaluateText(prefix, block.FirstCode+first)
	}
	return e.evaluateTexts(block, first, middle) && e.evaluateTexts(block, middle+1, last)
}

// evaluateText makes the result for text that of the codes from code on, up to those of the next call.
func (e *textEvaluation) evaluateText(text []byte, code int) (canContinue bool) {
	e.evaluatedCount++
	e.row[0] = expression.Datum{Text: viewText(text), Valid: true}
	result, err := e.program.Evaluate(e.row[:])
	if e.hasFailed = e.hasFailed || err != nil; !e.hasFailed && result != e.result {
		e.hasFailed = !e.finishRun(code)
		e.result, e.result.Text = result, strings.Clone(result.Text) // It may share the memory of text.
	}
	return !e.hasFailed
}

// finishRun records e.result for the codes below endCode.
func (e *textEvaluation) finishRun(endCode int) (canContinue bool) {
	// maxMeanTextBytes bounds the memory before it is reserved.
	const maxMeanTextBytes = 256
	if endCode == e.runStart {
		return true
	}
	run, result := Range{Min: int64(e.runStart), Max: int64(endCode - 1)}, e.result.ToValue(e.column.Column.Type)
	e.runStart = endCode
	for index, isMatch := range e.tests {
		if isMatch(result) {
			e.sets[index].AddRange(bitpack.Range{Min: uint32(run.Min), Max: uint32(run.Max)})
		}
	}
	if e.hasRuns {
		e.addRun(run, result)
		e.runByteCount += int64(runBytes + len(result.Key))
		if len(e.Runs) > e.maxRunCount || e.runByteCount > int64(e.maxRunCount*(runBytes+maxMeanTextBytes)) {
			e.Runs, e.Values, e.hasRuns = nil, nil, false
		}
	}
	return e.hasRuns || e.column.IsOnlyTested
}

// newSetFilter returns the filter of the records whose code in source is in matches, which lacks that of NULL.
func newSetFilter(source *dayfile.Source, matches bitpack.Set, matchesNull bool) Filter {
	leaf := &patternLeaf{nullCode: int64(source.DistinctCount)}
	leaf.matches.Store(&matches)
	return combine(disjunction, []Filter{{kind: textPatternLeaf, source: source, pattern: leaf}, NewRangeFilter(source, nil, matchesNull)})
}
