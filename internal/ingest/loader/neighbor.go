package loader

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
	"github.com/shardstat/shardstat/internal/model/batch"
)

// The proof of a rotation is about the end of the old file and the beginning of the new one. It says nothing about
// their other lines, or about those that are appended later, as by cat B >> A. Those are compared too.

// startTagPrefix begins the tag with the result of getStartTime.
const startTagPrefix = "start:"

// neighbor is a load of the file's log that the file is compared with.
type neighbor struct {
	load client.Load
	// rotationTimes are the seconds in which the older file ends and the newer one begins.
	// Without any, the rotation is not certain, and one equal line is a conflict.
	rotationTimes []client.TimeRange
	// isSuccessor is set if load is that of the newer file.
	isSuccessor bool
}

// getStartTime orders the loads of a lineage. It is the time of the first row, or 0 if that has none.
func (f *fileLoad) getStartTime() int64 {
	if findTag(f.stored.Tags, startTagPrefix) != "" {
		return findStartTime(f.stored)
	}
	return f.head.firstTime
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

func (f *fileLoad) addNeighbor(load client.Load, proof rotationProof) {
	added := neighbor{load: load, isSuccessor: !f.isServerFile() && findStartTime(load) >= f.getStartTime()}
	switch {
	case proof == comparesAllLines:
	case !added.isSuccessor:
		added.rotationTimes = []client.TimeRange{getSecond(f.head.firstTime), getSecond(load.Times.Newest)}
	default:
		start, end := getSecond(findStartTime(load)), getSecond(f.getFileTimes().Newest)
		added.rotationTimes = []client.TimeRange{start}
		// A pass that begins after the successor does, or a file that ends when the successor does, may end with a copy of it.
		if proof > toleratesStart && f.passTimes.Oldest <= start.Newest && end.Newest < load.Times.Newest {
			added.rotationTimes = append(added.rotationTimes, end)
		}
	}
	f.neighbors = append(f.neighbors, added)
}

func (n neighbor) isRotationTime(times client.TimeRange) bool {
	return slices.ContainsFunc(n.rotationTimes, func(second client.TimeRange) bool { return second.Contains(times) })
}

// compareNeighbors returns an *overlap.ConflictError if scan may have a copy of a record of one of f.neighbors.
func (f *fileLoad) compareNeighbors(ctx context.Context, view inputView, scan overlap.Scan) error {
	var strictLoadIDs []string
	for _, near := range f.neighbors {
		if len(near.rotationTimes) == 0 {
			strictLoadIDs = append(strictLoadIDs, near.load.ID)
		} else if err := f.compareRotatedFile(ctx, view, scan, near); err != nil {
			return err
		}
	}
	if len(strictLoadIDs) == 0 {
		return nil
	}
	return f.compareLoads(ctx, view, strictLoadIDs, scan)
}

// compareRotatedFile accepts the equal lines of a proven rotation unless findCopiedLines takes them for a copy.
// That reads both files, so it runs only once a cheaper check has found a sign of one.
func (f *fileLoad) compareRotatedFile(ctx context.Context, view inputView, scan overlap.Scan, near neighbor) error {
	var err error
	if common, _ := overlap.IntersectTimes(f.passTimes, *near.load.Times); !near.isRotationTime(common) {
		err = f.compareLoads(ctx, view, []string{near.load.ID}, func(ctx context.Context, yield func(*batch.Batch) error) error {
			return scan(ctx, func(records *batch.Batch) error { return yield(f.dropRotationSeconds(records, near)) })
		})
	}
	conflict, isConflict := errors.AsType[*overlap.ConflictError](err)
	if isConflict && conflict.Conflicts[0].Cause == overlap.EqualRows || !isConflict && err != nil {
		return err
	}
	if !isConflict && !f.mayHaveCopyAtRotation(ctx, scan, near) && !f.mayBeginWithCopy(ctx, view, scan, near) {
		return nil
	}
	switch hasCopy, isDecided, readErr := f.findCopiedLines(ctx, view, scan, near); {
	case readErr != nil:
		return readErr
	case hasCopy:
		return &overlap.ConflictError{Times: f.getFileTimes(), Conflicts: []overlap.Conflict{{Load: near.load, Cause: copiedLinesCause}}}
	case isDecided:
		return nil
	}
	return err
}

const copiedLinesCause overlap.Cause = "has one of its lines, among others that are arranged as in a copy"

// mayHaveCopyAtRotation reports whether scan may have the beginning of a newer file, or has a late line of the rotation's seconds, as the
// end of an older file is once the server has logged a later second. The first needs that file's first line, so most rotations have neither.
func (f *fileLoad) mayHaveCopyAtRotation(ctx context.Context, scan overlap.Scan, near neighbor) (isSuspect bool) {
	newestTime, firstHash := int64(math.MinInt64), int64(0)
	if near.isSuccessor {
		files := f.openFilesOfLoad(near.load, f.log.path)
		defer files.close()
		_ = f.newRemainingLinesScan(files, near.load)(ctx, func(records *batch.Batch) error {
			if records.RowCount == 0 {
				return nil
			}
			firstHash = records.GetLineHashes()[0]
			return errEndOfScan // Without the line, there is nothing to compare.
		})
	} else if f.stored.Times != nil {
		newestTime = f.stored.Times.Newest
	}
	err := scan(ctx, func(records *batch.Batch) error {
		if times := f.table.findTimes(records); near.isSuccessor {
			isSuspect = isSuspect || slices.Contains(records.GetLineHashes(), firstHash)
		} else if times != nil {
			for _, recordTime := range times.Numbers {
				newestTime = max(newestTime, recordTime)
				isSuspect = isSuspect || (recordTime < newestTime && getSecond(recordTime).Newest < newestTime && near.isRotationTime(getSecond(recordTime)))
			}
		}
		return nil
	})
	return isSuspect || err != nil
}

// mayBeginWithCopy reports whether scan has one of the first two lines of a newer file, and near may have that line too.
func (f *fileLoad) mayBeginWithCopy(ctx context.Context, view inputView, scan overlap.Scan, near neighbor) bool {
	if near.isSuccessor || f.stored.Records >= 2 {
		return false
	}
	scanFirstRecord := func(ctx context.Context, yield func(*batch.Batch) error) error {
		err := scan(ctx, func(records *batch.Batch) error {
			if records.RowCount == 0 {
				return nil
			}
			return cmp.Or(yield(records.SelectRows([]uint32{0})), errEndOfScan)
		})
		if errors.Is(err, errEndOfScan) {
			return nil
		}
		return err
	}
	return f.compareLoads(ctx, view, []string{near.load.ID}, scanFirstRecord) != nil
}

var errEndOfScan = errors.New("the scan needs no further record")

// compareLoads compares scan with the loads of loadIDs as if those were of other logs.
func (f *fileLoad) compareLoads(ctx context.Context, view inputView, loadIDs []string, scan overlap.Scan) error {
	return f.compareSelectedLoads(ctx, view, func(load client.Load) bool { return slices.Contains(loadIDs, load.ID) }, scan)
}

// compareSelectedLoads is compareLoads for the loads that isSelected accepts.
func (f *fileLoad) compareSelectedLoads(ctx context.Context, view inputView, isSelected func(client.Load) bool, scan overlap.Scan) error {
	return f.compareInput(ctx, f.newOverlapInput(view, scan), isSelected)
}

// compareInput compares input with the loads that satisfy isSelected, and from which the catalog does not exempt input.Load.
func (f *fileLoad) compareInput(ctx context.Context, input overlap.Input, isSelected func(client.Load) bool) error {
	input.GetLog = func(other client.Load) string { return otherLogPrefix + getLogPath(other) }
	input.IsDistinct = func(_ context.Context, other client.Load, _ client.TimeRange) (bool, error) {
		return !isSelected(other), nil
	}
	if f.isServerFile() { // Long requests may reach into the previous file in every poll, for as long as the longest takes.
		input.LineCache = &f.follower.lineCache
	}
	var guard overlap.Guard
	err := guard.Begin(ctx, input)
	guard.End(ctx, nil)
	return err
}

func (f *fileLoad) dropRotationSeconds(records *batch.Batch, near neighbor) *batch.Batch {
	times := f.table.findTimes(records)
	if times == nil {
		return records
	}
	var rows []uint32
	for row, recordTime := range times.Numbers {
		if !near.isRotationTime(client.TimeRange{Oldest: recordTime, Newest: recordTime}) {
			rows = append(rows, uint32(row))
		}
	}
	return records.SelectRows(rows)
}
