package loader

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// Without --source, the source is the host name. That differs between two machines, but also between two containers that read one file.

// errLoadAppeared means that a concurrent loader has begun a load of the file during its identification.
var errLoadAppeared = errors.New("another loader has begun to store the file")

// findLoadOfOtherSource returns the load that a follower with another host name has stored from this very file, or an empty match.
// It refuses any other file that has the content of another source's load, unless both are new files of followed logs.
func (f *fileLoad) findLoadOfOtherSource(ctx context.Context, view inputView) (match, error) {
	ownTag := f.formatUnfollowedTag()
	if f.log.start != nil {
		ownTag = f.formatFileTag(f.file.id)
	} else if !f.config.IsSourceDefault {
		return match{stored: newPrefix()}, nil
	}
	// All followers of a fleet get a new file at the same time, so their search must not return every load with the fleet's banner or health check.
	probes := []string{ownTag, f.formatUnfollowedTag(), f.formatAliasTag(f.log.getLabel())}
	if !f.config.IsSourceDefault {
		probes = probes[:1]
	} else if f.log.start == nil || f.isBacklog() {
		probes = append(probes, f.formatContentTag(), f.formatRelease010ContentTag())
	}
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, probes)
	if err != nil {
		return match{}, err
	}
	hasOwnTag := func(load client.Load) bool { return load.Offset > 0 && slices.Contains(load.Tags, ownTag) }
	if !slices.ContainsFunc(loads, hasOwnTag) {
		f.absentTags = []string{ownTag} // The catalog then orders the first commits of two host names, or of two paths of one file.
	} else if slices.ContainsFunc(loads, func(load client.Load) bool {
		return hasOwnTag(load) && getFingerprint(load.ID) == f.head.fingerprint && !slices.Contains(f.comparedLoadIDs, load.ID)
	}) {
		return match{}, errLoadAppeared
	}
	var shared, others []client.Load
	for _, load := range loads {
		switch {
		case !f.config.IsSourceDefault || load.Records == 0 || load.Replaces != "" || !f.isShared(load) || f.head.differsInPartition(load) || f.differsInFirstRow(view, load):
		case f.follower != nil && (f.hasFileIDOf(load) || f.isOwnLoad(load)):
			shared = append(shared, load)
		default:
			others = append(others, load)
		}
	}
	found, err := f.findContinuedLoad(ctx, view, shared, f.defersShortFile(view))
	if err != nil {
		return match{}, err
	} else if found.load.Offset > 0 {
		f.absentTags = nil
		return found, f.follower.listSharedLoad(ctx, found.load)
	}
	if found, err = f.findContinuedLoad(ctx, view, others, f.file.isPipe() && !view.isLastPass()); err != nil || found.load.Offset == 0 {
		return found, err
	}
	return match{}, newRefusal("the file's content was loaded from source %q (load %s). If it is the same file, pass that --source; "+
		"if it is this machine's own, pass --source %q", getSource(found.load), found.load.ID, f.config.Source)
}

// isShared reports whether load belongs to another source.
func (l *Loader) isShared(load client.Load) bool {
	return load.Offset > 0 && getSource(load) != formatLabel(l.config.Source)
}

// listSharedLoad lists one gap for each other host name. Two machines that are cloned from one image have equal file IDs too.
func (f *follower) listSharedLoad(ctx context.Context, load client.Load) error {
	f.addGap(f.newGapWithoutContent(f.path, "source", load.Source), "the host name %q has loaded a file with the same inode and content (load %s), which this "+
		"follower continues. If both read one file, give them one --source and run loads --accept; if they are cloned machines, give each its own",
		load.Source, load.ID)
	return f.storeGaps(ctx)
}

// formatContentTag returns the tag that every load since release 0.2.0 has of its first record, whatever its source.
func (f *fileLoad) formatContentTag() string {
	return computeHash(fmt.Appendf(nil, "%q [%s]", f.config.Shard, f.head.firstRecord))
}

func (f *fileLoad) formatRelease010ContentTag() string {
	if f.head.parser == nil {
		return loadtag.FormatContentTag(string(f.head.data))
	}
	firstRecord := newPrefix()
	firstRecord.extendWithRecords(f.head.data, []int{len(f.head.data)}, 1)
	return loadtag.FormatContentTag(firstRecord.encodeDigest())
}

// formatFileTag returns the tag of the followed loads of any source with fileID and the file's first row.
func (f *fileLoad) formatFileTag(fileID string) string {
	return "file-" + computeHash(fmt.Appendf(nil, "%q %s %s", f.config.Shard, f.head.firstRow.Hash, fileID))
}

// formatUnfollowedTag returns the tag of the loads of any source that have the file's first row and no follower.
func (f *fileLoad) formatUnfollowedTag() string { return f.formatFileTag("") }
