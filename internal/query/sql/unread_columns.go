package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql/syntax"
)

// intermediateID identifies, in every pass of the binder, a result that is computed before its readers are bound.
// Results may share an ID. Each of them then has the columns that are read of any.
type intermediateID struct {
	// item is a side of a join. Any other result is the one with the given role in query.
	item  *syntax.FromItem
	query *Select
	role  string
	// expressionCount is set if only that many leading columns are the same in every pass, and the others are plain cells.
	expressionCount int
	// keyCount separates the results of grouping sets in which one call has different indexes.
	keyCount int
}

func (id intermediateID) getPlanOptions() planOptions {
	if id.item != nil {
		return readsLookup
	}
	return 0
}

type intermediateColumn struct {
	result intermediateID
	index  int
	// source, unless it is nil, is the intermediateColumn that this one copies, and replaces index.
	source any
}

// identifyColumn identifies the column of r at index. A plain cell is identified by where it comes from,
// because constant folding can remove cells that a dry run has, both here and in the result that r reads.
func (id intermediateID) identifyColumn(r *relation, index int) intermediateColumn {
	position := r.columns[index].node.Input
	switch {
	case id.expressionCount == 0 || index < id.expressionCount:
		return intermediateColumn{result: id, index: index}
	case position == 0 || slices.ContainsFunc(r.steps, replacesCells):
		return intermediateColumn{result: id, index: id.expressionCount + position}
	case position <= len(r.sources):
		return intermediateColumn{result: id, source: r.sources[position-1]}
	}
	return intermediateColumn{result: id, index: id.expressionCount + position - len(r.sources)}
}

// computeIntermediate is computeRelation for a result that only steps read, unless the caller uses recordReads.
// In a pass of bindWithoutUnreadColumns, a column that is not among readColumns is NULL.
func (b *binder) computeIntermediate(id intermediateID, r *relation) *relation {
	if r.computeJoin(); b.readColumns == nil {
		hadError := b.Err != nil
		computed := b.computeRelation(r, id.getPlanOptions())
		b.recordFailedIntermediate(hadError)
		return computed
	}
	reduced, sources := *r, make([]intermediateColumn, len(r.columns))
	reduced.columns = slices.Clone(r.columns)
	for index, column := range r.columns {
		if sources[index] = id.identifyColumn(r, index); !b.readColumns[sources[index]] {
			reduced.columns[index].node = expression.NewNull(column.node.Type)
		}
	}
	computed := b.computeRelation(&reduced, id.getPlanOptions())
	computed.sources = sources
	return computed
}

// recordFailedIntermediate follows the computation of an intermediate result. hadError states that b had failed before it.
func (b *binder) recordFailedIntermediate(hadError bool) {
	if !hadError && errcode.Get(b.Err) == errcode.InvalidInput {
		b.hasFailedIntermediate = true
	}
}

// recordReads adds the cells of r.rows at the 1-based positions to readColumns.
func (b *binder) recordReads(r *relation, positions ...int) {
	for _, position := range positions {
		if position <= len(r.sources) {
			b.readColumns[r.sources[position-1]] = true
		}
	}
}

// bindDespiteUnreadColumns is bindStatement, followed by bindWithoutUnreadColumns if necessary.
func (b *binder) bindDespiteUnreadColumns(query *Select) (*Bound, error) {
	bound, err := b.bindStatement(query)
	if b.hasFailedIntermediate && !b.isDryRun {
		if reduced, found, reducedErr := b.bindWithoutUnreadColumns(query); found {
			return reduced, reducedErr
		}
	}
	return bound, err
}

// bindWithoutUnreadColumns binds query again after a value has made an intermediate result fail, because PostgreSQL
// does not compute a column that nothing reads. Dry runs collect the read columns, one level of nesting at a time.
// A real run is valid only if it adds none, which proves that it has read no omitted column. found is false if no run was valid.
// The passes have new binders with the firstPassErr of b, and the valid one adds its avoidableErrors to those of b.
func (b *binder) bindWithoutUnreadColumns(query *Select) (_ *Bound, found bool, _ error) {
	const maxPassCount = 64
	readColumns, isDryRun := map[intermediateColumn]bool{}, true
	for range maxPassCount {
		pass, knownCount := newBinder(b.ctx, b.Environment), len(readColumns)
		pass.readColumns, pass.isDryRun, pass.firstPassErr = readColumns, isDryRun, b.firstPassErr
		pass.ignoresRetention = isDryRun // The bound of the time may be a placeholder.
		bound, err := pass.bindStatement(query)
		if len(readColumns) == knownCount && !isDryRun {
			b.avoidableErrors = append(b.avoidableErrors, pass.avoidableErrors...)
			return bound, true, err
		}
		pass.ReleaseConstants()
		isDryRun = len(readColumns) > knownCount
	}
	return nil, false, nil
}
