package loader

import (
	"math"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/client"
)

// omitOlderLoads removes from similar the loads without a sample that have only the file's banner, and whose
// records are all older than each of its rows. The first rows do not show that: an export may have the newest first.
func (f *fileLoad) omitOlderLoads(similar []client.Load) []client.Load {
	if f.isFollowed || f.config.OnDifference == LoadAsNew {
		return similar
	}
	getOldestTime := sync.OnceValue(f.readOldestTime)
	return slices.DeleteFunc(similar, func(load client.Load) bool {
		// Other options, such as the time zone, give the same record another time.
		areTimesComparable := f.options.convertsLike(decodeOptionsDigest(load.Options))
		return f.isUndecidable(load) && !f.beginsLike(load) && areTimesComparable && f.beginsAfterLoad(load) && !mayHaveRecordAt(load, getOldestTime())
	})
}

// readOldestTime returns the minimum time of the rows in f.sampledView, or math.MinInt64 if a row has no time or the file cannot be parsed.
func (f *fileLoad) readOldestTime() int64 {
	timeColumn, _ := f.table.FindTimeColumn()
	source, oldestTime := f.newTextSource(f.head, newPrefix()), int64(math.MaxInt64)
	source.parser = source.parser.CloneWithoutTimeCutoff()
	err := source.readChunks(f.sampledView, func(next *chunk) error {
		result, err := next.parse()
		if err != nil || result.Batch.RowCount == 0 {
			return err
		}
		minTime, _ := result.Batch.GetTimeRange(timeColumn.ID)
		if times := result.Batch.FindVector(timeColumn.ID); times == nil || len(times.NullRows) > 0 {
			minTime = math.MinInt64
		}
		oldestTime = min(oldestTime, minTime)
		return nil
	})
	if err != nil {
		return math.MinInt64
	}
	return oldestTime
}
