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
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// newSingleRow returns the source of a query without FROM.
func newSingleRow() *relation { return newRowRelation(nil, [][]value.Value{{}}) }

func (b *binder) bindFrom(item *syntax.FromItem, where whereClause) *relation {
	if item == nil || b.Err != nil {
		return newSingleRow()
	}
	if item.Kind == syntax.JoinItem && item.Alias != "" { // WHERE cannot see the names inside.
		where.offered, where.enclosing = nil, enclosingWhere{}
	}
	source := b.bindUnaliased(item, where)
	b.resolveUnknownColumns(source)
	if item.Alias != "" { // The alias of a join hides the columns that USING has merged.
		source.columns = slices.DeleteFunc(source.columns, func(column namedColumn) bool { return column.needsQualifier })
	}
	if len(item.ColumnAliases) > len(source.columns) {
		b.Fail(newInvalidError("%q has %d columns, but %d %w", item.Alias, len(source.columns), len(item.ColumnAliases), ErrExcessAliases))
	}
	applyAliases(item, source.columns)
	b.Err = item.Location.WrapError(b.Err)
	return source
}

func applyAliases(item *syntax.FromItem, columns []namedColumn) {
	for index := range columns {
		if item.Alias != "" {
			columns[index].qualifier, columns[index].isOuterJoined = item.Alias, false
		}
		if index < len(item.ColumnAliases) {
			columns[index].name = item.ColumnAliases[index]
		}
	}
}

func (b *binder) bindUnaliased(item *syntax.FromItem, where whereClause) *relation {
	switch item.Kind {
	case syntax.TableItem:
		return b.bindNamedRelation(item.Name, b.newConditionBinder(item, where))
	case syntax.SystemItem:
		return b.bindSystemItem(item)
	case syntax.SubqueryItem:
		if item.Query.ReferenceCount > 0 {
			return b.bindCommonTable(item.Query, b.newConditionBinder(item, where))
		}
		return b.bindEnclosedQuery(item.Query, b.newConditionBinder(item, where))
	case syntax.FunctionItem:
		return b.bindFunctionItem(item)
	case syntax.ValuesItem:
		return b.bindValues(item.Rows)
	case syntax.UnionItem:
		if item.Recursion != nil {
			return b.bindRecursion(item)
		}
		return b.bindUnion(item.Branches)
	case syntax.WorkingTableItem:
		return b.bindWorkingTable(item)
	case syntax.JoinItem:
		return b.bindJoin(item, where)
	}
	return newSingleRow()
}

func (b *binder) bindSystemItem(item *syntax.FromItem) *relation {
	schemaName := cmp.Or(item.Schema, "pg_catalog")
	if b.System != nil {
		if columns, rows, err := b.System.FindRelation(b.ctx, schemaName, item.Name); err != nil || columns != nil {
			b.Fail(err)
			source := newRowRelation(columns, nil)
			source.generatedRows = rows
			return source
		}
	}
	b.Fail(errcode.New(errcode.NotFound, "table %q does not exist in schema %q", item.Name, schemaName))
	return newSingleRow()
}

// bindCommonTable binds one use of a WITH query. It sees the outer columns of its definition, not those of the use.
func (b *binder) bindCommonTable(query *Select, bindConditions conditionBinder) *relation {
	definition := *b
	definition.outerResolvers = b.outerResolvers[:query.SubqueryDepth]
	if b.inference != nil {
		return definition.analyzeCommonTable(query)
	}
	source := definition.bindEnclosedQuery(query, bindConditions)
	if b.readsTable = definition.readsTable; query.ReferenceCount > 1 {
		source.addTieBreakers(source.listNodes())
	}
	return source
}

// bindConstant binds an expression that sees no columns. role names it in an error.
func (b *binder) bindConstant(node *syntax.Node, role string) *expression.Node {
	return (&scope{binder: b, source: newSingleRow(), clause: role}).bindExpression(node)
}

func (b *binder) bindFunctionItem(item *syntax.FromItem) *relation {
	const role = "a function in FROM"
	if !item.Call.IsCall("generate_series", "unnest") {
		source := newSingleRow()
		source.columns = []namedColumn{{name: item.Alias, node: b.bindConstant(item.Call, role)}}
		return source
	}
	arguments := mapSlice(item.Call.Operands, func(node *syntax.Node) *expression.Node { return b.bindConstant(node, role) })
	switch {
	case item.Call.Name == "unnest" && len(arguments) == 1 && arguments[0].Type.IsArray():
		array := b.evaluateConstant(arguments[0], role)
		rows := mapSlice(array.Key.ListElements(), func(element value.Value) []value.Value { return []value.Value{element} })
		return newRowRelation([]Column{{Name: item.Alias, Type: arguments[0].Type.GetElementType()}}, rows)
	case item.Call.Name == "unnest" || len(arguments) < 2 || len(arguments) > 3:
	case len(arguments) == 3 && !expression.IsNumberType(arguments[0].Type) && !expression.IsNumberType(arguments[1].Type):
		return b.bindTimeSeries(item.Alias, arguments)
	default:
		if arguments = b.Unify("generate_series", append(arguments, expression.NewInteger(value.Integer, 1))...); arguments[0].Type.IsInteger() {
			return b.bindIntegerSeries(item.Alias, arguments[:3])
		} else if arguments[0].Type == value.Numeric {
			return b.bindNumericSeries(item.Alias, arguments[0], arguments[1], arguments[2])
		}
	}
	b.Fail(newUnsupportedError("%s is not supported with these arguments", item.Call))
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

func (b *binder) bindValues(rows [][]*syntax.Node) *relation {
	for _, row := range rows {
		(&scope{binder: b, source: newSingleRow(), clause: "VALUES"}).analyzeExpressions(row...)
	}
	columns, cells := make([]Column, len(rows[0])), make([][]value.Value, len(rows))
	for columnIndex := range columns {
		nodes := mapSlice(rows, func(row []*syntax.Node) *expression.Node {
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
			written := mapSlice(rows, func(row []*syntax.Node) *syntax.Node { return row[columnIndex] })
			columns[columnIndex].Modifiers = (&scope{binder: b, source: newSingleRow()}).findCommonModifiers(written, columns[columnIndex].Type)
		}
	}
	return newRowRelation(columns, cells)
}
