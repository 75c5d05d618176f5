package keyed

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// distinctSearch is the argumentSearch of a call with IsDistinct. It needs one pass. Each of its arguments is a result of wrapInArray.
type distinctSearch struct {
	ctx  context.Context
	call plan.Call
	// pairs has the distinct pairKeys.
	pairs keyindex.Index
	key   pairKey
	// firstRows has the result of firstRowAggregate for each of pairs if dependsOnRowOrder holds for call, and firstRowBytes their size.
	firstRows     []value.Key
	firstRowBytes int
	// results is nil until the first pass has ended.
	results map[int]value.Value
}

// dependsOnRowOrder reports whether call keeps the first of several equal arguments with different keys, such as 1.0 and 1.00.
func dependsOnRowOrder(call *plan.Call) bool {
	return call.IsDistinct && call.Aggregate.Function == plan.Collect && call.Argument.Type.HasDisplaySuffix()
}

// canLeaveSourceOrder reports whether the rows of step may have another order than that of encodeRowPosition.
func canLeaveSourceOrder(step plan.Step) bool {
	if step.Group != nil {
		return slices.ContainsFunc(step.Group.Keys, func(key *expression.Node) bool { return key.Type.HasDisplaySuffix() })
	}
	return step.Filter == nil && step.Expand == nil && step.Window == nil
}

// encodeRowPosition returns a key that sorts a row of earlierSteps among those of all verifiers. Groups are sorted by their cells.
// The rows that an expansion makes of one group are on one verifier, where rowIndex orders them.
func encodeRowPosition(earlierSteps []plan.Step, row []value.Value, rowIndex int) value.Key {
	for index := len(earlierSteps) - 1; index >= 0 && earlierSteps[index].Group == nil; index-- {
		if expansion := earlierSteps[index].Expand; expansion != nil {
			row = row[:expansion.InputWidth]
		}
	}
	return value.NewArrayKey(row) + value.NewIntKey(int64(rowIndex))
}

// firstRowAggregate selects the smallest result of encodeRowPosition.
var firstRowAggregate = plan.Aggregate{Function: plan.Min, Column: plan.Column{Type: value.Text}}

func getFirstRow(state *aggregate.State) value.Key {
	row, _ := state.GetResult(firstRowAggregate.Function) // Only a sum can fail.
	return row.Key
}

// addFirstRow replaces addArgument if dependsOnRowOrder holds for s.call.
func (s *distinctSearch) addFirstRow(group int, content []byte, firstRow value.Key) {
	if s.results != nil {
		return
	}
	s.key = s.key[:0].appendPair(group, content)
	if index, isNew := s.pairs.Add(s.key); isNew {
		s.firstRows, s.firstRowBytes = append(s.firstRows, firstRow), s.firstRowBytes+len(firstRow)
	} else if firstRow < s.firstRows[index] {
		s.firstRows[index], s.firstRowBytes = firstRow, s.firstRowBytes+len(firstRow)-len(s.firstRows[index])
	}
}

// wrapInArray returns an array whose only element is argument. That tells a NULL, which array_agg keeps, from a row that FILTER omits.
func wrapInArray(argument *expression.Node) *expression.Node {
	return &expression.Node{Type: argument.Type.GetArrayType(), Function: expression.Array, Operands: []*expression.Node{argument}}
}

func (s *distinctSearch) addArgument(group int, content []byte, _ uint64) error {
	if s.results == nil {
		s.key = s.key[:0].appendPair(group, content)
		s.pairs.Add(s.key)
	}
	return nil
}

func (s *distinctSearch) finishPass() (isComplete bool, _ error) {
	if s.results != nil {
		return true, nil
	}
	rows := make([][]value.Value, s.pairs.CountKeys())
	for index := range rows {
		group, content := pairKey(s.pairs.GetKey(index)).splitPair()
		rows[index] = []value.Value{value.NewInt(int64(group)), {}, value.Key(content).ListElements()[0]}
	}
	for index, firstRow := range s.firstRows {
		rows[index][1] = value.New(firstRow)
	}
	if s.firstRows != nil {
		rows = postprocess.SortSourceRows(rows)
	}
	call, argument := s.call, expression.NewInput(s.call.Argument.Type, 3)
	call.Argument, call.Filter = argument, nil
	call.Order = plan.Mapper(func(*expression.Node) *expression.Node { return argument }).MapOrder(call.Order)
	grouping := &plan.Grouping{Keys: []*expression.Node{expression.NewInput(value.Bigint, 1)}, Calls: []plan.Call{call}}
	rows, err := postprocess.ApplySteps(s.ctx, []plan.Step{{Group: grouping}}, rows)
	s.results = make(map[int]value.Value, len(rows))
	for _, row := range rows {
		s.results[int(row[0].Key.Int())] = row[1]
	}
	return true, err
}

func (s *distinctSearch) getResult(group int) value.Value { return s.results[group] }

// countBytes includes the rows that finishPass makes.
func (s *distinctSearch) countBytes() int {
	const rowBytes = 104
	return s.pairs.CountBytes() + s.firstRowBytes + s.pairs.CountKeys()*rowBytes
}
