package keyedscan

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
	"github.com/shardstat/shardstat/internal/query/scan/aggregatescan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
)

// entryEncoder divides the groups of one part among the columns of a slice.
type entryEncoder struct {
	partial *aggregatescan.Aggregation
	table   *keyed.Table
	slice   keyed.Slice
	reader  *grouping.KeyReader
	columns []keyed.Entries
	// hashes has the hash of each digit of an only key, if an earlier pass has kept them.
	hashes []uint32

	// column is the list that received the previous group, and earlier is the number that all but the last of that group's keys form.
	column  *keyed.Entries
	earlier uint32
	key     aggregate.GroupKey
	states  []aggregate.State
}

func (k *Groups) encodeGroups(ctx context.Context, part *keyedPart, partial *aggregatescan.Aggregation, slice keyed.Slice) ([]keyed.Entries, error) {
	groups := partial.Grouping.ListGroups(partial.GetRowCounts())
	defer bufferpool.Put(groups)
	sortSparseGroups(groups, partial.Grouping)
	e := &entryEncoder{partial: partial, table: &k.table, slice: slice, reader: grouping.NewKeyReader(partial.Grouping.Keys)}
	e.columns, e.states = make([]keyed.Entries, slice.ColumnCount), make([]aggregate.State, len(k.table.Aggregates))
	if len(k.table.GroupBy) == 1 && len(part.hashedKeys) == 1 && k.table.GroupBy[0].Bucket == nil {
		e.hashes = part.hashedKeys[0].hashes
	}
	growth := columnGrowth{reservation: k.entries.Memory}
	for start := 0; start < len(groups); {
		chunk := groups[start:min(start+groupsPerYield, len(groups))]
		partial.Grouping.WarmCache(chunk, partial.GetRowCounts())
		addedCount := e.addGroups(chunk)
		if start == 0 {
			e.growColumns(addedCount, len(groups))
		}
		start += addedCount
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
	growthBytes := countColumnBytes(columns) - g.reservedBytes
	g.reservedBytes += growthBytes
	return g.reservation.Grow(ctx, int64(growthBytes))
}

func countColumnBytes(columns []keyed.Entries) (byteCount int) {
	for index := range columns {
		byteCount += cap(columns[index].Buffer)
	}
	return byteCount
}

// addGroups adds the first addedCount of groups. It stops after maxUnreservedBytes, since the caller reserves the columns afterwards.
func (e *entryEncoder) addGroups(groups []uint32) (addedCount int) {
	const maxUnreservedBytes = 1 << 20
	addedBytes := 0
	hashesLastKey := slices.Contains(e.table.HashKeys, len(e.table.GroupBy)-1)
	for _, group := range groups {
		e.key = e.reader.AppendKey(e.key[:0], group)
		if earlier, digit := e.reader.Last.SplitGroup(group); e.hashes != nil {
			e.column = &e.columns[e.slice.FindColumn(e.hashes[digit])]
		} else if hashesLastKey || earlier != e.earlier || e.column == nil {
			e.column, e.earlier = &e.columns[e.slice.FindColumn(e.table.HashGroup(e.key))], earlier
		}
		e.partial.ReadStates(group, e.states)
		previousBytes := len(e.column.Buffer)
		e.column.Add(e.key, e.table.Aggregates, e.states)
		addedCount, addedBytes = addedCount+1, addedBytes+len(e.column.Buffer)-previousBytes
		if addedBytes >= maxUnreservedBytes {
			break
		}
	}
	return addedCount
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
func sortSparseGroups(groups []uint32, numbered *grouping.Numbering) {
	last := &numbered.Keys[len(numbered.Keys)-1]
	if !last.IsSparse {
		return
	}
	items := bufferpool.Get[radix.Item](2 * len(groups))[:2*len(groups)]
	defer bufferpool.Put(items)
	isText := last.Column.IsText()
	for index, group := range groups {
		sortKey, digit := last.SplitGroup(group)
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
