package aggregatescan

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/derive"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
)

// SplitDerived returns the columns that derive.AddColumns must compute before Aggregate runs, and those that it can stream.
func SplitDerived(derived []plan.DerivedColumn, filter *plan.Predicate, groupBy []plan.GroupKey, aggregates []plan.Aggregate,
) (stored, streamed []plan.DerivedColumn) {
	for _, candidate := range derived {
		isKey := func(key plan.GroupKey) bool { return key.Column == candidate.Column }
		needsColumn := func(call plan.Aggregate) bool {
			return call.Column == candidate.Column && !canStream(&candidate, call.Function)
		}
		if (filter == nil || !filter.ReadsColumn(candidate.Column.ID)) && !slices.ContainsFunc(groupBy, isKey) && !slices.ContainsFunc(aggregates, needsColumn) {
			streamed = append(streamed, candidate)
		} else {
			stored = append(stored, candidate)
		}
	}
	return stored, streamed
}

// canStream reports whether addOutput can compute function of column.
func canStream(column *plan.DerivedColumn, function plan.Function) bool {
	switch {
	case column.IsFilteredInput():
		return function.IsMergeable()
	case column.Expression.IsConstant():
		return function == plan.Count && column.Expression.Constant.Valid
	case column.CountNumericFactors() > 0:
		return function == plan.Sum
	}
	return column.IsRowArithmetic() && function != plan.Min && function != plan.Max
}

// streamer is the Streaming of one task.
type streamer struct {
	scan.Streaming
	ctx          context.Context
	matchedCount atomic.Int64

	// mutex guards idleEvaluators. Creating one of them takes as long as evaluating a thousand rows.
	mutex          sync.Mutex
	idleEvaluators []*rowEvaluator
}

// findColumn returns the definition of the values that call needs one by one, or nil. A nil streamer has none.
func (s *streamer) findColumn(call plan.Aggregate) *plan.DerivedColumn {
	if s == nil {
		return nil
	}
	if index := slices.IndexFunc(s.Columns, func(column plan.DerivedColumn) bool { return column.Column == call.Column }); index >= 0 {
		return &s.Columns[index]
	}
	if call.Function != plan.Collect {
		return nil
	}
	return &plan.DerivedColumn{Column: call.Column, Inputs: []plan.Column{call.Column}, Expression: expression.NewInput(call.Column.Type, 1)}
}

func (s *streamer) isCollecting() bool { return s.matchedCount.Load() <= int64(s.MaxCollectedCount) }

// expressionAccumulator evaluates an expression of numbers a vector of rows at a time, and counts, sums and collects the results.
type expressionAccumulator struct {
	streams *streamer
	*rowEvaluator
	err error

	counts []uint32
	// Both are nil unless a sum of that type is needed.
	sums       []value.Int128
	doubleSums *aggregate.DoubleSums
	// With isCollecting, numbers has each result and numberGroups its group.
	isCollecting bool
	numbers      []int64
	numberGroups []uint32
}

// rowEvaluator is the part of an expressionAccumulator that the next segment can reuse, because no input is a text.
type rowEvaluator struct {
	evaluator *derive.ChunkEvaluator
	// codes has the inputs of the rows that wait for evaluation, and groups their groups.
	codes                 [][]uint32
	groups, resultNumbers []uint32
}

func (s *streamer) maybeTakeEvaluator(column plan.Column) *rowEvaluator {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, idle := range s.idleEvaluators {
		if idle.evaluator.Column == column {
			s.idleEvaluators = slices.Delete(s.idleEvaluators, index, index+1)
			return idle
		}
	}
	return nil
}

func (s *streamer) newExpressionAccumulator(rows *rowfilter.Selection, column *plan.DerivedColumn, groupLimit int) *expressionAccumulator {
	evaluation := derive.NewStreamedEvaluation(column, rows)
	a := &expressionAccumulator{streams: s, rowEvaluator: s.maybeTakeEvaluator(column.Column), counts: bufferpool.GetZeroed[uint32](groupLimit)}
	if a.rowEvaluator == nil {
		a.rowEvaluator = &rowEvaluator{codes: make([][]uint32, len(column.Inputs))}
		a.evaluator, a.err = evaluation.NewChunkEvaluator(s.ctx, expression.VectorSize)
	}
	a.evaluator.ColumnEvaluation = evaluation
	return a
}

func (*expressionAccumulator) maybeAddSegment(int) bool { return false }

func (a *expressionAccumulator) addToGroup(rows *grouping.BlockRows, group uint32) {
	addToEachRow(a, rows, group)
}

func (a *expressionAccumulator) addToGroups(rows *grouping.BlockRows, groups []uint32) {
	if len(a.groups)+len(groups) > expression.VectorSize {
		a.evaluateRows()
	}
	a.groups = append(a.groups, groups...)
	for index, input := range a.evaluator.InputColumns {
		a.codes[index] = append(a.codes[index], rows.ReadCodes(input)...)
	}
}

// evaluateRows adds the rows that are waiting to their groups.
func (a *expressionAccumulator) evaluateRows() {
	a.evaluator.ResetResults()
	if a.resultNumbers = slices.Grow(a.resultNumbers[:0], len(a.groups))[:len(a.groups)]; a.err == nil {
		a.err = a.evaluator.EvaluateVector(a.streams.ctx, a.codes, a.resultNumbers)
	}
	if a.err == nil {
		var numbers [expression.VectorSize]int64
		results, count := a.evaluator.GetNumberResults(), 0
		for index, number := range a.resultNumbers {
			if number != derive.NullResult {
				a.groups[count], numbers[count] = a.groups[index], results[number-1]
				count++
			}
		}
		a.addNumbers(a.groups[:count], numbers[:count])
	}
	a.groups = a.groups[:0]
	for index := range a.codes {
		a.codes[index] = a.codes[index][:0]
	}
}

func (a *expressionAccumulator) addNumbers(groups []uint32, numbers []int64) {
	for _, group := range groups {
		a.counts[group]++
	}
	if a.doubleSums != nil {
		a.doubleSums.AddNumbers(groups, numbers)
	}
	for index := 0; a.sums != nil && index < len(groups); index++ {
		a.sums[groups[index]] = a.sums[groups[index]].Add(value.NewInt128(numbers[index]))
	}
	if a.isCollecting {
		a.numbers, a.numberGroups = append(a.numbers, numbers...), append(a.numberGroups, groups...)
	}
}

func (a *expressionAccumulator) finish() error {
	a.evaluateRows()
	return a.err
}

func (a *expressionAccumulator) release() {
	if a.err == nil && len(a.groups) == 0 {
		a.streams.mutex.Lock()
		a.streams.idleEvaluators = append(a.streams.idleEvaluators, a.rowEvaluator)
		a.streams.mutex.Unlock()
	}
	bufferpool.Put(a.counts)
	bufferpool.Put(a.numbers)
	bufferpool.Put(a.numberGroups)
}

// expressionOutput is one aggregate of the results of an expressionAccumulator.
type expressionOutput struct {
	*expressionAccumulator
	function plan.Function
}

// addOutput adds the expression of call to the accumulators, unless an earlier call has it too. It ignores the column's Filter.
func (s *streamer) addOutput(a *Aggregation, rows *rowfilter.Selection, column *plan.DerivedColumn, function plan.Function) aggregateOutput {
	switch {
	case column.IsFilteredInput():
		return a.addAccumulator(rows, plan.Aggregate{Function: function, Column: column.Inputs[0]})
	case column.Expression.IsConstant():
		return a.rowCounts
	case column.CountNumericFactors() > 0:
		added := newProductAccumulator(rows, column, a.Grouping.GroupLimit)
		a.accumulators = append(a.accumulators, added)
		return added
	}
	index := slices.IndexFunc(a.expressions, func(other *expressionAccumulator) bool { return other.evaluator.Column == column.Column })
	if index < 0 {
		added := s.newExpressionAccumulator(rows, column, a.Grouping.GroupLimit)
		index, a.expressions, a.accumulators = len(a.expressions), append(a.expressions, added), append(a.accumulators, added)
	}
	output := &expressionOutput{a.expressions[index], function}
	if function == plan.Sum && column.Column.Type == value.Double {
		output.doubleSums = aggregate.NewDoubleSums(a.Grouping.GroupLimit)
	} else if function == plan.Sum {
		output.sums = make([]value.Int128, a.Grouping.GroupLimit)
	}
	if function == plan.Collect && s.isCollecting() {
		output.isCollecting, output.numbers, output.numberGroups = true, bufferpool.Get[int64](rows.RowCount), bufferpool.Get[uint32](rows.RowCount)
	}
	return output
}

// addToState leaves out the numbers of a Collect, which a table keeps apart from its states.
func (o *expressionOutput) addToState(group int, state *aggregate.State) {
	switch {
	case o.function == plan.Count:
		state.AddCount(uint64(o.counts[group]))
	case o.function != plan.Sum || o.counts[group] == 0:
	case o.doubleSums != nil:
		o.doubleSums.AddToState(group, state)
	default:
		state.AddSum(o.sums[group])
	}
}
