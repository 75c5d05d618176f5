package sql

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// ErrUndefinedColumn is in the chain of the error for a name that is no column.
var ErrUndefinedColumn = errors.New("does not exist")

// relation is the rows that a FROM clause provides.
type relation struct {
	isTable bool
	columns []namedColumn
	// projection, for computed rows, starts with columns and grows by each coalesce of one.
	projection []plan.Operand
}

type namedColumn struct {
	qualifier, name string
	column          plan.Column
	// needsQualifier marks the right-hand column of USING.
	needsQualifier bool
}

func newTableRelation(table *schema.Table, alias string) *relation {
	source := &relation{isTable: true}
	for _, column := range table.Columns {
		source.columns = append(source.columns, namedColumn{
			qualifier: alias, name: column.Name, column: plan.Column{ID: column.ID, Type: column.Type},
		})
	}
	return source
}

func (r *relation) addComputedColumn(qualifier string, column Column) {
	position := addOperand(&r.projection, plan.Operand{Position: len(r.columns) + 1})
	r.columns = append(r.columns, namedColumn{qualifier: qualifier, name: column.Name, column: newRowColumn(position, column.Type)})
}

func newRowColumn(position int, columnType value.Type) plan.Column {
	return plan.Column{ID: schema.ColumnID(position), Type: columnType}
}

// addOperand returns the 1-based position of operand in projection, appending it if necessary.
func addOperand(projection *[]plan.Operand, operand plan.Operand) int {
	if !slices.Contains(*projection, operand) {
		*projection = append(*projection, operand)
	}
	return slices.Index(*projection, operand) + 1
}

func (r *relation) findColumn(e *expression) (plan.Column, error) {
	var found plan.Column
	for _, candidate := range r.columns {
		if candidate.name != e.name || e.qualifier != "" && e.qualifier != candidate.qualifier ||
			e.qualifier == "" && candidate.needsQualifier {
			continue
		}
		if found.ID != 0 {
			return found, newInvalidError("column reference %q is ambiguous", e.name)
		}
		if found = candidate.column; found.Type != found.Type.GetStorageType() {
			return found, newUnsupportedError("column %q of type %s is not supported in a query", e.name, found.Type)
		}
	}
	if found.ID == 0 {
		return found, newInvalidError("column %q %w", e.String(), ErrUndefinedColumn)
	}
	return found, nil
}

// bindDerivedRelation returns the relation of a FROM clause whose subquery has the given columns.
func (b *binder) bindDerivedRelation(from *fromClause, columns []Column) (*relation, *plan.Series, error) {
	source := &relation{}
	if from.series != nil {
		source.addComputedColumn(from.series.alias, Column{Name: from.series.column, Type: value.Timestamp})
	}
	for _, column := range columns {
		source.addComputedColumn(from.alias, column)
	}
	if from.series == nil {
		return source, nil, nil
	}
	series, err := b.bindSeries(from.series.call)
	if err != nil {
		return nil, nil, err
	}
	series.ColumnCount = len(columns)
	series.JoinPosition, err = source.bindJoinCondition(from)
	return source, series, err
}

// bindJoinCondition returns the position, in the subquery, of the column that equals the series.
func (r *relation) bindJoinCondition(from *fromClause) (int, error) {
	var sides []*expression
	if name := from.series.usingColumn; name != "" {
		sides = []*expression{{name: name, qualifier: from.series.alias, source: name}, {name: name, qualifier: from.alias, source: name}}
	} else if condition := from.series.condition; condition.kind == comparison && condition.name == "=" {
		sides = slices.DeleteFunc(slices.Clone(condition.operands), func(side *expression) bool { return side.kind != columnReference })
	}
	columns, err := mapSlice(sides, r.findColumn)
	if err != nil {
		return 0, err
	}
	if len(columns) != 2 || (columns[0].ID == 1) == (columns[1].ID == 1) || columns[0].Type != columns[1].Type {
		return 0, newUnsupportedError("this JOIN condition is not supported: expected the series to equal a timestamptz column of the subquery")
	}
	position := int(max(columns[0].ID, columns[1].ID)) - 1
	r.columns[position].needsQualifier = from.series.usingColumn != ""
	return position, nil
}

func (b *binder) bindSeries(e *expression) (*plan.Series, error) {
	if !e.isCall("generate_series") {
		return nil, newUnsupportedError("%s is not supported in FROM", e)
	}
	start, stop, err := b.evaluatePair(e.operands[0], e.operands[1])
	if err != nil {
		return nil, err
	}
	if common := max(start.dataType, stop.dataType); common == LocalTimestamp || common.isNumber() {
		return nil, newUnsupportedError("generate_series of type %s is not supported: cast its bounds to timestamptz", common)
	}
	start, startErr := b.requireArgument(start, e.operands[0], Timestamp, "epoch")
	stop, stopErr := b.requireArgument(stop, e.operands[1], Timestamp, "epoch")
	step, stepErr := b.evaluateArgument(e.operands[2], Interval, "1 day")
	if err := cmp.Or(startErr, stopErr, stepErr); err != nil {
		return nil, err
	}
	if min(step.interval.Months, step.interval.Days, step.interval.Microseconds) < 0 || step.interval == (calendar.Interval{}) {
		return nil, newUnsupportedError("the step %s of generate_series is not supported: expected a positive interval", e.operands[2])
	}
	series := &plan.Series{Start: start.time, Step: step.interval, Zone: b.Zone.GetReference()}
	for instant := start.time; instant <= stop.time && !b.isDescribing; instant = b.Zone.Add(instant, step.interval) {
		if series.Count++; series.Count > plan.MaxResultRows {
			return nil, errcode.New(errcode.TooLarge, "%s produces more than %d rows", e, plan.MaxResultRows)
		}
	}
	return series, nil
}
