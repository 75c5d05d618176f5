package sql

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// DefineView returns the view that statement defines in environment. It runs nothing.
func DefineView(ctx context.Context, statement *CreateView, environment Environment) (*schema.View, error) {
	view := &schema.View{
		Name: statement.Name, Query: statement.Text, CreatedAt: environment.Now.UnixMicro(),
		TimeZone: cmp.Or(environment.LiteralZone, &environment.Zone).String(),
	}
	environment.Parameters = nil
	b := newPlaceholderBinder(ctx, environment, []value.Type{})
	b.viewSources = map[string]*viewSource{}
	columns := b.bindResult(statement.Query).listColumns()
	if b.Err != nil {
		return nil, b.Err
	} else if len(statement.ColumnNames) > len(columns) {
		return nil, newInvalidError("view %q has %d columns, but %d %w", view.Name, len(columns), len(statement.ColumnNames), ErrExcessAliases)
	}
	for index, column := range columns {
		if index < len(statement.ColumnNames) {
			column.Name = statement.ColumnNames[index]
		}
		if slices.ContainsFunc(view.Columns, func(other schema.Column) bool { return other.Name == column.Name }) {
			return nil, newInvalidError("column %q of view %q is specified more than once", column.Name, view.Name)
		}
		view.Columns = append(view.Columns, column.newDefinition(schema.ColumnID(index+1)))
	}
	for _, name := range slices.Sorted(maps.Keys(b.viewSources)) {
		source := schema.ViewSource{Name: name, ID: b.viewSources[name].id, Columns: b.viewSources[name].columns}
		source.UsedColumns = slices.DeleteFunc(slices.Clone(source.Columns), func(column string) bool { return !*b.viewSources[name].isUsed[column] })
		view.Sources = append(view.Sources, source)
	}
	return view, nil
}

// viewSource collects a schema.ViewSource.
type viewSource struct {
	id      schema.TableID
	columns []string
	isUsed  map[string]*bool
}

// maybeRecordSource notes that the view which is being defined names source, and makes the columns of a table note their uses.
func (b *binder) maybeRecordSource(name string, id schema.TableID, source *relation, isTable bool) {
	if b.viewSources == nil || b.view != nil {
		return
	}
	recorded := cmp.Or(b.viewSources[name], &viewSource{id: id, isUsed: map[string]*bool{}})
	b.viewSources[name] = recorded
	for index := 0; index < len(source.columns) && isTable; index++ {
		column := &source.columns[index]
		if recorded.isUsed[column.name] == nil {
			recorded.columns, recorded.isUsed[column.name] = append(recorded.columns, column.name), new(bool)
		}
		column.isUsed = recorded.isUsed[column.name]
	}
}

func (c namedColumn) markUsed() {
	if c.isUsed != nil {
		*c.isUsed = true
	}
}

// hideColumnsFromView removes the columns of a table's relation that were added after the view whose query is being bound.
// A column that was dropped since becomes a NULL. The query does not use it, but a list of column aliases counts it.
func (b *binder) hideColumnsFromView(source *relation) {
	if b.view == nil {
		return
	}
	if visible := b.view.FindSource(source.table.Name); visible != nil {
		source.columns = mapSlice(visible.Columns, func(name string) namedColumn {
			if index := slices.IndexFunc(source.columns, func(column namedColumn) bool { return column.name == name }); index >= 0 {
				return source.columns[index]
			}
			return namedColumn{name: name, node: expression.NewNull(value.Text)}
		})
	}
}

// bindView expands a view as a WITH query is, so that the planner sees through it.
func (b *binder) bindView(view *schema.View, bindConditions conditionBinder) *relation {
	// The catalog allows no cycle, but a chain of views could still exhaust the stack.
	if b.viewDepth == syntax.MaxNesting {
		b.Fail(newTooLargeError("views are nested more than %d levels deep", syntax.MaxNesting))
	}
	query, zone := b.parseView(view)
	if b.Err != nil {
		return newSingleRow()
	}
	inner, saved := *b, *b.Builder
	inner.view, inner.viewDepth, inner.outerResolvers = view, b.viewDepth+1, nil
	b.Builder.LiteralZone, b.Builder.Now = &zone, view.CreatedAt
	source := inner.bindEnclosedQuery(query, func(columns []namedColumn) []*expression.Node {
		if bindConditions == nil || len(columns) != len(view.Columns) {
			return nil
		}
		applyViewNames(view, columns)
		return bindConditions(columns)
	})
	b.Builder.LiteralZone, b.Builder.Now, b.readsTable = saved.LiteralZone, saved.Now, inner.readsTable
	if b.Err == nil && len(source.columns) != len(view.Columns) {
		b.Fail(newInvalidError("its query has %d columns instead of %d", len(source.columns), len(view.Columns)))
	}
	if b.Err != nil { // A position in the view's text would point to an arbitrary place in the statement.
		b.Err = errcode.New(errcode.Get(b.Err), "view %q: %s", view.Name, b.Err.Error())
		return newSingleRow()
	}
	applyViewNames(view, source.columns)
	return source
}

func applyViewNames(view *schema.View, columns []namedColumn) {
	for index := range columns {
		columns[index].name = view.Columns[index].Name
	}
}

// parseView returns the same tree for each use of a view, because the binder identifies the parts of a statement by their addresses.
func (b *binder) parseView(view *schema.View) (*Select, calendar.Zone) {
	zone, err := calendar.LoadZone(view.TimeZone)
	b.Fail(err)
	if b.parsedViews[view.Name] == nil && b.ReserveConstant(int(EstimateMemory(len(view.Query)))) { // The statement's own estimate lacks this text.
		statement, err := Parse(view.Query)
		if query, isSelect := statement.(*Select); isSelect {
			query.Table, b.parsedViews[view.Name] = nil, query // It is not the statement's outermost query.
		} else {
			b.Fail(errcode.New(errcode.Unsupported, "the query of view %q is not valid in this release: %v", view.Name, err))
		}
	}
	return b.parsedViews[view.Name], zone
}
