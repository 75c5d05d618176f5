package loader

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// headBytes holds a header and the first record.
const headBytes = 2 * logformat.MaxRecordBytes

// blankCharacters are those of a file without any text.
const blankCharacters = " \t\r\n" + byteOrderMark

// errNoRecords means that a file has no record to store now. It may have some later.
var errNoRecords = errors.New("no records")

// errPartialFirstRecord is the errNoRecords of a file whose complete lines end within its first record.
var errPartialFirstRecord = fmt.Errorf("%w", errNoRecords)

var errCompressedParquet = errors.New("a Parquet file compresses its own pages; decompress this one before loading it")

// head describes the beginning of a file.
type head struct {
	// parser is nil for a Parquet file.
	parser *logformat.Parser
	format logformat.Format
	table  destination
	// data ends with the first record. For a Parquet file it is the digest of the whole file.
	data []byte
	// start is the value of inputView.start, and paddingBytes the number of leading NUL bytes in any encoding.
	start, paddingBytes int64
	// partition is the result of the parser's DescribePartition.
	partition string
	// fingerprint is the ID prefix of the loads that have this source, this partition and this first record.
	fingerprint string
	// firstRecord is the first record without a header or terminator. It may be a comment or a bad record.
	firstRecord []byte
	// firstRow covers the text up to the end of the first record that gives a row. It is zero if there is none yet.
	firstRow textPrefix
	// firstRowText is that text. It is nil for a Parquet file, and if the banner fills the head.
	firstRowText []byte
	// rowRecord is that record without its terminator. nextRecord is the one after it, or nil if there is none yet.
	rowRecord, nextRecord []byte
	// firstTime is the time of the first row in Unix microseconds, or 0 if it has none.
	firstTime int64
	// hasBanner is set if comments or bad records precede the first row. Every file of a log may have the same
	// banner, so the fingerprint of such a file does not identify it.
	hasBanner     bool
	hasRequestIDs bool
}

func (h *head) hasRow() bool { return h.firstRow.Length > 0 }

// readHeadText returns the complete lines among the first headBytes of the text. It sets view.start.
func (in *input) readHeadText(view *inputView) (text []byte, paddingBytes int64, isAtEnd bool, err error) {
	if view.start, err = in.findContentStart(*view); err != nil {
		return nil, 0, false, err
	}
	content, paddingBytes, err := in.openTextAfterPadding(*view, 0)
	if err != nil {
		return nil, 0, false, err
	}
	defer content.Close()
	if text, err = io.ReadAll(io.LimitReader(content, headBytes)); err != nil {
		return nil, 0, false, err
	}
	if isAtEnd = len(text) < headBytes; isAtEnd && !view.isFinal {
		text = text[:bytes.LastIndexAny(text, "\r\n")+1]
	}
	return text, paddingBytes, isAtEnd, nil
}

// mayEndWithinLine is false if the decoded text of view fits into the head, and is empty or ends with a line feed.
func (in *input) mayEndWithinLine(view inputView) bool {
	view.isFinal = true // That includes an unterminated line in the text, and makes a truncated archive an error.
	text, _, isAtEnd, err := in.readHeadText(&view)
	text = bytes.TrimPrefix(text, []byte(byteOrderMark))
	return err != nil || !isAtEnd || len(text) > 0 && !bytes.HasSuffix(text, []byte("\n"))
}

// readHead returns errNoRecords if view has no complete record. After any error, the result has at most a parser.
func (l *Loader) readHead(ctx context.Context, file *input, view inputView) (head, error) {
	text, paddingBytes, isAtEnd, err := file.readHeadText(&view)
	if err != nil {
		return head{}, err
	}
	parsed, err := l.newParser(ctx, file, text, view.isFinal)
	if errors.Is(err, errNoRecords) && !isAtEnd { // Records may follow the head.
		return head{}, errcode.New(errcode.InvalidInput, "the first %d bytes are blank; remove them", headBytes)
	} else if err != nil {
		return head{parser: parsed.parser}, err
	}
	parser, isFinal := parsed.parser, isAtEnd && view.isFinal
	headerLength := parser.GetHeaderLength()
	end := parser.FindRecordEnd(text[headerLength:], isFinal)
	bannerEnd, hasBadRecord := parsed.findFirstRow(text, isFinal)
	if !isAtEnd && !parsed.hasRow() && end > 0 {
		parsed.firstRow = newTextPrefix(text[:bannerEnd]) // The banner fills the head, so nothing else can identify the file.
	}
	switch {
	case end > 0 && (parsed.hasRow() || hasBadRecord):
		parsed.data, parsed.start, parsed.paddingBytes = slices.Clone(text[:headerLength+end]), view.start, paddingBytes
		parsed.firstRecord = slices.Concat(parser.ListFirstRecords(text[headerLength:], isFinal, 1)...)
		parsed.partition = parser.DescribePartition()
		parsed.fingerprint = l.computeFingerprint(slices.Concat(parsed.getIdentifyingText(), []byte(parsed.partition)))
		return parsed, nil
	case !isAtEnd:
		return head{}, fmt.Errorf("line %d: %w", 1+parser.CountLines(text[:headerLength]), logformat.ErrLongRecord)
	case isFinal:
		return head{parser: parser}, cmp.Or(parser.CheckTrailer(text[bannerEnd:], 1+parser.CountLines(text[:bannerEnd])), errNoRecords)
	case endsWithinRecord(parser, text[bannerEnd:]):
		return head{}, errPartialFirstRecord
	}
	return head{}, errNoRecords
}

// endsWithinRecord reports whether rest, which follows the last complete record of a text, begins another record.
func endsWithinRecord(parser *logformat.Parser, rest []byte) bool {
	return parser.FindRecordEnd(rest, true) > 0 || parser.CheckTrailer(rest, 0) != nil
}

func (h *head) hasLayout() bool { return h.parser != nil && h.parser.HasLayout() }

// getIdentifyingText returns the text from which every release derives the fingerprint.
func (h *head) getIdentifyingText() []byte { return bytes.TrimRight(h.data, "\r\n") }

// findFirstRow sets the fields that describe the first row of text. It returns the offset at which the records before that row end.
func (h *head) findFirstRow(text []byte, isFinal bool) (bannerEnd int, hasBadRecord bool) {
	parser := h.parser.CloneWithTimeCutoff(nil, nil) // A file keeps its identity while its records expire.
	for bannerEnd = parser.GetHeaderLength(); ; h.hasBanner = true {
		record := text[bannerEnd:][:parser.FindRecordEnd(text[bannerEnd:], isFinal)]
		if len(record) == 0 {
			return bannerEnd, hasBadRecord
		}
		result, err := parser.ParseChunk(record, 1)
		if err == nil && result.Batch.RowCount > 0 {
			h.firstRowText = slices.Clone(bytes.TrimRight(text[:bannerEnd+len(record)], "\r\n"))
			h.firstRow, h.rowRecord = newTextPrefix(h.firstRowText), slices.Clone(trimRecord(record))
			if rest := text[bannerEnd+len(record):]; parser.FindRecordEnd(rest, isFinal) > 0 {
				h.nextRecord = slices.Clone(trimRecord(rest[:parser.FindRecordEnd(rest, isFinal)]))
			}
			h.describeFirstRow(result)
			return bannerEnd, hasBadRecord
		}
		bannerEnd, hasBadRecord = bannerEnd+len(record), hasBadRecord || err != nil || len(result.Rejects) > 0
	}
}

func (h *head) describeFirstRow(result logformat.Result) {
	h.hasRequestIDs = len(result.Hashes) > 0 && result.Hashes[0].IsRequestID
	if times := h.table.findTimes(result.Batch); times != nil {
		h.firstTime = times.Numbers[0]
	}
}

// trimRecord removes the terminators of a line, and the separators between JSON records.
func trimRecord(record []byte) []byte { return bytes.Trim(record, " \t\r\n\x00,\ufeff") }

// newParser returns the parser, the format and the table of the file that begins with text. It creates the table of an access log if that is missing.
func (l *Loader) newParser(ctx context.Context, file *input, text []byte, isFinal bool) (head, error) {
	isEmpty := len(bytes.Trim(text, blankCharacters)) == 0
	format := l.chooseFormat(file, text)
	switch {
	case isEmpty && l.config.Format == "":
		return head{}, errNoRecords
	case format == logformat.Parquet:
		return head{}, errCompressedParquet
	case isPartialMagic(text):
		return head{}, &decodeError{io.ErrUnexpectedEOF}
	}
	// CSV is inferred for lack of a record if a log has only its banner yet.
	mayBeBanner := l.config.Format == "" && format == logformat.CSV && !logformat.HasCSVName(file.name) && hasOnlyComments(text) && len(text) < headBytes
	table, err := l.getDestination(ctx, file, getNewTableColumns(format))
	if errors.Is(err, errNoTable) && mayBeBanner {
		return head{}, errNoRecords
	} else if errors.Is(err, errNoTable) && format == logformat.CSV && l.config.Format == "" {
		return head{}, unrecognizedFormatError{logformat.NewUnrecognizedError(text, l.config.Table)}
	}
	if err != nil || isEmpty {
		return head{}, cmp.Or(err, errNoRecords)
	}
	parser, err := logformat.NewParser(format, table.Table, table.options, text)
	if err != nil && mayBeBanner && (!isFinal || errors.Is(err, logformat.ErrNoCSVHeader)) {
		return head{}, errNoRecords
	}
	if err == nil {
		l.reportOmission(parser.DescribeDiscardedFields(text))
		l.reportOmission(parser.DescribeUnfilledColumns(text))
	}
	if err != nil && l.config.Format == "" && !format.IsAccessLog() {
		err = fmt.Errorf("%w (the format was inferred as %s; --format overrides that)", err, format)
	}
	return head{parser: parser, format: format, table: table}, err
}

func (l *Loader) chooseFormat(file *input, text []byte) logformat.Format {
	return cmp.Or(l.config.Format, logformat.InferFormat(file.name, text, &l.config.Options))
}

func hasOnlyComments(text []byte) bool {
	for line := range bytes.Lines(text) {
		if line[0] != '#' && len(bytes.TrimSpace(line)) > 0 {
			return false
		}
	}
	return true
}

// isPartialMagic reports whether data is a compressed or Parquet file that ends within its magic number.
func isPartialMagic(data []byte) bool {
	return len(data) > 0 && slices.ContainsFunc(magicNumbers, func(known magicNumber) bool { return strings.HasPrefix(known.prefix, string(data)) })
}

// computeFingerprint returns the ID prefix of the loads of this source whose files begin with text.
func (l *Loader) computeFingerprint(text []byte) string { return l.hashWithSource(text) + "-" }

func (l *Loader) hashWithSource(data []byte) string {
	return computeHash(fmt.Appendf(nil, "%q %q %s", l.config.Source, l.config.Shard, data))
}
