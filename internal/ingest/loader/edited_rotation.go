package loader

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
)

// An edit of every record, such as the masking of addresses, leaves a log file only the times of its records.

// listRowTimes returns the times of the first anchorRecordCount rows of a followed log, up to the first row without one.
func (f *fileLoad) listRowTimes() (times []int64) {
	for _, record := range f.head.validRecords[:min(len(f.head.validRecords), anchorRecordCount)] {
		recordTime := f.head.getRecordTime(record)
		if recordTime == 0 || f.followTag == "" {
			break
		}
		times = append(times, recordTime)
	}
	return times
}

// formatTimesTag depends on the followed path, because the logs of idle sites may have their health checks at equal times.
func (f *fileLoad) formatTimesTag(times []int64) string {
	return computeHash(fmt.Append(nil, "times", f.followTag, times))
}

// checkNoEqualTimes refuses a new file whose first rows have the times of those of a load of its log, unless that can be a coincidence.
func (f *fileLoad) checkNoEqualTimes(ctx context.Context) error {
	if f.config.OnDifference != Refuse {
		return nil
	}
	times := f.listRowTimes()
	probes := make([]string, len(times))
	for index := range times {
		probes[index] = f.formatTimesTag(times[:index+1]) // The load may have fewer rows.
	}
	loads, err := f.findLoadsWithProbes(ctx, probes)
	for _, load := range loads {
		commonCount := 1 + slices.IndexFunc(probes, func(probe string) bool { return slices.Contains(load.Tags, probe) })
		// Two files of a log may begin within one second, so a single time is no reason to stop reading the live one.
		hasSeveralTimes := slices.ContainsFunc(times[:commonCount], func(other int64) bool { return other != times[0] })
		if load.Offset == 0 || (f.isLive && !hasSeveralTimes) {
			continue
		}
		if (!f.isLive && hasSeveralTimes && commonCount == anchorRecordCount) || f.isFileGone(ctx, load) {
			return fmt.Errorf("%w %s (%s), whose first records have the same times; if it is an edited version, "+
				"do not load it, and run loads --accept", errDifferent, load.ID, load.Name)
		}
	}
	return err
}

// maybeSkipEditedHistory adds file to the history if isModifiedOutOfOrder. That is a gap unless a retracted load has all of its content.
func (f *follower) maybeSkipEditedHistory(ctx context.Context, file *followedFile) error {
	if !f.isModifiedOutOfOrder(file, nil) {
		return nil
	}
	live, err := f.describeNearbyFile(ctx, nearbyFile{path: f.path})
	if err != nil || (f.continuesNameOrder(file) && !f.isModifiedOutOfOrder(file, live)) {
		return err
	}
	retracted, err := f.listRetractedLoads(ctx, file.description.fingerprint)
	if err == nil && isStored(ctx, file.file.name, retracted) {
		f.history[file.description.distinctiveHash] = true
	} else if err == nil {
		f.skipPossibleEdit(file)
	}
	return err
}

// isModifiedOutOfOrder reports whether a file without a load has earlier records, but a later modification time, than two loaded files.
// A loaded file does not count if live, which may be nil, begins between the two, because the writer's clock has then stepped back.
func (f *follower) isModifiedOutOfOrder(file *followedFile, live *rotatedFile) bool {
	own, laterHashes := file.description, map[string]bool{}
	// All rows of a short file may be long requests.
	if own == nil || own.hasLoad || file.stored.ID != "" ||
		own.maxTime == 0 || own.rowCount < anchorRecordCount || f.history[own.distinctiveHash] {
		return false
	}
	for _, other := range f.listLoadedRotatedFiles() {
		later := other.description
		precedesClockStep := live != nil && own.maxTime <= live.maxTime && live.maxTime < later.minTime
		if later.minTime > own.maxTime && later.modifiedTime.Before(own.modifiedTime) && !precedesClockStep {
			laterHashes[later.distinctiveHash] = true
		}
	}
	return len(laterHashes) >= 2
}

func (f *follower) listLoadedRotatedFiles() []*followedFile {
	return slices.DeleteFunc(slices.Clone(f.files), func(file *followedFile) bool { return file.description == nil || !file.description.hasLoad })
}

// continuesNameOrder reports whether the numbers in the names of the loaded files, by modification time, and then of file, ascend or descend.
func (f *follower) continuesNameOrder(file *followedFile) bool {
	files := f.listLoadedRotatedFiles()
	slices.SortStableFunc(files, func(a, b *followedFile) int { return a.description.modifiedTime.Compare(b.description.modifiedTime) })
	compareNames := func(a, b *followedFile) int {
		first, second := trimCompressionExtension(a.file.name), trimCompressionExtension(b.file.name)
		return cmp.Or(cmp.Compare(len(first), len(second)), strings.Compare(first, second))
	}
	direction := compareNames(file, files[len(files)-1])
	return direction != 0 && slices.IsSortedFunc(files, func(a, b *followedFile) int { return direction * compareNames(a, b) })
}
