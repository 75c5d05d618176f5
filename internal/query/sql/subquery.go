package sql

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/postprocess"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// MaxSubqueries is the most distinct subqueries of one statement that read the table.
const MaxSubqueries = 32

// subqueryResult is a plan on which the statement depends. A WITH query that is used twice runs once.
type subqueryResult struct {
	query   *plan.Query
	encoded []byte
	// hasRun is false if only its cached lookup was used.
	hasRun bool
	rows   [][]value.Value
	err    error
}

// materialize computes the columns of r, and describes each. In a dry run there are no rows.
func (b *binder) materialize(r *relation, options planOptions) (rows [][]value.Value, origins []timeOrigin) {
	if b.Err != nil || b.plansNothing {
		return nil, make([]timeOrigin, len(r.columns))
	}
	if r.table != nil {
		query, origins := b.planQuery(r, options|mayExpectFewGroups)
		if rows = b.runSubquery(query); query.ExpectsFewGroups && b.clearTooManyGroups() {
			query, origins = b.planQuery(r, options)
			rows = b.runSubquery(query)
		}
		return rows, origins
	}
	b.Fail(r.joinOrderErr)
	r.computeJoin()
	steps := append(slices.Clip(r.steps), plan.Step{Project: r.listNodes()})
	if origins = b.traceSteps(steps, r.origins); b.Err != nil {
		return nil, origins
	}
	steps, readPositions := reduceSteps(steps, len(r.origins))
	if b.recordReads(r, readPositions...); !b.isDryRun {
		if r.generatedRows != nil {
			rows, b.Err = postprocess.ApplyToGeneratedRows(b.ctx, steps, r.generatedRows)
		} else {
			rows, b.Err = postprocess.ApplySteps(b.ctx, steps, r.rows)
		}
	}
	return rows, origins
}

// clearTooManyGroups follows the run of a plan with ExpectsFewGroups. It reports whether that plan has failed in a way that another one may not.
func (b *binder) clearTooManyGroups() bool {
	if errcode.Get(b.Err) != errcode.TooLarge {
		return false
	}
	b.Err = nil
	return true
}

func (b *binder) runSubquery(query *plan.Query) [][]value.Value {
	// The dry run that looks for a correlation is followed by a real one.
	if b.Err != nil || b.isDryRun && b.RunSubquery != nil {
		return nil
	}
	result := b.registerSubquery(query)
	if result == nil {
		return nil
	}
	if !result.hasRun && !b.isDryRun {
		result.query.Attachments = listAttachments(result.query)
		result.rows, result.err = b.RunSubquery(b.ctx, result.query)
		result.hasRun = true
	}
	b.Err = result.err
	return result.rows
}

// registerSubquery returns the entry of b.subqueries that equals query, and adds it if necessary. It fails and returns nil beyond MaxSubqueries.
func (b *binder) registerSubquery(query *plan.Query) *subqueryResult {
	encoded := wire.Marshal(query)
	if index := slices.IndexFunc(b.subqueries, func(other *subqueryResult) bool { return bytes.Equal(other.encoded, encoded) }); index >= 0 {
		return b.subqueries[index]
	}
	if len(b.subqueries) >= MaxSubqueries {
		b.Fail(newTooLargeError("the statement has more than %d subqueries that read the table", MaxSubqueries))
		return nil
	}
	result := &subqueryResult{query: query, encoded: encoded}
	b.subqueries = append(b.subqueries, result)
	return result
}

// bindSubquery binds a subquery in an expression. Unless it is correlated, it runs now and becomes a
// constant, so that a condition such as "latency > (SELECT ...)" uses the same indexes as a literal.
func (s *scope) bindSubquery(node *syntax.Node) *expression.Node {
	s.UsesSession = true // Its value is that of one snapshot.
	var references []*syntax.Node
	var arguments []*expression.Node
	probe := s.newInnerBinder(func(reference *syntax.Node) *expression.Node {
		outer := s.findVisibleColumn(reference)
		if outer == nil {
			return nil
		}
		if s.findColumn(s.source, reference) != nil {
			s.correlatedSubqueries[node], s.subqueryModifiers[reference] = true, s.source.findColumnModifiers(reference)
		}
		references, arguments = append(references, reference), append(arguments, outer)
		return expression.NewPlaceholder(reference.String(), new(outer.Type))
	})
	// A real run follows, which alone can check a plan: the bounds of its times may be placeholders here.
	probe.isDryRun, probe.plansNothing = true, s.plansNothing || !s.isDryRun
	result := probe.evaluateSubquery(node)
	switch {
	case s.isUnreachable && len(references) == 0:
		return expression.NewNull(result.Type)
	case s.Err != nil || s.isDryRun && len(references) == 0:
		return result
	case len(references) == 0:
		constant := s.newInnerBinder(nil).evaluateSubquery(node)
		return cmp.Or(s.deferValueError(node, result.Type), constant)
	case s.source.table != nil || probe.readsTable || s.source.mayJoinRecords && node.Name == "exists":
		if s.inference != nil {
			return result
		}
		return s.bindCorrelatedExists(node, references[0])
	}
	literalZone, literalTime := s.Builder.LiteralZone, s.Builder.Now // Those of a view end before the callback runs.
	callback := expression.NewCallback(cmp.Or(s.view, &schema.View{}).Name+node.Location.GetText(), result.Type, func(cells []value.Value) (value.Value, error) {
		inner := s.newInnerBinder(func(reference *syntax.Node) *expression.Node {
			if index := slices.Index(references, reference); index >= 0 {
				return expression.NewConstant(arguments[index].Type, cells[index])
			}
			return nil
		})
		inner.Builder = s.newBuilder(s.ctx)
		inner.Builder.LiteralZone, inner.Builder.Now = literalZone, literalTime
		defer inner.ReleaseConstants()
		defer inner.openExpansionScope()()
		return inner.evaluateSubquery(node).Constant, inner.Err
	}, arguments...)
	callback.Constant = value.NewInt(int64(node.CommonTableScope)) // One text can name different WITH queries.
	return callback
}

// deferValueError follows the run of a subquery that has been bound without an error. If a value has made it fail, it clears
// that error and returns an expression that repeats it, because the statement fails only if a row needs the subquery. Otherwise it returns nil.
func (b *binder) deferValueError(subquery *syntax.Node, resultType value.Type) *expression.Node {
	if errcode.Get(b.Err) != errcode.InvalidInput {
		return nil
	}
	b.deferredErr, b.Err = subquery.Location.WrapError(b.Err), nil
	return expression.NewFailure(resultType, b.deferredErr.Error())
}

func (b *binder) newInnerBinder(resolveOuter columnResolver) *binder {
	inner := *b
	inner.outerResolvers, inner.readsTable = append(slices.Clip(b.outerResolvers), resolveOuter), false
	return &inner
}

// evaluateSubquery returns the value of a subquery: a constant or, in a dry run, a placeholder.
func (b *binder) evaluateSubquery(node *syntax.Node) *expression.Node {
	result := b.bindQuery(node.Query)
	b.resolveUnknownColumns(result)
	switch {
	case b.Err != nil:
		return expression.NewNull(expression.Unknown)
	case node.Name == "exists":
		result.columns = []namedColumn{{node: expression.NewBoolean(true)}}
	case len(result.columns) != 1:
		return b.Fail(newInvalidError("the subquery must return one column, not %d", len(result.columns)))
	}
	resultType, options := result.columns[0].node.Type, planOptions(0)
	b.subqueryModifiers[node] = result.columns[0].modifiers
	if node.Name == "array" {
		if resultType.IsArray() {
			return b.Fail(newUnsupportedError("a subquery of type %s is not supported in ARRAY, IN, ANY or ALL: an array has one dimension", resultType))
		}
		if resultType = resultType.GetArrayType(); b.setSubqueries[node] {
			b.maybeRemoveDuplicates(result)
			options = readsLookup
		}
	} else {
		result.steps = append(result.steps, plan.Step{Limit: &plan.Limit{Count: 2}}) // A second row is needed only to report it.
	}
	rows, origins := b.materialize(result, options)
	cells := slices.Concat(rows...)
	switch {
	case node.Name == "array" && origins[0] != unrelatedToTime, origins[0] == collectedTimes: // A constant has no origin.
		return b.failExpired()
	case b.isDryRun:
		return expression.NewPlaceholder(node.Location.GetText(), &resultType)
	case node.Name == "array":
		return b.NewArrayConstant(resultType, cells)
	case node.Name == "exists":
		return expression.NewBoolean(len(cells) > 0)
	case len(cells) > 1:
		return b.Fail(newInvalidError("more than one row returned by a subquery used as an expression"))
	}
	return expression.NewConstant(resultType, cmp.Or(cells...))
}
