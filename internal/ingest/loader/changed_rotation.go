package loader

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// isInArchiveDirectory reports whether nearby is in a subdirectory that has no log of the
// followed name. The rotation may have been changed to use it while no follower was running.
func (f *follower) isInArchiveDirectory(nearby nearbyFile) bool {
	_, err := os.Lstat(filepath.Join(filepath.Dir(nearby.path), filepath.Base(f.path)))
	return filepath.Dir(nearby.name) != "." && errors.Is(err, fs.ErrNotExist)
}

// isOwnRotatedFile reports whether nearby has a usual name, beside the followed file or in an archive directory.
func (f *follower) isOwnRotatedFile(nearby nearbyFile) bool {
	return f.hasUsualName(nearby) || (f.hasUsualName(nearbyFile{name: nearby.info.Name()}) && f.isInArchiveDirectory(nearby))
}

// reviewArchiveDirectories is for a first start, which opens no archive directory and no numbered log. It names those without a load. The
// newest file of each scheme that was loaded, as by a cron job, is a gap if it has grown since, and so are the later ones.
func (f *follower) reviewArchiveDirectories(ctx context.Context) error {
	archives := slices.DeleteFunc(listNearbyFiles(filepath.Dir(f.path)), func(nearby nearbyFile) bool {
		return (!f.isOwnRotatedFile(nearby) && !f.isNumberedLog(nearby)) || f.hasUsualName(nearby) || f.findOpenFile(nearby.info) != nil
	})
	var candidates []locatedFile
	var loadedSchemes []rotationScheme
	for _, nearby := range archives[:min(len(archives), maxSearchFiles)] {
		description, err := f.describeNearbyFile(ctx, nearby)
		if err != nil {
			return err
		} else if description == nil || description.banner.isWholeFile {
			continue
		}
		loads, err := f.listLoadsWithRetracted(ctx, description.fingerprint)
		if err != nil {
			return err
		}
		loads = slices.DeleteFunc(loads, func(load client.Load) bool { return load.Records == 0 || !description.matchesLoad(load) })
		located := locatedFile{nearbyFile: nearby, description: description}
		switch {
		case len(loads) == 0:
			f.reportOmittedFile(nearby.path)
			candidates = append(candidates, located)
		case !slices.ContainsFunc(loadedSchemes, func(scheme rotationScheme) bool { return scheme.provesOwnName(nearby.name) }):
			scheme := newRotationScheme(nearby.name, filepath.Base(f.path))
			if loadedSchemes = append(loadedSchemes, scheme); hasFollowTag(loads[0].Tags) {
				continue // It belongs to another follower's log.
			}
			if err := f.addUnclaimedFiles(ctx, scheme, append(candidates, located)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *follower) addUnclaimedFiles(ctx context.Context, scheme rotationScheme, files []locatedFile) error {
	for _, file := range files {
		if !scheme.provesOwnName(file.name) {
			continue
		}
		if err := f.maybeAddUnclaimedFile(ctx, file.nearbyFile, file.description, true); err != nil {
			return err
		}
	}
	return nil
}

// maybeAddMissingNumber lists a gap if a number is missing between that of found and the live
// file. A rotation that is renaming the files leaves one out too, so two listings must lack the same number.
func (f *follower) maybeAddMissingNumber(load *openLoad, found *locatedFile) {
	switch number := f.findMissingNumber(found); {
	case number == 1:
		load.missingFirstNumberCount++
	case number > 1 && f.findMissingNumber(found) == number:
		f.addMissingNumber(load, number)
	}
}

// maybeAddMissingFirstNumber precedes the closing of load. Each rotation frees number 1 while its scripts run, so all searches must have lacked it.
func (f *follower) maybeAddMissingFirstNumber(load *openLoad) {
	if load.missingFirstNumberCount >= max(maxSearchCount, load.foundCount) {
		f.addMissingNumber(load, 1)
	}
}

func (f *follower) addMissingNumber(load *openLoad, number int) {
	f.addGap(f.newGapWithoutFingerprint(f.path, load.stored.ID, "number"), "a file that was rotated after %s is gone (number %d); "+
		"ingest a copy of it without --follow; then run loads --accept", load.located.path, number)
}

// findMissingNumber returns 0 if none is missing, or if later files do not have smaller numbers.
func (f *follower) findMissingNumber(found *locatedFile) int {
	foundStem, foundNumber := cutRotationNumber(found.name)
	if foundNumber < 2 {
		return 0
	}
	var numbers []int
	minLaterNumber, hasEarlierGreaterNumber := foundNumber, false
	for _, nearby := range listNearbyFiles(filepath.Dir(f.path)) {
		if stem, number := cutRotationNumber(nearby.name); stem == foundStem && number > 0 {
			if numbers = append(numbers, number); nearby.info.ModTime().After(found.info.ModTime()) {
				minLaterNumber = min(minLaterNumber, number)
			} else if number > foundNumber && nearby.info.ModTime().Before(found.info.ModTime()) {
				hasEarlierGreaterNumber = true
			}
		}
	}
	if minLaterNumber < foundNumber || hasEarlierGreaterNumber {
		minLaterNumber = 0
	}
	for number := foundNumber - 1; number > minLaterNumber; number-- {
		if !slices.Contains(numbers, number) {
			return number
		}
	}
	return 0
}
