package groupedscan

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/grouping"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// groupStream answers the reads of a round in passes over a selection. A pass takes at most half the time of partitioning
// the rows, and little memory. If the round has several requests, they share one pass for their common read, and each
// adds one for the few rows that this leaves out. The caller serializes the calls of loadBrackets.
type groupStream struct {
	// counted has the groups and their sizes, but no codes.
	counted *groupPartition
	groups  *grouping.Numbering
	kept    keptList
	// hasOverflowed states that a pass has collected too many codes, as the other requests of its round would.
	hasOverflowed bool
}

// streamRound is the resources of one request.
type streamRound struct {
	ctx       context.Context
	allowance *memory.Allowance
	// maybeKeep reserves memory for the later requests, if there is any.
	maybeKeep func(byteCount int64) bool
}

const (
	// maxKeptShare is the share of a selection's codes beyond which its brackets are not worth collecting.
	maxKeptShare = 0.25
	// maxUnsharedShare is the share of the rows for which one of several requests may run a pass of its own.
	maxUnsharedShare = 1.0 / 32
)

// minStreamedRows is the mean size of a group below which its brackets would hold most of its rows.
const minStreamedRows = 64

// newGroupStream returns nil if the groups are small, or are stored together so that reading them needs no pass.
func newGroupStream(ctx context.Context, rows *rowfilter.Selection, columns *Columns, allowance *memory.Allowance) (*groupStream, error) {
	groups, err := grouping.NewNumbering(rows, columns.GroupBy, segment.MaxRows)
	counted := &groupPartition{rows: rows, column: rows.Segment.GetColumn(columns.Column.ID)}
	if err != nil || rows.RowCount < minStreamedRows*groups.GroupLimit || counted.maybeOpenRuns(groups, columns) != nil {
		return nil, err
	}
	const groupBytes = 48
	if err := allowance.Cover(int64(groups.GroupLimit) * groupBytes); err != nil {
		return nil, err
	}
	if err := counted.countGroups(ctx, rows, groups); err != nil {
		return nil, err
	}
	// No codes are copied, which would advance each element to the end of its group.
	copy(counted.starts[1:], counted.starts[2:])
	return &groupStream{counted: counted, groups: groups}, counted.indexGroups(groups, allowance)
}

func (s *groupStream) countBytes() int64 {
	byteCount := int(s.counted.countBytes())
	for index := range s.groups.Keys {
		byteCount += s.groups.Keys[index].CountBytes()
	}
	return int64(byteCount)
}

// release recycles the stream's memory. A nil stream is allowed.
func (s *groupStream) release() {
	if s != nil {
		s.counted.release()
	}
}

// loadBrackets returns brackets for all of the reads, unless a partition serves them better.
func (s *groupStream) loadBrackets(round *streamRound, reads grouped.ReadPlan) (kept keptList, err error) {
	missing, isFew := s.listMissingReads(s.kept, reads.Reads)
	if kept = s.kept; !isFew && reads.Common != nil && !s.hasOverflowed && s.isWorthSharing(*reads.Common) {
		common := slices.Repeat([]grouped.Read{*reads.Common}, len(s.counted.groups))
		for number := range common {
			common[number].Group = number
		}
		if common, isFew = s.listMissingReads(kept, common); !isFew {
			if kept, err = s.addBrackets(round, kept, common, true); err != nil {
				return nil, err
			}
		}
		missing, isFew = s.listMissingReads(kept, reads.Reads)
	}
	if len(missing) > 0 && (isFew || reads.IsUndivided) {
		return s.addBrackets(round, kept, missing, false)
	}
	return kept, nil
}

// listMissingReads returns the reads that kept cannot serve, and whether their groups have few of the rows.
func (s *groupStream) listMissingReads(kept keptList, reads []grouped.Read) (missing []grouped.Read, isFew bool) {
	rowCount := 0
	for _, read := range reads {
		if found, _ := kept.findBracket(read); found == nil {
			if len(missing) == 0 {
				missing = make([]grouped.Read, 0, len(reads))
			}
			missing, rowCount = append(missing, read), rowCount+s.countGroupRows(read.Group)
		}
	}
	return missing, float64(rowCount) <= maxUnsharedShare*float64(s.counted.rows.RowCount)
}

// isWorthSharing reports whether a read of every group would collect few of the codes, judging by the whole segment.
func (s *groupStream) isWorthSharing(read grouped.Read) bool {
	column := s.counted.column
	if read.MayThin {
		return column.NullCount == 0
	}
	return float64(countRowsBelow(column, read.Bounds.Max+1)-countRowsBelow(column, read.Bounds.Min)) <= maxKeptShare*float64(s.counted.rows.Segment.CountRows())
}

func countRowsBelow(column *segment.Column, code uint32) int {
	return column.CountRowsBelow(min(int(code), column.DistinctCount))
}

// addBrackets returns kept with the result of a pass for reads. A sample is of use to later requests only if isShared.
func (s *groupStream) addBrackets(round *streamRound, kept keptList, reads []grouped.Read, isShared bool) (keptList, error) {
	added, err := s.collectBrackets(round, reads)
	if added == nil {
		s.hasOverflowed = s.hasOverflowed || err == nil
		return kept, err
	}
	if (isShared || !added.hasThinned) && round.maybeKeep(added.countBytes()) {
		s.kept = append(keptList{added}, s.kept...)
	}
	return append(keptList{added}, kept...), nil
}

// collectBrackets returns, for each group, the hull of its reads. It returns nil if the brackets hold too many of the codes.
func (s *groupStream) collectBrackets(round *streamRound, reads []grouped.Read) (*keptBrackets, error) {
	pass := &streamPass{groupStream: s, ctx: round.ctx, bounds: make([]groupBounds, s.groups.GroupLimit)}
	firstNumber, lastNumber := reads[0].Group, reads[0].Group
	for _, read := range reads {
		hull, end := &pass.bounds[s.counted.groups[read.Group]], read.Bounds.Max+1
		// The size of a group is its number of values only without NULLs.
		if hull.isThinned = read.MayThin && hull.width == 0 && s.counted.column.NullCount == 0; hull.width > 0 {
			read.Bounds.Min, end = min(read.Bounds.Min, hull.min), max(end, hull.min+hull.width)
		}
		hull.min, hull.width = read.Bounds.Min, end-read.Bounds.Min
		firstNumber, lastNumber = min(firstNumber, read.Group), max(lastNumber, read.Group)
	}
	pass.readGroups = bitpack.Range{Min: s.counted.groups[firstNumber], Max: s.counted.groups[lastNumber]}
	const collectedBytes, groupBytes = 8 + 4, 16
	maxCount := int(maxKeptShare * float64(s.counted.rows.RowCount))
	if pass.chooseThinning(); pass.countWholeRows() > maxCount {
		return nil, nil
	}
	if err := round.allowance.Cover(s.countBytes() + int64(maxCount*collectedBytes+len(pass.bounds)*groupBytes)); err != nil {
		return nil, err
	}
	pass.collected = bufferpool.Get[uint64](maxCount + bitpack.BlockSize)
	defer bufferpool.Put(pass.collected)
	if pass.run(maxCount); len(pass.collected) > maxCount || round.ctx.Err() != nil {
		return nil, round.ctx.Err()
	}
	return pass.keepBrackets(firstNumber, lastNumber), nil
}

// keepBrackets sorts the collected codes by group. The groups' numbers in the keys lie between firstNumber and lastNumber.
func (p *streamPass) keepBrackets(firstNumber, lastNumber int) *keptBrackets {
	kept := &keptBrackets{firstNumber, make([]keptBracket, lastNumber-firstNumber+1), make([]uint32, len(p.collected)), p.isThinning}
	ends := bufferpool.GetZeroed[uint32](len(p.bounds) + 1)
	defer bufferpool.Put(ends)
	for _, entry := range p.collected {
		ends[entry>>32+1]++
	}
	for group := range p.bounds {
		ends[group+1] += ends[group]
	}
	for offset, group := range p.counted.groups[firstNumber : lastNumber+1] {
		if hull := p.bounds[group]; hull.width > 0 {
			kept.brackets[offset] = keptBracket{!hull.isThinned, hull.isThinned, hull.getRange(), hull.belowCount, ends[group], ends[group+1]}
		}
	}
	for _, entry := range p.collected {
		kept.codes[ends[entry>>32]] = uint32(entry)
		ends[entry>>32]++
	}
	return kept
}

// countGroupRows returns the number of rows of the group with the given number in the keys.
func (s *groupStream) countGroupRows(number int) int {
	group := s.counted.groups[number]
	return int(s.counted.starts[group+1] - s.counted.starts[group])
}
