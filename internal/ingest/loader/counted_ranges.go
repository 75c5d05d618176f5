package loader

import (
	"context"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// The totals omit the lines that a rollback has lost, so a line that is stored again counts once, under any load ID.

// countedRange is a run of consecutive chunks that this process has stored in a load. Only its first chunk has rejects.
type countedRange struct {
	startOffset, endOffset uint64
	// startRecord is the number of records of the load before startOffset.
	startRecord           uint64
	rowCount, rejectCount uint64
}

// countedRanges is in ascending order.
type countedRanges []countedRange

func (c *countedRanges) addRange(added countedRange) {
	if index := len(*c) - 1; index >= 0 && (*c)[index].endOffset == added.startOffset && added.rejectCount == 0 {
		(*c)[index].endOffset = added.endOffset
		(*c)[index].rowCount += added.rowCount
	} else {
		*c = append(*c, added)
	}
}

// truncateToLoad removes the lines beyond the end of load, and returns their counts. A load ends at the end of a chunk.
func (c *countedRanges) truncateToLoad(load client.Load) (rowCount, rejectCount uint64) {
	for len(*c) > 0 && (*c)[len(*c)-1].endOffset > load.Offset {
		last := &(*c)[len(*c)-1]
		if last.startOffset < load.Offset {
			keptCount := min(last.rowCount, load.Records-min(load.Records, last.startRecord))
			rowCount += last.rowCount - keptCount
			last.endOffset, last.rowCount = load.Offset, keptCount
		} else {
			rowCount, rejectCount = rowCount+last.rowCount, rejectCount+last.rejectCount
			*c = (*c)[:len(*c)-1]
		}
	}
	return rowCount, rejectCount
}

type countedLoad struct {
	tableID schema.TableID
	loadID  string
}

// getCountedRanges returns the ranges of f.stored. A follower keeps them by load, because several files can continue one load.
func (f *fileLoad) getCountedRanges() *countedRanges {
	if f.follower == nil {
		return &f.countedRanges
	}
	key := countedLoad{f.table.ID, f.stored.ID}
	if f.follower.countedRangesByLoad[key] == nil {
		f.follower.countedRangesByLoad[key] = &countedRanges{}
	}
	return f.follower.countedRangesByLoad[key]
}

func (l *Loader) subtractLostLines(counted *countedRanges, load client.Load) (rowCount, rejectCount uint64) {
	rowCount, rejectCount = counted.truncateToLoad(load)
	l.storedCount.Add(-rowCount)
	l.rejectedCount.Add(-rejectCount)
	return rowCount, rejectCount
}

// subtractLostChunks follows identify, and removes the chunks that f.stored lacks from the counts.
func (f *fileLoad) subtractLostChunks(isTableReplaced bool) {
	load := f.stored
	if isTableReplaced && f.follower == nil {
		load = client.Load{}
	}
	rowCount, rejectCount := f.subtractLostLines(f.getCountedRanges(), load)
	if f.follower != nil {
		return // pollFile recognizes its own commits by an increase of summary.StoredCount.
	}
	f.summary.StoredCount -= rowCount
	f.summary.RejectedCount -= rejectCount
	if rowCount > 0 {
		f.summary.PriorCount = f.stored.Records - min(f.stored.Records, f.summary.StoredCount)
	}
}

// subtractLostOffsets covers the loads that no file is identified with again, because their file is gone or gets another ID.
func (f *follower) subtractLostOffsets(ctx context.Context, lost []confirmedOffset) error {
	for _, confirmed := range lost {
		if counted := f.countedRangesByLoad[countedLoad{confirmed.tableID, confirmed.loadID}]; counted != nil {
			load, err := f.findLoad(ctx, f.config.Table, confirmed.loadID)
			if err != nil {
				return err
			}
			f.subtractLostLines(counted, load)
		}
	}
	return nil
}
