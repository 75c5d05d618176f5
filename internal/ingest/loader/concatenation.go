package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
)

// The sample of a loaded concatenation can miss one of its files. A follower has the files of its
// log, so it repeats the concatenation, and the load's digest proves which of them that load contains.

// recentPartCount is the number of files before a new one whose loads are listed even if they were not known to exceed their files.
const recentPartCount = 4

// logPart is a file of the followed log that has a row.
type logPart struct {
	*followedFile
	fingerprint, distinctiveHash string
	maxTime                      int64
}

// getView does not use p.info, because the file may have grown since the scan. After an error, the view is empty.
func (p logPart) getView() inputView {
	view, _, _ := p.file.getView()
	return view
}

// mayPrecedeOffset reports whether a load that begins with the file may continue after it, up to offset.
func (p logPart) mayPrecedeOffset(offset uint64) bool {
	return offset > 0 && !p.file.declaresTextLength(p.getView(), offset)
}

// listLogParts returns the oldest file first. A file and its archive count as one.
func (f *follower) listLogParts() (parts []logPart) {
	for _, file := range f.files {
		if described := file.description; described != nil {
			parts = append(parts, logPart{file, described.fingerprint, described.distinctiveHash, described.maxTime})
		} else if file.hasRow() {
			_, maxTime := file.head.getTimeRange()
			parts = append(parts, logPart{file, file.fingerprint, file.head.distinctiveHash, maxTime})
		}
	}
	slices.SortStableFunc(parts, func(a, b logPart) int {
		return cmp.Or(cmp.Compare(a.maxTime, b.maxTime), a.info.ModTime().Compare(b.info.ModTime()))
	})
	return slices.CompactFunc(parts, func(a, b logPart) bool { return a.distinctiveHash == b.distinctiveHash })
}

// checkNotConcatenated refuses a new followed file if the load of an earlier file of its log continues with its first row, or after findLoadByPartEnd.
// loads are those with the file's fingerprint.
func (f *fileLoad) checkNotConcatenated(ctx context.Context, loads []client.Load) error {
	if f.config.OnDifference != Refuse || f.findConcatenation == nil || len(f.head.validRecords) == 0 {
		return nil
	}
	load, err := f.findConcatenation(ctx, &f.head)
	if err == nil && load.ID == "" {
		load, err = f.findConcatenationOfGap(ctx, loads)
	}
	if err == nil && load.ID == "" {
		load, err = f.findLoadByPartEnd(ctx)
	}
	if err != nil || load.ID == "" {
		return err
	}
	f.gapTags = []string{f.formatConcatenationTagPrefix() + load.ID}
	return fmt.Errorf("%w %s (%s), which has the first lines of this file after other lines, as a concatenation of the log's files does. "+
		"Once the file is rotated, load a copy with only the lines that the load lacks, if any, and then run loads --accept. "+
		"If the file is no copy, and its requests only equal those of the load, load it with --as-new", errDifferent, load.ID, load.Name)
}

// formatConcatenationTagPrefix begins a tag of the file's gap. The rest is the ID of the load that has the file's first row.
func (f *fileLoad) formatConcatenationTagPrefix() string {
	return "in-" + f.head.distinctiveHash + "-"
}

// findConcatenationOfGap returns the load that the file's gap among loads names, unless it is retracted, or the zero Load.
// The files that proved the concatenation may have been deleted since.
func (f *fileLoad) findConcatenationOfGap(ctx context.Context, loads []client.Load) (client.Load, error) {
	prefix := f.formatConcatenationTagPrefix()
	for _, listed := range loads {
		for _, tag := range listed.Tags {
			if id, hasPrefix := strings.CutPrefix(tag, prefix); hasPrefix {
				if load, err := f.findLoad(ctx, f.config.Table, id); err != nil || load.Offset > 0 {
					return load, err
				}
			}
		}
	}
	return client.Load{}, nil
}

// findConcatenation returns the load that has the first row of target after earlier files of the log, or the zero Load.
func (f *follower) findConcatenation(ctx context.Context, target *head) (client.Load, error) {
	if known, isKnown := f.concatenationsByHash[target.distinctiveHash]; isKnown {
		if load, err := f.findLoad(ctx, f.config.Table, known.ID); err != nil || load.Digest == known.Digest {
			return load, err
		}
	}
	parts := f.listLogParts()
	targetIndex := slices.IndexFunc(parts, func(part logPart) bool { return part.distinctiveHash == target.distinctiveHash })
	minTime, _ := target.getTimeRange()
	for index, part := range parts[:max(0, targetIndex)] {
		if targetIndex-index > recentPartCount && !part.mayPrecedeOffset(part.getKnownOffset().offset) {
			continue
		}
		loads, err := f.config.Cluster.ListLoads(ctx, f.config.Table, part.fingerprint)
		if err != nil {
			return client.Load{}, err
		}
		for _, load := range loads {
			if load.Replaces == "" && part.mayPrecedeOffset(load.Offset) && mayHaveRecordAt(load, minTime) &&
				containsFirstRow(load, parts[index:], target) {
				f.concatenationsByHash[target.distinctiveHash] = load
				return load, nil
			}
		}
	}
	return client.Load{}, nil
}

// containsFirstRow reports whether the concatenation of parts agrees with a checkpoint of load after the banner of target.
// An unreadable part proves nothing, and its error is not that of target.
func containsFirstRow(load client.Load, parts []logPart, target *head) bool {
	content := &concatenationReader{parts: parts, targetHash: target.distinctiveHash, targetOffset: math.MaxInt64}
	defer content.closePart()
	found, err := matchLoads(content, []client.Load{load}, target.parser.CountLines)
	verifiedBytes := max(min(found.load.Offset, content.offset), found.commonBytes) // The content may end at a checkpoint.
	if short, isShort := errors.AsType[*shortFileError](err); isShort {
		verifiedBytes = short.verifiedBytes
	}
	return verifiedBytes > content.targetOffset+uint64(target.banner.endOffset)
}

// concatenationReader reads the texts of parts in order, with one decoder at a time.
type concatenationReader struct {
	parts   []logPart
	current io.ReadCloser
	offset  uint64
	// targetOffset is set to offset when the part with targetHash is opened.
	targetHash   string
	targetOffset uint64
}

func (r *concatenationReader) Read(buffer []byte) (length int, err error) {
	if r.current == nil {
		if len(r.parts) == 0 {
			return 0, io.EOF
		}
		if r.parts[0].distinctiveHash == r.targetHash {
			r.targetOffset = r.offset
		}
		if r.current, err = r.parts[0].file.openText(r.parts[0].getView(), 0); err != nil {
			return 0, err
		}
	}
	length, err = r.current.Read(buffer)
	if r.offset += uint64(length); errors.Is(err, io.EOF) {
		r.closePart()
		r.parts, err = r.parts[1:], nil
	}
	return length, err
}

func (r *concatenationReader) closePart() {
	if r.current != nil {
		_ = r.current.Close() // It repeats the error of Read.
		r.current = nil
	}
}
