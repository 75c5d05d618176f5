package loader

import (
	"cmp"
	"context"
	"slices"
	"strings"
)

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
