package loader

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
)

// Every row of a price list can change at once, so its versions may share no record. In a table without
// times, nothing else tells them from new data, and the path identifies the file.

// A load has one tag for each path at which a command has found its content. The tag does not cover the source.
const (
	// originPathTagPrefix is for the path from which the whole load was stored.
	originPathTagPrefix = "at-"
	// copyPathTagPrefix is for any other path that had the whole content.
	copyPathTagPrefix = "copy-at-"
	// partialPathTagPrefix is for a path that had only an earlier version of the content, because another file has extended the load or replaced its predecessor.
	partialPathTagPrefix = "part-at-"
	// maxPathTagCount keeps a load's attributes within the limit of the catalog.
	maxPathTagCount = 24
)

var pathTagPrefixes = []string{originPathTagPrefix, copyPathTagPrefix, partialPathTagPrefix}

// getPathHash returns "" unless tag is the tag of a path.
func getPathHash(tag string) string {
	for _, tagPrefix := range pathTagPrefixes {
		if hash, hasPrefix := strings.CutPrefix(tag, tagPrefix); hasPrefix {
			return hash
		}
	}
	return ""
}

func isPathTag(tag string) bool { return getPathHash(tag) != "" }

// listPathHashes returns the hashes of the file's path, with and without its directory links. It returns nil unless the path identifies the file.
func (f *fileLoad) listPathHashes() []string {
	if _, hasTime := f.table.FindTimeColumn(); hasTime || f.file.isPipe() || f.isFollowed {
		return nil
	}
	givenPath, _ := filepath.Abs(f.file.name) // findLog has returned the same error.
	resolvedPath, _ := resolvePath(givenPath)
	return slices.Compact([]string{computeHash([]byte(givenPath)), computeHash([]byte(resolvedPath))})
}

// listPathTags returns the results of listPathHashes with each of tagPrefixes.
func (f *fileLoad) listPathTags(tagPrefixes ...string) (tags []string) {
	for _, hash := range f.listPathHashes() {
		for _, tagPrefix := range tagPrefixes {
			tags = append(tags, tagPrefix+hash)
		}
	}
	return tags
}

// listPathTagsAfterCommit returns the path tags of f.stored once the file has extended it.
func (f *fileLoad) listPathTagsAfterCommit() []string {
	storedTags := slices.DeleteFunc(slices.Clone(f.stored.Tags), func(tag string) bool { return !isPathTag(tag) })
	if f.isFollowed && f.isOwnLoad(f.stored) {
		return storedTags
	}
	tagPrefix := copyPathTagPrefix
	if f.stored.Offset == 0 || hasAnyTag(f.stored, f.listPathTags(originPathTagPrefix)) {
		tagPrefix = originPathTagPrefix
	}
	tags := f.listPathTags(tagPrefix)
	for _, tag := range slices.Concat(storedTags, f.replaced.inheritedTags) {
		if hash := getPathHash(tag); hash != "" {
			tags = append(tags, partialPathTagPrefix+hash)
		}
	}
	return limitPathTags(tags)
}

// addCopyPathTags returns tags after the file was found to have the whole content of their load.
func (f *fileLoad) addCopyPathTags(tags []string) []string {
	var addedTags []string
	for _, hash := range f.listPathHashes() {
		if !slices.Contains(tags, originPathTagPrefix+hash) && !slices.Contains(tags, copyPathTagPrefix+hash) {
			addedTags = append(addedTags, copyPathTagPrefix+hash)
		}
	}
	if addedTags == nil {
		return tags
	}
	return slices.Sorted(slices.Values(limitPathTags(slices.Concat(addedTags, tags))))
}

// limitPathTags returns tags with only the first tag of each of the first maxPathTagCount paths.
func limitPathTags(tags []string) (keptTags []string) {
	var hashes []string
	for _, tag := range tags {
		if hash := getPathHash(tag); hash != "" {
			if len(hashes) == maxPathTagCount || slices.Contains(hashes, hash) {
				continue
			}
			hashes = append(hashes, hash)
		}
		keptTags = append(keptTags, tag)
	}
	return keptTags
}

// isLoadOfPath reports whether a command has found the content of load, or an earlier version of it, at the file's path.
func (f *fileLoad) isLoadOfPath(load client.Load) bool {
	return hasAnyTag(load, f.listPathTags(pathTagPrefixes...)) || f.hasNameOf(load)
}

// isOriginOf reports whether all of load was stored from the file's path. The loads of earlier releases and of followers have only their name.
func (f *fileLoad) isOriginOf(load client.Load) bool {
	isExtendedByOtherFile := slices.Contains(load.Tags, foreignTag) || hasAnyTag(load, f.listPathTags(partialPathTagPrefix))
	return hasAnyTag(load, f.listPathTags(originPathTagPrefix)) || (f.hasNameOf(load) && !isExtendedByOtherFile)
}

// hasNameOf reports whether load was begun from the file's path.
func (f *fileLoad) hasNameOf(load client.Load) bool {
	// The files of a log share its directory. The name of a load has the end of the path as the command spelled it, which may be relative.
	name := filepath.Base(f.file.path)
	hasName := strings.HasSuffix(load.Name, formatLabel("/"+name)) || strings.HasSuffix(load.Name, formatLabel(":"+name))
	return hasName && load.Log == f.log.getLabel()
}

// listLoadsOfPath returns the other loads of the source that have stored content of the file's path.
// If there is none and the source is the host name, it refuses a file whose path has a load of another source.
func (f *fileLoad) listLoadsOfPath(ctx context.Context) ([]client.Load, error) {
	if f.file.isPipe() {
		return nil, nil
	}
	loads, err := f.config.Cluster.FindLoadsOfLog(ctx, f.config.Table, formatLabel(f.config.Source), f.log.getLabel())
	if err != nil {
		return nil, err
	}
	if tags := f.listPathTags(pathTagPrefixes...); tags != nil {
		tagged, err := f.config.Cluster.FindLoads(ctx, f.config.Table, tags)
		if err != nil {
			return nil, err
		}
		loads = append(loads, tagged...)
		slices.SortFunc(loads, func(a, b client.Load) int { return strings.Compare(a.ID, b.ID) })
		loads = slices.CompactFunc(loads, func(a, b client.Load) bool { return a.ID == b.ID })
	}
	loads = slices.DeleteFunc(loads, func(load client.Load) bool {
		return load.ID == f.stored.ID || load.Offset == 0 || !f.isLoadOfPath(load)
	})
	ownLoads := slices.DeleteFunc(slices.Clone(loads), f.isShared)
	if len(ownLoads) == 0 && len(loads) > 0 && f.config.IsSourceDefault && f.stored.Offset == 0 {
		return nil, newRefusal("the file's path was loaded from source %q (load %s), and the table has no time column. If the file is a new version, "+
			"pass that --source and --replace; if it is this machine's own, pass --source %q", getSource(loads[0]), loads[0].ID, f.config.Source)
	}
	return ownLoads, nil
}

// checkNotShortened refuses a file that is contained in f.stored, if its path had all of that load. A follower may be ahead of any view of its log.
func (f *fileLoad) checkNotShortened() error {
	hadWholeContent := f.isOriginOf(f.stored) || hasAnyTag(f.stored, f.listPathTags(copyPathTagPrefix))
	if f.listPathHashes() == nil || f.log.start != nil || !hadWholeContent {
		return nil
	}
	return newRefusal("the file has changed since load %s of its path, whose last records it lacks. Pass --replace if the file is a new version", f.stored.ID)
}

// compareWithLoadsOfPath handles a new file that shares no record with any load. It sets f.replacedID, or fails, if the file is a version of one.
func (f *fileLoad) compareWithLoadsOfPath(ctx context.Context) error {
	_, hasTime := f.table.FindTimeColumn()
	isReplacing := f.config.OnConflict == Replace
	if f.stored.Offset > 0 || f.replacedID != "" || !isReplacing && (hasTime || f.isFollowed || f.isAsNew()) {
		return nil
	}
	loads, err := f.listLoadsOfPath(ctx)
	switch {
	case err != nil:
		return err
	case !hasTime && len(loads) == 1 && !f.isOriginOf(loads[0]):
		return newRefusal("the file has changed since load %[1]s (%[2]s) had its content, or that load has replaced its content. "+
			"That load has records of a file at another path. Omit the file if it is outdated; pass --as-new if it has further records, "+
			"or --replace-load %[1]s if it is a new version of all of that load", loads[0].ID, loads[0].Name)
	case !hasTime && len(loads) == 1 && f.hasDifferentConstants(loads[0]):
		return newRefusal("the file has changed since load %[1]s of its path, which has other --set values, and the table has no time column. "+
			"Pass --as-new if the file has further records, or --replace-load %[1]s if it is a new version", loads[0].ID)
	case !isReplacing && len(loads) > 0:
		return newRefusal("the file has changed since load %s of its path, and the table has no time column. "+
			"Pass --replace if the file is a new version, or --as-new if it has further records", joinLoadIDs(loads))
	case !isReplacing:
		return nil
	case !hasTime && len(loads) == 1:
		f.replacedID = loads[0].ID
		return nil
	case (hasTime || len(loads) == 0) && slices.ContainsFunc(f.listedLoads, f.isFailedAttemptOfFile):
		return nil
	case len(loads) > 0:
		return fmt.Errorf("--replace found no load of this source that shares records with the file. If the file is a new version of "+
			"load %s of its path, pass --replace-load with that ID; a load without --replace would keep both", joinLoadIDs(loads))
	}
	return errNothingToReplace
}

// checkNoOtherLoadOfPath is checkNoOtherVersion for the versions that share no record.
func (f *fileLoad) checkNoOtherLoadOfPath(ctx context.Context) error {
	if _, hasTime := f.table.FindTimeColumn(); hasTime {
		return nil
	}
	loads, err := f.listLoadsOfPath(ctx)
	if err != nil || len(loads) == 0 {
		return err
	}
	return newRefusal("--replace has nothing to swap, because the file already has load %s, beside load %s of its path. If the file is a new "+
		"version, run retract --load for each earlier one; otherwise keep them. Then load the file without --replace", f.stored.ID, joinLoadIDs(loads))
}

// joinLoadIDs names the first few of loads, because the path of a rotated log has one for each file.
func joinLoadIDs(loads []client.Load) string {
	const maxNamedCount = 3
	var ids []string
	for _, load := range loads[:min(len(loads), maxNamedCount)] {
		ids = append(ids, load.ID)
	}
	if len(loads) > maxNamedCount {
		ids = append(ids, "another that shardstat loads lists")
	}
	return strings.Join(ids, " or ")
}
