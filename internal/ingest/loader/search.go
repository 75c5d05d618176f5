package loader

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/shardstat/shardstat/client"
)

// The limits of the search for a rotated file. A file beyond them is reported as a gap.
const (
	// maxSearchDepth is the number of directories below the followed file's, as in archive/2024-03/.
	maxSearchDepth = 2
	// maxSearchEntries are listed, and the maxSearchFiles most recently modified are read.
	maxSearchEntries = 100_000
	maxSearchFiles   = 1000
)

// nearbyFile is a regular file in or below the followed file's directory.
type nearbyFile struct {
	// name is relative to that directory.
	name, path string
	info       os.FileInfo
}

// fileVersion changes with the content of a file.
type fileVersion struct {
	inode              uint64
	size, modifiedTime int64
}

func getFileVersion(info os.FileInfo) fileVersion {
	return fileVersion{inode: getInode(info), size: info.Size(), modifiedTime: info.ModTime().UnixNano()}
}

// locatedFile is the file of a load.
type locatedFile struct {
	nearbyFile
	description *rotatedFile
}

// searchRotatedFiles reports whether the file of a load is near the followed path. It opens that file and the
// log's later ones, because the log may have been rotated more than once unseen. A doubtful later file is a gap.
func (f *follower) searchRotatedFiles(ctx context.Context, load *openLoad) (isFound bool, err error) {
	if live, err := f.describeNearbyFile(ctx, nearbyFile{path: f.path}); err != nil || (live != nil && live.matchesLoad(load.stored)) {
		// If the live file has another load, then all files of this log begin alike, and a search cannot tell them apart.
		liveFile := f.findLiveFile()
		isListed := slices.ContainsFunc(f.listFilesOfLoad(load.stored), func(file *followedFile) bool { return file.isListed })
		return liveFile == nil || liveFile.stored.ID == "" || isListed, err
	}
	nearbyFiles := f.listNearbyFilesOf(load)
	found, err := f.locateFile(ctx, load.stored, nearbyFiles)
	// The rotation may have deleted the file since an earlier search.
	isFound, load.located = found != nil, cmp.Or(found, load.located)
	if found = load.located; found == nil || err != nil {
		return false, err
	}
	scheme := newRotationScheme(found.name, filepath.Base(f.path))
	matchesOwnName := newOwnNameMatcher(filepath.Base(f.path))
	if load.isUnwatched && isFound {
		f.maybeAddMissingNumber(load, found)
	}
	for _, nearby := range nearbyFiles {
		if file := f.findOpenFile(nearby.info); file != nil {
			if found.precedesFile(nearby, file.description) {
				f.removeFromHistory(file)
			}
			continue
		}
		// While the log is watched, an unreadable archive is that of a file which the follower has read.
		isCandidate := scheme.matchesNameStrictly(nearby.name) && !hasUnreadableExtension(nearby.name)
		if load.isUnwatched {
			isCandidate = scheme.matchesName(nearby.name) || (scheme.mayGiveName(nearby.name) && !f.hasUsualName(found.nearbyFile)) ||
				(matchesOwnName(nearby.info.Name()) && f.isInArchiveDirectory(nearby))
		}
		if isCandidate && nearby.path != filepath.Clean(f.path) {
			if err := f.addLaterFile(ctx, found, nearby, scheme.provesOwnName(nearby.name)); err != nil {
				return true, err
			}
		}
	}
	if isFound {
		load.foundCount++
	}
	return isFound, nil
}

// openEmptyLaterFiles opens the empty files that were rotated after found, which may be nil. They have no load, but may get late lines.
func (f *follower) openEmptyLaterFiles(ctx context.Context, found *locatedFile) error {
	if found == nil || f.hasUsualName(found.nearbyFile) {
		return nil
	}
	scheme := newRotationScheme(found.name, filepath.Base(f.path))
	for _, nearby := range listNearbyFiles(filepath.Dir(f.path)) {
		// An empty archive is being written, possibly from a file of the history.
		if nearby.info.Size() > 0 || trimCompressionExtension(nearby.name) != nearby.name || !scheme.provesOwnName(nearby.name) || !found.precedesFile(nearby, nil) {
			continue
		}
		if _, err := f.findFile(ctx, nearby.path); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}

// Unless editedPath is empty, a backup of that file, as sed -i.bak leaves, does not count.
func (f *follower) isFileGone(ctx context.Context, load client.Load, editedPath string) bool {
	nearbyFiles := listNearbyFiles(filepath.Dir(f.path))
	return !slices.ContainsFunc(nearbyFiles[:min(len(nearbyFiles), maxSearchFiles)], func(nearby nearbyFile) bool {
		suffix, isFound := strings.CutPrefix(nearby.info.Name(), filepath.Base(editedPath))
		if editedPath != "" && isFound && suffix != "" && !isRotationSuffix(suffix) {
			return false
		}
		description, _ := f.describeNearbyFile(ctx, nearby) // After an error, the refusal is retried.
		return description != nil && description.matchesLoad(load)
	})
}

func (f *follower) hasUsualName(nearby nearbyFile) bool {
	suffix, isFound := strings.CutPrefix(nearby.name, filepath.Base(f.path))
	return isFound && isUsualSuffix(suffix)
}

// locateFile opens the first of nearbyFiles that begins like the load. It returns nil if there is none.
func (f *follower) locateFile(ctx context.Context, load client.Load, nearbyFiles []nearbyFile) (*locatedFile, error) {
	// A file with a usual name needs no search, however many other logs the directory has.
	usualFiles := slices.DeleteFunc(slices.Clone(nearbyFiles), func(nearby nearbyFile) bool { return !f.hasUsualName(nearby) })
	for _, nearby := range slices.Concat(usualFiles, nearbyFiles[:min(len(nearbyFiles), maxSearchFiles)]) {
		description, err := f.describeNearbyFile(ctx, nearby)
		if err != nil {
			return nil, err
		}
		if description == nil || !description.matchesLoad(load) {
			continue
		}
		if isAmbiguous, err := f.mayBeOtherLog(ctx, nearby, description, load); err != nil {
			return nil, err
		} else if isAmbiguous {
			continue
		}
		delete(f.history, description.distinctiveHash)
		if _, err := f.findFile(ctx, nearby.path); !errors.Is(err, fs.ErrNotExist) {
			return &locatedFile{nearbyFile: nearby, description: description}, err
		}
	}
	return nil, nil
}

// precedesFile reports whether other may have been rotated after l. description is nil if it is unknown. A late
// line can make the earlier file the more recently modified, and compression may reset the modification time.
func (l *locatedFile) precedesFile(other nearbyFile, description *rotatedFile) bool {
	order := other.info.ModTime().Compare(l.info.ModTime())
	switch {
	case description == nil || description.maxTime == 0 || l.description.maxTime == 0:
		return order >= 0
	case description.maxTime >= l.description.minTime:
		return order >= 0 || description.maxTime > l.description.maxTime
	}
	// All rows of a short file may be long requests.
	return order > 0 && (trimCompressionExtension(other.name) == other.name || description.rowCount < anchorRecordCount)
}

// addLaterFile opens candidate or makes it a gap, unless it precedes found. isOwn says that its name proves it to be this log's.
func (f *follower) addLaterFile(ctx context.Context, found *locatedFile, candidate nearbyFile, isOwn bool) error {
	description, err := f.describeNearbyFile(ctx, candidate)
	isLater := found.precedesFile(candidate, description)
	if err != nil || candidate.info.Size() == 0 || (!isLater && !candidate.info.ModTime().After(found.info.ModTime())) {
		return err
	}
	// If the times of the records and of the files disagree, nothing tells a late compression from a step of the writer's clock.
	if !isLater || !isOwn || hasUnreadableExtension(candidate.name) {
		return f.maybeAddUnclaimedFile(ctx, candidate, description, isOwn)
	}
	if _, err := f.findFile(ctx, candidate.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// maybeAddUnclaimedFile makes a gap of a file that may have been rotated from the followed one, unless it has a load or is no such log.
// If isOwnName is set, that load must have all of it, because another log may begin alike.
func (f *follower) maybeAddUnclaimedFile(ctx context.Context, nearby nearbyFile, description *rotatedFile, isOwnName bool) error {
	unclaimed := f.newGapWithoutFingerprint(nearby.path, getInode(nearby.info), nearby.info.ModTime().Unix())
	if description != nil {
		if (description.banner.isWholeFile && !f.isOwnRotatedFile(nearby)) || f.isCopyOfFormerLiveFile(ctx, description) {
			return nil
		}
		loads, err := f.listLoadsWithRetracted(ctx, description.fingerprint)
		loads = slices.DeleteFunc(loads, func(load client.Load) bool { return !description.banner.isWholeFile && !description.matchesLoad(load) })
		if err != nil || (len(loads) > 0 && (!isOwnName || isStored(ctx, nearby.path, loads))) {
			return err
		}
		if isOther, err := f.isOtherLog(ctx, nearby.path, description); isOther || err != nil {
			return err
		}
		unclaimed.fingerprint, unclaimed.sample = description.fingerprint, description.sample
		f.scheduleGapRecheck(nearby, description)
	} else if !hasUnreadableExtension(nearby.name) {
		return nil
	}
	f.addGap(unclaimed, "%s may have been rotated from it, and is not loaded; if so, ingest it without --follow; "+
		"run loads --accept if the gap stays listed", nearby.path)
	return nil
}

// isCopyOfFormerLiveFile reports whether a file that the follower has opened as the live one has been compressed or moved to the described file.
func (f *follower) isCopyOfFormerLiveFile(ctx context.Context, description *rotatedFile) bool {
	return slices.ContainsFunc(f.files, func(file *followedFile) bool {
		view, info, err := file.file.getView()
		if err != nil || !file.wasLive || info.Sys().(*syscall.Stat_t).Nlink > 0 {
			return false
		}
		view.isFinal = true
		own, err := f.describeInput(ctx, file.file, view, info)
		return err == nil && own.distinctiveHash == description.distinctiveHash
	})
}

// describeNearbyFile returns nil after any error but the cluster's, since most files in a log directory are not this log.
func (f *follower) describeNearbyFile(ctx context.Context, nearby nearbyFile) (*rotatedFile, error) {
	description, err := f.describePath(ctx, nearby.path)
	if errors.Is(err, errTableUnavailable) {
		return nil, err
	}
	return description, ctx.Err()
}

func (f *follower) describePath(ctx context.Context, path string) (*rotatedFile, error) {
	file, err := openInput(ctx, path)
	if err != nil {
		return nil, err
	}
	defer file.close()
	view, info, err := file.getView()
	if err != nil {
		return nil, err
	}
	view.isFinal = true
	key := getFileVersion(info)
	if description, isCached := f.descriptionsByVersion[key]; isCached {
		return description, nil
	}
	description, err := f.describeInput(ctx, file, view, info)
	if !errors.Is(err, errTableUnavailable) {
		f.descriptionsByVersion[key] = description
	}
	return description, err
}

func (f *follower) listNearbyFilesOf(load *openLoad) []nearbyFile {
	return slices.DeleteFunc(listNearbyFiles(filepath.Dir(f.path)), func(nearby nearbyFile) bool { return nearby.info.ModTime().Before(load.minModifiedTime) })
}

// listNearbyFiles returns the regular files in and below directory, most recently modified first. It
// lists one level after another, so that a large subdirectory does not hide the directory's own files.
func listNearbyFiles(directory string) (files []nearbyFile) {
	for parents := []string{""}; len(parents) > 0 && len(files) < maxSearchEntries; parents = parents[1:] {
		entries, _ := os.ReadDir(filepath.Join(directory, parents[0])) // What cannot be read is not found, which is a gap.
		for _, entry := range entries {
			name := filepath.Join(parents[0], entry.Name())
			if entry.IsDir() && strings.Count(name, "/") < maxSearchDepth {
				parents = append(parents, name)
			} else if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
				files = append(files, nearbyFile{name: name, path: filepath.Join(directory, name), info: info})
			}
		}
	}
	slices.SortStableFunc(files, func(a, b nearbyFile) int { return b.info.ModTime().Compare(a.info.ModTime()) })
	return files
}
