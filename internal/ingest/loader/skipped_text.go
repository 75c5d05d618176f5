package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
)

// A pipe skips the text that it has released and that the catalog has lost. The digest of its load covers that
// text, so the commit that skips it also records its range. Rule 1 does not apply to another input that reaches the range.

const (
	skippedTagPrefix = "skipped:"
	skippedTagFormat = skippedTagPrefix + "%d:%d"
)

// skippedRange is a range of text within the offset of a load whose records the load does not have.
type skippedRange struct{ startOffset, endOffset uint64 }

func (r skippedRange) formatTag() string {
	return fmt.Sprintf(skippedTagFormat, r.startOffset, r.endOffset)
}

// formatByteNumbers counts from 1 and includes both ends, as head -c and tail -c do.
func (r skippedRange) formatByteNumbers() string {
	return fmt.Sprintf("bytes %d to %d", r.startOffset+1, r.endOffset)
}

// listSkippedRanges returns the ranges of load in ascending order.
func listSkippedRanges(load client.Load) (ranges []skippedRange) {
	for _, tag := range load.Tags {
		var skipped skippedRange
		if _, err := fmt.Sscanf(tag, skippedTagFormat, &skipped.startOffset, &skipped.endOffset); err == nil {
			ranges = append(ranges, skipped)
		}
	}
	slices.SortFunc(ranges, func(a, b skippedRange) int { return cmp.Compare(a.startOffset, b.startOffset) })
	return ranges
}

// formatSkippingTag returns the tag of the loads of a source that have skipped text. source is a label.
func formatSkippingTag(source string) string { return "skipping-" + computeHash([]byte(source)) }

// listSkippedTags returns the tags of the skipped ranges for the next commit, whose attributes have source.
func (f *fileLoad) listSkippedTags(source string) (tags []string) {
	for _, skipped := range slices.Concat(listSkippedRanges(f.stored), f.pendingSkips) {
		tags = append(tags, skipped.formatTag(), formatSkippingTag(source))
	}
	return tags
}

// reachesSkippedText reports whether view has text at an offset that load has skipped. It is false for the pipe that has released that text.
func (in *input) reachesSkippedText(view inputView, load client.Load) bool {
	ranges := listSkippedRanges(load)
	return len(ranges) > 0 && load.ID != in.released.loadID && in.hasTextAfter(view, ranges[0].startOffset)
}

// precedesStoredText reports whether view ends before the first text that load has stored, as an extract of the beginning of its pipe does.
func (in *input) precedesStoredText(view inputView, load client.Load) bool {
	return hasSkippedBeginning(load) && !in.hasTextAfter(view, listSkippedRanges(load)[0].endOffset)
}

func hasSkippedBeginning(load client.Load) bool {
	ranges := listSkippedRanges(load)
	return len(ranges) > 0 && ranges[0].startOffset == 0
}

// checkExtractBounds sets f.extractedLoads and f.copiedLoads. Without --replace, it refuses a file that agrees with one of loads and ends after
// its skipped beginning. Such a file may have a load of its own from when it was shorter, and must not continue that.
func (f *fileLoad) checkExtractBounds(view inputView, loads []client.Load) error {
	f.extractedLoads, f.copiedLoads = nil, nil
	for _, load := range loads {
		switch {
		case !hasSkippedBeginning(load) || !f.file.reachesSkippedText(view, load):
		case f.file.precedesStoredText(view, load):
			f.extractedLoads = append(f.extractedLoads, load)
		default:
			found, err := f.matchView(view, []client.Load{load})
			if err != nil {
				return err
			}
			if found.load.ID != "" || len(found.longerLoads) > 0 {
				f.copiedLoads = append(f.copiedLoads, load)
			}
		}
	}
	if len(f.copiedLoads) > 0 && f.config.OnConflict != Replace {
		return newSkippedTextRefusal(f.copiedLoads[0])
	}
	return nil
}

// checkCopiedLoadsReplaced refuses --replace if it would keep one of f.copiedLoads.
func (f *fileLoad) checkCopiedLoadsReplaced() error {
	for _, load := range f.copiedLoads {
		if load.ID != f.replacedID {
			return newRefusal("the input is a copy of the pipe of load %s, which --replace cannot swap, because the input has its own load or ends earlier. "+
				"If the input has every line of that pipe, end the pipe, run retract --load %[1]s, and load the input without --replace", load.ID)
		}
	}
	return nil
}

// exceedsExtractBounds reports whether view ends after the skipped beginning of one of f.extractedLoads, which requires another identification.
func (f *fileLoad) exceedsExtractBounds(view inputView) bool {
	view.start = f.head.start
	return slices.ContainsFunc(f.extractedLoads, func(load client.Load) bool { return !f.file.precedesStoredText(view, load) })
}

// listSkippingLoads returns the loads of the source's pipes that have skipped text, if the file is the backlog of a followed log.
// Its first pass is compared with them to detect a copy, but cannot share a record with them if it lies within that text.
func (f *fileLoad) listSkippingLoads(ctx context.Context) ([]client.Load, error) {
	if !f.isBacklog() {
		return nil, nil
	}
	loads, err := f.config.Cluster.FindLoads(ctx, f.config.Table, []string{formatSkippingTag(formatLabel(f.config.Source))})
	return slices.DeleteFunc(loads, func(load client.Load) bool { return load.Times == nil }), err
}

// compareSkippingLoads applies rule 2, without the exemption of followed logs, to a later pass that is not newer than one of f.skippingLoads.
func (f *fileLoad) compareSkippingLoads(ctx context.Context, view inputView, scan overlap.Scan) error {
	if f.beginsBacklog() || !slices.ContainsFunc(f.skippingLoads, func(load client.Load) bool { return f.expected.times.Oldest <= load.Times.Newest }) {
		return nil
	}
	input := f.newOverlapInput(view, scan)
	input.Load.IsFollowed = false
	err := f.compareInput(ctx, input, func(other client.Load) bool {
		return slices.ContainsFunc(f.skippingLoads, func(load client.Load) bool { return load.ID == other.ID })
	})
	if conflict, isConflict := errors.AsType[*overlap.ConflictError](err); isConflict {
		return f.explainRefusal(conflict)
	}
	return err
}

// newSkippedTextRefusal refuses an input that has both stored and skipped text of load.
func newSkippedTextRefusal(load client.Load) error {
	var descriptions []string
	for _, skipped := range listSkippedRanges(load) {
		descriptions = append(descriptions, skipped.formatByteNumbers())
	}
	return newRefusal("the input is a copy of the pipe of load %s, which lacks %s. If the input has every line of that pipe, end the pipe, "+
		"and load the input as a file with --replace; otherwise load a file with only those bytes and the header, if any. "+
		"Then run loads --accept for the gap", load.ID, strings.Join(descriptions, " and "))
}
