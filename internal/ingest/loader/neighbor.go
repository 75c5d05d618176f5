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
	// needsSuccessor is set if the comparison applies only once a later file of the log has a load, and isSuccessor if this is one.
	needsSuccessor, isSuccessor bool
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

// findLineageNewestTime returns the newest record time of the other loads of the lineage, or math.MinInt64 if there are none.
func (f *fileLoad) findLineageNewestTime(ctx context.Context) (int64, error) {
	own, _ := f.getProvenance()
	loads, err := f.config.Cluster.FindLoadsOfLog(ctx, f.config.Table, formatLabel(f.config.Source), own.Log)
	newestTime := int64(math.MinInt64)
	for _, load := range loads {
		if load.Lineage == own.Lineage && load.ID != f.stored.ID && load.Times != nil {
			newestTime = max(newestTime, load.Times.Newest)
		}
	}
	return newestTime, err
}

// getSecond returns the second that contains recordTime.
func getSecond(recordTime int64) client.TimeRange {
	start := time.UnixMicro(recordTime).Truncate(time.Second).UnixMicro()
	return client.TimeRange{Oldest: start, Newest: start + time.Second.Microseconds() - 1}
}

// getFileTimes returns the range of the stored prefix and the current pass.
func (f *fileLoad) getFileTimes() client.TimeRange {
	if f.stored.Times == nil {
		return f.passTimes
	}
	return overlap.ExtendTimes(f.passTimes, *f.stored.Times)
}

// addNeighbor does nothing if load and the current pass have only tolerated times in common, as the files of most logs do.
func (f *fileLoad) addNeighbor(ctx context.Context, view inputView, load client.Load, proof rotationProof) error {
	added := neighbor{loadID: load.ID, isSuccessor: !f.isServerFile() && findStartTime(load) >= f.getStartTime()}
	switch {
	case proof == comparesAllLines:
	case f.head.firstTime == 0:
		// Without times, all that the server writes before the next rotation may repeat rows. What the file gets after it may not.
		if added.needsSuccessor = true; f.stored.Offset == 0 {
			return nil
		}
	case !added.isSuccessor:
		added.toleratedTimes = []client.TimeRange{getSecond(f.head.firstTime), getSecond(load.Times.Newest)}
	default:
		start, end := getSecond(findStartTime(load)), getSecond(f.getFileTimes().Newest)
		added.toleratedTimes = []client.TimeRange{start}
		// A pass that begins after the successor does, or a file that ends when the successor does, may end with a copy of it.
		if proof > toleratesStart && f.passTimes.Oldest <= start.Newest && end.Newest < load.Times.Newest {
			added.toleratedTimes = append(added.toleratedTimes, end)
		}
	}
	common, _ := overlap.IntersectTimes(f.passTimes, *load.Times)
	if len(added.toleratedTimes) > 0 && !added.toleratesTimes(common) {
		rotationTimes, err := f.getRotationTimes(ctx, view, load, added.isSuccessor)
		if err != nil {
			return err
		}
		added.toleratedTimes = append(added.toleratedTimes, rotationTimes)
	}
	if !added.toleratesTimes(common) {
		f.neighbors = append(f.neighbors, added)
	}
	return nil
}

func (n neighbor) toleratesTimes(times client.TimeRange) bool {
	return slices.ContainsFunc(n.toleratedTimes, func(tolerated client.TimeRange) bool { return tolerated.Contains(times) })
}

// compareNeighbors returns an *overlap.ConflictError if one of f.neighbors has a record of scan.
func (f *fileLoad) compareNeighbors(ctx context.Context, view inputView, scan overlap.Scan) error {
	remaining := f.neighbors
	if !slices.ContainsFunc(remaining, func(near neighbor) bool { return near.isSuccessor }) {
		remaining = slices.DeleteFunc(remaining, func(near neighbor) bool { return near.needsSuccessor })
	}
	// The times that one neighbor tolerates say nothing about another, so only those with equal times share a comparison.
	for len(remaining) > 0 {
		first, loadIDs := remaining[0], []string(nil)
		remaining = slices.DeleteFunc(remaining, func(near neighbor) bool {
			isSelected := slices.Equal(near.toleratedTimes, first.toleratedTimes)
			if isSelected {
				loadIDs = append(loadIDs, near.loadID)
			}
			return isSelected
		})
		err := f.compareLoads(ctx, view, loadIDs, func(ctx context.Context, yield func(*batch.Batch) error) error {
			return scan(ctx, func(records *batch.Batch) error { return yield(f.dropToleratedRecords(records, first)) })
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// compareLoads compares scan with the loads of loadIDs as if those were of other logs.
func (f *fileLoad) compareLoads(ctx context.Context, view inputView, loadIDs []string, scan overlap.Scan) error {
	input := f.newOverlapInput(view, scan)
	input.GetLog = func(other client.Load) string { return otherLogPrefix + getLogPath(other) }
	input.IsDistinct = func(_ context.Context, other client.Load, _ client.TimeRange) (bool, error) {
		return !slices.Contains(loadIDs, other.ID), nil
	}
	if f.isServerFile() { // Long requests may reach into the previous file in every poll, for as long as the longest takes.
		input.LineCache = &f.follower.lineCache
	}
	var guard overlap.Guard
	err := guard.Begin(ctx, input)
	guard.End(ctx, nil)
	return err
}

func (f *fileLoad) dropToleratedRecords(records *batch.Batch, near neighbor) *batch.Batch {
	times := f.table.findTimes(records)
	if times == nil {
		return records
	}
	var rows []uint32
	for row, recordTime := range times.Numbers {
		if !near.toleratesTimes(client.TimeRange{Oldest: recordTime, Newest: recordTime}) {
			rows = append(rows, uint32(row))
		}
	}
	return records.SelectRows(rows)
}
