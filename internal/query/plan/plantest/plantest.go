// Package plantest evaluates plans on records in memory, for tests.
package plantest

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/expression/pgregexp"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// Evaluate returns the result of a query, one record at a time. Column IDs are 1-based positions in a record.
// It omits every row that TopK and Records.Limit allow it to, so that a wrong one changes the result.
func Evaluate(query *plan.Query, records [][]value.Value) ([][]value.Value, error) {
	rows, err := ComputeSourceRows(query, records)
	if err != nil {
		return nil, err
	}
	if query.TopK != nil {
		rows = selectTopGroups(query, rows)
	}
	return postprocess.Apply(attachment.WithList(context.Background(), query.Attachments), query, rows)
}

// ComputeSourceRows returns all group rows of query, or its leading records.
func ComputeSourceRows(query *plan.Query, records [][]value.Value) ([][]value.Value, error) {
	e := &evaluator{query: query, programs: map[schema.ColumnID]*expression.Program{}}
	// Each selected record becomes a row of the cells that steps read.
	var readers []plan.GroupKey
	read := func(key plan.GroupKey) *expression.Node {
		readers = append(readers, key)
		return expression.NewInput(key.Column.Type, len(readers))
	}
	steps := listSourceSteps(query, read)
	var rows [][]value.Value
	for _, record := range records {
		if query.Filter == nil || e.matchRecord(query.Filter, record) {
			row := make([]value.Value, len(readers))
			for index, key := range readers {
				row[index] = e.readKey(key, record)
			}
			rows = append(rows, row)
		}
	}
	if e.err != nil {
		return nil, e.err
	}
	return postprocess.ApplySteps(context.Background(), steps, postprocess.SortSourceRows(rows))
}

func listSourceSteps(query *plan.Query, read func(plan.GroupKey) *expression.Node) []plan.Step {
	if records := query.Records; records != nil {
		var project, sort plan.Step
		for _, column := range records.Columns {
			project.Project = append(project.Project, read(plan.GroupKey{Column: column}))
		}
		for _, key := range records.Order {
			sort.Sort = append(sort.Sort, plan.SortKey{Expression: read(plan.GroupKey{Column: key.Column}), Descending: key.Descending, NullsFirst: key.NullsFirst})
		}
		if records.PartitionKeyCount > 0 {
			window := &plan.WindowCall{Function: "row_number", Partition: sort.ListExpressions()[:records.PartitionKeyCount], Order: sort.Sort}
			rowNumber := expression.NewInput(value.Bigint, len(project.Project)+len(sort.Sort)+1)
			isKept := new(expression.Builder).Call("<=", rowNumber, expression.NewInteger(value.Bigint, int64(records.Limit)))
			return []plan.Step{{Window: window}, {Filter: isKept}, project}
		}
		return []plan.Step{sort, {Limit: &plan.Limit{Count: cmp.Or(records.Limit, plan.Unlimited)}}, project}
	}
	grouping := &plan.Grouping{}
	for _, key := range query.GroupBy {
		grouping.Keys = append(grouping.Keys, read(key))
	}
	for _, aggregate := range query.Aggregates {
		call := plan.Call{Aggregate: aggregate}
		if aggregate.Column.ID != 0 {
			call.Argument = read(plan.GroupKey{Column: aggregate.Column})
		}
		grouping.Calls = append(grouping.Calls, call)
	}
	return []plan.Step{{Group: grouping}}
}

// evaluator keeps its first error.
type evaluator struct {
	query    *plan.Query
	programs map[schema.ColumnID]*expression.Program
	err      error
}

func (e *evaluator) readKey(key plan.GroupKey, record []value.Value) value.Value {
	cell := e.readCell(key.Column, record)
	if key.Bucket == nil || !cell.Valid {
		return cell
	}
	bucketer, err := calendar.NewBucketer(*key.Bucket)
	if e.err = cmp.Or(e.err, err); err != nil {
		return value.Value{}
	}
	return value.NewInt(bucketer.FindSpan(cell.Key.Int()).Start)
}

func (e *evaluator) readCell(column plan.Column, record []value.Value) (cell value.Value) {
	index := slices.IndexFunc(e.query.Derived, func(derived plan.DerivedColumn) bool { return derived.Column == column })
	if index < 0 {
		return record[column.ID-1]
	}
	derived := &e.query.Derived[index]
	if e.programs[column.ID] == nil && e.err == nil {
		e.programs[column.ID], e.err = expression.CompileContext(attachment.WithList(context.Background(), e.query.Attachments), derived.Expression)
	}
	if e.err != nil || derived.Filter != nil && !e.matchRecord(derived.Filter, record) {
		return value.Value{}
	}
	inputs := make([]value.Value, len(derived.Inputs))
	for index, input := range derived.Inputs {
		key := plan.GroupKey{Column: input}
		if derived.TimeStride > 0 && input.Type == value.Timestamp {
			key.Bucket = new(calendar.NewBin(derived.TimeStride, 0))
		}
		inputs[index] = e.readKey(key, record)
		inputs[index].Key = findIntervalStart(derived, inputs[index].Key)
	}
	cell, e.err = e.programs[column.ID].EvaluateRow(inputs)
	return cell
}

// findIntervalStart returns the last of derived.Boundaries that is at most key, or key itself.
func findIntervalStart(derived *plan.DerivedColumn, key value.Key) value.Key {
	next, isBoundary := slices.BinarySearch(derived.Boundaries, key)
	if next == 0 || isBoundary {
		return key
	}
	start := derived.Boundaries[next-1]
	if derived.Expression.ListInputs()[0].Type == value.Inet && !start.Inet().IsValid() { // The end of a subnet is no address.
		return key
	}
	return start
}

func (e *evaluator) matchRecord(predicate *plan.Predicate, record []value.Value) bool {
	if isOr := predicate.Operator == plan.Or; isOr || predicate.Operator == plan.And {
		return isOr == slices.ContainsFunc(predicate.Children, func(child plan.Predicate) bool { return e.matchRecord(&child, record) == isOr })
	}
	switch cell := e.readCell(predicate.Column, record); {
	case !cell.Valid || predicate.Operator == plan.IsNull:
		return !cell.Valid && predicate.Operator == plan.IsNull
	case predicate.Operator == plan.InIntervals:
		return slices.ContainsFunc(predicate.Intervals, func(interval plan.Interval) bool {
			return interval.Start <= cell.Key && (interval.End == "" || cell.Key < interval.End)
		})
	case predicate.IsRegexp:
		matcher, _ := pgregexp.Compile(predicate.Pattern, false, func(int) bool { return true })
		return matcher.MatchText(string(cell.Key)) == (predicate.Operator == plan.Like)
	default:
		pattern, _ := expression.CompileLikePattern(predicate.Pattern) // A plan has only valid patterns.
		return pattern.MatchText(string(cell.Key)) == (predicate.Operator == plan.Like)
	}
}

// selectTopGroups returns the fewest of rows, which are sorted by their keys, that query.TopK allows.
func selectTopGroups(query *plan.Query, rows [][]value.Value) (selected [][]value.Value) {
	topK, totalIndex := query.TopK, len(query.GroupBy)+query.TopK.Aggregate
	slices.SortStableFunc(rows, func(a, b []value.Value) int {
		if a[totalIndex].Valid != b[totalIndex].Valid && !topK.NullSumsFirst {
			return value.Compare(a[totalIndex], b[totalIndex])
		}
		return value.Compare(b[totalIndex], a[totalIndex])
	})
	totalsByPartition := map[value.Key][]value.Value{}
	for _, row := range rows {
		var keys []value.Value
		for _, index := range topK.PartitionKeys {
			keys = append(keys, row[index])
		}
		partition, total := value.NewArrayKey(keys), row[totalIndex]
		if total.Valid && query.Aggregates[topK.Aggregate].Function == plan.Count {
			total.Key = value.NewInt128(total.Key.Int()).Key()
		}
		better := totalsByPartition[partition]
		isLeading := topK.K == 0 || len(better) < topK.K || topK.KeepsTies && better[topK.K-1] == total
		if isLeading && (topK.MinTotal == nil || total.Valid && total.Key >= topK.MinTotal.Key()) {
			selected, totalsByPartition[partition] = append(selected, row), append(better, total)
		}
	}
	return selected
}
