package loader

import (
	"context"
	"errors"
	"sync"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/ingest/overlap"
	"github.com/shardstat/shardstat/internal/model/batch"
)

// scanRange selects the records of a file that a scan parses, without storing them.
type scanRange struct {
	// startOffset lies between two records. endOffset is 0 for the end of the view.
	startOffset, endOffset uint64
	// completion, unless nil, has the text between the end of the file and endOffset.
	completion *recentText
	// skipsBadRecords makes the scan behave as with quarantine.
	skipsBadRecords bool
	// endsAtBadContent ends the scan without an error where a pass that stores the same records would fail.
	endsAtBadContent bool
	// measured, unless nil, receives the length and the number of the scanned records.
	measured *expectation
}

func discardRows(*batch.Batch) error { return nil }

// newScan returns the records of the file that begins with h.
func (f *fileLoad) newScan(file *input, view inputView, h *head, selected scanRange) overlap.Scan {
	return func(ctx context.Context, yield func(*batch.Batch) error) error {
		source, err := f.newScanSource(file, view, *h, selected)
		if err != nil {
			return err
		}
		measured, isYieldError := expectation{length: selected.startOffset}, false
		err = parseChunks(ctx, source, view, scanWithHashes, func(next *chunk) error {
			measured.addChunk(next, h.table.findTimes(next.rows))
			err := yield(next.rows)
			isYieldError = err != nil
			return err
		})
		if selected.measured != nil {
			*selected.measured = measured
		}
		if text, isText := source.(*textSource); err == nil && isText && selected.endOffset > 0 && (text.length < selected.endOffset || !text.beginsWithHead(view)) {
			return errRewritten
		}
		if selected.endsAtBadContent && !isYieldError && (isBadInput(err) || errors.Is(err, errContinuedLine)) {
			return nil
		}
		return err
	}
}

func (f *fileLoad) newScanSource(file *input, view inputView, h head, selected scanRange) (_ chunkSource, err error) {
	options := h.table.options
	if options.Quarantine = options.Quarantine || selected.skipsBadRecords; h.parser == nil {
		return newParquetSource(file, view, &h, options, f.chunkBytes, selected.startOffset)
	}
	if selected.skipsBadRecords {
		text, _, _, err := file.readHeadText(&view)
		if err != nil {
			return nil, err
		}
		if h.parser, err = logformat.NewParser(h.format, h.table.Table, options, text); err != nil {
			return nil, err
		}
	}
	skipped := &prefix{length: selected.startOffset}
	if view.start = h.start; skipped.length > 0 {
		if skipped.lastByte, err = file.readTextByte(view, skipped.length-1); err != nil {
			return nil, err
		}
	}
	source := newTextSource(file, &h, f.chunkBytes, skipped)
	source.endOffset, source.completion = selected.endOffset, selected.completion
	return source, nil
}

func (in *input) readTextByte(view inputView, offset uint64) (byte, error) {
	content, err := in.openText(view, offset)
	if err != nil {
		return 0, err
	}
	defer content.Close()
	var buffer [1]byte
	if _, isAtEnd, err := readAvailable(content, buffer[:]); err != nil {
		return 0, err
	} else if isAtEnd {
		return 0, errRewritten
	}
	return buffer[0], nil
}

// cloneWithFixedCutoff returns a head with which every scan yields the same records, although more of them expire meanwhile.
func (h *head) cloneWithFixedCutoff() *head {
	cloned := *h
	if options := &cloned.table.options; options.GetTimeCutoff != nil {
		options.GetTimeCutoff, options.RefreshTimeCutoff = sync.OnceValue(options.GetTimeCutoff), sync.OnceValue(options.RefreshTimeCutoff)
		if h.parser != nil {
			cloned.parser = h.parser.CloneWithTimeCutoff(options.GetTimeCutoff, options.RefreshTimeCutoff)
		}
	}
	return &cloned
}

// newUnstoredScan returns the records that the next pass over view will store. It sets f.expected.
func (f *fileLoad) newUnstoredScan(view inputView) overlap.Scan {
	selected := scanRange{startOffset: f.stored.Offset, endsAtBadContent: true, measured: &f.expected}
	if text, isText := f.source.(*textSource); isText {
		selected.startOffset = text.length // It is beyond the load's offset after a run of NUL bytes.
	}
	return f.newScan(f.file, view, f.head.cloneWithFixedCutoff(), selected)
}
