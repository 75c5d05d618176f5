package loader

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
)

// hasOtherFollowTag reports whether the follower of another path has the load open.
func hasOtherFollowTag(load client.Load, ownTag string) bool {
	return slices.ContainsFunc(load.Tags, func(tag string) bool { return isFollowTag(tag) && tag != ownTag })
}

// isLoadOfOtherLog tells the open load of another followed log that begins alike, as with a health
// check, from this log's under an earlier path. The latter may have other --set values too, so those do not suffice.
func (f *fileLoad) isLoadOfOtherLog(load client.Load, loads []client.Load) bool {
	if f.followTag == "" || !hasFollowTag(load.Tags) || slices.Contains(load.Tags, f.followTag) {
		return false
	}
	isOwnLoad := func(other client.Load) bool {
		return other.Offset > 0 && slices.Contains(other.Tags, f.followTag) && f.sharesFirstRow(other)
	}
	return load.Records == 0 || (f.hasOtherConstants(load) && (load.Records == 1 || slices.ContainsFunc(loads, isOwnLoad)))
}

// maybeAddSharedLoadGap lists a gap if several records of the live file match a load whose followed path names another file
// with the same first row. That file may be another log or a copy, so the common records are not stored again.
func (f *follower) maybeAddSharedLoadGap(ctx context.Context, file *followedFile) {
	load, path := file.stored, strings.TrimPrefix(file.stored.Name, f.formatLoadName(""))
	pathHash, err := f.hashPath(path)
	tag := followTagPrefix + pathHash
	if err != nil || load.Records < 2 || len(file.head.validRecords) < 2 || tag == f.tag || !slices.Contains(load.Tags, tag) || file.sharedLoadID == load.ID {
		return
	}
	file.sharedLoadID = load.ID
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || os.SameFile(info, file.info) {
		return
	}
	if other, _ := f.describeNearbyFile(ctx, nearbyFile{path: path}); other != nil && other.matchesLoad(load) {
		f.addGap(f.newGapWithoutFingerprint(f.path, "shared", load.ID), "it begins like %s (load %s), so their common records are stored once; "+
			"if these are different logs, ingest the missing lines with another --source, unless the file has been loaded with --as-new; then run loads --accept", path, load.ID)
	}
}

// mayBeOtherLog reports whether another log is known to begin like load, and nearby is not named after the followed file.
func (f *follower) mayBeOtherLog(ctx context.Context, nearby nearbyFile, description *rotatedFile, load client.Load) (bool, error) {
	if _, _, isFound := cutOwnPart(nearby.name, getStem(filepath.Base(f.path))); isFound || f.findOpenFile(nearby.info) != nil {
		return false, nil
	}
	loads, err := f.config.Cluster.ListLoads(ctx, f.config.Table, description.fingerprint)
	return slices.ContainsFunc(loads, func(other client.Load) bool {
		return description.matchesLoad(other) && (hasOtherFollowTag(other, f.tag) || (other.ID != load.ID && other.Offset > 0))
	}), err
}

// isNumberedLog reports whether nearby has a name that both a rotated file and another log may have.
func (f *follower) isNumberedLog(nearby nearbyFile) bool {
	suffix, isFound := strings.CutPrefix(nearby.name, filepath.Base(f.path))
	return isFound && isRotationSuffix(suffix) && !isUsualSuffix(suffix)
}

// describeNumberedLogs sets f.startMark to own, and f.numberedHashes. It omits a file that has been rotated since own.
func (f *follower) describeNumberedLogs(ctx context.Context, own *mark) error {
	f.startMark, f.numberedHashes = *own, nil
	for _, nearby := range listNearbyFiles(filepath.Dir(f.path)) {
		if !f.isNumberedLog(nearby) || checkNearbyFile(ctx, nearby, own.describesFile) {
			continue
		}
		if description, err := f.describeNearbyFile(ctx, nearby); err != nil {
			return err
		} else if description != nil {
			f.numberedHashes = append(f.numberedHashes, description.distinctiveHash)
		}
	}
	return nil
}

// isNumberedLogBefore reports whether the described file is known to have had its name when start was created. description may be nil.
func (f *follower) isNumberedLogBefore(start *mark, description *rotatedFile) bool {
	return *start == f.startMark && description != nil && slices.Contains(f.numberedHashes, description.distinctiveHash)
}

// isOtherLog reports whether the file at path has rotated files of its own, or a follower with an open load.
func (f *follower) isOtherLog(ctx context.Context, path string, description *rotatedFile) (bool, error) {
	hasRotatedName := func(nearby nearbyFile) bool {
		suffix, isFound := strings.CutPrefix(nearby.info.Name(), filepath.Base(path))
		return isFound && isRotationSuffix(suffix)
	}
	// An extension tells access-2.log.1 from the dates of access-2024-01 and access-2024-01-02.
	if extension := filepath.Ext(path); extension != "" && extension == filepath.Ext(f.path) && filepath.Base(path) != filepath.Base(f.path) &&
		slices.ContainsFunc(listNearbyFiles(filepath.Dir(f.path)), hasRotatedName) {
		return true, nil
	}
	pathHash, err := f.hashPath(path)
	if err != nil {
		return false, err
	}
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, []string{followTagPrefix + pathHash})
	if len(loads) > 0 || err != nil {
		return err == nil, err
	}
	return f.hasFollowerOfAnySource(ctx, path, description)
}

// hasFollowerOfAnySource reports whether the follower of path, or of the numbered log that path was rotated from, has an open
// load that begins like either file. The content tag finds that load, because a follow tag depends on the unknown source.
func (f *follower) hasFollowerOfAnySource(ctx context.Context, path string, description *rotatedFile) (bool, error) {
	if len(description.banner.records) > 0 {
		return false, nil // All loads of all sources may have the content tag of a banner.
	}
	contentTags := []string{description.contentTag}
	if match := numberedLogPattern.FindStringSubmatch(strings.TrimPrefix(trimCompressionExtension(path), filepath.Clean(f.path))); match != nil {
		path = f.path + match[1]
		if live, err := f.describeNearbyFile(ctx, nearbyFile{path: path}); err != nil {
			return false, err
		} else if live != nil {
			contentTags = append(contentTags, live.contentTag)
		}
	}
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, contentTags)
	return slices.ContainsFunc(loads, func(load client.Load) bool {
		pathHash, err := (&Loader{config: Config{Source: load.Source, Shard: f.config.Shard}}).hashPath(path)
		return err == nil && slices.Contains(load.Tags, followTagPrefix+pathHash)
	}), err
}

// isStored reports whether one of loads has all of the file at path.
func isStored(ctx context.Context, path string, loads []client.Load) bool {
	file, err := openInput(ctx, path)
	if err != nil {
		return false
	}
	defer file.close()
	view, _, err := file.getView()
	if err == nil {
		view.start, err = file.findContentStart(view)
	}
	if err != nil {
		return false
	}
	content, err := file.openText(view, 0)
	if err != nil {
		return false
	}
	defer content.Close()
	counter := &countingReader{reader: content}
	loads = slices.DeleteFunc(slices.Clone(loads), func(load client.Load) bool { return load.Offset == 0 })
	found, err := matchLoads(counter, loads, func([]byte) int { return 0 })
	if err == nil {
		_, _, err = readAvailable(counter, make([]byte, 1))
	}
	return err == nil && counter.byteCount <= found.load.Offset
}

type countingReader struct {
	reader    io.Reader
	byteCount uint64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	length, err := r.reader.Read(buffer)
	r.byteCount += uint64(length)
	return length, err
}
