package dayaggregate

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/dayscan/daygroup"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const (
	// An array with an element for each group number may have maxDenseGroups, and denseGroupsPerCell for each cell that is read.
	maxDenseGroups, denseGroupsPerCell = 1 << 22, 16
	// numberedGroupBytes is the memory of a group in a grouping.PairTable that has just grown, and in the sorted list of the groups.
	numberedGroupBytes = 64
)

// part is the cells of one day file that an aggregation adds up. It is immutable.
type part struct {
	*daygroup.Grouping
	arguments []argument
	// excluded has the count of the records, and then for each argument the count of its values and, for a sum, that sum.
	excluded []daygroup.ExcludedGroup
}

// divideTask returns a division without excluded rows, since each part subtracts its own.
func divideTask(ctx context.Context, task *dayscan.Task, groupBy []plan.GroupKey, aggregates []plan.Aggregate) (dayscan.Division[part], error) {
	subtracted := []plan.Aggregate{{Function: plan.Count}}
	for _, call := range aggregates {
		// The segments evaluate a computed argument while they scan, which the rows of a remainder cannot do.
		if !call.Function.IsMergeable() || call.Column.ID >= schema.FirstComputedID {
			return dayscan.Division[part]{}, dayscan.ErrUnused
		}
		if subtracted = append(subtracted, plan.Aggregate{Function: plan.Count, Column: call.Column}); call.Function == plan.Sum {
			subtracted = append(subtracted, call)
		}
	}
	return dayscan.Divide(ctx, task, func(day *dayscan.Day) (*part, dayscan.Remainder) {
		arguments, isSupported := newArguments(day, aggregates)
		if !isSupported {
			return nil, dayscan.Remainder{}
		}
		groups := daygroup.New(ctx, day, groupBy, func(candidate *dayfile.Projection) bool { return hasArguments(day.File, candidate, arguments) })
		if groups == nil {
			return nil, dayscan.Remainder{}
		}
		excluded, err := groups.AggregateExcluded(ctx, nil, subtracted)
		if err != nil {
			return nil, dayscan.Remainder{}
		}
		return &part{groups, arguments, excluded}, dayscan.Remainder{Added: groups.Cover.Added}
	})
}

// totals is the aggregates of the groups of one part, in arrays. No sum within one file overflows.
type totals struct {
	*part
	// recordCounts is 0 at the indexes that are not in use.
	recordCounts []int64
	byArgument   []argumentTotals
	// cellCount bounds the number of groups.
	cellCount int
	// numbering assigns the indexes. If it is nil, a group's index is its number less firstGroup.
	firstGroup  int64
	numbering   *grouping.PairTable
	highs, lows []uint32
	// maxGroupCount limits numbering. If hasSubtractions is set, that also has groups which the result lacks.
	maxGroupCount   int
	hasSubtractions bool
	memory          *memory.Allowance
	// groupReaders serve all ranges of groups.
	groupReaders map[*dayfile.Projection]*daygroup.Reader
}

type argumentTotals struct {
	// valueCounts is nil if the argument has no NULL. numbers has sums or encoded extremes, and is nil for a count.
	valueCounts, numbers []int64
}

// listArrays returns the arrays that are in use.
func (t *totals) listArrays() []*[]int64 {
	arrays := []*[]int64{&t.recordCounts}
	for index, each := range t.arguments {
		if each.hasNulls() {
			arrays = append(arrays, &t.byArgument[index].valueCounts)
		}
		if each.function != plan.Count {
			arrays = append(arrays, &t.byArgument[index].numbers)
		}
	}
	return arrays
}

// growArrays appends zeros up to length.
func (t *totals) growArrays(length int) {
	arrays := t.listArrays()
	groupBytes := 8 * len(arrays)
	if t.numbering != nil {
		groupBytes = 2*groupBytes + numberedGroupBytes
	}
	segment.RaiseReadError(t.memory.Cover(int64(length * groupBytes)))
	for _, array := range arrays {
		oldLength := len(*array)
		*array = bufferpool.Grow(*array, length-oldLength)[:length]
		clear((*array)[oldLength:])
	}
}

func (t *totals) release() {
	for _, array := range t.listArrays() {
		bufferpool.Put(*array)
	}
	t.memory.Release()
}

// convertToIndexes replaces each of groups by its index.
func (t *totals) convertToIndexes(groups []int64) {
	if t.numbering == nil {
		for position := 0; position < len(groups) && t.firstGroup > 0; position++ {
			groups[position] -= t.firstGroup
		}
		return
	}
	t.highs, t.lows = t.highs[:0], t.lows[:0]
	for _, group := range groups {
		t.highs, t.lows = append(t.highs, uint32(group>>32)), append(t.lows, uint32(group))
	}
	t.numbering.NumberPairs(t.highs, t.lows)
	for position, index := range t.highs {
		groups[position] = int64(index)
	}
	if len(t.numbering.Pairs) > t.maxGroupCount && t.hasSubtractions {
		segment.RaiseReadError(dayscan.ErrUnused)
	} else if len(t.numbering.Pairs) > t.maxGroupCount {
		segment.RaiseReadError(aggregate.NewTooManyGroupsError())
	}
	t.growArrays(len(t.numbering.Pairs))
}

// computeTotals adds the cells of cover, which is p.Cover or a restriction of it to some groups. It calls use at least once, with the
// totals of consecutive ranges of groups. The excluded rows of the groups outside the restriction leave negative counts, so scanRuns skips those groups.
func (p *part) computeTotals(ctx context.Context, cover *dayscan.Cover, maxGroupCount int, use func(*totals)) {
	scans := cover.ChooseScans(ctx, !slices.ContainsFunc(p.arguments, argument.isExtreme), func(each *dayscan.Cover) ([]dayscan.Scan, bool) {
		return p.findScans(ctx, each)
	})
	t := &totals{part: p, byArgument: make([]argumentTotals, len(p.arguments)), maxGroupCount: maxGroupCount, memory: memory.NewAllowance(ctx)}
	defer t.release()
	t.hasSubtractions, t.groupReaders = len(scans.Subtracted)+len(p.excluded) > 0, map[*dayfile.Projection]*daygroup.Reader{}
	for _, scan := range scans.Added {
		t.cellCount += scan.Pages.CountCells()
	}
	if p.GroupLimit > int64(min(maxDenseGroups, denseGroupsPerCell*t.cellCount)>>p.Day.GetTask().SizeShift) {
		t.numbering = new(grouping.PairTable)
		t.addRange(ctx, groupRange{scans, 0, p.GroupLimit})
		use(t)
		return
	}
	for _, each := range p.divideGroups(scans) {
		for _, array := range t.listArrays() {
			*array = (*array)[:0]
		}
		t.firstGroup = each.start
		t.growArrays(int(each.end - each.start))
		t.addRange(ctx, each)
		use(t)
	}
}

// addRange adds the cells of some groups to empty totals, and subtracts their excluded rows.
func (t *totals) addRange(ctx context.Context, groups groupRange) {
	for _, scan := range groups.Subtracted {
		t.addScan(ctx, scan)
	}
	if len(groups.Subtracted) > 0 {
		t.negate()
	}
	for _, scan := range groups.Added {
		t.addScan(ctx, scan)
	}
	t.subtractExcluded(slices.DeleteFunc(slices.Clone(t.excluded), func(excluded daygroup.ExcludedGroup) bool {
		return excluded.Group < groups.start || excluded.Group >= groups.end
	}))
}

func (t *totals) negate() {
	for _, array := range t.listArrays() {
		for index, number := range *array {
			(*array)[index] = -number
		}
	}
}

func (t *totals) addScan(ctx context.Context, scan dayscan.Scan) {
	if t.groupReaders[scan.Projection] == nil {
		t.groupReaders[scan.Projection] = t.NewReader(scan.Projection)
	}
	groups, countColumn := t.groupReaders[scan.Projection], scan.Projection.FindColumn(dayfile.CountKind, 0)
	readers, commonGroup := make([]argumentReader, len(t.arguments)), make([]int64, 1)
	for index, each := range t.arguments {
		readers[index], _ = each.newReader(t.Day.File, scan.Projection)
	}
	scan.Pages.Scan(ctx, func(page *projection.Page) bool {
		var indexes groupIndexes
		if group, isCommon := groups.ReadCommonGroup(page); isCommon {
			commonGroup[0] = group
			t.convertToIndexes(commonGroup)
			indexes.common = commonGroup[0]
		} else {
			indexes.byCell = groups.ReadGroups(page)
			t.convertToIndexes(indexes.byCell)
		}
		counts := page.ReadColumn(countColumn)
		indexes.addNumbers(t.recordCounts, counts)
		for index := range readers {
			readers[index].addPage(page, counts, indexes, &t.byArgument[index])
		}
		return true
	})
}

func (t *totals) subtractExcluded(groups []daygroup.ExcludedGroup) {
	indexes := make([]int64, len(groups))
	for position, excluded := range groups {
		indexes[position] = excluded.Group
	}
	t.convertToIndexes(indexes)
	for position, excluded := range groups {
		index, cells := indexes[position], excluded.Cells[1:]
		t.recordCounts[index] -= excluded.Cells[0].Key.Int()
		for argumentIndex, each := range t.arguments {
			if each.hasNulls() {
				t.byArgument[argumentIndex].valueCounts[index] -= cells[0].Key.Int()
			}
			if cells = cells[1:]; each.function != plan.Sum {
				continue
			}
			if cells[0].Valid {
				t.byArgument[argumentIndex].numbers[index] -= int64(cells[0].Key.Int128().Low)
			}
			cells = cells[1:]
		}
	}
}

// scanRuns calls visit for each run of groups that have records and the same quotient by runLength, in ascending order. It passes their
// numbers and their indexes, which are valid during the call.
// isNeeded, unless it is nil, precedes each call, and tells from the run's first possible number whether to make it.
func (t *totals) scanRuns(runLength int64, isNeeded func(firstGroup int64) bool, visit func(groups, indexes []int64)) {
	if t.numbering == nil {
		t.scanDenseRuns(runLength, isNeeded, visit)
		return
	}
	var groups, indexes []int64
	for index, count := range t.recordCounts {
		if count > 0 {
			indexes = append(indexes, int64(index))
		}
	}
	slices.SortFunc(indexes, func(a, b int64) int { return cmp.Compare(t.numbering.Pairs[a], t.numbering.Pairs[b]) })
	for position, index := range indexes {
		groups = append(groups, int64(t.numbering.Pairs[index]))
		if next := position + 1; next == len(indexes) || int64(t.numbering.Pairs[indexes[next]])/runLength != groups[0]/runLength {
			if isNeeded == nil || isNeeded(groups[0]-groups[0]%runLength) {
				visit(groups, indexes[next-len(groups):next])
			}
			groups = groups[:0]
		}
	}
}

func (t *totals) scanDenseRuns(runLength int64, isNeeded func(firstGroup int64) bool, visit func(groups, indexes []int64)) {
	runLength = min(runLength, int64(len(t.recordCounts)))
	buffer := bufferpool.Get[int64](2 * int(runLength))[:2*runLength]
	defer bufferpool.Put(buffer)
	groups, indexes := buffer[:runLength], buffer[runLength:]
	for start := int64(0); start < int64(len(t.recordCounts)); start += runLength {
		if isNeeded != nil && !isNeeded(t.firstGroup+start) {
			continue
		}
		groupCount := 0
		for offset, count := range t.recordCounts[start:][:runLength] {
			// The next group overwrites one without records, since a branch would be mispredicted.
			indexes[groupCount] = start + int64(offset)
			groupCount += int(uint64(-count) >> 63)
		}
		for position, index := range indexes[:groupCount] {
			groups[position] = t.firstGroup + index
		}
		if groupCount > 0 {
			visit(groups[:groupCount], indexes[:groupCount])
		}
	}
}

// getValueCounts returns the number of non-NULL values of an argument at each index.
func (t *totals) getValueCounts(argumentIndex int) []int64 {
	if t.arguments[argumentIndex].hasNulls() {
		return t.byArgument[argumentIndex].valueCounts
	}
	return t.recordCounts
}

// addToStates adds the aggregates of the group at index to states.
func (t *totals) addToStates(index int64, states []aggregate.State) {
	for argumentIndex, each := range t.arguments {
		number := int64(0)
		if each.function != plan.Count {
			number = t.byArgument[argumentIndex].numbers[index]
		}
		each.addToState(t.Day.File, &states[argumentIndex], t.getValueCounts(argumentIndex)[index], number)
	}
}
