package sql

import (
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

// Environment is everything outside a query's text that its meaning depends on.
type Environment struct {
	// Table is the table named by Select.GetTableName.
	Table *schema.Table
	// Now is the value of now(), and Zone the session's time zone.
	Now        time.Time
	Zone       calendar.Zone
	Parameters []Parameter
}

// Parameter is the value of one $n, in PostgreSQL's text format for its Type.
type Parameter struct {
	Type   Type   `cbor:"1,keyasint,omitempty" json:"type,omitempty"`
	Text   string `cbor:"2,keyasint,omitempty" json:"text,omitempty"`
	IsNull bool   `cbor:"3,keyasint,omitempty" json:"is_null,omitempty"`
	// An array has Elements of Type instead of Text.
	IsArray  bool        `cbor:"4,keyasint,omitempty" json:"is_array,omitempty"`
	Elements []Parameter `cbor:"5,keyasint,omitempty" json:"elements,omitempty"`
}

// Column describes a column of a result.
type Column struct {
	Name string
	Type value.Type
}

// Bound is a query whose names, times and parameters are resolved.
type Bound struct {
	// Query is nil if the statement reads no table. Rows is then its result.
	Query   *plan.Query
	Rows    [][]value.Value
	Columns []Column
}

// binder holds what all clauses of a statement share.
type binder struct {
	Environment
	// isDescribing makes parameters placeholders, whose inferred types are written to Parameters.
	isDescribing bool
	query        plan.Query
}

// Bind compiles query in environment.
func Bind(query *Select, environment Environment) (*Bound, error) {
	return (&binder{Environment: environment}).bind(query)
}

// Describe returns the result columns of query before its parameters have values.
// It returns declared, the parameters' types, with Unknown types inferred where possible.
func Describe(query *Select, table *schema.Table, declared []Parameter) ([]Column, []Parameter, error) {
	b := binder{isDescribing: true, Environment: Environment{Table: table, Now: time.Unix(0, 0), Parameters: slices.Clone(declared)}}
	bound, err := b.bind(query)
	if err != nil {
		return nil, nil, err
	}
	return bound.Columns, b.Parameters, nil
}

func (b *binder) bind(query *Select) (*Bound, error) {
	level, err := b.bindSelect(query)
	if err != nil {
		return nil, err
	}
	if query.from != nil {
		return &Bound{Query: &b.query, Columns: level.columns}, nil
	}
	// A query without FROM is an outer query over one empty row.
	rows, err := postprocess.Apply(&b.query, [][]value.Value{{}})
	return &Bound{Rows: rows, Columns: level.columns}, err
}

// bindSelect binds the innermost query first, and chains each outer one to the Finish of its subquery.
func (b *binder) bindSelect(query *Select) (*selectBinder, error) {
	if query.from != nil && query.from.subquery == nil {
		return b.bindTableSelect(query)
	}
	outer := &plan.Outer{}
	source, innerFinish := &relation{}, &b.query.Finish
	if query.from != nil {
		inner, err := b.bindSelect(query.from.subquery)
		if err != nil {
			return nil, err
		}
		if source, outer.Series, err = b.bindDerivedRelation(query.from, inner.columns); err != nil {
			return nil, err
		}
		innerFinish = inner.finish
	}
	level := &selectBinder{binder: b, source: source, finish: &outer.Finish}
	if err := level.bindClauses(query); err != nil {
		return nil, err
	}
	outer.Projection, outer.Filter, outer.GroupBy, outer.Aggregates = source.projection, level.filter, level.groupBy, level.aggregates
	innerFinish.Outer = outer
	return level, nil
}

func (b *binder) bindTableSelect(query *Select) (*selectBinder, error) {
	if b.Table == nil {
		return nil, errcode.New(errcode.NotFound, "table %q does not exist", query.from.table)
	}
	if !query.isGrouped() {
		return nil, newUnsupportedError("a SELECT of individual records is not supported: use an aggregate function or GROUP BY")
	}
	level := &selectBinder{binder: b, source: newTableRelation(b.Table, query.from.alias), finish: &b.query.Finish}
	if err := level.bindClauses(query); err != nil {
		return nil, err
	}
	b.query.Table, b.query.Filter, b.query.Window = b.Table.ID, level.filter, findWindow(level.filter, b.Table)
	b.query.GroupBy, b.query.Aggregates = level.groupBy, level.aggregates
	b.query.TopK = findTopK(&b.query)
	return level, nil
}
