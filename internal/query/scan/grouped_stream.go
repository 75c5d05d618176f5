package scan

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// groupStream answers all reads of one round in a single pass over a selection. That takes half the time of
// partitioning its rows, and little memory, but only a request that has all the round's groups can share the pass.
type groupStream struct {
	ctx       context.Context
	allowance *memory.Allowance
	// counted has the groups and their sizes, but no codes.
	counted *groupPartition
	groups  *grouping
}

// minStreamedRows is the mean size of a group below which its brackets would hold most of its rows.
const minStreamedRows = 64

// newGroupStream returns nil if the groups are small, or are stored together so that reading them needs no pass.
func newGroupStream(ctx context.Context, rows *selection, columns *GroupedColumns, allowance *memory.Allowance) (*groupStream, error) {
	groups, err := newGrouping(rows, columns.GroupBy, segment.MaxRows)
	counted := &groupPartition{rows: rows, column: rows.segment.GetColumn(columns.Column.ID)}
	if err != nil || rows.rowCount < minStreamedRows*groups.groupLimit || counted.maybeOpenRuns(groups, columns) != nil {
		return nil, err
	}
	const groupBytes = 48
	if err := allowance.Cover(int64(groups.groupLimit) * groupBytes); err != nil {
		return nil, err
	}
	if err := counted.countGroups(ctx, rows, groups); err != nil {
		return nil, err
	}
	// No codes are copied, which would advance each element to the end of its group.
	copy(counted.starts[1:], counted.starts[2:])
	return &groupStream{ctx, allowance, counted, groups}, counted.indexGroups(groups, allowance)
}

// collectBrackets returns, for each group, the hull of its reads. It returns nil if the brackets hold too many of the codes.
func (s *groupStream) collectBrackets(reads []grouped.Read) (*keptBrackets, error) {
	pass := &streamPass{groupStream: s, bounds: make([]groupBounds, s.groups.groupLimit)}
	for _, read := range reads {
		hull, end := &pass.bounds[s.counted.groups[read.Group]], read.Bounds.Max+1
		// The size of a group is its number of values only without NULLs.
		if hull.isThinned = read.MayThin && hull.width == 0 && s.counted.column.NullCount == 0; hull.width > 0 {
			read.Bounds.Min, end = min(read.Bounds.Min, hull.min), max(end, hull.min+hull.width)
		}
		hull.min, hull.width = read.Bounds.Min, end-read.Bounds.Min
	}
	const collectedBytes, groupBytes = 8 + 4, 16
	maxCount := int(maxKeptShare * float64(s.counted.rows.rowCount))
	if pass.chooseThinning(); pass.countWholeRows() > maxCount {
		return nil, nil
	}
	if err := s.allowance.Cover(s.counted.countBytes() + int64(maxCount*collectedBytes+len(pass.bounds)*groupBytes)); err != nil {
		return nil, err
	}
	pass.collected = getBuffer[uint64](maxCount + bitpack.BlockSize)
	defer putBuffer(pass.collected)
	if pass.run(maxCount); len(pass.collected) > maxCount || s.ctx.Err() != nil {
		return nil, s.ctx.Err()
	}
	kept := newKeptBrackets(s.counted.keys, s.counted.groups, pass.bounds, pass.collected)
	kept.hasThinned = pass.isThinning
	return kept, nil
}

// newKeptBrackets sorts collected by group. groups has the group for each number in keys.
func newKeptBrackets(keys keyindex.Index, groups []uint32, bounds []groupBounds, collected []uint64) *keptBrackets {
	ends, codes := make([]uint32, len(bounds)+1), make([]uint32, len(collected))
	for _, entry := range collected {
		ends[entry>>32+1]++
	}
	for group := range bounds {
		ends[group+1] += ends[group]
	}
	kept := &keptBrackets{keys: keys, brackets: make([]keptBracket, len(groups)), codeCount: len(codes)}
	for number, group := range groups {
		if hull := bounds[group]; hull.width > 0 {
			kept.brackets[number] = keptBracket{!hull.isThinned, hull.isThinned, hull.getRange(), int(hull.belowCount), codes[ends[group]:ends[group+1]]}
		}
	}
	for _, entry := range collected {
		codes[ends[entry>>32]] = uint32(entry)
		ends[entry>>32]++
	}
	return kept
}

// countGroupRows returns the number of rows of the group with the given number in the keys.
func (s *groupStream) countGroupRows(number int) int {
	group := s.counted.groups[number]
	return int(s.counted.starts[group+1] - s.counted.starts[group])
}
