package sql

import (
	"math/big"
	"strconv"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// getAggregateFunction returns the function with the given name, or 0.
func getAggregateFunction(name string) plan.Function {
	switch name {
	case "count":
		return plan.Count
	case "sum":
		return plan.Sum
	case "min":
		return plan.Min
	case "max":
		return plan.Max
	case "mode":
		return plan.Mode
	case "median", "percentile_disc":
		return plan.Percentile
	}
	return 0
}

func (b *selectBinder) bindAggregate(e *expression) (aggregate plan.Aggregate, err error) {
	aggregate.Function = getAggregateFunction(e.name)
	var argument *expression
	switch hasOrder := e.withinGroup != nil; {
	case !hasOrder && len(e.operands) == 1 && e.name != "percentile_disc":
		argument = e.operands[0]
	case hasOrder && (e.name == "mode" && len(e.operands) == 0 || e.name == "percentile_disc" && len(e.operands) == 1):
		argument, aggregate.Descending = e.withinGroup.expression, e.withinGroup.descending
	default:
		return aggregate, newInvalidError("%s has the wrong arguments: expected %s", e, getAggregateUsage(e.name))
	}
	switch e.name {
	case "count":
		if argument.kind == star || argument.kind == numberLiteral {
			return aggregate, nil
		}
	case "median":
		aggregate.Fraction = plan.Fraction{Numerator: 1, Denominator: 2}
	case "percentile_disc":
		if aggregate.Fraction, err = b.evaluateFraction(e.operands[0]); err != nil {
			return aggregate, err
		}
	}
	if aggregate.Column, err = b.bindInput(argument); err != nil {
		return aggregate, err
	}
	if aggregate.Function == plan.Sum && (aggregate.Column.Type == value.Text || aggregate.Column.Type == value.Timestamp) {
		return aggregate, newInvalidError("%s: function sum(%s) does not exist", e, aggregate.Column.Type)
	}
	return aggregate, nil
}

func getAggregateUsage(name string) string {
	switch name {
	case "mode":
		return "mode(column) or mode() WITHIN GROUP (ORDER BY column)"
	case "percentile_disc":
		return "percentile_disc(fraction) WITHIN GROUP (ORDER BY column)"
	}
	return name + "(column)"
}

// evaluateFraction reads a double as the shortest decimal that identifies it, so
// the parameter 0.55 means 55/100, as the literal does.
func (b *selectBinder) evaluateFraction(e *expression) (plan.Fraction, error) {
	argument, err := b.evaluate(e)
	if err != nil {
		return plan.Fraction{}, err
	}
	if argument.exact == nil {
		if argument, err = b.requireArgument(argument, e, Double, "0"); err != nil {
			return plan.Fraction{}, err
		}
		argument.exact, _ = new(big.Rat).SetString(strconv.FormatFloat(argument.double, 'e', -1, 64))
	}
	switch fraction := argument.exact; {
	case fraction == nil || fraction.Sign() < 0 || fraction.Cmp(big.NewRat(1, 1)) > 0:
		return plan.Fraction{}, newInvalidError("percentile value %s is not between 0 and 1", e)
	case !fraction.Denom().IsUint64():
		return plan.Fraction{}, newUnsupportedError("percentile value %s is not supported: it has more than 19 decimal places", e)
	default:
		return plan.Fraction{Numerator: fraction.Num().Uint64(), Denominator: fraction.Denom().Uint64()}, nil
	}
}

// findTopK returns the TopK that the result of query depends on, or nil.
func findTopK(query *plan.Query) *plan.TopK {
	finish := &query.Finish
	if len(query.GroupBy) != 1 || query.GroupBy[0].Bucket != nil || len(finish.Order) == 0 || !finish.Order[0].Descending ||
		finish.Limit == nil || finish.Offset+*finish.Limit > plan.MaxResultRows {
		return nil
	}
	groupKey, ranking := plan.Operand{Position: 1}, finish.Projection[finish.Order[0].Position-1]
	if ranking.Position <= groupKey.Position {
		return nil
	}
	topK := &plan.TopK{K: max(1, finish.Offset+*finish.Limit), Aggregate: ranking.Position - groupKey.Position - 1}
	switch aggregate := query.Aggregates[topK.Aggregate]; {
	case aggregate == plan.Aggregate{Function: plan.Count}:
	case aggregate.Function == plan.Sum && aggregate.Column.Type == value.Bigint && !ranking.Default.Valid:
		topK.NullSumsFirst = finish.Order[0].NullsFirst
	default:
		return nil
	}
	if len(finish.Order) > 1 {
		tieBreak := finish.Order[1]
		if finish.Projection[tieBreak.Position-1] != groupKey || tieBreak.Descending || tieBreak.NullsFirst {
			return nil
		}
	}
	// HAVING may only cut off the end of the ranking.
	if having := finish.Having; having != nil && (having.Operator != plan.InIntervals || topK.NullSumsFirst ||
		finish.Projection[having.Column.ID-1] != ranking || having.Intervals[0].End != "") {
		return nil
	}
	return topK
}
