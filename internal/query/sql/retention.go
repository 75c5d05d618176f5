package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// Retention describes what a snapshot lacks of a table. The zero Retention lacks nothing.
//
// No result row may cover a named period of which a part is gone. A plan whose Window starts at
// CompleteSince or later is safe whatever else it does. In any other plan, the check follows each value
// that stems from a timestamp through the steps, and admits only the uses that are known to name no period:
//
//  1. returning it, sorting by it, counting it, or testing it for NULL;
//  2. its minimum, maximum, mode or percentile;
//  3. grouping by it, or by a time bucket that starts exactly at CompleteSince;
//  4. a condition on the records that is false at every earlier time.
//
// Every other use is refused. The check reads the steps and not the SQL text, so new syntax cannot bypass it.
type Retention struct {
	// CompleteSince, if set, is the instant from which no record has expired.
	CompleteSince *int64
	// Cutoff, if set, hides the records before it that the snapshot's extents still hold.
	Cutoff *int64
}

// timeOrigin states how a cell stems from the timestamps of a scan that expired records would have matched.
type timeOrigin uint8

const (
	unrelatedToTime timeOrigin = iota
	// instantOfTime is a timestamp, or the start of a bucket that lacks no record.
	instantOfTime
	computedFromTime
)

func (b *binder) failExpired() *expression.Node {
	since := value.Timestamp.Format(value.NewIntKey(*b.Retention.CompleteSince))
	timeColumn, _ := b.Table.FindTimeColumn()
	return b.Fail(errcode.New(errcode.Expired, "the query names a period that may start inside expired data: table %q is complete only from %s; "+
		"add the condition %s >= '%s' or a later bound to WHERE", b.Table.Name, since, timeColumn.Name, since))
}

// applyRetention checks the conditions of the scan and its steps, hides the expired records, and describes the result's columns.
func (p *planner) applyRetention(conditions []*expression.Node, steps []plan.Step) []timeOrigin {
	query, since := p.query, p.Retention.CompleteSince
	origins := make([]timeOrigin, newTableRelation(p.Table).width)
	timeColumn, hasTimeColumn := p.Table.FindTimeColumn()
	matchesNothing := query.Filter != nil && isTruth(*query.Filter)
	if since == nil || !hasTimeColumn || matchesNothing || query.Window != nil && query.Window.Min >= *since {
		return p.traceSteps(steps, origins)
	}
	// Another timestamp of a record is presumably near its time, so a period of that column counts as well.
	for _, column := range p.Table.Columns {
		if column.Type == value.Timestamp {
			origins[column.ID-1] = instantOfTime
		}
	}
	for id, generation := range p.generations {
		origins[id-1] = max(origins[id-1], findOrigin(generation, origins))
	}
	p.checkCondition(p.Call(expression.And, slices.DeleteFunc(slices.Clone(conditions), func(condition *expression.Node) bool {
		return findOrigin(condition, origins) == unrelatedToTime
	})...), origins)
	if steps = slices.Clone(steps); steps[0].Group != nil {
		steps[0].Group = &plan.Grouping{Keys: steps[0].Group.Keys, Calls: mapSlice(steps[0].Group.Calls, func(call plan.Call) plan.Call {
			p.checkCondition(call.Filter, origins)
			call.Filter = nil
			return call
		})}
	}
	p.hideExpiredRecords(plan.Column{ID: timeColumn.ID, Type: value.Timestamp})
	return p.traceSteps(steps, origins)
}

// hideExpiredRecords puts the cutoff first in the filter. A record without a time expires only with its extent.
func (p *planner) hideExpiredRecords(timeColumn plan.Column) {
	if p.Retention.Cutoff == nil {
		return
	}
	filter := plan.Predicate{Operator: plan.Or, Children: []plan.Predicate{
		newMembership(timeColumn, newSetFrom(value.NewIntKey(*p.Retention.Cutoff))), {Operator: plan.IsNull, Column: timeColumn},
	}}
	if p.query.Filter != nil {
		filter = combine(plan.And, []plan.Predicate{filter, *p.query.Filter})
	}
	p.query.Filter = &filter
}

// checkCondition admits a condition on records, which may be nil, if each of its tests of a time excludes the expired times.
func (p *planner) checkCondition(condition *expression.Node, origins []timeOrigin) {
	if condition == nil || !isTimeTested(condition, origins) {
		return
	}
	if predicate, found := p.translateLogic(condition, false); !found || !p.isWithinRetention(predicate, origins) {
		p.failExpired()
	}
}

func (p *planner) isWithinRetention(predicate plan.Predicate, origins []timeOrigin) bool {
	if predicate.Column.ID == 0 {
		return !slices.ContainsFunc(predicate.Children, func(child plan.Predicate) bool { return !p.isWithinRetention(child, origins) })
	}
	id := predicate.Column.ID
	if id >= schema.FirstComputedID {
		id = p.query.Derived[id-schema.FirstComputedID].StoredID
	}
	switch origin := origins[id-1]; {
	case origin == unrelatedToTime || predicate.Operator == plan.IsNull || slices.Equal(predicate.Intervals, newSetFrom("")):
		return true
	case origin == computedFromTime:
		return false
	}
	return predicate.Intervals[0].Start >= value.NewIntKey(*p.Retention.CompleteSince)
}

// findOrigin describes the value of node, which may be nil, given the origins of the cells that it reads.
func findOrigin(node *expression.Node, origins []timeOrigin) timeOrigin {
	switch {
	case node == nil:
		return unrelatedToTime
	case node.Input > 0:
		return origins[node.Input-1]
	case isTimeTested(node, origins):
		return computedFromTime
	}
	return unrelatedToTime
}

// isTimeTested reports whether node depends on the value of a time, and not only on whether it is NULL.
func isTimeTested(node *expression.Node, origins []timeOrigin) bool {
	if node.Input > 0 {
		return origins[node.Input-1] != unrelatedToTime
	}
	if node.IsCall(expression.IsNull) && node.Operands[0].Input > 0 && origins[node.Operands[0].Input-1] == instantOfTime {
		return false
	}
	return slices.ContainsFunc(node.Operands, func(operand *expression.Node) bool { return isTimeTested(operand, origins) })
}

// traceSteps checks steps on rows with the given origins, and returns the origins of the resulting rows.
func (b *binder) traceSteps(steps []plan.Step, origins []timeOrigin) []timeOrigin {
	for _, step := range steps {
		trace := timeTrace{b, origins}
		switch {
		case step.Filter != nil:
			trace.checkUnrelated(step.Filter)
		case step.Project != nil:
			origins = mapSlice(step.Project, func(node *expression.Node) timeOrigin { return findOrigin(node, trace.origins) })
		case step.Group != nil:
			origins = append(mapSlice(step.Group.Keys, trace.traceKey), mapSlice(step.Group.Calls, trace.traceCall)...)
		case step.Window != nil:
			origins = append(slices.Clip(origins), trace.traceWindow(step.Window))
		case step.Sort != nil:
			trace.checkOrder(step.Sort)
		case step.Series != nil && step.Series.ColumnCount > 0:
			if origins[step.Series.JoinPosition-1] != unrelatedToTime {
				b.failExpired()
			}
			origins = append([]timeOrigin{unrelatedToTime}, origins...)
		}
	}
	return origins
}

// timeTrace checks the expressions of one step.
type timeTrace struct {
	*binder
	origins []timeOrigin
}

func (t timeTrace) checkUnrelated(node *expression.Node) {
	if findOrigin(node, t.origins) != unrelatedToTime {
		t.failExpired()
	}
}

// traceInstant admits a timestamp itself, but nothing that is computed from one.
func (t timeTrace) traceInstant(node *expression.Node) timeOrigin {
	origin := findOrigin(node, t.origins)
	if origin == computedFromTime {
		t.failExpired()
	}
	return origin
}

// checkOrder admits the order of time, in any unit or zone.
func (t timeTrace) checkOrder(order []plan.SortKey) {
	for _, key := range order {
		node, _ := splitMonotonic(key.Expression)
		if function, found := findInvertible(node); found {
			node = function.input
		}
		t.traceInstant(node)
	}
}

func (t timeTrace) traceKey(key *expression.Node) timeOrigin {
	if bucket, found := findInputBucket(key); found && findOrigin(key.Operands[1], t.origins) == instantOfTime {
		bucketer, _ := calendar.NewBucketer(bucket) // findInputBucket has validated it.
		if since := *t.Retention.CompleteSince; bucketer.FindSpan(since-1).Start != bucketer.FindSpan(since).Start {
			return instantOfTime
		}
	}
	return t.traceInstant(key)
}

func (t timeTrace) traceCall(call plan.Call) timeOrigin {
	t.checkUnrelated(call.Filter)
	t.checkOrder(call.Order)
	origin := t.traceInstant(call.Argument)
	if call.Aggregate.Function == plan.Count || call.Aggregate.Function == plan.CountDistinct {
		return unrelatedToTime
	}
	return origin
}

func (t timeTrace) traceWindow(window *plan.WindowCall) timeOrigin {
	mapSlice(window.Partition, t.traceKey)
	t.checkOrder(window.Order)
	return slices.Max(append(mapSlice(window.Arguments, t.traceInstant), t.traceCall(window.Call)))
}
