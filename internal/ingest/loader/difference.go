package loader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
)

// maxProbesPerRequest keeps the URL of a search below the 8 KiB that proxies accept.
const maxProbesPerRequest = 400

// errDifferent means that a file shares records with a load that it does not continue.
var errDifferent = errors.New("the file begins like, or shares records with, load")

var errNothingToReplace = errors.New("--replace found no load of this source and shard that the file begins like or shares records with; " +
	"retract the load to replace, if there is one, and load the file without --replace")

// resolveDifference handles a file that continues no load. loads are those with its fingerprint, and
// divergedID is one that has its first records. It returns the ID of the load that the file replaces, if any.
func (f *fileLoad) resolveDifference(ctx context.Context, newID, divergedID string, loads []client.Load) (replacedID string, err error) {
	if loads, err = f.addLoadsWithProbes(ctx, loads); err != nil {
		return "", err
	}
	similar, err := f.findPaddedLoads(ctx)
	if err != nil {
		return "", err
	}
	hasFailedAttempt := false
	for _, load := range loads {
		switch {
		case slices.Contains(load.Tags, f.getUnterminatedTag()):
			f.failedAttempts = append(f.failedAttempts, load)
		case load.ID != divergedID && !f.isSimilar(load) && !f.isRemainderOf(ctx, load):
		case load.Offset > 0 && load.Replaces == "":
			similar = append(similar, load)
		case load.Offset == 0:
			if hasFailedAttempt = true; load.ID != newID && f.coversAttempt(load) {
				f.failedAttempts = append(f.failedAttempts, load)
			}
		}
	}
	switch {
	case len(similar) == 0 && f.config.OnDifference == Replace && !hasFailedAttempt:
		return "", errNothingToReplace
	case len(similar) == 0 || f.config.OnDifference == LoadAsNew:
		return "", nil
	case f.config.OnDifference == Replace:
		return f.chooseReplacedLoad(similar)
	}
	return "", f.newDifferenceError(similar[0])
}

// addLoadsWithProbes appends the loads with another fingerprint that may be similar to the file.
func (f *fileLoad) addLoadsWithProbes(ctx context.Context, loads []client.Load) ([]client.Load, error) {
	probes := slices.Concat(f.anchors.probes, f.anchors.bannerProbes, f.listBoundaryProbes(), f.sample.listProbes(), []string{f.getUnterminatedTag()})
	found, err := f.findLoadsWithProbes(ctx, probes)
	if err != nil {
		return nil, err
	}
	// A load with the file's fingerprint is judged as it was listed, so one that has got records since must be a conflict.
	for _, load := range found {
		if !strings.HasPrefix(load.ID, f.fingerprint) && !slices.ContainsFunc(loads, func(other client.Load) bool { return other.ID == load.ID }) {
			loads = append(loads, load)
		}
	}
	f.requireAbsentTags(slices.Concat(f.anchors.probes, f.listBoundaryProbes(), f.sample.listCommitProbes()), loads)
	return loads, nil
}

// checkNoConcurrentPart repeats the search of a new file after its parse. The first commit's absentTags have only some of its probes.
func (f *fileLoad) checkNoConcurrentPart(ctx context.Context) error {
	if f.stored.Offset > 0 || f.config.OnDifference != Refuse {
		return nil
	}
	loads, err := f.findLoadsWithProbes(ctx, f.sample.listProbes())
	for _, load := range loads {
		if load.Offset > 0 && load.Replaces == "" && !strings.HasPrefix(load.ID, f.fingerprint) && f.isSimilar(load) {
			return f.newDifferenceError(load)
		}
	}
	return err
}

// findLoadsWithProbes may return a load more than once.
func (l *Loader) findLoadsWithProbes(ctx context.Context, allProbes []string) (found []client.Load, err error) {
	for probes := range slices.Chunk(allProbes, maxProbesPerRequest) {
		page, err := l.config.Cluster.FindLoads(ctx, l.config.Table, probes)
		if err != nil {
			return nil, err
		}
		found = append(found, page...)
	}
	return found, nil
}

// requireAbsentTags makes the next commit of records a conflict if, by then, a load that the search
// has not found has one of tags. The file is then identified again, so the catalog orders concurrent loaders.
func (f *fileLoad) requireAbsentTags(tags []string, found []client.Load) {
	for _, tag := range tags {
		hasTag := func(load client.Load) bool { return load.Offset > 0 && slices.Contains(load.Tags, tag) }
		if f.config.OnDifference != LoadAsNew && !slices.ContainsFunc(found, hasTag) {
			f.absentTags = append(f.absentTags, tag)
		}
	}
}

func hasAnyTag(load client.Load, tags []string) bool {
	return slices.ContainsFunc(tags, func(tag string) bool { return slices.Contains(load.Tags, tag) })
}

// sharesFirstRow reports whether the file has the fingerprint of load, and agrees with it beyond any banner.
func (f *fileLoad) sharesFirstRow(load client.Load) bool {
	return f.fingerprint != "" && strings.HasPrefix(load.ID, f.fingerprint) && f.head.banner.agreesWithLoad(load)
}

func (f *fileLoad) beginsLike(load client.Load) bool {
	return f.sharesFirstRow(load) || hasAnyTag(load, f.anchors.probes)
}

// sharesPath reports whether load is of the followed path, or of a name that rotation has made of it.
func (f *fileLoad) sharesPath(load client.Load) bool {
	name := f.getLoadName()
	return slices.Contains(load.Tags, f.followTag) || strings.HasPrefix(name, load.Name) || strings.HasPrefix(load.Name, name)
}

// hasNameOf is false for a file descriptor, whose name all pipes have.
func (f *fileLoad) hasNameOf(load client.Load) bool {
	return !isDescriptorName(f.file.name) && load.Name == f.getLoadName()
}

func (f *fileLoad) hasOtherConstants(load client.Load) bool {
	return load.Options != "" && decodeOptionsDigest(load.Options).constants != f.options.constants
}

// isSimilar reports whether load may be another version of the file.
func (f *fileLoad) isSimilar(load client.Load) bool {
	if f.isFollowed && load.Offset > 0 {
		return f.isFollowedFileSimilar(load)
	}
	hasHeader := len(f.anchors.headerProbes) > 0 // An equal row may have other columns.
	return f.isUndecidable(load) || f.beginsLike(load) || f.sample.sharesWindows(load) || f.sample.sharesMostRecords(load) ||
		(!hasHeader && f.sample.sharesOnlyRecord(load)) || f.sample.overlapsBoundary(load)
}

// isUndecidable reports whether load has the file's banner, and no sample that tells an edit of its first rows from another file.
func (f *fileLoad) isUndecidable(load client.Load) bool {
	return !hasSample(load) && (load.Records > 0 || load.Offset == 0) &&
		(strings.HasPrefix(load.ID, f.fingerprint) || hasAnyTag(load, f.anchors.bannerProbes))
}

// beginsAfterLoad reports whether the file's first row is known to be newer than all records of load.
func (f *fileLoad) beginsAfterLoad(load client.Load) bool {
	return load.NewestRecordTime != nil && len(f.head.validRecords) > 0 && f.head.getRecordTime(f.head.validRecords[0]) > load.NewestRecordTime.UnixMicro()
}

// checkNoNewerRecord returns errDifferent if a file that is shorter than its load ends with a record that is newer than all of that load.
// Such a file is no older copy: it has lost its end, as in a power failure, and its writer has appended to the rest.
func (f *fileLoad) checkNoNewerRecord(view inputView, loads []client.Load) error {
	loads = slices.DeleteFunc(slices.Clone(loads), func(load client.Load) bool { return !f.sharesFirstRow(load) })
	if len(loads) == 0 {
		return nil
	}
	view.isFinal = false // A copy may end within a record.
	if err := f.resampleText(view); err != nil {
		return err
	}
	lastTime := f.head.getRecordTime(f.sample.lastRecord)
	if slices.ContainsFunc(loads, func(load client.Load) bool { return mayHaveRecordAt(load, lastTime) }) {
		return nil
	}
	return f.newDifferenceError(loads[0])
}

// mayHaveRecordAt reports whether load may have a record at or after recordTime. The catalog caps NewestRecordTime
// at the time of each commit, and only a cap at the last one is detected, so false is no reason to store a file.
func mayHaveRecordAt(load client.Load, recordTime int64) bool {
	newest := load.NewestRecordTime
	return newest == nil || load.LastCommitTime == nil || !newest.Before(*load.LastCommitTime) || recordTime <= newest.UnixMicro()
}

// isFollowedFileSimilar needs more evidence than an equal first record, because a follower cannot ask
// whether that is a coincidence. The logs of two sites may share many records, such as health checks.
func (f *fileLoad) isFollowedFileSimilar(load client.Load) bool {
	switch {
	case f.head.banner.isWholeFile, !f.sharesPath(load) && f.hasOtherConstants(load):
		return false
	case f.sample.sharesWindows(load), decodeOptionsDigest(load.Options).parser == "" && f.beginsLikeEarlierLoad(load):
		return true
	case !f.sharesPath(load) && !f.sample.compareWith(load).isMutual():
		return false
	}
	isSmall := len(f.sample.records.entries) < sketchSize
	return f.sample.sharesMostRecords(load) && (!isSmall || f.sharesValidRecords(load))
}

// isRemainderOf reports whether the live file begins with a sampled record of the follower's last load, whose file is gone.
// A rotation leaves that file, and the record must have a time, so an equal record in the next file of the log does not count.
func (f *fileLoad) isRemainderOf(ctx context.Context, load client.Load) bool {
	isLastLoad := slices.Contains(load.Tags, f.followTag) || (load.State == client.LoadGap && f.sharesPath(load))
	return f.isLive && isLastLoad && load.Offset > 0 && len(f.head.validRecords) > 0 && f.head.getRecordTime(f.head.validRecords[0]) != 0 &&
		!f.sharesFirstRow(load) && f.sampleRecords(f.head.validRecords[:1], f.head.isJSON()).records.compareWith(load.Tags).sharedCount > 0 && f.isFileGone(ctx, load, "")
}

// beginsLikeEarlierLoad judges a load of an earlier release. Without a sample, an equal first record with a time is all the evidence there may be.
func (f *fileLoad) beginsLikeEarlierLoad(load client.Load) bool {
	return hasAnyTag(load, f.anchors.windowProbes) ||
		(!hasSample(load) && strings.HasPrefix(load.ID, f.fingerprint) && f.head.parser != nil && f.head.getFirstRecordTime() != 0)
}

// sharesValidRecords tells the common records of a small file from a banner, which may be most of its lines.
func (f *fileLoad) sharesValidRecords(load client.Load) bool {
	return f.sampleRecords(f.head.validRecords, f.head.isJSON()).records.compareWith(load.Tags).sharedCount >= 2
}

// isVersionOf tells a corrected copy of a similar load from a file that only overlaps it, and must not retract its other records.
func (f *fileLoad) isVersionOf(load client.Load) bool {
	common := f.sample.measureOverlap(load)
	isPaddedLoad := f.paddedFingerprint != "" && strings.HasPrefix(load.ID, f.paddedFingerprint)
	hasName := f.hasNameOf(load)
	if f.isUndecidable(load) && hasName && !f.beginsAfterLoad(load) {
		return true // Release 0.2.0 has promised to replace a load with the same first record, banner or not.
	}
	isFilteredCopy := common.isPartOfLoad() && 2*f.sample.set.recordCount >= load.Records
	return f.sharesFirstRow(load) || hasAnyTag(load, f.anchors.versionProbes) || isPaddedLoad || hasAnyTag(load, f.sample.listSumTags()) ||
		f.isVersionByOneRow(load) || common.hasNearlyAllOfLoad() || isFilteredCopy ||
		(hasName && (common.isConclusive || hasFollowTag(load.Tags)) && common.isContained())
}

// isVersionByOneRow accepts an equal first or only row under another header line only if the file has the name of load.
func (f *fileLoad) isVersionByOneRow(load client.Load) bool {
	sharesLongRow := hasAnyTag(load, f.anchors.rowProbes)
	if hasAnyTag(load, f.anchors.headerProbes) {
		return sharesLongRow || (f.sample.set.recordCount == 1 && load.Records == 1)
	}
	return (sharesLongRow || f.sample.sharesOnlyRecord(load)) && (len(f.anchors.headerProbes) == 0 || f.hasNameOf(load))
}

// chooseReplacedLoad lets the file's name decide only among loads that all begin like it. Others may be the parts of a concatenation.
func (f *fileLoad) chooseReplacedLoad(similar []client.Load) (string, error) {
	var ids []string
	areVersions := !slices.ContainsFunc(similar, func(load client.Load) bool { return !f.beginsLike(load) })
	named := slices.DeleteFunc(slices.Clone(similar), func(load client.Load) bool {
		ids = append(ids, load.ID)
		return len(similar) > 1 && (!areVersions || !f.hasNameOf(load))
	})
	if len(named) != 1 {
		return "", fmt.Errorf("the file begins like, or shares records with, the loads %s, so --replace is ambiguous; "+
			"retract those to replace, and load the file with --as-new", strings.Join(ids, ", "))
	}
	if !f.isVersionOf(named[0]) {
		return "", f.newDifferenceError(named[0])
	}
	f.replacedTags = named[0].Tags
	return named[0].ID, nil
}

func (f *fileLoad) newDifferenceError(load client.Load) error {
	if f.hasOtherConstants(load) {
		return fmt.Errorf("%w %s (%s), which has other --set values. If it comes from another machine or site, "+
			"name that with --source; otherwise pass --replace to correct the load, or --as-new to count both", errDifferent, load.ID, load.Name)
	}
	if !f.isVersionOf(load) && hasAnyTag(load, f.anchors.rowProbes) {
		return fmt.Errorf("%w %s (%s), which has its first row, but another name and another header or beginning. "+
			"If the file is a corrected copy, run retract --load %[2]s and load it again; otherwise pass --as-new", errDifferent, load.ID, load.Name)
	}
	if !f.isVersionOf(load) && load.Sample == "" {
		return fmt.Errorf("%w %s (%s), which an earlier release or a follower has stored without the sample that --replace needs. "+
			"If the file is a corrected copy, run retract --load %[2]s and load it again; otherwise pass --as-new", errDifferent, load.ID, load.Name)
	}
	if !f.isVersionOf(load) {
		return fmt.Errorf("%w %s (%s) but lacks too many of its records for --replace. Compare the two files. If their common records are "+
			"different requests, pass --as-new to count both. If they are the same, load a copy of the file without them; "+
			"or run retract --load %[2]s first if the file is a corrected copy", errDifferent, load.ID, load.Name)
	}
	return fmt.Errorf("%w %s (%s) but differs from it. Pass --replace if it is a corrected copy, "+
		"or --as-new to count both", errDifferent, load.ID, load.Name)
}
