// Package plantest evaluates plans on records in memory, for tests.
package plantest

import (
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// Evaluate returns the result of a query without Like leaves, one record at a
// time, by running it as an outer query. Column IDs are 1-based positions in a record.
func Evaluate(query *plan.Query, records [][]value.Value) ([][]value.Value, error) {
	outer := &plan.Outer{Filter: query.Filter, GroupBy: query.GroupBy, Aggregates: query.Aggregates, Finish: query.Finish}
	if len(records) > 0 {
		for index := range records[0] {
			outer.Projection = append(outer.Projection, plan.Operand{Position: index + 1})
		}
	}
	return postprocess.Apply(&plan.Query{Finish: plan.Finish{Outer: outer}}, records)
}
