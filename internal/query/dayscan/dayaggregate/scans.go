package dayaggregate

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// findScans returns the scans of the cells of cover.
func (p *part) findScans(ctx context.Context, cover *dayscan.Cover) (_ []dayscan.Scan, isCovered bool) {
	// unread is nil, or a measure whose values the projection must lack.
	find := func(cells *dayscan.Cover, unread *dayfile.Source) ([]dayscan.Scan, bool) {
		return cells.FindScans(ctx, func(stored *dayfile.Projection) (projection.Condition, bool) {
			return nil, p.HasKeys(stored) && hasArguments(p.Day.File, stored, p.arguments) && (unread == nil || stored.FindColumn(dayfile.ValueKind, unread.ID) < 0)
		})
	}
	return p.FindDisjointScans(ctx, cover, func(operand *dayscan.Cover) ([]dayscan.Scan, bool) {
		return p.FindBucketScans(operand, nil, find, func(rest *dayscan.Cover) ([]dayscan.Scan, bool) { return find(rest, nil) })
	})
}

// groupRange is the cells of the groups with start <= number < end.
type groupRange struct {
	dayscan.SignedScans
	start, end int64
}

// divideGroups returns ranges of the first key's codes whose arrays stay in the processor's cache. Clearing and
// reading the arrays of all groups took a third of a bill. It returns a single range if the pages are in another order.
func (p *part) divideGroups(scans dayscan.SignedScans) (ranges []groupRange) {
	const maxRangeGroups, maxPageRatio = 1 << 16, 2
	all, groupLimit := []groupRange{{scans, 0, p.GroupLimit}}, int64(maxRangeGroups)>>(2*p.Day.GetTask().SizeShift)
	if p.GroupLimit <= groupLimit || len(p.Keys) < 2 || p.Keys[0].Values != nil {
		return all
	}
	first := &p.Keys[0]
	groupsPerCode := p.GroupLimit / first.Radix
	codeCount, remainingPages := max(groupLimit/groupsPerCode, 1), 0
	for _, scan := range slices.Concat(scans.Added, scans.Subtracted) {
		remainingPages += maxPageRatio * scan.Pages.CountPages()
	}
	for start := int64(0); start < first.Radix; start += codeCount {
		codes := projection.Range{Min: start, Max: min(start+codeCount, first.Radix) - 1}
		restrict := func(list []dayscan.Scan) []dayscan.Scan {
			list = slices.Clone(list)
			for index := range list {
				scan := &list[index]
				scan.Pages = scan.Pages.Restrict(projection.InRanges(scan.Projection.FindColumn(dayfile.CodeKind, first.Source.ID), codes))
				remainingPages -= scan.Pages.CountPages() - 1
			}
			return list
		}
		ranges = append(ranges, groupRange{dayscan.SignedScans{Added: restrict(scans.Added), Subtracted: restrict(scans.Subtracted)}, start * groupsPerCode, (codes.Max + 1) * groupsPerCode})
		if remainingPages < 0 {
			return all
		}
	}
	return ranges
}
