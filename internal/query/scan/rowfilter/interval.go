package rowfilter

import (
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// CodeInterval is the dictionary codes with Start <= code < End.
type CodeInterval struct {
	Start, End int
}

// Contains reports whether other lies within c.
func (c CodeInterval) Contains(other CodeInterval) bool {
	return c.Start <= other.Start && other.End <= c.End
}

// SplitInterval divides predicate, which may be nil, into a range of the non-NULL codes of column and the other conjuncts.
func SplitInterval(predicate *plan.Predicate, column *segment.Column) (codes CodeInterval, others *plan.Predicate) {
	codes = CodeInterval{End: column.DistinctCount}
	switch {
	case predicate == nil:
		return codes, nil
	case predicate.Operator == plan.InIntervals && predicate.Column.ID == column.GetID() && len(predicate.Intervals) == 1:
		return FindInterval(column, predicate.Intervals[0]), nil
	case predicate.Operator != plan.And:
		return codes, predicate
	}
	others = &plan.Predicate{Operator: plan.And}
	for index := range predicate.Children {
		childCodes, rest := SplitInterval(&predicate.Children[index], column)
		if codes = (CodeInterval{max(codes.Start, childCodes.Start), min(codes.End, childCodes.End)}); rest != nil {
			others.Children = append(others.Children, *rest)
		}
	}
	return codes, others
}
