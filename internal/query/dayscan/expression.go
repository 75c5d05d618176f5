package dayscan

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// maxMemoLength integers take a bitmap of 512 KiB, which stays in the processor's second cache.
const maxMemoLength = 1 << 22

// expressionLeaf is a condition on an expression of measures, such as size % 16 = 3. It evaluates the
// expression on the cells that the other conditions have left. Other conditions exclude NULL inputs.
type expressionLeaf struct {
	inputs  []*dayfile.Source
	results RangeSet
	// memo is nil unless the only input is an integer.
	memo *expressionMemo

	// mu guards the rest. Its holder never waits.
	mu      sync.Mutex
	program expression.VectorProgram
	// arguments has a vector for each input, and cells has the position in the page of each of their elements.
	arguments [][]int64
	cells     []int
}

// expressionMemo is the matching inputs in [0, length) of one predicate, for all days of a task.
type expressionMemo struct {
	length int
	// matches is computed once evaluatedCount shows that the scans are long enough to repay that.
	evaluatedCount atomic.Int64
	isClaimed      atomic.Bool
	matches        atomic.Pointer[bitpack.Set]
}

// resolveExpression returns an opaqueLeaf unless predicate tests a derived column that is a vector expression of measures.
func (d *Day) resolveExpression(ctx context.Context, predicate *plan.Predicate) Filter {
	index := slices.IndexFunc(d.task.Derived, func(derived plan.DerivedColumn) bool { return derived.Column == predicate.Column })
	if index < 0 || predicate.Operator != plan.InIntervals {
		return Filter{kind: opaqueLeaf}
	}
	derived := &d.task.Derived[index]
	leaf := &expressionLeaf{program: expression.CompileVectorProgram(derived.Expression), arguments: make([][]int64, len(derived.Inputs))}
	var operands []Filter
	for _, input := range derived.Inputs {
		source := FindSource(d.File, input)
		if source == nil || source.Role != dayfile.MeasureRole {
			return Filter{kind: opaqueLeaf}
		}
		leaf.inputs, operands = append(leaf.inputs, source), append(operands, NewRangeFilter(source, allNumbers, false))
	}
	if leaf.program == nil || derived.Filter != nil || len(leaf.inputs) == 0 {
		return Filter{kind: opaqueLeaf}
	}
	if leaf.results = convertIntervals(predicate.Intervals); len(leaf.inputs) == 1 && leaf.inputs[0].Type == value.Bigint {
		shared, isShared := d.task.memos.LoadOrStore(predicate, &expressionMemo{length: maxMemoLength >> d.task.SizeShift})
		if leaf.memo = shared.(*expressionMemo); !isShared {
			segment.RaiseReadError(d.task.CacheMemory.Grow(ctx, int64(leaf.memo.length/8)))
		}
	}
	return combine(conjunction, append(operands, Filter{kind: measureExpressionLeaf, expression: leaf}))
}

// translate returns nil unless target has the values of all inputs.
func (l *expressionLeaf) translate(target *dayfile.Projection) projection.Condition {
	condition := expressionCondition{expressionLeaf: l}
	for _, input := range l.inputs {
		condition.columns = append(condition.columns, target.FindColumn(dayfile.ValueKind, input.ID))
	}
	if slices.Contains(condition.columns, -1) {
		return nil
	}
	return condition
}

// evaluateLocked calls reject with each of l.cells whose arguments do not match. It leaves an unusual result to the segments.
func (l *expressionLeaf) evaluateLocked(reject func(cell int)) {
	results, isOrdinary := l.program(l.arguments, len(l.cells))
	if !isOrdinary {
		segment.RaiseReadError(ErrUnused)
	}
	for position, result := range results {
		if !l.results.Contains(result) {
			reject(l.cells[position])
		}
	}
	l.cells = l.cells[:0]
	for index := range l.arguments {
		l.arguments[index] = l.arguments[index][:0]
	}
}

// maybeLoadMemoLocked returns nil until the memo has been computed. cellCount more cells are to be tested.
func (l *expressionLeaf) maybeLoadMemoLocked(cellCount int) *bitpack.Set {
	const paybackDivisor = 4
	memo := l.memo
	if memo == nil {
		return nil
	}
	if memo.evaluatedCount.Add(int64(cellCount)) > int64(memo.length/paybackDivisor) && !memo.isClaimed.Swap(true) {
		matches := make(bitpack.Set, bitpack.CountSetWords(memo.length))
		matches.AddRange(bitpack.Range{Max: uint32(memo.length - 1)})
		for number := range memo.length {
			l.arguments[0], l.cells = append(l.arguments[0], int64(number)), append(l.cells, number)
			if len(l.cells) == expression.VectorSize || number == memo.length-1 {
				l.evaluateLocked(func(rejected int) { matches[rejected/64] &^= 1 << (rejected % 64) })
			}
		}
		memo.matches.Store(&matches)
	}
	return memo.matches.Load()
}

// expressionCondition is the projection.Condition of an expressionLeaf.
type expressionCondition struct {
	*expressionLeaf
	columns []int
}

func (expressionCondition) Classify([]Range) projection.Verdict { return projection.SomeCells }

func (c expressionCondition) Filter(page *projection.Page, selection *intpack.Bitmap) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cells = c.cells[:0] // A failed call may have left some.
	inputs, pending := make([]*intpack.Buffer, len(c.columns)), *selection
	for index, column := range c.columns {
		inputs[index], c.arguments[index] = page.DecodeColumn(column), c.arguments[index][:0]
	}
	if matches := c.maybeLoadMemoLocked(selection.Count()); matches != nil {
		known := *selection
		intpack.MatchRange(inputs[0], page.CountCells(), 0, int64(c.memo.length-1), &known)
		intpack.MatchSet(inputs[0], page.CountCells(), *matches, selection)
		for index := range pending {
			pending[index] &^= known[index]
			selection[index] |= pending[index]
		}
	}
	for wordIndex, word := range pending {
		for ; word != 0; word &= word - 1 {
			c.cells = append(c.cells, 64*wordIndex+bits.TrailingZeros64(word))
		}
		if len(c.cells) <= expression.VectorSize-64 && wordIndex < len(pending)-1 || len(c.cells) == 0 {
			continue
		}
		for index, values := range inputs {
			for _, cell := range c.cells {
				c.arguments[index] = append(c.arguments[index], values[cell])
			}
		}
		c.evaluateLocked(func(cell int) { selection[cell/64] &^= 1 << (cell % 64) })
	}
}
