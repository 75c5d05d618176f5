package loader

import (
	"context"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
	"github.com/shardstat/shardstat/internal/model/batch"
)

// The proof of a rotation is about the end of the old file and the beginning of the new one. It says nothing about
// their other lines, or about those that are appended later, as by cat B >> A. Those are compared like the lines of another log.

// startTagPrefix begins the tag with the result of getStartTime.
const startTagPrefix = "start:"

// neighbor is a load of the file's log that must have none of the file's lines, except at toleratedTimes.
type neighbor struct {
	loadID         string
	toleratedTimes []client.TimeRange
}

// getStartTime orders the loads of a lineage. It is the time of the first row or, if that has none, the modification time at the first commit.
// For a followed pipe it is the time at which the command has opened it.
func (f *fileLoad) getStartTime() int64 {
	if f.sourceNewestTime != nil {
		return f.pipeStartTime
	} else if findTag(f.stored.Tags, startTagPrefix) != "" {
		return findStartTime(f.stored)
	}
	var info os.FileInfo
	if f.head.firstTime == 0 {
		info, _ = f.file.file.Stat() // An error recurs when the file is read.
	}
	if info == nil {
		return f.head.firstTime
	}
	return info.ModTime().UnixMicro()
}

func (f *fileLoad) formatStartTag() string {
	return startTagPrefix + strconv.FormatInt(f.getStartTime(), 10)
}

// findStartTime uses the oldest time for a load of an earlier release.
func findStartTime(load client.Load) int64 {
	startTime, err := strconv.ParseInt(strings.TrimPrefix(findTag(load.Tags, startTagPrefix), startTagPrefix), 10, 64)
	if err != nil && load.Times != nil {
		return load.Times.Oldest
	}
	return startTime
}

// findPrecedingStartTime returns the start time of the previous file of the lineage, or math.MinInt64 if there is none.
func (f *fileLoad) findPrecedingStartTime(ctx context.Context) (int64, error) {
	own, _ := f.getProvenance()
	loads, err := f.config.Cluster.FindLoadsOfLog(ctx, f.config.Table, formatLabel(f.config.Source), own.Log)
	precedingTime := int64(math.MinInt64)
	for _, load := range loads {
		if startTime := findStartTime(load); load.Lineage == own.Lineage && startTime < getSecond(f.head.firstTime).Oldest {
			precedingTime = max(precedingTime, startTime)
		}
	}
	return precedingTime, err
}

// getSecond returns the second that contains recordTime.
func getSecond(recordTime int64) client.TimeRange {
	start := time.UnixMicro(recordTime).Truncate(time.Second).UnixMicro()
	return client.TimeRange{Oldest: start, Newest: start + time.Second.Microseconds() - 1}
}

// addNeighbor does nothing if load and the current pass have only tolerated times in common, as the files of most logs do.
func (f *fileLoad) addNeighbor(load client.Load, proof rotationProof) {
	// Apache logs the start of a request, so both files may have long requests of any time before the new one's first.
	getTimesUntil := func(recordTime int64) client.TimeRange {
		return client.TimeRange{Oldest: math.MinInt64, Newest: getSecond(recordTime).Newest}
	}
	added := neighbor{loadID: load.ID}
	switch isNewer := f.head.firstTime > findStartTime(load); {
	case proof == comparesAllLines:
	case f.head.firstTime == 0: // Rows without a time may repeat anywhere.
		return
	case isNewer && f.hasLongRequestsOf(load):
		added.toleratedTimes = []client.TimeRange{getTimesUntil(f.head.firstTime), getSecond(load.Times.Newest)}
	case isNewer:
		added.toleratedTimes = []client.TimeRange{getSecond(f.head.firstTime), getSecond(load.Times.Newest)}
	default:
		if added.toleratedTimes = []client.TimeRange{getTimesUntil(findStartTime(load))}; f.stored.Offset == 0 {
			added.toleratedTimes[0] = getSecond(findStartTime(load))
		}
		// A file that ends when its successor does may end with a copy of it.
		if end := getSecond(f.passTimes.Newest); proof > toleratesStart && end.Newest < load.Times.Newest {
			added.toleratedTimes = append(added.toleratedTimes, end)
		}
	}
	if common, _ := overlap.IntersectTimes(f.passTimes, *load.Times); !added.toleratesTimes(common) {
		f.neighbors = append(f.neighbors, added)
	}
}

func (n neighbor) toleratesTimes(times client.TimeRange) bool {
	return slices.ContainsFunc(n.toleratedTimes, func(tolerated client.TimeRange) bool { return tolerated.Contains(times) })
}

// compareNeighbors returns an *overlap.ConflictError if one of f.neighbors has a record of scan.
func (f *fileLoad) compareNeighbors(ctx context.Context, view inputView, scan overlap.Scan) error {
	if len(f.neighbors) == 0 {
		return nil
	}
	input := f.newOverlapInput(view, func(ctx context.Context, yield func(*batch.Batch) error) error {
		return scan(ctx, func(records *batch.Batch) error { return yield(f.dropToleratedRecords(records)) })
	})
	input.GetLog = func(other client.Load) string { return otherLogPrefix + getLogPath(other) }
	input.IsDistinct = func(_ context.Context, other client.Load, _ client.TimeRange) (bool, error) {
		return !slices.ContainsFunc(f.neighbors, func(near neighbor) bool { return near.loadID == other.ID }), nil
	}
	var guard overlap.Guard
	err := guard.Begin(ctx, input)
	guard.End(ctx, nil)
	return err
}

func (f *fileLoad) dropToleratedRecords(records *batch.Batch) *batch.Batch {
	times := f.table.findTimes(records)
	if times == nil {
		return records
	}
	var rows []uint32
	for row, recordTime := range times.Numbers {
		if !slices.ContainsFunc(f.neighbors, func(near neighbor) bool {
			return near.toleratesTimes(client.TimeRange{Oldest: recordTime, Newest: recordTime})
		}) {
			rows = append(rows, uint32(row))
		}
	}
	return records.SelectRows(rows)
}
