package operation

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/plan"
)

// WithDerived returns s with those of a query's derived columns that it reads.
func (s Scope) WithDerived(derived []plan.DerivedColumn) Scope {
	if len(derived) == 0 {
		return s
	}
	columns := []plan.Column{s.Column, s.Weight}
	for _, key := range slices.Concat(s.GroupBy, s.RankedKeys) {
		columns = append(columns, key.Column)
	}
	for _, aggregate := range s.Aggregates {
		columns = append(columns, aggregate.Column)
	}
	if s.Records != nil {
		columns = append(columns, s.Records.Columns...)
		for _, key := range s.Records.Order {
			columns = append(columns, key.Column)
		}
	}
	s.Derived = slices.DeleteFunc(slices.Clone(derived), func(candidate plan.DerivedColumn) bool {
		return !slices.Contains(columns, candidate.Column) && (s.Filter == nil || !s.Filter.ReadsColumn(candidate.Column.ID))
	})
	for index := range s.Derived {
		s.Derived[index].IsOnlyTested = !slices.Contains(columns, s.Derived[index].Column)
	}
	return s
}
