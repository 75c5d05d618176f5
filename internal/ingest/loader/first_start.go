package loader

import (
	"context"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// A follower omits the rotated files that precede its first start and every load of its log. It records them by
// their content, because later rotations rename and compress them, and some compressors reset the modification time.

// hashHeadText identifies a file that no longer grows, without a parser. For a corrupt file it covers the readable part.
func (in *input) hashHeadText(view inputView) string {
	text, err := in.hashText(view, headBytes)
	if err != nil {
		return "corrupt-" + text.Hash // It must not pass for an empty file.
	}
	return text.Hash
}

// precedesFirstStart reports whether the follower omits file, which has never been live.
func (f *follower) precedesFirstStart(file *followedFile, view inputView) bool {
	hash := file.file.hashHeadText(view)
	isOmitted := slices.Contains(f.log.start.OmittedHashes, hash) || file.info.ModTime().UnixNano() < f.log.start.OmittedBefore
	return isOmitted && !slices.Contains(f.requestedHashes, hash) &&
		!slices.ContainsFunc(f.mark.Files, func(tracked *trackedFile) bool { return tracked.matchesFile(file.file, view) })
}

// existingFile is a file of the log at the first start.
type existingFile struct {
	nearbyFile
	headHash string
	firstRow textPrefix
	// firstTime is head.firstTime.
	firstTime int64
	// hasLoad is set if the file has been loaded, or was retracted. isOwn is set if that load or the file's name shows that it belongs to the log.
	hasLoad, isOwn bool
}

// precedesFile needs both times to agree, because a late line or a compression can change the modification time.
func (e *existingFile) precedesFile(other *existingFile) bool {
	return e.info.ModTime().Before(other.info.ModTime()) && e.firstTime <= other.firstTime
}

// createStartMark returns the mark of a concurrent follower if that has stored its own first.
func (f *follower) createStartMark(ctx context.Context) (*startMark, error) {
	if err := f.addWatchedFiles(); err != nil {
		return nil, err
	}
	nearby := listNearbyFiles(f.log.path)
	legacy, err := f.findLegacyPosition(ctx, nearby)
	if err != nil {
		return nil, err
	}
	start := startMark{positionMark: positionMark{Version: markVersion, Files: legacy.files}}
	var liveFiles []*existingFile
	for _, file := range f.files {
		view := inputView{size: file.info.Size()}
		live, parsed, err := f.describeExistingFile(ctx, nearbyFile{info: file.info}, file.file, view)
		if err != nil {
			return nil, err
		}
		if tracked := newTrackedFile(file, &parsed); !slices.ContainsFunc(start.Files, tracked.isSameAs) {
			start.Files = append(start.Files, tracked)
		}
		liveFiles = append(liveFiles, live)
	}
	rotatedFiles, err := f.describeRotatedFiles(ctx, nearby)
	if err != nil {
		return nil, err
	}
	f.recordExistingFiles(&start, rotatedFiles, slices.Concat(rotatedFiles, liveFiles), legacy.startTime)
	if start.Omission, err = f.describeOmission(ctx, &start, rotatedFiles); err != nil {
		return nil, err
	}
	stored, err := f.config.Cluster.CreateFollowerMark(ctx, f.getMarkID("start", f.log.origin), encodeMark(&start))
	if err != nil {
		return nil, err
	}
	if stored == encodeMark(&start) {
		f.mark.Files = start.Files[len(legacy.files):] // This follower has watched them since it opened them.
	}
	return decodeStartMark(stored)
}

// describeRotatedFiles omits the files that were rotated while the follower waited for the cluster.
func (f *follower) describeRotatedFiles(ctx context.Context, nearby []nearbyFile) (files []*existingFile, err error) {
	for _, candidate := range selectFiles(nearby, func(candidate nearbyFile) bool {
		return f.hasDerivedName(candidate) && candidate.info.ModTime().UnixNano() <= f.rotatedTime && f.findOpenFile(candidate.info) == nil
	}) {
		checkFile(candidate.path, func(file *input, view inputView) bool {
			var described *existingFile
			if described, _, err = f.describeExistingFile(ctx, candidate, file, view); err == nil {
				files = append(files, described)
			}
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}

// recordExistingFiles adds rotatedFiles, which are in the order of listNearbyFiles, to start. allFiles includes the live one.
func (f *follower) recordExistingFiles(start *startMark, rotatedFiles, allFiles []*existingFile, legacyStartTime int64) {
	loadedFiles := slices.DeleteFunc(slices.Clone(allFiles), func(file *existingFile) bool { return !file.hasLoad || !file.isOwn })
	for _, file := range rotatedFiles {
		isOmitted := !file.isOwn || len(loadedFiles) == 0 || slices.ContainsFunc(loadedFiles, file.precedesFile)
		if isOmitted && (legacyStartTime == 0 || file.info.ModTime().UnixNano() < legacyStartTime) {
			start.OmittedHashes = append(start.OmittedHashes, file.headHash)
			if !file.hasLoad && !isUsualName(file.name, f.names.liveName) && file.firstRow.Length > 0 {
				f.notify("%s: not loaded: %s", file.path, errOmitted) // The follower does not open this file.
			}
		}
		if file.hasLoad && file.isOwn && len(start.RotatedNames) == 0 {
			start.RotatedNames = []string{file.name}
		}
	}
	if len(rotatedFiles) == maxSearchFiles {
		start.OmittedBefore = rotatedFiles[maxSearchFiles-1].info.ModTime().UnixNano()
	}
	for _, file := range allFiles {
		if file.firstRow.Length > 0 {
			start.BacklogHashes = append(start.BacklogHashes, file.firstRow.Hash)
		}
	}
}

// describeExistingFile fails only for an error of the cluster, because an old file may have any content.
func (f *follower) describeExistingFile(ctx context.Context, nearby nearbyFile, file *input, view inputView) (*existingFile, head, error) {
	described := &existingFile{nearbyFile: nearby, headHash: file.hashHeadText(view)}
	described.isOwn = nearby.name == "" || isUsualName(nearby.name, f.names.liveName) || f.isInOwnArchive(nearby)
	parsed, err := f.readAnyHead(ctx, file, view)
	if errors.Is(err, errTableUnavailable) {
		return nil, head{}, err
	} else if err != nil || !parsed.hasRow() {
		return described, head{}, ctx.Err()
	}
	described.firstRow, described.firstTime = parsed.firstRow, parsed.firstTime
	loads, err := f.listLoadsOfFile(ctx, file, view, &parsed)
	if err != nil {
		return nil, head{}, err
	}
	described.hasLoad = len(loads) > 0
	described.isOwn = described.isOwn || slices.ContainsFunc(loads, func(load client.Load) bool { return f.isLoadOfLog(load, f.log) })
	if !described.hasLoad && !parsed.hasBanner {
		retractedID, err := f.findLegacyRetraction(ctx, parsed.fingerprint)
		described.hasLoad = retractedID != ""
		return described, parsed, err
	}
	return described, parsed, nil
}

// listLoadsOfFile returns the current and the retracted loads of this source that have the first row of the file that begins with h.
func (l *Loader) listLoadsOfFile(ctx context.Context, file *input, view inputView, h *head) ([]client.Load, error) {
	loads, err := l.listLoadsOfHead(ctx, h)
	if err != nil {
		return nil, err
	}
	retracted, err := l.listRetractedLoads(ctx, h.fingerprint)
	return slices.DeleteFunc(append(retracted, loads...), func(load client.Load) bool {
		return load.Records == 0 || (h.hasBanner && !file.beginsWith(view, newTrackedLoad(load).FirstRow))
	}), err
}
