package dayscan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

// Filter is a predicate on the records of one day file, in negation normal form. It is immutable, and safe for concurrent use.
// Leaves that the bounds and the dictionaries of the file decide have been replaced by constants.
type Filter struct {
	kind     filterKind
	operands []Filter
	// source, values and matchesNull describe a leaf. values has dictionary codes, or the physical values of a time or a measure.
	source      *dayfile.Source
	values      RangeSet
	matchesNull bool
	// zones keeps the translation of a rangeLeaf into zones, which takes a millisecond for a pattern and is the same in all projections.
	zones *cellSets
	// pattern replaces values in a patternLeaf.
	pattern *patternLeaf
	// expression describes a measureExpressionLeaf.
	expression *expressionLeaf
}

type filterKind uint8

const (
	conjunction filterKind = iota
	disjunction
	rangeLeaf
	textPatternLeaf
	measureExpressionLeaf
	// opaqueLeaf tests a column that no projection can have.
	opaqueLeaf
	// hint has one operand, which every record satisfies that matches the filters beside it.
	hint
)

func newConstant(isTrue bool) Filter {
	if isTrue {
		return Filter{kind: conjunction}
	}
	return Filter{kind: disjunction}
}

// IsTrue reports whether f is known to match every record of the file.
func (f Filter) IsTrue() bool { return f.kind == conjunction && len(f.operands) == 0 }

// IsFalse reports whether f is known to match no record of the file.
func (f Filter) IsFalse() bool { return f.kind == disjunction && len(f.operands) == 0 }

// And returns the filter of the records that match f and all others.
func (f Filter) And(others ...Filter) Filter {
	return combine(conjunction, append([]Filter{f}, others...))
}

// combine flattens operands, removes their constants, and puts the patterns and expressions last, because they are the most expensive to test.
func combine(kind filterKind, operands []Filter) Filter {
	result := Filter{kind: kind}
	for _, operand := range operands {
		switch {
		case operand.kind == kind:
			result.operands = append(result.operands, operand.operands...)
		case operand.IsTrue() || operand.IsFalse():
			return operand
		default:
			result.operands = append(result.operands, operand)
		}
	}
	if result.mergeLeaves(); slices.ContainsFunc(result.operands, func(operand Filter) bool { return operand.IsTrue() || operand.IsFalse() }) {
		return combine(kind, result.operands)
	}
	if len(result.operands) == 1 {
		return result.operands[0]
	}
	isPattern := func(operand Filter) bool {
		const maxVectorRanges = 24 // A directory of the key has a range of codes in each cluster.
		return operand.kind == textPatternLeaf || operand.kind == measureExpressionLeaf || len(operand.values) > maxVectorRanges
	}
	patterns := slices.DeleteFunc(slices.Clone(result.operands), func(operand Filter) bool { return !isPattern(operand) })
	result.operands = append(slices.DeleteFunc(result.operands, isPattern), patterns...)
	return result
}

// mergeLeaves leaves at most one rangeLeaf for each column among the operands.
func (f *Filter) mergeLeaves() {
	merged := f.operands[:0]
	for _, operand := range f.operands {
		index := slices.IndexFunc(merged, func(other Filter) bool {
			return operand.kind == rangeLeaf && other.kind == rangeLeaf && other.source.ID == operand.source.ID
		})
		switch {
		case index < 0:
			merged = append(merged, operand)
		case f.kind == conjunction:
			merged[index] = NewRangeFilter(operand.source, merged[index].values.Intersect(operand.values), merged[index].matchesNull && operand.matchesNull)
		default:
			merged[index] = NewRangeFilter(operand.source, merged[index].values.Unite(operand.values), merged[index].matchesNull || operand.matchesNull)
		}
	}
	f.operands = merged
}

// getDomain returns the bounds of the non-NULL codes or values of source. Min exceeds Max if there are none.
func getDomain(source *dayfile.Source) Range {
	if source.Role.IsCoded() {
		return Range{Max: int64(source.DistinctCount) - 1}
	}
	return Range{Min: source.Min, Max: source.Max}
}

// NewRangeFilter returns the filter of the records whose code in source, or whose physical time or measure, is in values.
func NewRangeFilter(source *dayfile.Source, values RangeSet, matchesNull bool) Filter {
	domain := NewRangeSet([]Range{getDomain(source)})
	values, matchesNull = values.Intersect(domain), matchesNull && source.HasNulls
	switch {
	case len(values) == 0 && !matchesNull:
		return newConstant(false)
	case slices.Equal(values, domain) && matchesNull == source.HasNulls:
		return newConstant(true)
	}
	return Filter{kind: rangeLeaf, source: source, values: values, matchesNull: matchesNull, zones: new(cellSets)}
}

// NewHint returns a filter for And that changes no result, because all matching records are known to satisfy implied.
// It lets a scan skip pages if the projection has the columns of implied.
func NewHint(implied Filter) Filter {
	if implied.IsTrue() || implied.IsFalse() {
		return implied
	}
	return Filter{kind: hint, operands: []Filter{implied}}
}

// FindSource returns the description of column in file, or nil if no projection can have it.
func FindSource(file *dayfile.File, column plan.Column) *dayfile.Source {
	// The type differs if the catalog has lost a column, and has issued its ID again.
	if source := file.FindSource(column.ID); source != nil && source.Type == column.Type && source.Role != dayfile.UnusedRole {
		return source
	}
	return nil
}

// resolvePredicate searches the dictionaries, and reads no cell. predicate may be nil.
func (d *Day) resolvePredicate(ctx context.Context, predicate *plan.Predicate) Filter {
	if predicate == nil {
		return newConstant(true)
	}
	if predicate.Operator == plan.And || predicate.Operator == plan.Or {
		kind, operands := conjunction, make([]Filter, len(predicate.Children))
		if predicate.Operator == plan.Or {
			kind = disjunction
		}
		for index := range operands {
			operands[index] = d.resolvePredicate(ctx, &predicate.Children[index])
		}
		return combine(kind, operands)
	}
	switch source := FindSource(d.File, predicate.Column); {
	case d.derivations[predicate.Column.ID] != nil:
		return d.derivations[predicate.Column.ID].newFilter(predicate)
	case predicate.Column.ID.IsTableColumn() && d.FindSource(predicate.Column.ID) == nil:
		return newConstant(predicate.Operator == plan.IsNull) // The file lists every table column, so this one was added after the seal.
	case source == nil:
		return d.resolveExpression(ctx, predicate)
	case predicate.Operator == plan.IsNull:
		return NewRangeFilter(source, nil, true)
	case predicate.Operator != plan.InIntervals:
		return resolvePattern(ctx, d.OpenDictionary(source.ID), source, predicate, d.task)
	case source.Role.IsCoded():
		return NewRangeFilter(source, findCodes(ctx, d.OpenDictionary(source.ID), source, predicate.Intervals), false)
	default:
		return NewRangeFilter(source, convertIntervals(predicate.Intervals), false)
	}
}

// findCodes returns the codes of the values that lie in intervals.
func findCodes(ctx context.Context, dictionary *dayfile.Dictionary, source *dayfile.Source, intervals []plan.Interval) RangeSet {
	ranges := make([]Range, len(intervals))
	for index, interval := range intervals {
		Yield(ctx)
		if ranges[index] = getDomain(source); interval.Start != "" {
			code, _ := dictionary.FindCode(interval.Start)
			ranges[index].Min = int64(code)
		}
		if interval.End != "" {
			code, _ := dictionary.FindCode(interval.End)
			ranges[index].Max = int64(code) - 1
		}
	}
	return NewRangeSet(ranges)
}

// mapLeaves returns f with each rangeLeaf on source replaced by the result of replace.
func (f Filter) mapLeaves(source *dayfile.Source, replace func(leaf Filter) Filter) Filter {
	switch {
	case f.kind == rangeLeaf && f.source.ID == source.ID:
		return replace(f)
	case f.kind != conjunction && f.kind != disjunction:
		return f
	}
	operands := make([]Filter, len(f.operands))
	for index, operand := range f.operands {
		operands[index] = operand.mapLeaves(source, replace)
	}
	return combine(f.kind, operands)
}

// BoundValues returns a superset of the non-NULL codes or values that source has in the matching records.
func (f Filter) BoundValues(source *dayfile.Source) RangeSet {
	values := NewRangeSet([]Range{getDomain(source)})
	switch {
	case f.kind == rangeLeaf && f.source.ID == source.ID:
		return f.values
	case f.kind == conjunction:
		for _, operand := range f.operands {
			values = values.Intersect(operand.BoundValues(source))
		}
	case f.kind == disjunction:
		values = nil
		for _, operand := range f.operands {
			values = values.Unite(operand.BoundValues(source))
		}
	}
	return values
}

// ReadsSource reports whether a leaf of f tests the column with the given ID.
func (f Filter) ReadsSource(id schema.ColumnID) bool {
	if f.expression != nil {
		return slices.ContainsFunc(f.expression.inputs, func(input *dayfile.Source) bool { return input.ID == id })
	}
	return f.source != nil && f.source.ID == id || slices.ContainsFunc(f.operands, func(operand Filter) bool { return operand.ReadsSource(id) })
}
