package loader

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

var errContinuedLine = errors.New("was unterminated when it was stored, and has been continued since")

// textSource cuts a text file into chunks of whole records.
type textSource struct {
	file       *input
	parser     *logformat.Parser
	chunkBytes int
	loadID     string
	// start is the offset in a plain file at which the content begins.
	start int64
	// length, lineCount and lastByte describe the content that is stored, skipped or has been yielded.
	length    uint64
	lineCount int
	lastByte  byte
	// prefix is extended by the goroutine of each chunk in turn, which keeps hashing off the reader's
	// goroutine. isHashed is closed once it covers the last chunk. skipped holds the bytes after that chunk.
	prefix   *prefix
	isHashed chan struct{}
	skipped  []byte
	// head and tail are the first and last bytes of that content. A file that was
	// truncated and has grown again is recognized by a change in either.
	head, tail []byte
	// isWithinRecord is set if the last view ended within a record.
	isWithinRecord bool
	// endOffset, unless 0, is where the source ends before the file does.
	endOffset uint64
	// completion, unless nil, continues a file that ends before endOffset.
	completion *recentText
	// recent, unless nil, receives the consumed bytes.
	recent *recentText
	// lines, unless nil, receives the records.
	lines *lineHasher
}

func (s *textSource) hasPartialRecord() bool { return s.isWithinRecord }

// newSource returns the source of the chunks that follow stored.
func (f *fileLoad) newSource(view inputView, stored *prefix) (chunkSource, error) {
	if f.head.parser == nil {
		return newParquetSource(f.file, view, &f.head, f.table.options, f.chunkBytes, f.stored.Offset)
	}
	source := newTextSource(f.file, &f.head, f.chunkBytes, stored)
	if source.loadID = f.stored.ID; f.follower != nil && f.file.path == f.log.path {
		source.recent = f.follower.addRecentText(f.stored.ID)
	}
	return source, nil
}

// newTextSource returns the source of the chunks that follow stored, in the file that begins with h. They have no digest if stored has no hash.
func newTextSource(file *input, h *head, chunkBytes int, stored *prefix) *textSource {
	source := &textSource{
		file: file, parser: h.parser, chunkBytes: chunkBytes, head: h.data, start: h.start,
		length: stored.length, lineCount: stored.lineCount, lastByte: stored.lastByte, prefix: stored, isHashed: make(chan struct{}),
	}
	close(source.isHashed)
	return source
}

func (s *textSource) readChunks(view inputView, yield func(*chunk) error) error {
	if view.start = s.start; s.length == 0 {
		s.skip(s.head[:s.parser.GetHeaderLength()])
	}
	content, err := s.file.openText(view, s.length)
	if err != nil {
		return err
	}
	defer content.Close()
	if s.endOffset > 0 {
		completed := &completingReader{Reader: content, recent: s.completion, length: s.length}
		content = readCloser{io.LimitReader(completed, int64(s.endOffset-s.length)), content}
	}
	// pending holds the bytes that have been read and are not consumed.
	var pending []byte
	for readBytes, isAtEnd := s.chunkBytes, false; ; {
		if missing := readBytes + s.parser.GetLookaheadBytes() - len(pending); missing > 0 && !isAtEnd {
			if pending, isAtEnd, err = s.readMore(content, pending, missing, view); err != nil {
				return err
			}
		}
		if pending, err = s.skipTerminator(pending); err != nil {
			return err
		}
		if isAtEnd {
			// A writer may yet continue after the NUL bytes that a crash has left.
			pending = s.parser.TrimFinalPadding(pending)
		}
		isFinal := isAtEnd && view.isFinal
		recordEnds := s.listRecordEnds(pending, readBytes, isFinal)
		switch {
		case len(recordEnds) > 0:
			length := recordEnds[len(recordEnds)-1]
			lookahead := logformat.Lookahead{Text: pending[length:], IsFinal: isFinal}
			if err := yield(s.cutChunk(pending[:length], recordEnds, lookahead, view)); err != nil {
				return err
			}
			pending, readBytes = pending[length:], s.chunkBytes
		case isFinal:
			s.isWithinRecord = false
			return s.parser.CheckTrailer(pending, s.lineCount+1)
		case len(pending) > headBytes && s.parser.MeasurePadding(pending) > 0:
			pending = s.skipPadding(pending)
		case len(pending) > logformat.MaxBodyBytes || len(pending)-bytes.Count(pending, []byte{0}) > headBytes:
			return fmt.Errorf("line %d: %w", s.lineCount+1, logformat.ErrLongRecord)
		case isAtEnd:
			s.isWithinRecord = endsWithinRecord(s.parser, pending)
			return nil
		default:
			readBytes = 2 * max(readBytes, len(pending))
		}
	}
}

// listRecordEnds returns the ends of the records of the next chunk. If the parser needs a lookahead, that
// chunk ends within the first readBytes of pending, or has only one record.
func (s *textSource) listRecordEnds(pending []byte, readBytes int, isFinal bool) []int {
	if s.parser.GetLookaheadBytes() == 0 || len(pending) <= readBytes {
		return s.parser.AppendRecordEnds(nil, pending, isFinal)
	}
	if ends := s.parser.AppendRecordEnds(nil, pending[:readBytes], false); len(ends) > 0 {
		return ends
	}
	if end := s.parser.FindRecordEnd(pending, isFinal); end > 0 {
		return []int{end}
	}
	return nil
}

// readMore returns a new buffer with pending and up to count more bytes. Earlier chunks still use the old one.
func (s *textSource) readMore(content io.Reader, pending []byte, count int, view inputView) (_ []byte, isAtEnd bool, err error) {
	section, isPlain := content.(plainReader)
	if isPlain {
		count = int(min(int64(count), section.Size()+1))
	}
	buffer := make([]byte, len(pending)+count)
	copy(buffer, pending)
	length, isAtEnd, err := readAvailable(content, buffer[len(pending):])
	buffer = buffer[:len(pending)+length]
	if err == nil && isPlain {
		// The check follows the read, so it also catches a truncation during the read.
		if !s.isUnchanged() || (isAtEnd && s.start+int64(s.length)+int64(len(buffer)) != view.size) {
			err = errRewritten
		}
	}
	return buffer, isAtEnd, err
}

func (s *textSource) isUnchanged() bool {
	return s.file.hasBytesAt(s.tail, s.start+int64(s.length)-int64(len(s.tail))) && s.file.hasBytesAt(s.head, s.start)
}

func (s *textSource) beginsWithHead(view inputView) bool {
	return s.file.beginsWith(view, newTextPrefix(s.head))
}

// skipTerminator handles a file that was loaded with an unterminated last line and has grown since.
func (s *textSource) skipTerminator(pending []byte) ([]byte, error) {
	if s.length == uint64(s.parser.GetHeaderLength()) {
		return pending, nil
	}
	length, ok := s.parser.MeasureTerminator(s.lastByte, pending)
	if !ok {
		return nil, fmt.Errorf("line %d %w; correct load %s with --replace, and use --follow for a file that is still being written",
			s.lineCount+1, errContinuedLine, s.loadID)
	}
	s.skip(pending[:length])
	return pending[length:], nil
}

// skipPadding consumes the NUL bytes that begin pending. It hashes them at once, because the run may have any length.
func (s *textSource) skipPadding(pending []byte) []byte {
	length, lastByte := s.parser.MeasurePadding(pending), s.lastByte
	<-s.isHashed
	s.prefix.extend(s.skipped)
	s.prefix.extend(pending[:length])
	s.noteConsumed(pending[:length])
	s.skipped, s.lastByte = nil, lastByte
	return pending[length:]
}

// skip consumes bytes without a record. They are stored with the next chunk.
func (s *textSource) skip(data []byte) {
	s.skipped = append(s.skipped, data...)
	s.noteConsumed(data)
}

func (s *textSource) noteConsumed(data []byte) {
	if len(data) == 0 {
		return
	}
	if s.recent != nil {
		s.recent.addText(s.length, data)
	}
	s.length, s.lineCount, s.lastByte = s.length+uint64(len(data)), s.lineCount+s.parser.CountLines(data), data[len(data)-1]
	s.tail = slices.Concat(s.tail, data[max(0, len(data)-guardBytes):])
	s.tail = s.tail[max(0, len(s.tail)-guardBytes):]
}

// cutChunk consumes data, whose records end at recordEnds.
func (s *textSource) cutChunk(data []byte, recordEnds []int, lookahead logformat.Lookahead, view inputView) *chunk {
	startOffset, firstLine := s.length, s.lineCount+1
	checkpointCount := maxCheckpointCount
	if !view.isFinal {
		// A followed file commits often, and each digest crosses the coordinators' links.
		checkpointCount = liveCheckpointCount
	}
	s.noteConsumed(data)
	if s.lines != nil {
		s.lines.addText(data)
	}
	skipped, isPreviousHashed, isHashed := s.skipped, s.isHashed, make(chan struct{})
	s.skipped, s.isHashed = nil, isHashed
	next := &chunk{startOffset: startOffset, endOffset: s.length}
	next.computeDigest = func() {
		<-isPreviousHashed
		if s.prefix.hash != nil {
			s.prefix.extend(skipped)
			s.prefix.extendWithRecords(data, recordEnds, checkpointCount)
			next.endDigest = s.prefix.encodeDigest()
		}
		close(isHashed)
	}
	next.parse = func() (logformat.Result, error) {
		next.computeDigest()
		return s.parser.ParseChunkWithLookahead(data, firstLine, lookahead)
	}
	return next
}
