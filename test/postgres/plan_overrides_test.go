package postgres

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/query/plan/choice"
)

// reducedLimits has the values from which a run draws each limit that it overrides. The other points are booleans.
var reducedLimits = map[choice.Point][]int{
	choice.PageRows:          {7, 16, 40},
	choice.LargeGroupRecords: {2, 4, 12, 40},
	choice.NodeBytes:         {4 << 10, 16 << 10},
	choice.ChunkBytes:        {1 << 10, 8 << 10},
	choice.VisitBytes:        {1 << 10},
	choice.HistogramBytes:    {8 << 10, 32 << 10},
}

// memoryPoints are the choices that a node's memory can decide. A snapshot must give the same rows in the same order whatever they are.
var memoryPoints = []choice.Point{
	choice.SeparateModes, choice.SeparateSearches, choice.MergeOuterGroups, choice.PlanExpansion, choice.TooManyGroups, choice.HashAllKeys, choice.LargeGroups,
	choice.OuterSlices, choice.ExchangeLeaders, choice.SingleGroups, choice.PageRows, choice.LargeGroupRecords, choice.NodeBytes, choice.ChunkBytes, choice.HistogramBytes,
	choice.RankNullSums, choice.VisitBytes,
}

// omitMemoryPoints returns a copy of values without memoryPoints.
func omitMemoryPoints(values map[choice.Point]int) map[choice.Point]int {
	values = maps.Clone(values)
	for _, point := range memoryPoints {
		delete(values, point)
	}
	return values
}

// branch is one outcome of a choice.
type branch struct {
	point        choice.Point
	isOverridden bool
}

// planOverrides implements choice.Overrides for one run of a statement.
type planOverrides struct {
	// values has each overridden point: its limit, or 1.
	values map[choice.Point]int

	mu sync.Mutex
	// takenBranches has the choices that have arisen.
	takenBranches map[branch]bool
}

func newPlanOverrides(values map[choice.Point]int) *planOverrides {
	return &planOverrides{values: values, takenBranches: map[branch]bool{}}
}

// drawOverrides overrides half of memoryPoints, and each other point with the given probability.
func drawOverrides(random *rand.Rand, probability float64) map[choice.Point]int {
	values := map[choice.Point]int{}
	for _, point := range choice.ListPoints() {
		if draw := random.Float64(); slices.Contains(memoryPoints, point) && draw < 0.5 || draw < probability {
			values[point] = drawOverride(random, point)
		}
	}
	return values
}

func drawOverride(random *rand.Rand, point choice.Point) int {
	if limits := reducedLimits[point]; limits != nil {
		return limits[random.IntN(len(limits))]
	}
	return 1
}

func (o *planOverrides) IsOverridden(point choice.Point) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	taken := branch{point: point, isOverridden: o.values[point] > 0}
	o.takenBranches[taken] = true
	return taken.isOverridden
}

func (o *planOverrides) GetLimit(point choice.Point, defaultLimit int) int {
	if o.IsOverridden(point) {
		return min(o.values[point], defaultLimit)
	}
	return defaultLimit
}

func (o *planOverrides) listTakenBranches() map[branch]bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return maps.Clone(o.takenBranches)
}
