package sql

import (
	"slices"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// Retention describes what a snapshot lacks of a table. The zero Retention lacks nothing.
//
// No result row may cover a named period of which a part is gone. A plan whose Window starts at
// CompleteSince or later is safe whatever else it does. In any other plan, the check follows each value
// that stems from a timestamp or a date through the steps, and admits only the uses that are known to name no period:
//
//  1. returning it, sorting by it, counting it, or testing it for NULL;
//  2. its minimum, maximum, mode or percentile;
//  3. grouping by it, or by a time bucket that starts exactly at CompleteSince;
//  4. a condition on the records that is false at every earlier time.
//
// The last two apply only to the time column: a record can have expired although another of its timestamps is recent.
// Every other use is refused. The check reads the steps and not the SQL text, so new syntax cannot bypass it.
type Retention struct {
	// CompleteSince, if set, is the instant from which no record has expired.
	CompleteSince *int64
	// Cutoff, if set, hides the records before it that the snapshot's extents still hold.
	Cutoff *int64
	// Remedy ends the error of a query that needs records before CompleteSince.
	Remedy string
}

// timeOrigin states how a cell stems from the timestamps of a scan that expired records would have matched.
type timeOrigin uint8

const (
	unrelatedToTime timeOrigin = iota
	// instantOfTime is the time of the row's records, or the start of a bucket of it that lacks no record.
	instantOfTime
	// otherInstant is a timestamp or a date that does not bound the time of the row's records: another column, or the result of an aggregate or window function.
	otherInstant
	computedFromTime
	// collectedTimes is an array of the timestamps of many records, or is computed from one.
	collectedTimes
)

func (b *binder) failExpired() *expression.Node {
	table := b.expiringTables[len(b.expiringTables)-1]
	since := value.Timestamp.Format(value.NewIntKey(*table.Retention.CompleteSince))
	bound := value.Timestamp.Format(value.NewIntKey(suggestTimeBound(time.UnixMicro(*table.Retention.CompleteSince), b.Environment.Now).UnixMicro()))
	timeColumn, _ := table.Schema.FindTimeColumn()
	return b.Fail(errcode.New(errcode.Expired, "the query names a period that may start inside expired data: table %q is complete only from %s; "+
		"add the condition %s >= '%s' or a later bound to WHERE%s", table.Schema.Name, since, formatColumnReference(timeColumn.Name), bound, table.Retention.Remedy))
}

// formatColumnReference quotes name, unless the parser reads it as that column without quotes.
func formatColumnReference(name string) string {
	if node, err := syntax.ParseExpression(name); err == nil && node.IsBareName() && !node.IsKeyword && node.Name == name {
		return name
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

// suggestTimeBound returns a bound that is still valid when the user repeats the query, although completeSince advances with the clock.
// It is the second full hour after completeSince, or the second full minute or second if the retained period is short.
func suggestTimeBound(completeSince, now time.Time) time.Time {
	const minRetainedUnitCount = 12
	for _, unit := range []time.Duration{time.Hour, time.Minute, time.Second} {
		if now.Sub(completeSince) >= minRetainedUnitCount*unit {
			return completeSince.Truncate(unit).Add(2 * unit)
		}
	}
	return completeSince
}

// applyRetention checks the conditions of the scan and its steps, hides the expired records, and describes the result's columns.
func (p *planner) applyRetention(conditions []*expression.Node, steps []plan.Step) []timeOrigin {
	query, since := p.query, p.Retention.CompleteSince
	origins := make([]timeOrigin, newTableRelation(p.Table).width)
	timeColumn, hasTimeColumn := p.Table.FindTimeColumn()
	matchesNothing := query.Filter != nil && isTruth(*query.Filter)
	if since == nil && hasTimeColumn && !matchesNothing { // A read of some loads has a cutoff, but may name any period.
		p.hideExpiredRecords(plan.Column{ID: timeColumn.ID, Type: value.Timestamp})
	}
	if since == nil || !hasTimeColumn || matchesNothing || p.isRetainedWindow(query.Window) {
		return p.traceSteps(steps, origins)
	}
	p.expiringTables = append(p.expiringTables, p.tables[p.Table.ID])
	for _, column := range p.Table.Columns {
		if column.Type == value.Timestamp || column.Type == value.Date {
			origins[column.ID-1] = otherInstant
		}
	}
	origins[timeColumn.ID-1] = instantOfTime
	for id, generation := range p.generations {
		origins[id-1] = max(origins[id-1], findOrigin(generation, origins))
	}
	p.checkCondition(p.Call(expression.And, slices.DeleteFunc(slices.Clone(conditions), func(condition *expression.Node) bool {
		return findOrigin(condition, origins) == unrelatedToTime
	})...), origins)
	if steps = slices.Clone(steps); steps[0].Group != nil {
		groups := restoreKeyCalls(steps[0].Group)
		steps[0].Group = &plan.Grouping{Keys: groups.Keys, Calls: mapSlice(groups.Calls, func(call plan.Call) plan.Call {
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
	switch {
	case condition == nil || !isTimeTested(condition, origins) || p.excludesExpiredTimes(condition):
	case condition.IsCall(expression.And, expression.Or):
		for _, operand := range condition.Operands {
			p.checkCondition(operand, origins)
		}
	default:
		if predicate, found := p.translateLogic(condition, false); !found || !p.isWithinRetention(predicate, origins) {
			p.failExpired()
		}
	}
}

// excludesExpiredTimes reports whether a conjunct of condition bounds the time column from Retention.CompleteSince on.
func (p *planner) excludesExpiredTimes(condition *expression.Node) bool {
	return slices.ContainsFunc(listConjuncts(condition), func(conjunct *expression.Node) bool {
		predicate, found := p.translateLogic(conjunct, false)
		return found && p.isRetainedWindow(findWindow(&predicate, p.Table))
	})
}

func (p *planner) isRetainedWindow(window *plan.Window) bool {
	return window != nil && window.Min >= *p.Retention.CompleteSince
}

func (p *planner) isWithinRetention(predicate plan.Predicate, origins []timeOrigin) bool {
	id := predicate.Column.ID
	switch {
	case p.isRetainedWindow(findWindow(&predicate, p.Table)):
		return true
	case id == 0:
		return !slices.ContainsFunc(predicate.Children, func(child plan.Predicate) bool { return !p.isWithinRetention(child, origins) })
	case id >= schema.FirstComputedID:
		id = p.query.Derived[id-schema.FirstComputedID].StoredID
	}
	isNullTest := predicate.Operator == plan.IsNull || slices.Equal(predicate.Intervals, newSetFrom(""))
	return origins[id-1] == unrelatedToTime || isNullTest && origins[id-1] < computedFromTime
}

// findOrigin describes the value of node, which may be nil, given the origins of the cells that it reads.
func findOrigin(node *expression.Node, origins []timeOrigin) timeOrigin {
	switch {
	case node == nil:
		return unrelatedToTime
	case node.Input > 0:
		return origins[node.Input-1]
	case node.Contains(func(part *expression.Node) bool { return part.Input > 0 && origins[part.Input-1] == collectedTimes }):
		return collectedTimes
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
	if node.IsCall(expression.IsNull) && node.Operands[0].Input > 0 && origins[node.Operands[0].Input-1] < computedFromTime {
		return false
	}
	return slices.ContainsFunc(node.Operands, func(operand *expression.Node) bool { return isTimeTested(operand, origins) })
}

// checkUnrelatedToTime refuses the times of a partly expired table as constants, which have no origin. It reports whether b is free of errors.
func (b *binder) checkUnrelatedToTime(origins []timeOrigin) bool {
	if b.Err == nil && slices.ContainsFunc(origins, func(origin timeOrigin) bool { return origin != unrelatedToTime }) {
		b.failExpired()
	}
	return b.Err == nil
}
