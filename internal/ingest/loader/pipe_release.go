package loader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/shardstat/shardstat/client"
)

// The temporary file of a followed pipe keeps its head, which identifies it, and a tail of committed lines, which a rollback may
// require again. The text between them is released. The state of its hash remains, so the pipe still continues its load.

// defaultPipeTailBytes is the committed text that a followed pipe keeps at least.
const defaultPipeTailBytes = 64 << 20

var (
	errReleasedText = errors.New("the temporary file no longer has that part of the pipe")
	errReachedTail  = errors.New("the chunk ends at the tail of the pipe")
)

// releasedText describes the hole in the temporary file of a pipe. The zero value has none.
type releasedText struct {
	// prefix covers the text before the tail, and ends with a record.
	prefix prefix
	// loadID is the load that had committed that text at its release.
	loadID string
	// holeStart and holeEnd are offsets in the file.
	holeStart, holeEnd int64
}

// unreleasedReader reads an input, but fails at its hole instead of returning NUL bytes.
type unreleasedReader struct{ *input }

// ReadAt implements io.ReaderAt.
func (r unreleasedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset >= r.released.holeEnd || offset+int64(len(buffer)) <= r.released.holeStart {
		return r.file.ReadAt(buffer, offset)
	}
	length, _ := r.file.ReadAt(buffer[:max(0, r.released.holeStart-offset)], offset)
	return length, errReleasedText
}

// isReleased reports whether the first length bytes of the text reach into the hole.
func (in *input) isReleased(length uint64) bool {
	return in.released.prefix.length > 0 && length > headBytes
}

// openTail returns the text after the released prefix, and a copy of that prefix.
func (in *input) openTail(view inputView) (io.ReadCloser, *prefix, error) {
	released, err := in.released.prefix.clone()
	if err != nil {
		return nil, nil, err
	}
	content, err := in.openText(view, released.length)
	return content, released, err
}

// maybeReleaseText follows a successful pass over view. It frees the disk blocks of the committed text before the tail.
func (f *fileLoad) maybeReleaseText(view inputView) error {
	_, isText := f.source.(*textSource)
	if !isText || !f.isPipeOpen || f.config.OnConflict == Replace { // A replacement may have to parse all of the pipe again.
		return nil
	}
	chunkBytes := uint64(f.chunkBytes)
	if f.stored.Offset < max(headBytes+guardBytes, f.file.released.prefix.length)+f.pipeTailBytes+2*chunkBytes {
		return nil
	}
	released, err := f.hashUntil(view, f.stored.Offset-f.pipeTailBytes-chunkBytes)
	if err != nil {
		return err
	}
	// A source that starts at the tail reads the bytes before it.
	hole := releasedText{prefix: *released, loadID: f.stored.ID, holeStart: f.head.start + headBytes, holeEnd: f.head.start + int64(released.length) - guardBytes}
	isFirstRelease := f.file.released.loadID == ""
	f.file.released = hole
	if err := punchHole(f.file.file, hole.holeStart, hole.holeEnd-hole.holeStart); err != nil && isFirstRelease {
		f.notify("%s: the temporary file keeps growing, because the file system of $TMPDIR cannot free a part of it: %s", f.file.name, err)
	}
	return nil
}

// hashUntil extends the released prefix to the end of the first chunk that reaches minLength.
func (f *fileLoad) hashUntil(view inputView, minLength uint64) (extended *prefix, err error) {
	if extended = newPrefix(); f.file.released.prefix.length > 0 {
		if extended, err = f.file.released.prefix.clone(); err != nil {
			return nil, err
		}
	}
	source := newTextSource(f.file, &f.head, f.chunkBytes, extended)
	err = source.readChunks(view, func(next *chunk) error {
		next.computeDigest()
		if next.endOffset >= minLength {
			return errReachedTail
		}
		return nil
	})
	if !errors.Is(err, errReachedTail) {
		return nil, errors.Join(fmt.Errorf("the temporary file has no record that ends after byte %d", minLength), err)
	}
	extended.lineCount = source.lineCount
	return extended, nil
}

// skipReleasedCheckpoints returns the candidates that the tail can verify, without their released checkpoints. If the
// pipe's own load ends before the tail, as after a rollback, that replaces best. Other such loads cannot be verified.
func (r *releasedText) skipReleasedCheckpoints(candidates []*candidate, best match) (remaining []*candidate, _ match) {
	for _, next := range candidates {
		index := slices.IndexFunc(next.checkpoints, func(point checkpoint) bool { return point.offset >= r.prefix.length })
		if index >= 0 {
			next.verifiedCount, remaining = index, append(remaining, next)
		} else if next.load.ID == r.loadID {
			best = match{load: next.load, stored: newPrefix()} // maybeSkipReleasedText replaces the prefix.
		}
	}
	return remaining, best
}

// maybeSkipReleasedText returns the prefix after which the pipe continues found. If that load lacks released text, it first lists a gap.
func (f *fileLoad) maybeSkipReleasedText(ctx context.Context, found match) (*prefix, error) {
	startOffset, endOffset := found.load.Offset, f.file.released.prefix.length
	if startOffset >= endOffset {
		return found.stored, nil
	}
	lost := gap{fingerprint: f.computeFingerprint(fmt.Appendln(nil, found.load.ID, startOffset, endOffset)), path: f.file.name, log: f.log.getLabel()}
	if _, err := f.storeEmptyLoad(ctx, lost, client.LoadGap, nil); err != nil {
		return nil, err
	}
	skipped := skippedRange{startOffset: startOffset, endOffset: endOffset}
	if found.load.Records+found.load.RejectCount == 0 {
		skipped.startOffset = 0 // The load has at most a header, with which an extract begins too.
	}
	f.notify("%s: gap: the catalog has lost %s of the pipe, which the temporary file no longer has; load a file with only those bytes, "+
		"or end the pipe and load a complete copy with --replace; then run loads --accept", f.file.name, skipped.formatByteNumbers())
	f.file.released.loadID, f.pendingSkips = found.load.ID, []skippedRange{skipped}
	return f.file.released.prefix.clone()
}
