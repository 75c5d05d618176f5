package loader

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardstat/shardstat/client"
)

func (f *follower) hasDerivedName(nearby nearbyFile) bool {
	return isDerivedName(nearby.info.Name(), f.names.liveName) && (filepath.Dir(nearby.name) == "." || nearby.isInArchiveDirectory(f.names.liveName))
}

// isInOwnArchive reports whether nearby has a usual name in a subdirectory without a log of its own, as logrotate's olddir gives.
func (f *follower) isInOwnArchive(nearby nearbyFile) bool {
	return isUsualName(nearby.info.Name(), f.names.liveName) && nearby.isInArchiveDirectory(f.names.liveName)
}

// searchRotatedFiles looks for tracked near the followed path, and learns the log's scheme from its name. It reports whether it has opened any file.
func (f *follower) searchRotatedFiles(ctx context.Context, tracked *trackedFile) (hasOpened bool, err error) {
	nearby := listNearbyFiles(f.log.path)
	located, err := f.locateFile(ctx, tracked, nearby)
	if err != nil {
		return false, err
	}
	if located != nil {
		f.addRotatedName(located.name)
		tracked.search.locatedName = located.name
		tracked.search.missingNumbers = append(tracked.search.missingNumbers, findMissingNumber(*located, nearby, f.names.liveName))
		if hasOpened = f.findOpenFile(located.info) == nil && !f.isReleased[getFileVersion(located.info)]; hasOpened {
			if _, err := f.findFile(located.name); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return false, err
			}
		} else if f.findOpenFile(located.info) == nil {
			tracked.IsFinished = true
		}
	}
	hasOpenedOthers, err := f.openRotatedFiles(nearby)
	return hasOpened || hasOpenedOthers, err
}

// locateFile returns the one of nearby that has the content of tracked, or nil.
func (f *follower) locateFile(ctx context.Context, tracked *trackedFile, nearby []nearbyFile) (*nearbyFile, error) {
	// A file with a name of the log needs no search, however many other logs the directory has.
	named := selectFiles(nearby, func(file nearbyFile) bool { return f.hasDerivedName(file) || f.hasKnownScheme(file.path) })
	for _, candidate := range slices.Concat(named, nearby[:min(len(nearby), maxSearchFiles)]) {
		var fileID string
		if !checkFile(candidate.path, func(file *input, view inputView) bool {
			fileID = file.id
			return tracked.matchesFile(file, view)
		}) {
			continue
		}
		// Another log may begin with the same health check.
		if fileID != tracked.FileID {
			if isOther, err := f.isOtherLog(ctx, candidate, fileID, nearby); err != nil {
				return nil, err
			} else if isOther {
				continue
			}
		}
		return &candidate, nil
	}
	return nil, nil //nolint:nilnil // The file is gone.
}

// isOtherLog reports whether the file has rotated files of its own, or belongs to another followed log.
func (f *follower) isOtherLog(ctx context.Context, file nearbyFile, fileID string, nearby []nearbyFile) (bool, error) {
	// The dates of access-2024-01 and access-2024-01-02 differ by a suffix that is no usual one.
	if slices.ContainsFunc(nearby, func(other nearbyFile) bool { return isUsualName(other.name, file.name) }) {
		return true, nil
	}
	if log, err := f.findLog(ctx, file.path); err != nil || (log.start != nil && log.origin != f.log.origin) {
		return err == nil, err
	}
	loads, err := f.config.Cluster.FindLoadsOfFile(ctx, f.config.Table, fileID)
	if isNotFound(err) {
		return false, nil
	}
	return slices.ContainsFunc(loads, func(load client.Load) bool {
		return load.IsFollowed && load.Log != f.log.getLabel() && !f.isLoadOfLog(load, f.log)
	}), err
}

// listGapsAfter follows the last search for tracked. isMissing is set if the follower has not read that file to its end, and cannot.
func (f *follower) listGapsAfter(ctx context.Context, tracked *trackedFile, isMissing bool) error {
	nearby, search := listNearbyFiles(f.log.path), &tracked.search
	switch isLocated := search.locatedName != ""; {
	case tracked.hasRow() && (isMissing || (tracked.IsUnwatched && !isLocated)):
		f.addGap(gap{fingerprint: tracked.Fingerprint, path: f.path, log: f.log.getLabel(), tags: []string{tracked.FirstRow.formatTag(contentTagPrefix), missingTag}},
			"the previous file was not found, so any later lines in it, and any files rotated after it, are not loaded; ingest them without --follow")
		return nil
	case tracked.IsUnwatched && !isLocated && !f.hasEarlierFile(tracked, nearby):
		f.addGap(f.newGapWithoutContent(f.path, tracked.FileID, tracked.ModifiedTime), "the file that a follower has last seen had no record, and is gone or "+
			"has changed; if the log was rotated meanwhile, ingest the rotated files without --follow; then run loads --accept")
	case tracked.IsUnwatched && len(search.missingNumbers) > 1:
		// A rotation that is renaming the files leaves a number out too, so two listings must lack the same one.
		if last := search.missingNumbers[len(search.missingNumbers)-2:]; last[0] > 0 && last[0] == last[1] {
			f.addGap(f.newGapWithoutContent(f.path, tracked.FirstRow, tracked.FileID, "number"), "a file that was rotated after %s is gone (number %d); "+
				"ingest a copy of it without --follow; then run loads --accept", search.locatedName, last[0])
		}
	}
	// Some compressors keep only the seconds of the modification time.
	minTime := time.Unix(0, tracked.ModifiedTime).Truncate(time.Second)
	for _, candidate := range selectFiles(nearby, func(file nearbyFile) bool {
		return !file.info.ModTime().Before(minTime) && f.mayBeUnseenFile(tracked, file)
	}) {
		if err := f.maybeListDoubtfulFile(ctx, candidate, nearby); err != nil {
			return err
		}
	}
	return nil
}

// hasEarlierFile reports whether a file remains that was rotated before tracked. A rotation deletes the oldest files first.
func (f *follower) hasEarlierFile(tracked *trackedFile, nearby []nearbyFile) bool {
	earlier := f.mark.Files[:slices.Index(f.mark.Files, tracked)]
	return slices.ContainsFunc(earlier, func(other *trackedFile) bool { return other.search.locatedName != "" }) ||
		slices.ContainsFunc(nearby, func(file nearbyFile) bool {
			isOwn := isUsualName(file.name, f.names.liveName) || f.isInOwnArchive(file) || f.hasKnownScheme(file.path)
			return isOwn && file.info.ModTime().UnixNano() <= tracked.ModifiedTime
		})
}

// mayBeUnseenFile reports whether file, which the follower has not submitted, may have been rotated after tracked.
func (f *follower) mayBeUnseenFile(tracked *trackedFile, file nearbyFile) bool {
	if f.findOpenFile(file.info) != nil || f.isReleased[getFileVersion(file.info)] || file.info.Size() == 0 {
		return false
	}
	if len(f.names.schemes) == 0 {
		return (tracked.IsUnwatched && f.hasDerivedName(file)) || (f.isInOwnArchive(file) && !hasUnreadableExtension(file.name))
	}
	scheme := f.names.schemes[len(f.names.schemes)-1]
	if !tracked.IsUnwatched {
		// Only two rotations between two checks hide a file, and an unreadable archive is that of one which the follower has read.
		return !hasUnreadableExtension(file.name) && (f.isInOwnArchive(file) || (scheme.ownPart == "" && scheme.matchesNameStrictly(file.name)))
	}
	return scheme.matchesName(file.name) || (scheme.mayGiveName(file.name) && !isUsualName(scheme.knownName, f.names.liveName)) ||
		(f.hasDerivedName(file) && filepath.Dir(file.name) != ".")
}

// maybeListDoubtfulFile makes a gap of a file that may belong to the log, unless it is no such log, is omitted or stored, or is another log's.
func (f *follower) maybeListDoubtfulFile(ctx context.Context, candidate nearbyFile, nearby []nearbyFile) error {
	const message = "%s may have been rotated from it, and is not loaded; if so, ingest it without --follow; run loads --accept if the gap stays listed"
	file, view, err := openRegularFile(candidate.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || hasUnreadableExtension(candidate.name) {
		f.addGap(f.newGapWithoutContent(candidate.path, getFileVersion(candidate.info)), message, candidate.path)
	}
	if err != nil {
		return nil //nolint:nilerr // The gap reports it.
	}
	defer file.close()
	parsed, err := f.readHead(ctx, file, view)
	switch {
	case errors.Is(err, errTableUnavailable):
		return err
	case hasUnreadableExtension(candidate.name) || slices.Contains(f.log.start.OmittedHashes, file.hashHeadText(view)):
		return nil
	case isUndecodable(err):
		f.addGap(f.newGapWithoutContent(candidate.path, getFileVersion(candidate.info)), message, candidate.path)
		return nil
	case err != nil || !parsed.hasRow():
		return ctx.Err() // Most files in a log directory are not this log.
	}
	if isOther, err := f.isOtherLog(ctx, candidate, file.id, nearby); isOther || err != nil {
		return err
	}
	f.doubtfulFiles = append(slices.DeleteFunc(f.doubtfulFiles, func(known nearbyFile) bool { return known.path == candidate.path }), candidate)
	view.start = parsed.start
	if isStored, err := f.isStored(ctx, file, view, &parsed); isStored || err != nil {
		return err
	}
	listed, err := f.listSkippedFile(ctx, file, view, parsed.fingerprint, f.log)
	if key := "doubtful " + file.id; err == nil && listed.State == client.LoadGap && !f.isGapReported[key] {
		f.isGapReported[key] = true
		f.notify("%s: gap: "+message, f.path, candidate.path)
	} else if err != nil {
		return err
	}
	return f.recordGap(ctx, listed)
}

// isStored reports whether a current or retracted load of this source has all of view.
func (f *follower) isStored(ctx context.Context, file *input, view inputView, h *head) (bool, error) {
	loads, err := f.listLoadsOfFile(ctx, file, view, h)
	if err != nil {
		return false, err
	}
	loads = slices.DeleteFunc(loads, func(load client.Load) bool { return file.reachesSkippedText(view, load) })
	found, err := file.matchLoads(view, loads, nil)
	return err == nil && found.load.Offset > 0 && (found.stored == nil || !file.hasTextAfter(view, found.load.Offset)), nil
}

// reviewDoubtfulFiles lists a doubtful file again if it has grown, because a load of its earlier lines has cleared its gap.
func (f *follower) reviewDoubtfulFiles(ctx context.Context) error {
	if f.pollCount%rollbackCheckPolls != 0 {
		return nil
	}
	for _, known := range slices.Clone(f.doubtfulFiles) {
		info, err := os.Stat(known.path)
		if err == nil && getFileVersion(info) == getFileVersion(known.info) {
			continue
		}
		if err == nil && os.SameFile(info, known.info) {
			if err := f.maybeListDoubtfulFile(ctx, nearbyFile{name: known.name, path: known.path, info: info}, listNearbyFiles(f.log.path)); err != nil {
				return err
			}
		}
		f.doubtfulFiles = slices.DeleteFunc(f.doubtfulFiles, func(other nearbyFile) bool { return other == known })
	}
	return nil
}

// findMissingNumber returns a number between that of located and the live file that no file has. It
// returns 0 if none is missing, or if later files do not have smaller numbers.
func findMissingNumber(located nearbyFile, nearby []nearbyFile, liveName string) int {
	locatedSeries, locatedNumber := cutRotationNumber(located.name, liveName)
	var numbers []int
	minLaterNumber, hasEarlierGreaterNumber := locatedNumber, false
	for _, file := range nearby {
		if series, number := cutRotationNumber(file.name, liveName); series == locatedSeries && number > 0 {
			if numbers = append(numbers, number); file.info.ModTime().After(located.info.ModTime()) {
				minLaterNumber = min(minLaterNumber, number)
			} else if number > locatedNumber && file.info.ModTime().Before(located.info.ModTime()) {
				hasEarlierGreaterNumber = true
			}
		}
	}
	if minLaterNumber < locatedNumber || hasEarlierGreaterNumber {
		minLaterNumber = 0
	}
	for number := locatedNumber - 1; number > minLaterNumber; number-- {
		if !slices.Contains(numbers, number) {
			return number
		}
	}
	return 0
}
