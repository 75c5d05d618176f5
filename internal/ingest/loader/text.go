package loader

import (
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
	// start is the offset in a plain file at which prefix begins.
	start int64
	// prefix covers the chunks that are stored or have been yielded.
	prefix *prefix
	// head and tail are the first and last bytes of prefix. A file that was
	// truncated and has grown again is recognized by a change in either.
	head, tail []byte
	recordEnds []int
}

func (s *textSource) readChunks(view view, yield func(*chunk) error) error {
	if view.start = s.start; s.prefix.length == 0 {
		s.skip(s.head[:s.parser.GetHeaderLength()])
	}
	content, err := s.file.openText(view, s.prefix.length)
	if err != nil {
		return err
	}
	defer content.Close()
	// pending holds the bytes that have been read and are not in prefix.
	var pending []byte
	for readBytes, isAtEnd := s.chunkBytes, false; ; {
		if missing := readBytes - len(pending); missing > 0 && !isAtEnd {
			if pending, isAtEnd, err = s.readMore(content, pending, missing, view); err != nil {
				return err
			}
		}
		if pending, err = s.skipTerminator(pending); err != nil {
			return err
		}
		s.recordEnds = s.parser.AppendRecordEnds(s.recordEnds[:0], pending, isAtEnd && view.isFinal)
		switch {
		case len(s.recordEnds) > 0:
			length := s.recordEnds[len(s.recordEnds)-1]
			if err := yield(s.cutChunk(pending[:length], view)); err != nil {
				return err
			}
			pending, readBytes = pending[length:], s.chunkBytes
		case isAtEnd && view.isFinal:
			return s.parser.CheckTrailer(pending, s.prefix.lineCount+1)
		case len(pending) > headBytes:
			return fmt.Errorf("line %d: %w", s.prefix.lineCount+1, logformat.ErrLongRecord)
		case isAtEnd:
			return nil
		default:
			readBytes = 2 * max(readBytes, len(pending))
		}
	}
}

// readMore returns a new buffer with pending and up to count more bytes. Earlier chunks still use the old one.
func (s *textSource) readMore(content io.Reader, pending []byte, count int, view view) (_ []byte, isAtEnd bool, err error) {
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
		if !s.isUnchanged() || (isAtEnd && s.start+int64(s.prefix.length)+int64(len(buffer)) != view.size) {
			err = errRewritten
		}
	}
	return buffer, isAtEnd, err
}

func (s *textSource) isUnchanged() bool {
	return s.file.hasBytesAt(s.tail, s.start+int64(s.prefix.length)-int64(len(s.tail))) && s.file.hasBytesAt(s.head, s.start)
}

// skipTerminator handles a file that was loaded with an unterminated last line and has grown since.
func (s *textSource) skipTerminator(pending []byte) ([]byte, error) {
	if s.prefix.length == uint64(s.parser.GetHeaderLength()) {
		return pending, nil
	}
	length, ok := s.parser.MeasureTerminator(s.prefix.lastByte, pending)
	if !ok {
		return nil, fmt.Errorf("line %d %w; correct load %s with --replace, and use --follow for a file that is still being written",
			s.prefix.lineCount+1, errContinuedLine, s.loadID)
	}
	s.skip(pending[:length])
	return pending[length:], nil
}

// skip adds bytes without a record to prefix. They are stored with the next chunk.
func (s *textSource) skip(data []byte) {
	s.prefix.extend(data)
	s.noteConsumed(data)
}

func (s *textSource) noteConsumed(data []byte) {
	s.prefix.lineCount += s.parser.CountLines(data)
	s.tail = slices.Concat(s.tail, data[max(0, len(data)-guardBytes):])
	s.tail = s.tail[max(0, len(s.tail)-guardBytes):]
}

// cutChunk consumes data, whose records end at s.recordEnds.
func (s *textSource) cutChunk(data []byte, view view) *chunk {
	startOffset, firstLine := s.prefix.length, s.prefix.lineCount+1
	checkpointCount := maxCheckpointCount
	if !view.isFinal {
		// A followed file commits often, and each digest crosses the coordinators' links.
		checkpointCount = liveCheckpointCount
	}
	s.prefix.extendWithRecords(data, s.recordEnds, checkpointCount)
	s.noteConsumed(data)
	return &chunk{
		startOffset: startOffset, endOffset: s.prefix.length, endDigest: s.prefix.encodeDigest(),
		parse: func() (logformat.Result, error) { return s.parser.ParseChunk(data, firstLine) },
	}
}
