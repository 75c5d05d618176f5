package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
)

// listRotatedFiles returns the paths that extend path by a number or a date, as
// in access.log.1, access.log.2.gz and access.log-20240131.zst.
func listRotatedFiles(path string) ([]string, error) {
	entries, err := os.ReadDir(filepath.Dir(path))
	var paths []string
	for _, entry := range entries {
		if suffix, found := strings.CutPrefix(entry.Name(), filepath.Base(path)); found && isUsualSuffix(suffix) && entry.Type().IsRegular() {
			paths = append(paths, path+suffix)
		}
	}
	return paths, err
}

func isRotationSuffix(suffix string) bool {
	suffix = strings.TrimSuffix(strings.TrimSuffix(suffix, ".gz"), ".zst")
	return len(suffix) >= 2 && strings.ContainsAny(suffix[:1], ".-_") && suffix[1]-'0' <= 9 && strings.Trim(suffix, "0123456789.-_:T") == ""
}

// isUsualSuffix reports whether suffix alone proves that a file was rotated from the log whose name it extends.
func isUsualSuffix(suffix string) bool {
	return isRotationSuffix(suffix) && !numberedLogPattern.MatchString(trimCompressionExtension(suffix))
}

// rotatedFile is what the follower knows about a file when it first finds it under a rotated name.
type rotatedFile struct {
	fingerprint, distinctiveHash, contentTag string
	// hasLoad is set if the catalog has a load that matchesLoad accepts, or one with the fingerprint that an earlier release has retracted.
	hasLoad bool
	// confirmed is the offset of the longest load that matchesLoad accepts.
	confirmed    confirmedOffset
	modifiedTime time.Time
	// minTime and maxTime are those of the first rowCount rows, in Unix microseconds, or 0 if they are unknown.
	minTime, maxTime int64
	rowCount         int
	banner           banner
	// sample covers the first rows.
	sample *sample
}

func (r rotatedFile) matchesLoad(load client.Load) bool {
	return strings.HasPrefix(load.ID, r.fingerprint) && r.banner.agreesWithLoad(load)
}

func (r rotatedFile) isCopyOf(other *rotatedFile) bool {
	return r.fingerprint == other.fingerprint && (len(r.banner.records) == 0 || r.distinctiveHash == other.distinctiveHash)
}

// isNewerThan needs both times to agree, because compression may reset the modification time.
func (r rotatedFile) isNewerThan(other rotatedFile) bool {
	return r.modifiedTime.After(other.modifiedTime) && (other.maxTime == 0 || r.maxTime > other.maxTime)
}

// isHistory reports whether file precedes the work of an earlier follower. That
// follower may have left the two newest of the loaded files unfinished, because
// a writer keeps appending to a renamed file for a while, and has not seen the
// files that were rotated after them.
func isHistory(file rotatedFile, files []rotatedFile) bool {
	loadedCount, newerCount := 0, 0
	for _, other := range files {
		if other.hasLoad {
			loadedCount++
			if other.isNewerThan(file) {
				newerCount++
			}
		}
	}
	return newerCount >= min(2, loadedCount)
}

// compareAge orders first the files that were live earlier, then those that were rotated unseen, then the live one.
func compareAge(a, b *followedFile) int {
	getRank := func(file *followedFile) int {
		switch {
		case file.description != nil:
			return 1
		case file.wasLive && !file.isLive:
			return 0
		}
		return 2
	}
	if a.description == nil || b.description == nil {
		return cmp.Compare(getRank(a), getRank(b))
	}
	first, second := a.description, b.description
	return cmp.Or(cmp.Compare(first.maxTime, second.maxTime), first.modifiedTime.Compare(second.modifiedTime))
}

// findHistory sets f.history from the rotated files that exist at the start.
func (f *follower) findHistory() {
	var files []rotatedFile
	for _, file := range f.files {
		// A file and its archive count as one.
		isCopy := func(other rotatedFile) bool { return other.isCopyOf(file.description) }
		if file.description != nil && !slices.ContainsFunc(files, isCopy) {
			files = append(files, *file.description)
		}
	}
	f.history = map[string]bool{}
	for _, file := range f.files {
		for _, described := range files {
			if file.description != nil && described.isCopyOf(file.description) {
				f.history[file.description.distinctiveHash] = isHistory(described, files)
			}
		}
		file.isUnreadableHistory = !file.wasLive && file.description == nil
	}
	f.includeRotatedPaths()
}

func (f *follower) removeFromHistory(file *followedFile) {
	if file.isUnreadableHistory = false; file.description != nil && file.discardedDescription == nil {
		delete(f.history, file.description.distinctiveHash)
	}
}

func (f *follower) reportHistory() {
	for _, file := range f.files {
		if description := file.description; description != nil && f.history[description.distinctiveHash] && !description.hasLoad {
			f.reportOmittedFile(file.file.name)
		}
	}
}

func (f *follower) reportOmittedFile(path string) {
	f.notify("%s: not loaded, because it was rotated before this follower's first start; ingest it without --follow to load it", path)
}

// isBadInput reports whether the content of a file has caused err.
func isBadInput(err error) bool {
	code := errcode.Get(err)
	return (code == errcode.InvalidInput || code == errcode.TooLarge) && !errors.Is(err, errTableUnavailable)
}

// isUnparsableHistory reports whether file precedes the follower's work and has no description. Its archive has the same modification time.
func (f *follower) isUnparsableHistory(file *followedFile) bool {
	return !file.wasLive && file.description == nil && (file.isUnreadableHistory || f.unparsableHistoryTimes[file.loadedTime.Unix()])
}

// indexLegacyRetractions precedes the first descriptions.
func (f *follower) indexLegacyRetractions(ctx context.Context) error {
	if !slices.ContainsFunc(f.files, func(file *followedFile) bool { return !file.wasLive }) {
		return nil
	}
	return f.requestLegacyRetractionIndex(ctx)
}

// describeRotatedFiles describes each file that was never live, as soon as it has a record.
func (f *follower) describeRotatedFiles(ctx context.Context) error {
	for _, file := range f.files {
		f.maybeDiscardDescription(file)
		if file.wasLive || file.description != nil || file.info.Size() == file.loadedView.size {
			continue
		}
		file.describedContent = newGuardedFile(file.file, file.info.Size())
		description, err := f.describeRotatedFile(ctx, file)
		if _, isUndecodable := errors.AsType[*decodeError](err); err == nil {
			f.setDescription(file, description)
		} else if !isUndecodable && !errors.Is(err, errNoRecords) && !isBadInput(err) {
			return fmt.Errorf("%s: %w", file.file.name, err)
		}
	}
	return nil
}

func (f *follower) describeRotatedFile(ctx context.Context, file *followedFile) (*rotatedFile, error) {
	// An old file counts as finished, or one that consists of an unterminated line would never be known as history.
	isFinal := time.Since(file.info.ModTime()) >= abandonedIdleTime
	described, err := f.describeInput(ctx, file.file, inputView{size: file.info.Size(), isFinal: isFinal}, file.info)
	if err != nil {
		return nil, err
	}
	loads, err := f.config.Cluster.ListLoads(ctx, f.config.Table, described.fingerprint)
	described.hasLoad = slices.ContainsFunc(loads, func(load client.Load) bool {
		return (load.Records > 0 || load.Offset == 0) && described.matchesLoad(load) // Every file may extend a load of only a banner.
	})
	for _, load := range loads {
		if load.Records > 0 && load.Offset > described.confirmed.offset && described.matchesLoad(load) {
			described.confirmed = newConfirmedOffset(described.confirmed.tableID, load)
		}
	}
	f.recordOffset(described.confirmed, earlierCommit)
	if err == nil && !described.hasLoad && described.maxTime != 0 && len(described.banner.records) == 0 {
		var retractedID string
		retractedID, err = f.findLegacyRetraction(ctx, described.fingerprint)
		described.hasLoad = retractedID != ""
	}
	return described, err
}

// describeInput does not set hasLoad.
func (f *follower) describeInput(ctx context.Context, file *input, view inputView, info os.FileInfo) (*rotatedFile, error) {
	head, err := f.readHead(ctx, file, view)
	if err != nil {
		return nil, err
	}
	described := &rotatedFile{
		fingerprint: head.fingerprint, distinctiveHash: head.distinctiveHash, modifiedTime: info.ModTime(), rowCount: len(head.validRecords),
	}
	described.contentTag, described.confirmed.tableID = head.anchors.contentTag, head.table.ID
	described.minTime, described.maxTime = head.getTimeRange()
	described.banner, described.sample = head.banner, f.sampleRecords(head.validRecords, head.isJSON())
	return described, nil
}
