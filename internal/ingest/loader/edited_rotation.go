package loader

import (
	"cmp"
	"context"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// fullDatePattern matches a year, a month and a day, and the digits and separators after them.
var fullDatePattern = regexp.MustCompile(`20\d\d[-_.]?(?:0[1-9]|1[0-2])[-_.]?[0-3]\d(?:[-_:T]?\d)*`)

// maybeSkipEditedHistory adds file to the history if isModifiedOutOfOrder. That is a gap unless a retracted load has all of its content.
func (f *follower) maybeSkipEditedHistory(ctx context.Context, file *followedFile) error {
	if !f.isModifiedOutOfOrder(file, nil) {
		return nil
	}
	live, err := f.describeNearbyFile(ctx, nearbyFile{path: f.path})
	if err != nil || (f.continuesNameOrder(file) && (!f.isModifiedOutOfOrder(file, live) || f.hasLatestAcyclicName(file))) {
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

// listLoadedRotatedFiles returns them by ascending modification time.
func (f *follower) listLoadedRotatedFiles() []*followedFile {
	files := slices.DeleteFunc(slices.Clone(f.files), func(file *followedFile) bool { return file.description == nil || !file.description.hasLoad })
	slices.SortStableFunc(files, func(a, b *followedFile) int { return a.description.modifiedTime.Compare(b.description.modifiedTime) })
	return files
}

// continuesNameOrder reports whether the numbers in the names of the loaded files, by modification time, and then of file, ascend or descend.
func (f *follower) continuesNameOrder(file *followedFile) bool {
	files := f.listLoadedRotatedFiles()
	compareNames := func(a, b *followedFile) int {
		first, second := trimCompressionExtension(a.file.name), trimCompressionExtension(b.file.name)
		return cmp.Or(cmp.Compare(len(first), len(second)), strings.Compare(first, second))
	}
	direction := compareNames(file, files[len(files)-1])
	return direction != 0 && slices.IsSortedFunc(files, func(a, b *followedFile) int { return direction * compareNames(a, b) })
}

// hasLatestAcyclicName reports whether the name of file proves that it was rotated after all loaded files. A day of the month
// or an ascending number does not, because an old file keeps such a name until the next cycle.
func (f *follower) hasLatestAcyclicName(file *followedFile) bool {
	files := f.listLoadedRotatedFiles()
	findDate := func(file *followedFile) string { return fullDatePattern.FindString(filepath.Base(file.file.name)) }
	ownDate := findDate(file)
	if !slices.ContainsFunc(files, func(other *followedFile) bool {
		return len(findDate(other)) != len(ownDate) || findDate(other) >= ownDate
	}) {
		return true
	}
	// Consecutive numbers that descend by both times are those of a rotation that renames each file.
	for index := 1; index < len(files); index++ {
		_, previousNumber := cutRotationNumber(files[index-1].file.name)
		_, number := cutRotationNumber(files[index].file.name)
		isCopy := files[index].description.isCopyOf(files[index-1].description)
		if !isCopy && (number != previousNumber-1 || files[index].description.minTime < files[index-1].description.minTime) {
			return false
		}
	}
	loadedStem, loadedNumber := cutRotationNumber(files[len(files)-1].file.name)
	stem, number := cutRotationNumber(file.file.name)
	return stem == loadedStem && 0 < number && number < loadedNumber
}
