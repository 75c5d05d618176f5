package sql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// Environment is everything outside a query's text that its meaning depends on.
type Environment struct {
	// Catalog has the tables and the views. A caller with a single table can set Table and Retention instead.
	Catalog   Catalog
	Table     *schema.Table
	Retention Retention
	// Lookups may be nil.
	Lookups *LookupCache
	// Now is the value of now(), and Zone the session's time zone.
	Now  time.Time
	Zone calendar.Zone
	// LiteralZone, unless it is nil, is the zone in which the statement was prepared. Its quoted literals are read in that zone.
	LiteralZone *calendar.Zone
	Parameters  []Parameter
	// PrefersColumns makes a word such as user, which is both a column and a function, mean the column instead of being
	// refused. It is set for a request that repeats a receipt, whose digest shows whether that was the statement's meaning.
	PrefersColumns bool
	// IsExport asks for Bound.GroupPaging.
	IsExport bool

	// RunSubquery returns the result of a part of the statement that the plan of the rest depends on.
	// If it is nil, nothing runs, and the plan is fit only for DescribePlan.
	RunSubquery func(context.Context, *plan.Query) ([][]value.Value, error)
	// System is nil if there are no system relations.
	System System
	// checkStatement, unless it is nil, returns errInvalidStatement if the function of that name refuses the statement.
	// A cached result of a subquery needs it, because it bypasses RunSubquery.
	checkStatement func() error
}

// System provides the relations and functions of pg_catalog and information_schema.
type System interface {
	// FindRelation returns a relation's rows, which are nil if it is always empty, or no columns if it does not exist.
	FindRelation(ctx context.Context, schemaName, name string) ([]Column, iter.Seq[[]value.Value], error)
	// BindFunction returns a call of the function, or a cast to the type, with the given name, or nil if
	// there is none. The result may be any expression, such as a constant or an expression.NewCallback.
	BindFunction(builder *expression.Builder, name string, arguments []*expression.Node) *expression.Node
}

// Column describes a column of a result.
type Column struct {
	Name      string
	Type      value.Type
	Modifiers TypeModifiers
}

// Bound is a query whose names, times, parameters and subqueries are resolved.
type Bound struct {
	// Query is nil if nothing is left for the cluster to do. Rows is then the result.
	Query   *plan.Query
	Rows    [][]value.Value
	Columns []Column
	// Subqueries are the plans that Bind needed the results of.
	Subqueries []*plan.Query
	// GroupPaging is set if an export can divide the groups of Query.
	GroupPaging *plan.GroupPaging

	tables map[schema.TableID]*Table
	// repeatedKey describes a key of a join that matches several rows, if there is one.
	repeatedKey string
}

// WrapError adds to an error of Query the key of a join that has multiplied its records, if that may be the cause.
func (b *Bound) WrapError(err error) error {
	if b.repeatedKey == "" || errcode.Get(err) != errcode.TooLarge {
		return err
	}
	return fmt.Errorf("%w; the key %s of a JOIN matches several rows, so the join has to follow the scan", err, b.repeatedKey)
}

// GetWindow returns the smallest window that contains those of all plans, or nil if one of them has none. It ignores the tables without a time column.
func (b *Bound) GetWindow() (window *plan.Window) {
	for _, query := range append(slices.Clip(b.Subqueries), b.Query) {
		switch {
		case query == nil || !b.hasTimeColumn(query.Table):
		case query.Window == nil:
			return nil
		case window == nil:
			window = query.Window
		default:
			window = &plan.Window{Min: min(window.Min, query.Window.Min), Max: max(window.Max, query.Window.Max)}
		}
	}
	return window
}

func (b *Bound) hasTimeColumn(table schema.TableID) bool {
	_, found := b.tables[table].Schema.FindTimeColumn()
	return found
}

// binder holds what all clauses of a statement share. Like its Builder, it keeps the
// first error in Err, and its methods return harmless values from then on.
type binder struct {
	Environment
	*expression.Builder
	ctx context.Context
	// inferredTypes, if not nil, makes parameters placeholders of these types.
	inferredTypes []value.Type
	// inference is nil except in inferParameterTypes.
	inference *parameterInference
	// isDryRun makes every subquery a placeholder and every result empty.
	isDryRun bool
	// plansNothing makes a dry run skip the planner, and so the checks that depend on the values of placeholders.
	plansNothing bool
	// outerResolvers has an element for each subquery in an expression that encloses the current query, innermost last.
	outerResolvers []columnResolver
	// readsTable is set once a query that this binder has bound reads the table.
	readsTable bool
	// currentQuery is the query whose clauses after FROM are being bound.
	currentQuery *Select
	// view is the innermost of the viewDepth views whose query is being bound, or nil.
	view      *schema.View
	viewDepth int
	// resizedTable, unless it is nil, is a partial table for which estimateRecordCount returns the opposite bound of its size before the purge.
	resizedTable *Table
	// firstPassErr, unless it is nil, is the error of an earlier pass that another choice of a lookup may avoid. See avoidError.
	firstPassErr error
	*statementState
}

// columnResolver resolves a column of an enclosing query, or returns nil.
type columnResolver func(*syntax.Node) *expression.Node

// getOuterResolver returns nil if the current query can see no outer column.
func (b *binder) getOuterResolver() columnResolver {
	if len(b.outerResolvers) == 0 {
		return nil
	}
	return b.outerResolvers[len(b.outerResolvers)-1]
}

// statementState is shared by the binders of all correlated subqueries.
type statementState struct {
	// workCount counts the expression nodes that were bound, which WITH queries can multiply.
	workCount int
	// expandedCount counts the nodes of reserveNodes, which expansionMemory covers.
	expandedCount   int
	expansionMemory *memory.Allowance
	subqueries      []*subqueryResult
	// tables has each table that was bound, and expiringTables those of which a plan may name an expired period, the latest last.
	tables         map[schema.TableID]*Table
	expiringTables []*Table
	// visibleRecordCounts has the results of countVisibleRecords.
	visibleRecordCounts map[schema.TableID]uint64
	// ignoresRetention makes every table count as complete.
	ignoresRetention bool
	parsedViews      map[string]*Select
	// viewSources is nil except in DefineView.
	viewSources map[string]*viewSource
	// repeatedKey becomes that of Bound.
	repeatedKey string
	// setSubqueries has the subqueries of IN, ANY and ALL, for which neither the order nor the duplicates of their rows matter.
	setSubqueries map[*syntax.Node]bool
	// deferredErr is the last error that deferValueError has cleared.
	deferredErr error
	// hasFailedIntermediate is set once a value has made computeIntermediate or the lookup of a join fail.
	hasFailedIntermediate bool
	// readColumns is nil except in the passes of bindWithoutUnreadColumns, which share it.
	readColumns map[intermediateColumn]bool
	// workingTables holds the rows that the previous round of each running recursion has added.
	workingTables map[*syntax.Recursion]*relation
	// correlatedSubqueries has each subquery that was bound and refers to a column of the query that directly encloses it.
	correlatedSubqueries map[*syntax.Node]bool
	// subqueryModifiers has the modifiers of each subquery in an expression that was bound, and of each of its references to an outer column.
	subqueryModifiers map[*syntax.Node]TypeModifiers
	// avoidableErrors has the codes of the errors that another choice of the lookups of some join or EXISTS may avoid.
	avoidableErrors []errcode.Code
	// hasCollation is set once an expression with COLLATE was bound.
	hasCollation bool
	// canPlanExpansion is set once maybeExpandExportedRecords has found a query that it supports, and plansExpansion enables it.
	canPlanExpansion, plansExpansion bool
}

func (e *Environment) newBuilder(ctx context.Context) *expression.Builder {
	builder := &expression.Builder{Zone: e.Zone, LiteralZone: e.LiteralZone, Now: e.Now.UnixMicro(), Context: ctx}
	if name := e.Zone.String(); calendar.CheckNoFixedOffset(name) != nil {
		builder.AcceptedFixedOffset = name
	}
	return builder
}

func newBinder(ctx context.Context, environment Environment) *binder {
	return &binder{
		Environment: environment, Builder: environment.newBuilder(ctx),
		ctx: ctx, statementState: &statementState{
			expansionMemory: memory.NewAllowance(ctx),
			workingTables:   map[*syntax.Recursion]*relation{}, subqueryModifiers: map[*syntax.Node]TypeModifiers{},
			correlatedSubqueries: map[*syntax.Node]bool{}, setSubqueries: map[*syntax.Node]bool{},
			tables: map[schema.TableID]*Table{}, visibleRecordCounts: map[schema.TableID]uint64{}, parsedViews: map[string]*Select{},
		},
	}
}

// newPlaceholderBinder returns the binder of a dry run in which the parameters are placeholders. It updates parameterTypes.
func newPlaceholderBinder(ctx context.Context, environment Environment, parameterTypes []value.Type) *binder {
	b := newBinder(ctx, environment)
	b.isDryRun, b.plansNothing, b.inferredTypes = true, true, parameterTypes
	return b
}

// checkStatement binds the whole of query, with a placeholder for each result of a subquery, and neither plans nor runs anything.
// Every name is thus resolved, in the subqueries and the views too, before the first record is read.
func checkStatement(ctx context.Context, query *Select, environment Environment) error {
	b := newBinder(ctx, environment)
	defer b.ReleaseConstants()
	b.isDryRun, b.plansNothing = true, true
	b.bindResult(query)
	return b.Err
}

// Bind compiles query in environment, and runs the subqueries that its plan depends on. The first of them waits until checkStatement
// has accepted the whole statement, so a statement without any is bound only once.
func Bind(ctx context.Context, query *Select, environment Environment) (*Bound, error) {
	if query.Table == nil || environment.RunSubquery == nil {
		return bindAndRun(ctx, query, environment)
	}
	check, checked := sync.OnceValue(func() error { return checkStatement(ctx, query, environment) }), environment
	checked.checkStatement = func() error {
		if check() != nil {
			return errInvalidStatement
		}
		return nil
	}
	checked.RunSubquery = func(ctx context.Context, subquery *plan.Query) ([][]value.Value, error) {
		if err := checked.checkStatement(); err != nil {
			return nil, err
		}
		return environment.RunSubquery(ctx, subquery)
	}
	bound, err := bindAndRun(ctx, query, checked)
	if err != nil {
		return nil, cmp.Or(check(), err)
	}
	return bound, nil
}

// errInvalidStatement ends the binding of a statement that checkStatement has refused. Unlike the error of a value, it is never deferred.
var errInvalidStatement = errors.New("the statement is invalid")

func bindAndRun(ctx context.Context, query *Select, environment Environment) (*Bound, error) {
	b := newBinder(ctx, environment)
	b.isDryRun = query.Table != nil && environment.RunSubquery == nil
	bound, err := b.bindDespiteUnreadColumns(query)
	if slices.Contains(b.avoidableErrors, errcode.Get(err)) {
		b.ReleaseConstants()
		isDryRun := b.isDryRun
		b = newBinder(ctx, environment)
		b.isDryRun, b.firstPassErr = isDryRun, err
		bound, err = b.bindDespiteUnreadColumns(query)
	}
	// A plan's expansion needs more memory for a small result and evaluates more constants, so it is only a fallback.
	if b.canPlanExpansion && !b.isDryRun && (errcode.Get(err) == errcode.TooLarge || choice.Force(choice.PlanExpansion)) {
		b.ReleaseConstants()
		b = newBinder(ctx, environment)
		b.plansExpansion = true
		return b.bindStatement(query)
	}
	return bound, err
}

func (b *binder) bindStatement(query *Select) (*Bound, error) {
	result := b.bindResult(query)
	bound := &Bound{Columns: result.listColumns(), tables: b.tables, repeatedKey: b.repeatedKey}
	switch {
	case result.table == nil:
		bound.Rows, _ = b.materialize(result, 0)
	case b.IsExport:
		bound.Query, _ = b.planQuery(result, keepsJoinOrder)
		bound.GroupPaging = b.planGroupPaging(result, bound.Query)
		bound.Query.Attachments = listAttachments(bound.Query)
	default:
		if bound.Query, _ = b.planQuery(result, mayExpectFewGroups); bound.Query.ExpectsFewGroups && !b.isDryRun {
			if bound.Rows, bound.Query = b.runSubquery(bound.Query), nil; b.clearTooManyGroups() {
				bound.Query, _ = b.planQuery(result, 0)
			}
		}
	}
	for _, executed := range b.subqueries {
		bound.Subqueries = append(bound.Subqueries, executed.query)
	}
	if errcode.Get(b.Err) == errcode.Expired && b.deferredErr != nil { // The subquery may have been the bound of the time.
		return nil, b.deferredErr
	} else if b.Err != nil {
		return nil, b.Err
	}
	return bound, nil
}

// Describe returns the result columns of query before its parameters have values. It returns
// environment.Parameters, which need only their types, with Unknown types inferred where possible.
func Describe(ctx context.Context, query *Select, environment Environment) ([]Column, []Parameter, error) {
	parameters, types := slices.Clone(environment.Parameters), make([]value.Type, len(environment.Parameters))
	for index := range parameters {
		types[index] = parameters[index].getValueType()
	}
	if slices.Contains(types, expression.Unknown) {
		if err := newPlaceholderBinder(ctx, environment, types).inferParameterTypes(query); err != nil {
			return nil, nil, err
		}
	}
	// As in the execution, every use of a parameter now has its final type.
	b := newPlaceholderBinder(ctx, environment, types)
	result := b.bindResult(query)
	if b.Err != nil {
		return nil, nil, b.Err
	}
	b.copyInferredTypes(parameters)
	return result.listColumns(), parameters, nil
}

func (b *binder) copyInferredTypes(parameters []Parameter) {
	for index, inferred := range b.inferredTypes {
		parameters[index].Type, parameters[index].IsArray = newParameterType(inferred.GetElementType()), inferred.IsArray()
	}
}

// bindResult binds the outermost query. A plain sum stays a WideInteger, which is smaller on the coordinator's link.
func (b *binder) bindResult(query *Select) *relation {
	result := b.bindQuery(query)
	b.resolveUnknownColumns(result)
	result.removeSumCasts()
	return result
}

// Limits on the expressions of a statement, after its subqueries and aliases are substituted.
const (
	maxExpressionDepth = 4 * syntax.MaxNesting
	maxWorkCount       = 5_000_000
	// queryWorkCount is the cost of binding one SELECT apart from its expressions, in nodes.
	queryWorkCount = 100
)

// checkComplexity charges the size of node to the statement.
func (b *binder) checkComplexity(node *expression.Node, depth int) {
	if b.workCount++; b.workCount > maxWorkCount || depth > maxExpressionDepth {
		b.Fail(newTooComplexError())
	}
	for index := 0; index < len(node.Operands) && b.Err == nil; index++ {
		b.checkComplexity(node.Operands[index], depth+1)
	}
}

// evaluateConstant returns the value of an expression that must not read a row. role names it in an error.
// It returns NULL if the value is not known: after an error, or for a placeholder.
func (b *binder) evaluateConstant(node *expression.Node, role string) value.Value {
	if len(node.ListInputs()) > 0 {
		b.Fail(newUnsupportedError("%s that depends on a column is not supported", role))
	}
	if b.Err != nil || node.HasPlaceholder() {
		return value.Value{}
	}
	constant, err := expression.EvaluateConstantContext(b.ctx, node)
	b.Fail(err)
	return constant
}

// evaluateRowBound is evaluateConstant for a value that decides only which rows exist. Describe treats it as not
// known, because it may depend on the clock and the zone of the execution.
func (b *binder) evaluateRowBound(node *expression.Node, role string) value.Value {
	if b.inferredTypes != nil {
		return value.Value{}
	}
	return b.evaluateConstant(node, role)
}

func mapSlice[From, To any](elements []From, convert func(From) To) []To {
	if elements == nil {
		return nil
	}
	results := make([]To, len(elements))
	for index, element := range elements {
		results[index] = convert(element)
	}
	return results
}
