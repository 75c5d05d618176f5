package sql

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// newSingleRow returns the source of a query without FROM.
func newSingleRow() *relation { return newRowRelation(nil, [][]value.Value{{}}) }

func (b *binder) bindFrom(item *fromItem) *relation {
	if item == nil || b.Err != nil {
		return newSingleRow()
	}
	source := b.bindUnaliased(item)
	b.resolveUnknownColumns(source)
	if item.alias != "" { // The alias of a join hides the columns that USING has merged.
		source.columns = slices.DeleteFunc(source.columns, func(column namedColumn) bool { return column.needsQualifier })
	}
	if len(item.columnAliases) > len(source.columns) {
		b.Fail(newInvalidError("%q has %d columns, but %d %w", item.alias, len(source.columns), len(item.columnAliases), ErrExcessAliases))
	}
	for index := range source.columns {
		if item.alias != "" {
			source.columns[index].qualifier, source.columns[index].isOuterJoined = item.alias, false
		}
		if index < len(item.columnAliases) {
			source.columns[index].name = item.columnAliases[index]
		}
	}
	b.Err = item.location.wrapError(b.Err)
	return source
}

func (b *binder) bindUnaliased(item *fromItem) *relation {
	switch item.kind {
	case tableItem:
		if b.Table != nil {
			return newTableRelation(b.Table)
		}
		b.Fail(errcode.New(errcode.NotFound, "table %q does not exist", item.name))
	case systemItem:
		return b.bindSystemItem(item)
	case subqueryItem:
		if item.query.referenceCount > 0 {
			return b.bindCommonTable(item.query)
		}
		return b.bindQuery(item.query)
	case functionItem:
		return b.bindFunctionItem(item)
	case valuesItem:
		return b.bindValues(item.rows)
	case unionItem:
		if item.recursion != nil {
			return b.bindRecursion(item)
		}
		return b.bindUnion(item.branches)
	case workingTableItem:
		return b.bindWorkingTable(item)
	case joinItem:
		return b.bindJoin(item.join)
	}
	return newSingleRow()
}

func (b *binder) bindSystemItem(item *fromItem) *relation {
	schemaName := cmp.Or(item.schema, "pg_catalog")
	if b.System != nil {
		if columns, rows, err := b.System.FindRelation(b.ctx, schemaName, item.name); err != nil || columns != nil {
			b.Fail(err)
			source := newRowRelation(columns, nil)
			source.generatedRows = rows
			return source
		}
	}
	b.Fail(errcode.New(errcode.NotFound, "table %q does not exist in schema %q", item.name, schemaName))
	return newSingleRow()
}

// bindCommonTable binds one use of a WITH query. It sees the outer columns of its definition, not those of the use.
func (b *binder) bindCommonTable(query *Select) *relation {
	definition := *b
	definition.outerResolvers = b.outerResolvers[:query.subqueryDepth]
	if b.inference != nil {
		return definition.analyzeCommonTable(query)
	}
	source := definition.bindQuery(query)
	if b.readsTable = definition.readsTable; query.referenceCount > 1 {
		source.addTieBreakers(source.listNodes())
	}
	return source
}

// bindConstant binds an expression that sees no columns. role names it in an error.
func (b *binder) bindConstant(node *syntaxNode, role string) *expression.Node {
	return (&scope{binder: b, source: newSingleRow(), clause: role}).bindExpression(node)
}

func (b *binder) bindFunctionItem(item *fromItem) *relation {
	const role = "a function in FROM"
	if !item.call.isCall("generate_series", "unnest") {
		source := newSingleRow()
		source.columns = []namedColumn{{name: item.alias, node: b.bindConstant(item.call, role)}}
		return source
	}
	arguments := mapSlice(item.call.operands, func(node *syntaxNode) *expression.Node { return b.bindConstant(node, role) })
	switch {
	case item.call.name == "unnest" && len(arguments) == 1 && arguments[0].Type.IsArray():
		array := b.evaluateConstant(arguments[0], role)
		rows := mapSlice(array.Key.ListElements(), func(element value.Value) []value.Value { return []value.Value{element} })
		return newRowRelation([]Column{{Name: item.alias, Type: arguments[0].Type.GetElementType()}}, rows)
	case item.call.name == "unnest" || len(arguments) < 2 || len(arguments) > 3:
	case len(arguments) == 3 && !expression.IsNumberType(arguments[0].Type) && !expression.IsNumberType(arguments[1].Type):
		return b.bindTimeSeries(item.alias, arguments)
	default:
		if arguments = b.Unify("generate_series", append(arguments, expression.NewInteger(value.Integer, 1))...); arguments[0].Type.IsInteger() {
			return b.bindIntegerSeries(item.alias, arguments[:3])
		} else if arguments[0].Type == value.Numeric {
			return b.bindNumericSeries(item.alias, arguments[0], arguments[1], arguments[2])
		}
	}
	b.Fail(newUnsupportedError("%s is not supported with these arguments", item.call))
	return newSingleRow()
}

// evaluateSeriesArguments returns the keys of the start, the stop and the step, or nil if the series is empty.
func (b *binder) evaluateSeriesArguments(arguments ...*expression.Node) (keys []value.Key) {
	for _, argument := range arguments {
		constant := b.evaluateRowBound(argument, "generate_series")
		if !constant.Valid {
			return nil
		}
		keys = append(keys, constant.Key)
	}
	return keys
}

func (b *binder) bindIntegerSeries(name string, arguments []*expression.Node) *relation {
	source := newRowRelation([]Column{{Name: name, Type: arguments[0].Type}}, nil)
	keys := b.evaluateSeriesArguments(arguments...)
	if keys == nil {
		return source
	}
	start, stop, step := keys[0].Int(), keys[1].Int(), keys[2].Int()
	if step == 0 {
		b.Fail(newInvalidError("the step of generate_series must not be zero"))
	}
	// A number leaves the range between start and stop when it overflows, too, or else falls behind its predecessor.
	for number := start; b.Err == nil && (number == stop || (number < stop) == (step > 0)); number += step {
		source.rows = append(source.rows, []value.Value{value.NewInt(number)})
		if b.Fail(postprocess.CheckSize(len(source.rows), 1)); (number+step > number) != (step > 0) {
			break
		}
	}
	return source
}

func (b *binder) bindNumericSeries(name string, start, stop, step *expression.Node) *relation {
	source := newRowRelation([]Column{{Name: name, Type: value.Numeric}}, nil)
	if b.evaluateSeriesArguments(start, stop, step) == nil {
		return source
	}
	if sum := parseConstant(start) + parseConstant(stop) + parseConstant(step); math.IsNaN(sum) || math.IsInf(sum, 0) || parseConstant(step) == 0 {
		b.Fail(newInvalidError("the arguments of generate_series must be finite, and its step must not be zero"))
	}
	operator := "<="
	if parseConstant(step) < 0 {
		operator = ">="
	}
	for number := start; b.Call(operator, number, stop).Equal(expression.NewBoolean(true)); number = b.Call("+", number, step) {
		source.rows = append(source.rows, []value.Value{number.Constant})
		b.Fail(postprocess.CheckSize(len(source.rows), 1))
	}
	return source
}

// bindTimeSeries returns a relation whose only step joins the series with no rows.
func (b *binder) bindTimeSeries(name string, arguments []*expression.Node) *relation {
	timeType, zone := value.Timestamp, b.Builder.Zone
	if common, _ := expression.FindCommonType(arguments[:2]...); common == value.LocalTimestamp {
		timeType, zone = common, calendar.Zone{}
	}
	source := newRowRelation([]Column{{Name: name, Type: timeType}}, nil)
	keys := b.evaluateSeriesArguments(b.Coerce(arguments[0], timeType, "the start of generate_series"),
		b.Coerce(arguments[1], timeType, "the stop of generate_series"), b.Coerce(arguments[2], value.Interval, "the step of generate_series"))
	if keys == nil {
		return source
	}
	series := &plan.Series{Start: keys[0].Int(), Step: expression.DecodeInterval(keys[2]), Zone: zone.GetReference()}
	if step := series.Step; min(step.Months, step.Days, step.Microseconds) < 0 || step == (calendar.Interval{}) {
		b.Fail(newUnsupportedError("the step %s of generate_series is not supported: expected a positive interval", value.Interval.Format(keys[2])))
	}
	for instant := series.Start; instant <= keys[1].Int() && b.Err == nil; instant = zone.Add(instant, series.Step) {
		series.Count++
		b.Fail(postprocess.CheckSize(series.Count, 1))
	}
	source.steps = []plan.Step{{Series: series}}
	return source
}

func (b *binder) bindValues(rows [][]*syntaxNode) *relation {
	for _, row := range rows {
		(&scope{binder: b, source: newSingleRow(), clause: "VALUES"}).analyzeExpressions(row...)
	}
	columns, cells := make([]Column, len(rows[0])), make([][]value.Value, len(rows))
	for columnIndex := range columns {
		nodes := mapSlice(rows, func(row []*syntaxNode) *expression.Node {
			if len(row) != len(columns) {
				return b.Fail(newInvalidError("the lists of VALUES must all have the same length"))
			}
			return b.bindConstant(row[columnIndex], "VALUES")
		})
		for index, node := range b.Unify("VALUES", nodes...) {
			cell := b.evaluateConstant(node, "VALUES")
			cells[index], columns[columnIndex] = append(cells[index], cell), Column{Name: "column" + strconv.Itoa(columnIndex+1), Type: node.Type}
		}
		if b.Err == nil {
			written := mapSlice(rows, func(row []*syntaxNode) *syntaxNode { return row[columnIndex] })
			columns[columnIndex].Modifiers = (&scope{binder: b, source: newSingleRow()}).findCommonModifiers(written, columns[columnIndex].Type)
		}
	}
	return newRowRelation(columns, cells)
}
