package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// traceSteps checks steps on rows with the given origins, and returns the origins of the resulting rows.
func (b *binder) traceSteps(steps []plan.Step, origins []timeOrigin) []timeOrigin {
	b.checkExpiredColumns(steps)
	for _, step := range steps {
		trace := timeTrace{b, origins}
		switch {
		case step.Filter != nil:
			trace.checkUnrelated(step.Filter)
		case step.Project != nil:
			origins = mapSlice(step.Project, func(node *expression.Node) timeOrigin { return findOrigin(node, trace.origins) })
		case step.Group != nil:
			origins = trace.traceGrouping(restoreKeyCalls(step.Group))
		case step.Window != nil:
			origins = append(slices.Clip(origins), trace.traceWindow(step.Window))
		case step.Sort != nil:
			trace.checkOrder(step.Sort)
		case step.Expand != nil:
			for _, array := range step.Expand.Arrays {
				trace.checkUnrelated(array)
				origins = append(slices.Clip(origins), unrelatedToTime)
			}
		case step.Series != nil && step.Series.ColumnCount > 0:
			if origins[step.Series.JoinPosition-1] != unrelatedToTime {
				b.failExpired()
			}
			origins = append([]timeOrigin{unrelatedToTime}, origins...)
		}
	}
	return origins
}

// restoreKeyCalls returns a grouping with the cells of grouping, in which the keys that stand for calls are those calls. They name no period.
func restoreKeyCalls(grouping *plan.Grouping) *plan.Grouping {
	return &plan.Grouping{Keys: grouping.Keys[:len(grouping.Keys)-len(grouping.KeyCalls)], Calls: slices.Concat(grouping.KeyCalls, grouping.Calls)}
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
	if origin == computedFromTime || origin == collectedTimes && node.Input == 0 {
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

func (t timeTrace) traceGrouping(grouping *plan.Grouping) []timeOrigin {
	// A key that is the time, or an admitted bucket of it, makes each group complete, however the other keys divide it.
	hasTimeKey := slices.ContainsFunc(grouping.Keys, func(key *expression.Node) bool {
		if _, isBucket := findInputBucket(key); isBucket {
			key = key.Operands[1]
		}
		return findOrigin(key, t.origins) == instantOfTime
	})
	keyOrigins := mapSlice(grouping.Keys, func(key *expression.Node) timeOrigin {
		if (hasTimeKey || len(grouping.Calls) == 0) && key.Input > 0 { // DISTINCT only returns the timestamp.
			return t.traceInstant(key)
		}
		return t.traceKey(key)
	})
	return append(keyOrigins, mapSlice(grouping.Calls, t.traceCall)...)
}

// traceKey admits a key each of whose values has all of its records or none.
func (t timeTrace) traceKey(key *expression.Node) timeOrigin {
	if bucket, found := findInputBucket(key); found && findOrigin(key.Operands[1], t.origins) == instantOfTime {
		bucketer, _ := calendar.NewBucketer(bucket) // findInputBucket has validated it.
		if !slices.ContainsFunc(t.expiringTables, func(table *Table) bool {
			since := *table.Retention.CompleteSince
			return bucketer.FindSpan(since-1).Start == bucketer.FindSpan(since).Start
		}) {
			return instantOfTime
		}
	}
	origin := findOrigin(key, t.origins)
	if origin > instantOfTime {
		t.failExpired()
	}
	return origin
}

func (t timeTrace) traceCall(call plan.Call) timeOrigin {
	t.checkUnrelated(call.Filter)
	t.checkOrder(call.Order)
	switch origin, function := t.traceArgument(call.Argument), call.Aggregate.Function; {
	case function == plan.Count || function == plan.CountDistinct:
		return unrelatedToTime
	case function == plan.Collect && origin != unrelatedToTime:
		return collectedTimes
	default:
		return origin
	}
}

// traceArgument describes a value of node that a function takes from one row and puts beside the cells of others.
func (t timeTrace) traceArgument(node *expression.Node) timeOrigin {
	if origin := t.traceInstant(node); origin != instantOfTime {
		return origin
	}
	return otherInstant
}

func (t timeTrace) traceWindow(window *plan.WindowCall) timeOrigin {
	mapSlice(window.Partition, t.traceKey)
	t.checkOrder(window.Order)
	usesFrame := slices.Contains([]string{"", "first_value", "last_value", "nth_value"}, window.Function)
	for _, key := range window.Order {
		switch {
		case usesFrame && window.Range != nil: // The frame is a period of its own.
			t.checkUnrelated(key.Expression)
		case usesFrame && window.Frame.CountsPeers:
			t.checkPeers(key.Expression, window.Frame.Start == -plan.Unlimited)
		case syntax.ContainsWord(" rank dense_rank percent_rank cume_dist ", window.Function):
			t.checkPeers(key.Expression, true)
		}
	}
	return slices.Max(append(mapSlice(window.Arguments, t.traceArgument), t.traceCall(window.Call)))
}

// checkPeers checks a sort key whose tied rows form a group. A ranking or a running total, which isCumulative, may follow any timestamp itself.
func (t timeTrace) checkPeers(key *expression.Node, isCumulative bool) {
	if findOrigin(key, t.origins) == unrelatedToTime {
		return
	}
	for isEpoch(key) || key.IsCall("timezone") || key.IsCall(expression.Cast) && key.Type == value.LocalTimestamp {
		key = key.Operands[len(key.Operands)-1]
	}
	if bucket, _ := t.findBucketKey(key); bucket != nil {
		key = bucket
	}
	if !isCumulative || key.Input == 0 {
		t.traceKey(key)
	}
}
