package scan

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
)

// entryEncoder divides the groups of one part among the columns of a slice.
type entryEncoder struct {
	partial *aggregation
	table   *keyed.Table
	slice   keyed.Slice
	reader  *keyReader
	columns []keyed.Entries
	// hashes has the hash of each digit of an only key, if an earlier pass has kept them.
	hashes []uint32

	// column is that of the previous group, whose keys before the last have the number earlier.
	column  *keyed.Entries
	earlier uint32
	key     aggregate.GroupKey
	states  []aggregate.State
}

func (k *Keyed) encodeGroups(ctx context.Context, part *keyedPart, partial *aggregation, slice keyed.Slice) ([]keyed.Entries, error) {
	groups := partial.grouping.listGroups(partial.rowCounts.counts)
	defer putBuffer(groups)
	sortSparseGroups(groups, partial.grouping)
	e := &entryEncoder{partial: partial, table: &k.table, slice: slice, reader: newGroupKeyReader(partial.grouping.keys)}
	e.columns, e.states = make([]keyed.Entries, slice.ColumnCount), make([]aggregate.State, len(k.table.Aggregates))
	if len(k.table.GroupBy) == 1 && len(part.hashedKeys) == 1 && k.table.GroupBy[0].Bucket == nil {
		e.hashes = part.hashedKeys[0].hashes
	}
	growth := columnGrowth{reservation: k.columnsMemory}
	for chunk := range slices.Chunk(groups, groupsPerYield) {
		partial.warmCache(chunk)
		if e.addGroups(chunk); chunk[0] == groups[0] {
			e.growColumns(len(chunk), len(groups))
		}
		if err := cmp.Or(cpu.Yield(ctx), growth.reserveColumns(ctx, e.columns)); err != nil {
			return nil, err
		}
	}
	return e.columns, nil
}

const groupsPerYield = 2048

// columnGrowth reserves the memory of one part's columns while they grow.
type columnGrowth struct {
	reservation   *memory.Reservation
	reservedBytes int
}

func (g *columnGrowth) reserveColumns(ctx context.Context, columns []keyed.Entries) error {
	growthBytes := -g.reservedBytes
	for index := range columns {
		growthBytes += cap(columns[index].Buffer)
	}
	g.reservedBytes += growthBytes
	return g.reservation.Grow(ctx, int64(growthBytes))
}

// readStates sets states to the aggregates of group.
func (a *aggregation) readStates(group uint32, states []aggregate.State) {
	for index, output := range a.outputs {
		states[index] = aggregate.State{}
		output.addToState(int(group), &states[index])
	}
}

func (e *entryEncoder) addGroups(groups []uint32) {
	hashesLastKey := slices.Contains(e.table.HashKeys, len(e.table.GroupBy)-1)
	for _, group := range groups {
		e.key = e.reader.AppendKey(e.key[:0], group)
		if earlier, digit := e.reader.last.splitGroup(group); e.hashes != nil {
			e.column = &e.columns[e.slice.FindColumn(e.hashes[digit])]
		} else if hashesLastKey || earlier != e.earlier || e.column == nil {
			e.column, e.earlier = &e.columns[e.slice.FindColumn(e.table.HashGroup(e.key))], earlier
		}
		e.partial.readStates(group, e.states)
		e.column.Add(e.key, e.table.Aggregates, e.states)
	}
}

// growColumns predicts the size of all groups from that of the first ones, which spares the copies of
// growing by doubling. The groups are spread evenly over the columns only if the hash covers every key.
func (e *entryEncoder) growColumns(addedCount, groupCount int) {
	if addedCount == groupCount || len(e.table.HashKeys) < len(e.table.GroupBy) {
		return
	}
	// The first texts of a dictionary may be far longer than the others.
	const slackDivisor, maxEntryBytes = 4, 128
	byteCount := 0
	for index := range e.columns {
		byteCount += len(e.columns[index].Buffer)
	}
	columnBytes := min(byteCount/addedCount+1, maxEntryBytes) * (groupCount - addedCount) / len(e.columns)
	for index := range e.columns {
		e.columns[index].Buffer = slices.Grow(e.columns[index].Buffer, columnBytes+columnBytes/slackDivisor)
	}
}

// sortSparseGroups orders groups that are numbered by their first occurrence. Texts are decoded several times faster in ascending
// order, so a last key that is a text decides. Otherwise the earlier keys do, which adjacent groups then decode and hash only once.
func sortSparseGroups(groups []uint32, numbered *grouping) {
	last := &numbered.keys[len(numbered.keys)-1]
	if !last.isSparse {
		return
	}
	items := getBuffer[radix.Item](2 * len(groups))[:2*len(groups)]
	defer putBuffer(items)
	isText := last.column.IsText()
	for index, group := range groups {
		sortKey, digit := last.splitGroup(group)
		if isText {
			sortKey = digit
		}
		items[index] = radix.Item{Key: uint64(sortKey), Index: group}
	}
	radix.Sort(items[:len(groups)], items[len(groups):])
	for index := range groups {
		groups[index] = items[index].Index
	}
}

// warmCache reads the pairs and the counts of groups in a tight loop, in which their cache misses overlap.
func (a *aggregation) warmCache(groups []uint32) {
	if last := &a.grouping.keys[len(a.grouping.keys)-1]; last.isSparse {
		touchedBits := uint32(0)
		for _, group := range groups {
			touchedBits |= uint32(last.pairs[group]) | a.rowCounts.counts[group]
		}
		last.touchedBits = touchedBits
	}
}
