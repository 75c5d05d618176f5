package loader

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// The catalog lists lines that are not stored as a load without records. Its tags say which file clears it.

const (
	// contentTagPrefix begins the tag with the text that a file must begin with.
	contentTagPrefix = "text:"
	// missingTag marks the gap of a file that is gone. Its text is only the file's first row, so a shorter copy does not clear it.
	missingTag = "missing"
)

// gap is a file whose lines a follower does not store.
type gap struct {
	// fingerprint is the file's if it is known, so that a loader of the file finds the gap.
	fingerprint string
	path        string
	// log is the label of the followed log, whose next follower watches the gap for a rollback. It is empty for other files.
	log  string
	tags []string
	// feed is empty except for a range of failed keys.
	feed string
}

// formatNameTag returns the tag of the listed loads of the file's path, or of all pipes.
func (f *fileLoad) formatNameTag() string { return "path-" + f.hashWithSource([]byte(f.file.path)) }

// storeEmptyLoad lists missing with state, and returns its load. isSameFile tells whether a load without records, which has the fingerprint
// of missing, stands for an earlier version of its file. Such a load is updated, unless it has these tags, as an accepted gap has.
func (l *Loader) storeEmptyLoad(ctx context.Context, missing gap, state string, isSameFile func(client.Load) bool) (client.Load, error) {
	loads, err := l.config.Cluster.ListLoads(ctx, l.config.Table, missing.fingerprint)
	if err != nil {
		return client.Load{}, err
	}
	listed := client.Load{Name: l.formatLoadName(missing.path)}
	for _, load := range loads {
		switch {
		case load.Offset > 0 || IsCleared(load):
		case slices.Equal(load.Tags, missing.tags) && (load.State == state || state == client.LoadGap):
			return load, nil
		case isSameFile != nil && isSameFile(load):
			listed = load
		}
	}
	if listed.ID == "" {
		// Another file with the fingerprint may be about to take the next plain ID, and its first commit would overwrite this load.
		if listed.ID, err = l.allocateLoadID(ctx, missing.fingerprint+"g", loads); err != nil {
			return client.Load{}, err
		}
	}
	listed.LoadAttributes = client.LoadAttributes{Source: formatLabel(l.config.Source), State: state, Tags: missing.tags, Provenance: client.Provenance{Log: missing.log}}
	return listed, SetAttributes(ctx, l.config.Cluster, l.config.Table, listed, listed.LoadAttributes)
}

// IsCleared reports whether load is a former gap or failed attempt whose file has been loaded since.
func IsCleared(load client.Load) bool {
	return load.Offset == 0 && load.State == client.LoadComplete && load.Source == "" && len(load.Tags) == 0
}

// listSkippedFile lists a gap that a load of the whole text of view clears. If the file has grown since it was listed, it updates that gap.
func (l *Loader) listSkippedFile(ctx context.Context, file *input, view inputView, fingerprint string, log logIdentity) (client.Load, error) {
	whole, _ := file.hashText(view, math.MaxUint64) // A loader has to get beyond the same error to clear the gap.
	skipped := gap{fingerprint: fingerprint, path: file.name, log: log.getLabel(), tags: []string{whole.formatTag(contentTagPrefix)}}
	return l.storeEmptyLoad(ctx, skipped, client.LoadGap, func(load client.Load) bool {
		return !slices.Contains(load.Tags, missingTag) && file.beginsWith(view, findTextPrefix(load.Tags, contentTagPrefix))
	})
}

// listFailedAttempt lists a file of which a bad record has kept everything from being stored.
func (f *fileLoad) listFailedAttempt(ctx context.Context, view inputView, isUndecodable bool) error {
	if f.expected.times == (client.TimeRange{}) {
		f.expected.times = f.measureRecords(ctx, view).times
	}
	failed := gap{fingerprint: f.head.fingerprint, path: f.file.name, tags: []string{f.formatNameTag(), f.expected.formatTag()}}
	failed.tags = append(failed.tags, f.file.listContentTags(view, isUndecodable)...)
	if f.head.hasRow() {
		failed.tags = append(failed.tags, f.head.firstRow.formatTag(firstRowTagPrefix))
	}
	_, err := f.storeEmptyLoad(ctx, failed, client.LoadIncomplete, func(load client.Load) bool {
		expected := findExpectation(load)
		return slices.Contains(load.Tags, f.formatNameTag()) && f.hasFirstRowOf(load) && expected.isMetBy(f.expected.length, f.expected.recordCount)
	})
	if err != nil {
		return err
	}
	return f.clearMissingTableFailures(ctx, view)
}

// listFragment lists a file whose first record is unterminated, and which therefore has no fingerprint.
func (f *fileLoad) listFragment(ctx context.Context, view inputView) error {
	text, _ := f.file.hashText(view, headBytes)
	fragment := gap{fingerprint: f.computeFingerprint([]byte(f.formatNameTag())), path: f.file.name, tags: []string{f.formatNameTag(), text.formatTag(contentTagPrefix)}}
	return f.listFailedFile(ctx, fragment, func(load client.Load) bool {
		return !f.file.isPipe() && f.file.beginsWith(view, findTextPrefix(load.Tags, contentTagPrefix))
	})
}

// findListedLoads sets f.listedLoads. loads are those with the file's fingerprint.
func (f *fileLoad) findListedLoads(ctx context.Context, view inputView, loads []client.Load) error {
	tags := append(f.file.listMissingTableTags(view), f.formatNameTag(), f.formatFirstLineTag(f.head.data))
	named, err := f.config.Cluster.FindLoads(ctx, f.config.Table, tags)
	for _, load := range slices.Concat(loads, named) {
		if load.Offset == 0 && load.State != client.LoadComplete && !slices.ContainsFunc(f.listedLoads, func(other client.Load) bool { return other.ID == load.ID }) {
			f.listedLoads = append(f.listedLoads, load)
		}
	}
	return err
}

// clearListedLoads follows a pass after which every record of view is stored. reachesEnd is false if the file's load is longer.
func (f *fileLoad) clearListedLoads(ctx context.Context, view inputView, reachesEnd bool) error {
	if f.isFollowed && f.file.isPipe() {
		if err := f.clearPendingFailures(ctx, view); err != nil {
			return err
		}
	}
	if len(f.listedLoads) == 0 {
		return nil
	}
	stored, err := f.findLoad(ctx, f.config.Table, f.stored.ID)
	if err != nil {
		return err
	}
	for ; len(f.listedLoads) > 0; f.listedLoads = f.listedLoads[1:] {
		listed := f.listedLoads[0]
		if (reachesEnd || !slices.Contains(listed.Tags, missingTag)) && f.suppliesLoad(view, stored, listed) {
			if err := f.clearLoad(ctx, listed); err != nil {
				return err
			}
		} else if !f.isFollowed && f.isFailedAttemptOfFile(listed) && listed.State == client.LoadIncomplete {
			f.notify("%s: the failed load %s stays listed, because this file may lack its records; if it has them, run loads --accept", f.file.name, listed.ID)
		}
	}
	return nil
}

// clearLoad leaves listed alone if its loader has updated it meanwhile. Unlike an accepted gap, a cleared one does not keep its file from being listed again.
func (l *Loader) clearLoad(ctx context.Context, listed client.Load) error {
	current, err := l.findLoad(ctx, l.config.Table, listed.ID)
	if err != nil || current.Digest == "" || !slices.Equal(current.Tags, listed.Tags) {
		return err
	}
	return SetAttributes(ctx, l.config.Cluster, l.config.Table, current, client.LoadAttributes{})
}

// suppliesLoad reports whether the file, whose records are in the load stored, has those that listed reports as missing.
func (f *fileLoad) suppliesLoad(view inputView, stored, listed client.Load) bool {
	if text := findTextPrefix(listed.Tags, contentTagPrefix); text.Length > 0 {
		// All pipes have one name, and unrelated ones share a header and the beginning of a row.
		return f.file.beginsWith(view, text) && (!f.file.isPipe() || text.Length >= f.head.firstRow.Length)
	}
	if slices.Contains(listed.Tags, emptyArchiveTag) {
		return f.isFailedAttemptOfFile(listed)
	}
	expected := findExpectation(listed)
	isReplace := f.config.OnConflict == Replace
	if !isReplace && !expected.isMetBy(stored.Offset, stored.Records) {
		return false
	}
	// The next file of a log has the same path, but other times. --replace vouches for a file only where those cannot be compared.
	lacksTimes := expected.times == client.TimeRange{} || expected.times == client.UnboundedTimes
	isCorrectionAtPath := f.isFailedAttemptOfFile(listed) && (hasTimesOf(stored, listed) || (isReplace && lacksTimes))
	return isCorrectionAtPath || f.hasFirstRowOf(listed) || f.file.hasContentPart(view, listed, textHead, textTail, rawHead, rawTail)
}

// isFailedAttemptOfFile reports whether listed may be of an earlier version of the file.
func (f *fileLoad) isFailedAttemptOfFile(listed client.Load) bool {
	return f.hasFirstRowOf(listed) || (f.file.path != "" && slices.Contains(listed.Tags, f.formatNameTag()))
}

func (f *fileLoad) hasFirstRowOf(listed client.Load) bool {
	if firstRow := findTextPrefix(listed.Tags, firstRowTagPrefix); firstRow.Length > 0 {
		return firstRow == f.head.firstRow
	}
	return getFingerprint(listed.ID) == f.head.fingerprint && (!f.head.hasBanner || findTag(listed.Tags, expectationTagPrefix) != "")
}

// addGap tells the user about a gap at once. storeGaps lists it in the catalog.
func (f *follower) addGap(added gap, format string, arguments ...any) {
	key := fmt.Sprint(added.fingerprint, added.tags)
	if !f.isGapReported[key] {
		f.isGapReported[key], f.pendingGaps = true, append(f.pendingGaps, added)
		f.notify("%s: gap: %s", f.path, fmt.Sprintf(format, arguments...))
	}
}

// newGapWithoutContent returns a gap that only loads --accept removes. keys tell it from the log's other gaps.
func (f *follower) newGapWithoutContent(path string, keys ...any) gap {
	return gap{fingerprint: f.computeFingerprint(fmt.Appendln([]byte(f.log.origin), keys...)), path: path, log: f.log.getLabel()}
}

// storeGaps leaves the gaps pending while the table does not exist.
func (f *follower) storeGaps(ctx context.Context) error {
	for ; len(f.pendingGaps) > 0; f.pendingGaps = f.pendingGaps[1:] {
		listed, err := f.storeEmptyLoad(ctx, f.pendingGaps[0], client.LoadGap, nil)
		if err == nil {
			err = f.recordGap(ctx, listed)
		}
		if isNotFound(err) || isConflict(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}
