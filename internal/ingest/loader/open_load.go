package loader

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
)

// maxSearchCount is the number of polls that search for a missing file. One search can miss a file that is being renamed.
const maxSearchCount = 2

// openLoad is a load whose file may have lines that no follower has read.
//
// The catalog remembers such loads by the follower's tag. The tag is removed only
// when the file is finished and a later file has the tag, so a follower that starts
// always learns where its predecessor stopped, and can tell if that file is gone.
type openLoad struct {
	isFinished  bool
	searchCount int
	// unclaimedPath is a later file that is named like the load's, but may belong to another log or cannot be decompressed.
	unclaimedPath string
}

func (f *follower) hasOpenLoad(fingerprint string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(f.openLoads)), func(id string) bool { return strings.HasPrefix(id, fingerprint) })
}

// resumeOpenLoads reads the open loads of an earlier follower, and searches for the files that have no familiar name.
func (f *follower) resumeOpenLoads(ctx context.Context) error {
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, []string{f.tag})
	if err != nil && !isNotFound(err) {
		return err
	}
	f.openLoads = map[string]*openLoad{}
	for _, file := range f.files {
		file.isFirstStart = len(loads) == 0
	}
	for _, load := range loads {
		f.openLoads[load.ID] = &openLoad{}
		if f.findRotatedFile(load.ID) == nil {
			if err := f.addDisplacedFiles(ctx, load.ID, true); err != nil {
				return err
			}
		}
	}
	if len(f.displacedPaths) > 0 {
		if err := f.scanDirectory(ctx); err != nil {
			return err
		}
		if err := f.describeRotatedFiles(ctx); err != nil {
			return err
		}
	}
	for id, load := range f.openLoads {
		if file := f.findRotatedFile(id); file != nil && load.unclaimedPath == "" {
			load.unclaimedPath = f.findUnreadableSibling(file)
		}
	}
	return nil
}

// findRotatedFile returns a file that begins like the load and was found under a rotated name, or nil.
func (f *follower) findRotatedFile(loadID string) *followedFile {
	for _, file := range f.files {
		if file.description != nil && strings.HasPrefix(loadID, file.description.fingerprint) {
			return file
		}
	}
	return nil
}

// reviewOpenLoads closes the loads whose files are finished, and reports those whose files are gone.
func (f *follower) reviewOpenLoads(ctx context.Context) error {
	liveID := ""
	for _, file := range f.files {
		if id := file.stored.ID; slices.Contains(file.stored.Tags, f.tag) {
			if f.openLoads[id] == nil {
				f.openLoads[id] = &openLoad{}
			}
			if file.isLive {
				liveID = id
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(f.openLoads)) {
		load, files := f.openLoads[id], f.listFilesOfLoad(id)
		if len(files) > 0 {
			load.searchCount = 0
			load.isFinished = !slices.ContainsFunc(files, func(file *followedFile) bool { return !file.loadedView.isFinal })
		}
		var err error
		switch {
		case load.isFinished && liveID != "" && liveID != id:
			err = f.closeLoad(ctx, id, false)
		case load.isFinished || len(files) > 0:
		default:
			err = f.searchMissingFile(ctx, id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *follower) searchMissingFile(ctx context.Context, id string) error {
	load, knownCount := f.openLoads[id], len(f.displacedPaths)
	if err := f.addDisplacedFiles(ctx, id, false); err != nil || len(f.displacedPaths) > knownCount {
		return err
	}
	if load.searchCount++; load.searchCount < maxSearchCount {
		return nil
	}
	return f.closeLoad(ctx, id, true)
}

// listFilesOfLoad includes a copy that is too short to be verified against the load.
func (f *follower) listFilesOfLoad(id string) []*followedFile {
	return slices.DeleteFunc(slices.Clone(f.files), func(file *followedFile) bool {
		return file.stored.ID != id && (file.stored.ID != "" || file.fingerprint == "" || !strings.HasPrefix(id, file.fingerprint))
	})
}

// closeLoad removes the follower's tag. After a conflict the load stays open, and the next poll tries again.
func (f *follower) closeLoad(ctx context.Context, id string, isMissing bool) error {
	load, err := f.findLoad(ctx, f.config.Table, id)
	if err != nil {
		return err
	}
	if attributes := load.LoadAttributes; slices.Contains(attributes.Tags, f.tag) {
		attributes.Tags = slices.DeleteFunc(slices.Clone(attributes.Tags), isFollowTag)
		if isMissing {
			attributes.State = client.LoadGap
			f.notify("%s: gap: the previous file was not found (load %s, read up to byte %d), so any later lines in it, and any files rotated "+
				"after it, are not loaded; ingest them without --follow", f.path, id, load.Offset)
		} else if path := f.openLoads[id].unclaimedPath; path != "" {
			attributes.State = client.LoadGap
			f.notify("%s: gap: %s and similar files may have been rotated from it after load %s, and are not loaded; "+
				"if so, ingest them without --follow; then run loads --accept", f.path, path, id)
		}
		if err := SetAttributes(ctx, f.config.Cluster, f.config.Table, load, attributes); isConflict(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
	for _, file := range f.listFilesOfLoad(id) {
		file.stored.Tags = slices.DeleteFunc(slices.Clone(file.stored.Tags), isFollowTag)
	}
	delete(f.openLoads, id)
	return nil
}
