package loader

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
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

// maybeAddMissingNumber lists a gap if a number is missing between that of found and the live
// file. A rotation that is renaming the files leaves one out too, so two listings must lack the same number.
func (f *follower) maybeAddMissingNumber(load *openLoad, found *locatedFile) {
	if number := f.findMissingNumber(load, found); number > 0 && f.findMissingNumber(load, found) == number {
		f.addGap(f.newGapWithoutFingerprint(f.path, load.stored.ID, "number"), "a file that was rotated after %s is gone (number %d); "+
			"ingest a copy of it without --follow; then run loads --accept", found.path, number)
	}
}

// findMissingNumber returns 0 if none is missing, or if later files do not have smaller numbers.
func (f *follower) findMissingNumber(load *openLoad, found *locatedFile) int {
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
	// Each rotation leaves out number 1 while its scripts run, so only the first search requires it.
	if isDescending := minLaterNumber < foundNumber || hasEarlierGreaterNumber; isDescending && load.foundCount == 0 {
		minLaterNumber = 0
	}
	for number := foundNumber - 1; number > minLaterNumber; number-- {
		if !slices.Contains(numbers, number) {
			return number
		}
	}
	return 0
}
