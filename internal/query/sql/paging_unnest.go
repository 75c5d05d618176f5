package sql

import (
	"slices"

	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// maybeExpandExportedRecords is expandOutputs as a step of the plan, so that each page of an export expands its own records.
// It does nothing, and returns false, unless plansExpansion is set, and query is the outermost one and only filters, sorts and limits records.
func (s *selection) maybeExpandExportedRecords(query *Select) bool {
	r := s.source
	items := slices.Concat(mapSlice(s.outputs, func(output namedColumn) *expression.Node { return output.node }), s.listSortItems())
	hasPlainRecords := r.table != nil && countLeadingFilters(r.steps) == len(r.steps)
	// The trace of a plan's expansion would refuse some arrays of a partly expired table that addExpansion accepts.
	if !s.IsExport || query.Table == nil || !hasPlainRecords || query.IsDistinct || s.distinctOn != nil || query.KeepsTies || s.hasExpiredRecords() ||
		!slices.ContainsFunc(items, isExpansion) || slices.ContainsFunc(items, (*expression.Node).IsLocal) {
		return false
	}
	if s.canPlanExpansion = s.Err == nil; !s.plansExpansion {
		return false
	}
	s.addMatchFilter(items, func(*expression.Node) bool { return true })
	expansion := &plan.Expansion{InputWidth: r.width}
	var calls []*expression.Node
	s.rewrite(func(node *expression.Node) *expression.Node {
		if !isExpansion(node) {
			return node
		}
		if !slices.ContainsFunc(calls, node.Equal) {
			calls = append(calls, node)
			expansion.Arrays, expansion.ReturnsSubscripts = append(expansion.Arrays, node.Operands[0]), append(expansion.ReturnsSubscripts, returnsSubscripts(node))
		}
		return expression.NewInput(node.Type, r.width+slices.IndexFunc(calls, node.Equal)+1)
	})
	r.steps, r.width = append(r.steps, plan.Step{Expand: expansion}), r.width+len(calls)
	return true
}

// planExpansionPaging returns the paging of expanded records with the given order, or nil if that starts with an element.
func (p *planner) planExpansionPaging(order []plan.SortKey) *plan.GroupPaging {
	elementIndex := slices.IndexFunc(order, func(key plan.SortKey) bool { return p.readsWindowResult(key.Expression) })
	if elementIndex < 0 {
		return &plan.GroupPaging{Keys: mapSlice(p.listRecordOrder(order), newPageKey), DividesIdenticalRecords: true}
	} else if keys := p.planColumnOrder(order[:elementIndex]); keys != nil {
		return &plan.GroupPaging{Keys: mapSlice(keys, newPageKey)}
	}
	return nil
}
