package loader

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
)

// The backlog of a followed file is its content after the stored prefix. The logs of two sites may share any number of
// health checks, so common records only select the loads to compare. A refusal needs a byte-for-byte copy of one of them, or hasFilteredCopy.

// backlogProbeCount is the number of absent tags in a follower's commit. A load that is a share p of
// the backlog has none of them with a probability of about (1-p)^backlogProbeCount.
const backlogProbeCount = 8

// checkBacklog is checkExtension for a follower. It searches the catalog only in the first pass after identify and while it defers records,
// because a search before each commit would overload the coordinators' links. A conflict of f.absentTags repeats identify.
func (f *fileLoad) checkBacklog(ctx context.Context, view inputView) error {
	backlog, err := f.sampleExtension(view)
	if err != nil {
		return err
	}
	startProbes, err := f.listCopyStartProbes(view, backlog)
	if err != nil {
		return err
	}
	var loads []client.Load
	if !f.sample.isBacklogSearched {
		if loads, err = f.findLoadsWithProbes(ctx, slices.Concat(backlog.boundaries.listProbes(), backlog.listProbes(), startProbes)); err != nil {
			return err
		}
	}
	f.absentTags = nil // A pass that has deferred all of its records has not used them.
	if f.requireAbsentTags(startProbes, loads); backlog.set.recordCount >= minDistinctiveRecords {
		f.requireAbsentTags(backlog.windows.listFirstTags(backlogProbeCount), loads)
	}
	slices.SortFunc(loads, func(a, b client.Load) int { return strings.Compare(a.ID, b.ID) })
	loads = slices.DeleteFunc(slices.CompactFunc(loads, func(a, b client.Load) bool { return a.ID == b.ID }), func(load client.Load) bool {
		// No follower stores a sum.
		return !f.mayOverlapExtension(load) || f.hasOtherConstants(load) || len(newSketch(sumTagPrefix, load.Tags).entries) == 0
	})
	copied, undecidedOffset, err := f.findCopiedLoad(view, loads)
	if err != nil {
		return err
	} else if copied.ID != "" {
		return f.newExtensionError(copied)
	}
	if f.sample.deferredOffset = undecidedOffset; undecidedOffset > 0 {
		return nil // The next pass searches again.
	}
	var notices []string
	for _, load := range loads {
		if !backlog.sharesRecords(load) {
			continue
		}
		if isCopied, err := f.hasFilteredCopy(view, load); err != nil {
			return err
		} else if isCopied {
			return f.newExtensionError(load)
		}
		notices = append(notices, fmt.Sprintf("%s: some records after byte %d equal those of load %s (%s), as health checks may; both are counted. "+
			"Compare the files if that load may be a copy of this log", f.file.name, f.stored.Offset, load.ID, load.Name))
	}
	for _, notice := range notices {
		f.notify("%s", notice)
	}
	f.sample.isBacklogSearched = true
	return nil
}

// findCopiedLoad returns one of loads whose copy is proven at any record of view, or the zero Load.
// For an open pipe, undecidedOffset is the first offset of an undecided copy, but at least f.stored.Offset. Otherwise it is 0.
// It includes the stored prefix, because an earlier pass may have ended within the first records of that load.
func (f *fileLoad) findCopiedLoad(view inputView, loads []client.Load) (copied client.Load, undecidedOffset uint64, err error) {
	if len(loads) == 0 {
		return client.Load{}, 0, nil
	}
	header := f.head.data[:f.head.parser.GetHeaderLength()]
	err = f.readRecords(view, uint64(len(header)), func(offset uint64, record []byte) (isDone bool, err error) {
		computeFingerprint := func(start int) string {
			return f.computeFingerprint(bytes.TrimRight(slices.Concat(header, record[start:]), "\r\n"))
		}
		// A JSON record begins with the line terminator after the previous one, which the first record of a file lacks.
		fingerprint, trimmedFingerprint, terminatorLength := computeFingerprint(0), "", len(record)-len(bytes.TrimLeft(record, "\r\n"))
		if f.head.isJSON() && terminatorLength > 0 {
			trimmedFingerprint = computeFingerprint(terminatorLength)
		}
		for _, load := range loads {
			copyOffset := offset
			if trimmedFingerprint != "" && strings.HasPrefix(load.ID, trimmedFingerprint) {
				copyOffset += uint64(terminatorLength)
			} else if !strings.HasPrefix(load.ID, fingerprint) {
				continue
			}
			if result, err := f.compareCopyAt(view, copyOffset, load); result == copyProven || err != nil {
				copied = load
				return true, err
			} else if result == copyUndecided && view.isOpenPipe && undecidedOffset == 0 {
				undecidedOffset = max(offset, f.stored.Offset)
			}
		}
		return false, nil
	})
	return copied, undecidedOffset, err
}

// readRecords calls visit with each terminated record of view from offset on, and its offset, until that returns isDone or an error.
func (f *fileLoad) readRecords(view inputView, offset uint64, visit func(offset uint64, record []byte) (isDone bool, err error)) error {
	content, err := f.file.openText(view, offset)
	if err != nil {
		return err
	}
	defer content.Close()
	buffer := make([]byte, headBytes)
	for pendingBytes := 0; ; {
		length, isAtEnd, err := readAvailable(content, buffer[pendingBytes:])
		if err != nil {
			return err
		}
		data, start := buffer[:pendingBytes+length], 0
		for _, end := range f.head.parser.AppendRecordEnds(nil, data, false) {
			if isDone, err := visit(offset+uint64(start), data[start:end]); isDone || err != nil {
				return err
			}
			start = end
		}
		if isAtEnd {
			return nil
		} else if start == 0 {
			start = len(data) // This is padding, or a record over the limit.
		}
		offset, pendingBytes = offset+uint64(start), copy(buffer, data[start:])
	}
}

// compareCopyAt returns copyProven if the digest of load proves that view has its records from offset up to the end of either,
// and those reach into the backlog and satisfy rowVariety.isVaried. Repetitive rows leave nothing undecided.
func (f *fileLoad) compareCopyAt(view inputView, offset uint64, load client.Load) (copyComparisonResult, error) {
	content, err := f.file.openText(view, offset)
	if err != nil {
		return notCopied, err
	}
	defer content.Close()
	header, data := f.head.data[:f.head.parser.GetHeaderLength()], make([]byte, min(headBytes, load.Offset))
	length, _, err := readAvailable(content, data)
	if err != nil {
		return notCopied, err
	}
	found, err := matchLoads(io.MultiReader(bytes.NewReader(header), bytes.NewReader(data[:length]), content), []client.Load{load}, f.head.parser.CountLines)
	verifiedBytes, endsWithinLoad := found.load.Offset, err == nil && found.stored == nil
	if short, isShort := errors.AsType[*shortFileError](err); isShort {
		verifiedBytes, endsWithinLoad = short.verifiedBytes, true
	} else if err != nil {
		return notCopied, err
	}
	verifiedBytes -= min(verifiedBytes, uint64(len(header)))
	switch variety := f.head.measureRowVariety(data[:min(uint64(length), verifiedBytes)]); {
	case offset+verifiedBytes > f.stored.Offset && variety.isVaried():
		return copyProven, nil
	case variety.isRepetitive():
		return notCopied, nil
	case endsWithinLoad && load.Records >= minDistinctiveRecords && f.head.getRecordTime(data[:f.head.parser.FindRecordEnd(data[:length], false)]) != 0:
		return copyUndecided, nil
	}
	return notCopied, nil
}

// isCopyOfRefusedFile reports whether file continues the load of a live file whose backlog is refused. It may still be incomplete.
func (f *follower) isCopyOfRefusedFile(file *followedFile, view inputView) bool {
	live := f.findLiveFile()
	return live != nil && file.description != nil && live.source == nil && live.stored.Offset > 0 &&
		live.refusedView == live.loadedView && view.size < live.refusedView.size && file.description.matchesLoad(live.stored)
}
