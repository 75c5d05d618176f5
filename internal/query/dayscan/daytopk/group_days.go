package daytopk

import (
	"context"

	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
)

// groupedDay is a day of a search for the leaders of all groups.
type groupedDay struct {
	*day
	// derivation is nil, or maps the codes of day.group to the groups.
	derivation *dayscan.Derivation
	// shallowTierCount is the number of leading tiers that cost little to read for all groups.
	shallowTierCount int
	// isSurplus states that another day of the same file has these records too, and that they do not match the filter.
	isSurplus bool
}

// newGroupedDays is newDays for a search for all groups. If the window cuts only the late records of the file, no result needs
// a projection with a time column, which has many times the cells.
func newGroupedDays(ctx context.Context, source *dayscan.Day, read columns) (result []*groupedDay, _ dayscan.Remainder, isCovered bool) {
	derivation := source.GetDerivation(read.group.ID)
	if derivation != nil {
		read.group = plan.Column{ID: derivation.Source.ID, Type: derivation.Source.Type}
	}
	days, remainder, isCovered := newDays(source, read, source.GetTask())
	for _, each := range days {
		each.addImpliedClusters(ctx)
		if !each.isOutlying {
			// With a negative value, the sum of a key with its surplus records would not be an upper bound.
			whole, surplus := each.cells.RemoveWindow()
			if late := each.maybeReadOutlying(ctx, each.cells.MoveToOutlying()); late != nil {
				each = late
			} else if late := each.maybeReadOutlying(ctx, surplus); late != nil && (each.weight == nil || each.weight.Min >= 0) {
				each.cells, result = whole, append(result, &groupedDay{day: late, derivation: derivation, isSurplus: true})
			}
		}
		result = append(result, &groupedDay{day: each, derivation: derivation, shallowTierCount: each.countShallowTiers()})
	}
	return result, remainder, isCovered
}

// maybeReadOutlying returns the day of cells, which selects only outlying rows. It returns nil if cells is, or if those rows lack a column.
func (d *day) maybeReadOutlying(ctx context.Context, cells *dayscan.Cover) *day {
	if cells == nil {
		return nil
	}
	late := *d
	late.cells, late.tierCount, late.isOutlying = cells, 1, true
	if _, isCovered := cells.FindScans(ctx, func(stored *dayfile.Projection) (projection.Condition, bool) {
		return nil, late.hasTotals(stored, dayfile.TierCount)
	}); !isCovered {
		return nil
	}
	return &late
}

// countShallowTiers returns the number of tiers that have projections of totals of their own, or 1 if there are no tiers.
func (d *day) countShallowTiers() (tierCount int) {
	if d.tierCount == 1 {
		return 1
	}
	for index := range d.Projections {
		if stored := &d.Projections[index]; stored.Ranked == d.key.ID && stored.EndTier < dayfile.TierCount && stored.FindColumn(dayfile.CountKind, 0) >= 0 {
			tierCount = max(tierCount, stored.EndTier)
		}
	}
	return tierCount
}
