// Package daygroup numbers the groups of a GROUP BY in the cells of one day file.
//
// Each key maps a cell to a digit: its dictionary code, or the index of its time bucket or derived value. A group's number is the
// mixed-radix number of its digits. It is the same in all projections of the file, and has no meaning in another file.
package daygroup

import (
	"context"
	"math"
	"slices"
	"sort"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/aggregatescan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

// maxRunCount limits the time buckets of one file. It allows two weeks of late records in buckets of 5 minutes.
const maxRunCount = 4096

// Key is one key of a GROUP BY.
type Key struct {
	Source *dayfile.Source
	// Radix is above every digit.
	Radix int64
	// Values has the value of each digit. It is nil if the digit is the code of Source, in which NULL is Source.DistinctCount.
	Values []value.Value

	// The codes or times from runStarts[i] up to the next start have the digit runDigits[i]. The first run has no lower bound.
	runStarts, runDigits []int64
	nullDigit            int64
	digits               map[value.Value]int64
}

func newMappedKey(source *dayfile.Source, nullValue value.Value) Key {
	key := Key{Source: source, digits: map[value.Value]int64{}}
	key.nullDigit = key.addValue(nullValue)
	return key
}

func (k *Key) addValue(cell value.Value) int64 {
	digit, isFound := k.digits[cell]
	if !isFound {
		digit, k.digits[cell], k.Values, k.Radix = k.Radix, k.Radix, append(k.Values, cell), k.Radix+1
	}
	return digit
}

func (k *Key) addRun(start int64, cell value.Value) {
	if digit := k.addValue(cell); len(k.runDigits) == 0 || k.runDigits[len(k.runDigits)-1] != digit {
		k.runStarts, k.runDigits = append(k.runStarts, start), append(k.runDigits, digit)
	}
}

// findRun returns the index of the run of a non-NULL code or time of a key that has Values.
func (k *Key) findRun(number int64) int {
	return sort.Search(len(k.runStarts)-1, func(run int) bool { return k.runStarts[run+1] > number })
}

// newKey returns false if no projection can have the key, or if the matching times have more than maxRunCount buckets.
func newKey(day *dayscan.Day, definition plan.GroupKey) (_ Key, isSupported bool) {
	if derived := day.DeriveRuns(definition.Column.ID); derived != nil {
		key, matching := newMappedKey(derived.Source, derived.NullValue), day.Filter.BoundValues(derived.Source)
		for index, run := range derived.Runs {
			if len(matching) > 0 && run.Max >= matching[0].Min && run.Min <= matching[len(matching)-1].Max {
				key.addRun(run.Min, derived.Values[index])
			}
		}
		return key, definition.Bucket == nil && (derived.Source.Role.IsCoded() || len(key.runStarts) <= maxRunCount)
	}
	source := dayscan.FindSource(day.File, definition.Column)
	switch {
	case source == nil:
		return Key{}, false
	case definition.Bucket == nil:
		return Key{Source: source, Radix: int64(source.DistinctCount) + 1}, source.Role.IsCoded()
	}
	bucketer, err := calendar.NewBucketer(*definition.Bucket)
	if err != nil || source.Role != dayfile.TimeRole {
		return Key{}, false
	}
	key, window := newMappedKey(source, value.Value{}), day.Filter.BoundValues(source)
	if len(window) == 0 {
		return key, true
	}
	for time, spanCount := window[0].Min, 0; spanCount < maxRunCount; spanCount++ {
		span := bucketer.FindSpan(time)
		if key.addRun(time, value.NewInt(span.Start)); span.Last >= window[len(window)-1].Max {
			return key, true
		}
		time = span.Last + 1
	}
	return Key{}, false
}

// ListCodes returns, for each digit of a key whose source is coded, the codes that may have it in a matching record. It is nil if the digits are the codes.
func (k *Key) ListCodes() (codesByDigit [][]int64) {
	if k.Values == nil {
		return nil
	}
	codesByDigit = make([][]int64, k.Radix)
	nullCode, code := int64(k.Source.DistinctCount), int64(0)
	for run, digit := range k.runDigits {
		for ; code < nullCode && (run+1 == len(k.runStarts) || code < k.runStarts[run+1]); code++ {
			codesByDigit[digit] = append(codesByDigit[digit], code)
		}
	}
	codesByDigit[k.nullDigit] = append(codesByDigit[k.nullDigit], nullCode)
	return codesByDigit
}

// SelectDigits returns the filter of the records in which the key has one of digits.
func (k *Key) SelectDigits(digits []int64) dayscan.Filter {
	selected := dayscan.NewPointSet(digits)
	if k.Values == nil {
		return dayscan.NewRangeFilter(k.Source, selected, selected.Contains(k.Radix-1))
	}
	var runs []dayscan.Range
	for index, digit := range k.runDigits {
		run := dayscan.Range{Min: math.MinInt64, Max: math.MaxInt64}
		if index > 0 {
			run.Min = k.runStarts[index]
		}
		if index+1 < len(k.runStarts) {
			run.Max = k.runStarts[index+1] - 1
		}
		if selected.Contains(digit) {
			runs = append(runs, run)
		}
	}
	return dayscan.NewRangeFilter(k.Source, dayscan.NewRangeSet(runs), selected.Contains(k.nullDigit))
}

// Grouping is the keys of a GROUP BY in one day file, and the cells that have the matching records. It is immutable.
type Grouping struct {
	Day   *dayscan.Day
	Cover *dayscan.Cover
	Keys  []Key
	// GroupLimit is above every group number.
	GroupLimit int64

	groupBy []plan.GroupKey
}

// New returns nil unless a projection that hasMeasures accepts has the keys and covers the filter.
func New(ctx context.Context, day *dayscan.Day, groupBy []plan.GroupKey, hasMeasures func(*dayfile.Projection) bool) *Grouping {
	g := newGrouping(day, groupBy)
	var added []dayscan.Rows
	if punctual := day.ListPunctualTimes(); g == nil && len(punctual) > 0 && day.FindRole(dayfile.TimeRole) != nil {
		// A single record from a wrong clock would otherwise leave the whole extent to the segments.
		narrowed, others := day.SplitTimes(dayscan.RangeSet{{Min: punctual[0].Min, Max: punctual[len(punctual)-1].Max}})
		g, added = newGrouping(narrowed, groupBy), []dayscan.Rows{others}
	}
	if g == nil {
		return nil
	}
	needs := dayscan.Needs{Accepts: func(candidate *dayfile.Projection) bool { return g.HasKeys(candidate) && hasMeasures(candidate) }}
	for index := range g.Keys {
		if key := &g.Keys[index]; key.Source.Role == dayfile.TimeRole && len(key.runStarts) > 0 {
			needs.TimeBoundaries = append(needs.TimeBoundaries, key.runStarts[1:]...)
		}
	}
	if g.Cover = g.Day.Plan(needs); g.Cover == nil {
		return nil
	}
	g.Cover = g.addClusterHint(ctx, g.Cover, g.Day.Filter)
	g.Cover.Added = append(g.Cover.Added, added...)
	return g
}

func newGrouping(day *dayscan.Day, groupBy []plan.GroupKey) *Grouping {
	g := &Grouping{Day: day, GroupLimit: 1, groupBy: groupBy}
	for _, definition := range groupBy {
		key, isSupported := newKey(day, definition)
		if !isSupported || key.Radix > math.MaxInt64/g.GroupLimit {
			return nil
		}
		g.Keys, g.GroupLimit = append(g.Keys, key), g.GroupLimit*key.Radix
	}
	return g
}

// HasKeys reports whether candidate has all its records, and the columns of the keys.
func (g *Grouping) HasKeys(candidate *dayfile.Projection) bool {
	return (candidate.Ranked == 0 || candidate.EndTier == dayfile.TierCount) && !slices.ContainsFunc(g.Keys, func(key Key) bool {
		// The cover decides whether a time bucket needs a time column.
		return key.findColumn(candidate) < 0 && (key.Source.Role != dayfile.TimeRole || key.Source.HasNulls)
	})
}

func (k *Key) findColumn(target *dayfile.Projection) int {
	if k.Source.Role == dayfile.TimeRole {
		return target.FindColumn(dayfile.TimeSlotKind, k.Source.ID)
	}
	return target.FindColumn(dayfile.CodeKind, k.Source.ID)
}

// GetDigit returns the digit that the key at keyIndex has in group.
func (g *Grouping) GetDigit(group int64, keyIndex int) int64 {
	for index := len(g.Keys) - 1; index > keyIndex; index-- {
		group /= g.Keys[index].Radix
	}
	if keyIndex == 0 {
		return group
	}
	return group % g.Keys[keyIndex].Radix
}

// ExcludedGroup is a group of the rows that the cells have and the task lacks.
type ExcludedGroup struct {
	Group int64
	// Cells has the values of the extra keys, and then those of the aggregates.
	Cells []value.Value
}

// AggregateExcluded aggregates Cover.Excluded by the keys and extraKeys. A group may repeat in the result.
// After an error, as for more groups than a table holds, the caller leaves the extent to the segments.
func (g *Grouping) AggregateExcluded(ctx context.Context, extraKeys []plan.GroupKey, aggregates []plan.Aggregate) (groups []ExcludedGroup, _ error) {
	codes := make([]map[value.Key]int64, len(g.Keys))
	for _, excluded := range g.Cover.Excluded {
		table, err := AggregateRows(ctx, g.Day.GetTask(), excluded, slices.Concat(g.groupBy, extraKeys), aggregates)
		if err != nil {
			return nil, err
		}
		rows, err := table.ListRows()
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			group := int64(0)
			for index := range g.Keys {
				group = group*g.Keys[index].Radix + g.findValueDigit(&g.Keys[index], row[index], &codes[index])
			}
			groups = append(groups, ExcludedGroup{group, row[len(g.Keys):]})
		}
	}
	return groups, nil
}

// findValueDigit requires that a matching record has cell in key. codes caches the searches of the dictionary.
func (g *Grouping) findValueDigit(key *Key, cell value.Value, codes *map[value.Key]int64) int64 {
	switch {
	case key.Values != nil:
		return key.digits[cell]
	case !cell.Valid:
		return int64(key.Source.DistinctCount)
	case *codes == nil:
		*codes = map[value.Key]int64{}
	}
	if _, isCached := (*codes)[cell.Key]; !isCached {
		code, _ := g.Day.OpenDictionary(key.Source.ID).FindCode(cell.Key)
		(*codes)[cell.Key] = int64(code)
	}
	return (*codes)[cell.Key]
}

// AggregateRows aggregates rows on the segments of task.
func AggregateRows(ctx context.Context, task *dayscan.Task, rows dayscan.Rows, groupBy []plan.GroupKey, aggregates []plan.Aggregate) (*aggregate.Table, error) {
	input, err := task.Segments.OpenRows(ctx, rows)
	if err != nil {
		return nil, err
	}
	return aggregatescan.Aggregate(ctx, input, groupBy, aggregates)
}
