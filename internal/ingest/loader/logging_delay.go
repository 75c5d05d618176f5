package loader

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/batch"
)

// Apache logs the start of a request when it ends, and nginx may buffer lines. Two equal requests can therefore lie on both
// sides of a rotation although their time precedes it. The old file shows how late its server logs, which is never for most.

// delayKey identifies the stored prefix of a load, and the start time of the file that follows it.
type delayKey struct {
	loadID, digest     string
	successorStartTime int64
}

// getRotationTimes returns the times of the requests that may have been in progress at the rotation between the file and near.
func (f *fileLoad) getRotationTimes(ctx context.Context, view inputView, near client.Load, isSuccessor bool) (client.TimeRange, error) {
	older, olderStartTime, newerStartTime := near, findStartTime(near), f.head.firstTime
	if isSuccessor {
		older, olderStartTime, newerStartTime = f.stored, f.head.firstTime, findStartTime(near)
	}
	key := delayKey{loadID: older.ID, digest: older.Digest, successorStartTime: newerStartTime}
	delay, isMeasured := f.delayByKey[key]
	if !isMeasured {
		// Only the stored prefix of a file that has one counts, because appended lines would otherwise excuse themselves.
		scan, err := f.newScan(f.file, view, &f.head, scanRange{skipsBadRecords: true}), error(nil)
		if older.Offset > 0 {
			if scan, err = f.rereadLoad(ctx, older); err != nil {
				return client.TimeRange{}, err
			}
		}
		meter := delayMeter{times: client.TimeRange{Oldest: olderStartTime, Newest: getSecond(newerStartTime).Newest}, newestTime: olderStartTime}
		// A failed scan measures a shorter delay, which tolerates less.
		err = scan(ctx, func(records *batch.Batch) error {
			meter.addTimes(f.table.findTimes(records))
			return nil
		})
		if delay = meter.maxDelay; err == nil && older.Offset > 0 {
			if f.delayByKey == nil {
				f.delayByKey = map[delayKey]time.Duration{}
			}
			f.delayByKey[key] = delay
		}
	}
	// The first line of the new file may be a long request too, so the rotation may be later than its time.
	return client.TimeRange{
		Oldest: getSecond(newerStartTime - delay.Microseconds()).Oldest, Newest: getSecond(newerStartTime + delay.Microseconds()).Newest,
	}, ctx.Err()
}

// delayMeter finds the most by which a record is older than an earlier record of its file.
type delayMeter struct {
	// times are those from the file's first record to its successor's. A record with another time may have a wrong one, and is ignored.
	times      client.TimeRange
	newestTime int64
	maxDelay   time.Duration
}

// addTimes accepts nil.
func (m *delayMeter) addTimes(times *batch.Vector) {
	if times == nil {
		return
	}
	for _, recordTime := range times.Numbers {
		if m.times.Oldest <= recordTime && recordTime <= m.times.Newest {
			m.newestTime = max(m.newestTime, recordTime)
			m.maxDelay = max(m.maxDelay, time.Duration(m.newestTime-recordTime)*time.Microsecond)
		}
	}
}
