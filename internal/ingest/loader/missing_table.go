package loader

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// A readable file that lacks its table is a deferred failure. No parser has seen it, and the next command may have another source
// or shard, so its tags depend on neither. The next attempt that finds the table clears it, or lists the file with its own failure.

const missingTableTextTagPrefix = "no-table-text-"

// unrecognizedFormatError is errNoTable with another message.
type unrecognizedFormatError struct{ error }

func (e unrecognizedFormatError) Unwrap() []error { return []error{e.error, errNoTable} }

// listMissingTableTags returns the tags by which the file finds such a failure: that of its path, and that of its first bytes.
func (in *input) listMissingTableTags(view inputView) []string {
	return []string{"no-table-path-" + computeHash([]byte(in.path)), missingTableTextTagPrefix + computeHash(in.readFirstBytes(view))}
}

// isMissingTableFailure reports whether err is only due to the missing table, for a file that is not blank.
func (in *input) isMissingTableFailure(view inputView, err error) bool {
	return errors.Is(err, errNoTable) && len(bytes.Trim(in.readFirstBytes(view), blankCharacters)) > 0
}

// clearMissingTableFailures follows an attempt that has listed the file itself, or has found no record in it.
func (f *fileLoad) clearMissingTableFailures(ctx context.Context, view inputView) error {
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, f.file.listMissingTableTags(view))
	if isNotFound(err) {
		return nil
	} else if err != nil {
		return err
	}
	return f.clearLoadsOfText(ctx, view, loads)
}

// clearLoadsOfText clears each of loads whose whole text the file begins with.
func (f *fileLoad) clearLoadsOfText(ctx context.Context, view inputView, loads []client.Load) error {
	for _, listed := range loads {
		if !f.file.hasContentPart(view, listed, textHead) {
			continue
		}
		if err := f.clearLoad(ctx, listed); err != nil {
			return err
		}
	}
	return nil
}

// pendingFailures are the failures for a missing table whose text a followed pipe may have once it is longer.
type pendingFailures struct {
	loads []client.Load
	// searchedOffset is the offset of the pipe's load at the last search. From guardBytes on, the tags of the pipe are final.
	searchedOffset uint64
}

// clearPendingFailures follows each complete pass of a followed pipe. It compares each failure once, when the pipe's load has reached its length.
func (f *fileLoad) clearPendingFailures(ctx context.Context, view inputView) error {
	pending := &f.pendingFailures
	if pending.searchedOffset < min(f.stored.Offset, guardBytes) {
		// The pipe may grow beyond a text of less than guardBytes in one pass, and then has only its first line's tag.
		loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, append(f.file.listMissingTableTags(view), f.formatFirstLineTag(f.head.data)))
		if err != nil {
			return err
		}
		loads = slices.DeleteFunc(loads, func(load client.Load) bool { return findTag(load.Tags, missingTableTextTagPrefix) == "" })
		*pending = pendingFailures{loads: loads, searchedOffset: f.stored.Offset}
	}
	isLonger := func(listed client.Load) bool {
		return findTextPrefix(listed.Tags, textHead.tagPrefix).Length > f.stored.Offset
	}
	if err := f.clearLoadsOfText(ctx, view, slices.DeleteFunc(slices.Clone(pending.loads), isLonger)); err != nil {
		return err
	}
	pending.loads = slices.DeleteFunc(pending.loads, func(listed client.Load) bool { return !isLonger(listed) })
	return nil
}
