package placement

import (
	"time"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	// halfLife is the time after which a record counts half.
	halfLife = time.Hour
	// minHotRecordCount keeps the first few batches of a load from deciding.
	minHotRecordCount = 200_000
	// A writer becomes hot at enterRatio times the upper quartile of the other writers,
	// and stays hot down to exitRatio.
	enterRatio, exitRatio = 6, 4
	// stripesPerShare is the number of stripes for each mean worker's share that a hot
	// writer has. It also bounds the stripes of all writers, to this many per worker.
	stripesPerShare = 8
	// minStripedWorkerCount leaves room for at least three stripes beside the writer.
	minStripedWorkerCount = 4
)

// WriteLoad tracks the recent records of one table by writer. The zero WriteLoad is ready for use.
//
// A writer is compared with the totals of the other writers. Its share of the current rate would
// not do: a bulk load that runs 32 of 1,000 equal writers at a time gives each 31 times the mean.
type WriteLoad struct {
	// recordCounts has no zero entries, and sums to totalCount.
	recordCounts map[snapshot.WorkerID]uint64
	totalCount   uint64
	// period is the index of the half-life interval in which a record counts 1.
	period int64
}

// AddRecords counts records that writer committed at commitTime. Calls need not be in time order.
func (l *WriteLoad) AddRecords(writer snapshot.WorkerID, recordCount uint64, commitTime time.Time) {
	period := commitTime.Unix() / int64(halfLife/time.Second)
	if l.recordCounts == nil {
		l.recordCounts, l.period = map[snapshot.WorkerID]uint64{}, period
	}
	if period > l.period {
		l.decay(period)
	}
	if recordCount >>= l.period - period; recordCount > 0 {
		l.recordCounts[writer] += recordCount
		l.totalCount += recordCount
	}
}

func (l *WriteLoad) decay(period int64) {
	l.totalCount = 0
	for writer, recordCount := range l.recordCounts {
		if recordCount >>= period - l.period; recordCount > 0 {
			l.recordCounts[writer] = recordCount
			l.totalCount += recordCount
		} else {
			delete(l.recordCounts, writer)
		}
	}
	l.period = period
}

// GetStripeCount returns the number of extents over which writer should stripe its batches,
// or 0 if it should keep them. isStriping says what it does now.
func (l *WriteLoad) GetStripeCount(writer snapshot.WorkerID, isStriping bool, workerCount int) int {
	recordCount := l.recordCounts[writer]
	if recordCount < minHotRecordCount || workerCount < minStripedWorkerCount {
		return 0
	}
	shareCount := float64(recordCount) / float64(l.totalCount) * float64(workerCount)
	if shareCount <= 2 || !l.isOutlier(recordCount, isStriping) {
		return 0
	}
	return min(int(stripesPerShare*shareCount), 3*workerCount/4)
}

func (l *WriteLoad) isOutlier(recordCount uint64, isStriping bool) bool {
	ratio, otherCount := uint64(exitRatio), len(l.recordCounts)-1
	if !isStriping {
		if otherCount == 0 {
			return false
		}
		ratio = enterRatio
	}
	smallCount := 0
	for _, otherRecordCount := range l.recordCounts {
		smallCount += toInt(ratio*otherRecordCount < recordCount)
	}
	return 4*smallCount >= 3*otherCount
}
