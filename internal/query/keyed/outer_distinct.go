package keyed

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/model/value"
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
	// results is nil until the first pass has ended.
	results map[int]value.Value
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
		rows[index] = []value.Value{value.NewInt(int64(group)), value.Key(content).ListElements()[0]}
	}
	call, argument := s.call, expression.NewInput(s.call.Argument.Type, 2)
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
	const rowBytes = 80
	return s.pairs.CountBytes() + s.pairs.CountKeys()*rowBytes
}
