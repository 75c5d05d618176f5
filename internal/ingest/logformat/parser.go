package logformat

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// The limits on input, beside those of package batch.
const (
	// MaxBodyBytes limits an uncompressed request body.
	MaxBodyBytes = 64 << 20
	// MaxRecordBytes limits one record, which is usually one line.
	MaxRecordBytes = 1 << 20
	// MaxRejects limits the quarantined records of one batch.
	MaxRejects = 100_000
)

// reservationIntervalBytes is the input that is parsed between two calls of Options.ReserveMemory.
const reservationIntervalBytes = 64 << 10

// syntax is the part of a Parser that depends on the format. It is immutable.
type syntax interface {
	// findRecord returns the bounds of the first record of data, with its
	// terminator; end is 0 if there is none. Only if isFinal does an
	// unterminated record count.
	findRecord(data []byte, isFinal bool) (start, end int)
	// newSplitter returns a splitter for use by one goroutine.
	newSplitter() splitter
	// newHeaderRule returns a rule for use by one goroutine, or nil if a record can have no header.
	newHeaderRule() headerRule
	// newHasher returns a hasher for use by one goroutine.
	newHasher() recordHasher
}

// splitter cuts a record into cells, which are valid until the next call. No
// cells and no error mean that the record is padding or a comment. A
// *recordError affects this record only; any other error ends the input.
type splitter func(record []byte) ([]cell, error)

// Parser parses the records of one text input. It is safe for concurrent use.
type Parser struct {
	rowMapping
	syntax syntax
	// newline is the last byte of a line terminator.
	newline       byte
	headerLength  int
	isProvisional bool
	isAccessLog   bool
}

// Result is the outcome of parsing a chunk. It does not refer to the input.
type Result struct {
	Batch   *batch.Batch
	Rejects []Reject
	// Hashes[i] is the hash of row i of Batch. It is nil without Options.HashRecords.
	Hashes []RecordHash
}

// ParseBody parses a whole input. Its errors are errcode.InvalidInput or errcode.TooLarge.
func ParseBody(body []byte, format Format, table *schema.Table, options Options) (Result, error) {
	if len(body) > MaxBodyBytes {
		return Result{}, errcode.New(errcode.TooLarge, "body has %d bytes, the limit is %d", len(body), MaxBodyBytes)
	}
	options.kind = bodyInput
	parser, err := newParser(format, table, options, body)
	if err != nil {
		return Result{}, err
	}
	result, err := parser.parseBody(body)
	hasBadRecord := len(result.Rejects) > 0 || errcode.Get(err) == errcode.InvalidInput || errors.Is(err, ErrLongRecord)
	if !hasBadRecord || !parser.mayHaveMisleadingFirstLine(body, format) {
		return result, err
	}
	// Any line of a log can be the first of a body, so the body is also parsed as lines.
	options.forcesLines = true
	lines, linesErr := ParseBody(body, format, table, options)
	switch {
	case errcode.Get(linesErr) == errcode.InvalidInput || errcode.Get(linesErr) == errcode.TooLarge:
		return result, err
	case linesErr != nil || err != nil || parser.prefersLines(body, lines, result):
		return lines, linesErr
	}
	return result, nil
}

func (p *Parser) parseBody(body []byte) (Result, error) {
	p.requireAbsentFields(body)
	header, records := body[:p.headerLength], body[p.headerLength:]
	result, trailer, err := p.parseRecords(records, 1+p.CountLines(header), true, Lookahead{})
	if err != nil {
		return Result{}, err
	}
	if err := p.CheckTrailer(trailer, 1+p.CountLines(body[:len(body)-len(trailer)])); err != nil {
		return result, err
	}
	if p.hasUnclosedWrapper(records) {
		return result, newInputError(`an object with the field "records" has no closing brace; the input is truncated`)
	}
	return result, nil
}

// NewParser returns a parser for the text input that begins with head, which must include the header.
func NewParser(format Format, table *schema.Table, options Options, head []byte) (*Parser, error) {
	parser, err := newParser(format, table, options, head)
	if err == nil {
		err = parser.checkMappedFields(head)
	}
	if err != nil {
		return nil, err
	}
	return parser, nil
}

func newParser(format Format, table *schema.Table, options Options, head []byte) (*Parser, error) {
	// UTF-16 has a NUL in each ASCII character. Without one, the mark is only the beginning of a bad record.
	hasUTF16Mark := bytes.HasPrefix(head, []byte("\xff\xfe")) || bytes.HasPrefix(head, []byte("\xfe\xff"))
	if firstLine, _, _ := bytes.Cut(head, []byte("\n")); hasUTF16Mark && (!options.Quarantine || bytes.IndexByte(firstLine, 0) >= 0) {
		return nil, newInputError("line 1: the input is UTF-16, expected UTF-8")
	}
	parser := &Parser{newline: '\n', isAccessLog: format.IsAccessLog()}
	mayEndLinesWithCR := format == CSV || !options.mayBeRebatched()
	if mayEndLinesWithCR && bytes.IndexByte(head, '\n') < 0 && bytes.IndexByte(bytes.TrimSuffix(head, []byte("\r")), '\r') >= 0 {
		parser.newline = '\r'
	}
	if bytes.HasPrefix(head, []byte(byteOrderMark)) {
		parser.headerLength = len(byteOrderMark)
	}
	binder := &binder{table: table, options: &options}
	if err := parser.initMapping(binder, format); err != nil {
		return nil, err
	}
	if err := parser.initSyntax(binder, head[parser.headerLength:], format); err != nil {
		return nil, err
	}
	if objects, isJSON := parser.syntax.(*jsonSyntax); isJSON {
		parser.initPartition(objects, head)
	}
	return parser, parser.bindPartition(binder)
}

func (p *Parser) initSyntax(binder *binder, head []byte, format Format) error {
	if format == CSV {
		return p.initCSV(binder, head)
	}
	record, _ := findFirstRecord(head, p.newline)
	switch format {
	case Common, Combined:
		return p.initAccessLog(binder, head)
	case CloudFront:
		if !startsWithJSON(getMessage(record)) {
			return p.initW3C(binder, head)
		}
		return p.initJSON(binder, head, format)
	case NDJSON, JSON, Cloudflare:
		return p.initJSON(binder, head, format)
	}
	return newInputError("format %q is not a text format", format)
}

// CloneWithTimeCutoff returns a parser with other values of Options.GetTimeCutoff and Options.RefreshTimeCutoff, which may be nil.
func (p *Parser) CloneWithTimeCutoff(getCutoff, refreshCutoff func() int64) *Parser {
	cloned, options := *p, *p.options
	options.GetTimeCutoff, options.RefreshTimeCutoff, cloned.options = getCutoff, refreshCutoff, &options
	return &cloned
}

// IsAccessLog is the method of that name of the parser's format.
func (p *Parser) IsAccessLog() bool { return p.isAccessLog }

// GetHeaderLength returns the offset in the input at which the records begin.
func (p *Parser) GetHeaderLength() int { return p.headerLength }

// EndsLinesWithCR reports whether the line terminator of the input is a carriage return alone.
func (p *Parser) EndsLinesWithCR() bool { return p.newline == '\r' }

// CountLines returns the number of line terminators in data.
func (p *Parser) CountLines(data []byte) int { return bytes.Count(data, []byte{p.newline}) }

// FindRecordEnd returns the offset in data after its first complete record, or 0.
// data begins between two records, and isFinal says that the input ends with it.
func (p *Parser) FindRecordEnd(data []byte, isFinal bool) int {
	_, end := p.syntax.findRecord(data, isFinal)
	return end
}

// ListFirstRecords returns up to count records of data, which begins between two records, without their terminators.
func (p *Parser) ListFirstRecords(data []byte, isFinal bool, count int) (records [][]byte) {
	for len(records) < count {
		start, end := p.syntax.findRecord(data, isFinal)
		if end == 0 {
			break
		}
		records, data = append(records, trimTerminator(data[start:end])), data[end:]
	}
	return records
}

// AppendRecordEnds appends to ends the offset in data after each complete
// record, up to as many records as one batch can hold.
func (p *Parser) AppendRecordEnds(ends []int, data []byte, isFinal bool) []int {
	offset := 0
	for range p.getMaxChunkRecords() {
		end := p.FindRecordEnd(data[offset:], isFinal)
		if end == 0 {
			break
		}
		offset += end
		ends = append(ends, offset)
	}
	return ends
}

// MeasureTerminator returns the length of the terminator at the start of rest,
// the input that follows a record whose last byte is lastByte. That length is 0
// unless the record was taken as unterminated from an input that has since
// grown. ok is false if rest continues the record instead.
func (p *Parser) MeasureTerminator(lastByte byte, rest []byte) (length int, ok bool) {
	if objects, isJSON := p.syntax.(*jsonSyntax); lastByte == p.newline || (isJSON && !objects.isLines) {
		return 0, true
	}
	line, _, found := bytes.Cut(rest, []byte{p.newline})
	if found {
		length = len(line) + 1
	}
	return length, len(trimTerminator(line)) == 0
}

// CheckTrailer verifies trailer, the bytes after the last record of a finished
// input, which begin on line firstLine.
func (p *Parser) CheckTrailer(trailer []byte, firstLine int) error {
	if objects, isJSON := p.syntax.(*jsonSyntax); isJSON && !objects.isClosedBy(trailer) {
		return newInputError("line %d: the JSON array has no closing bracket; the input is truncated", firstLine+p.CountLines(trailer))
	}
	return nil
}

// ParseChunk parses records that begin on line firstLine of the input, and end at an offset from AppendRecordEnds.
func (p *Parser) ParseChunk(chunk []byte, firstLine int) (Result, error) {
	return p.ParseChunkWithLookahead(chunk, firstLine, Lookahead{})
}

// ParseChunkWithLookahead is ParseChunk for a chunk that further input may follow.
func (p *Parser) ParseChunkWithLookahead(chunk []byte, firstLine int, lookahead Lookahead) (Result, error) {
	result, _, err := p.parseRecords(chunk, firstLine, false, lookahead)
	return result, err
}

func (p *Parser) parseRecords(chunk []byte, firstLine int, hasTrailer bool, lookahead Lookahead) (result Result, trailer []byte, err error) {
	rowCapacity := min(p.CountLines(chunk)+1, len(chunk)/minTypicalRecordBytes)
	initialBytes := min(rowCapacity*cellBytes*len(p.bindings), batch.MaxMemoryBytes)
	if err := p.options.reserveMemory(initialBytes); err != nil {
		return Result{}, nil, err
	}
	builder := p.newBuilder(rowCapacity)
	builder.isTextVerified, builder.reservedBytes = isValidText(chunk), initialBytes
	builder.rejectsLongRecords = hasTrailer && p.canRejectLongRecords()
	split, header := p.syntax.newSplitter(), p.syntax.newHeaderRule()
	if p.options.HashRecords {
		builder.hashRecord = p.addPartitionToHash(p.syntax.newHasher())
	}
	// Lines are counted only up to a bad record: line is the line at countedOffset.
	line, countedOffset := firstLine, 0
	ambiguity := ambiguityFinder{Parser: p, lookahead: lookahead}
	for offset, reservedOffset := 0, 0; ; {
		start, end := p.syntax.findRecord(chunk[offset:], true)
		if end == 0 || offset-reservedOffset >= reservationIntervalBytes {
			if reservedOffset, err = offset, builder.reserveMemory(); err != nil {
				return Result{}, nil, err
			}
		}
		if end == 0 && !hasTrailer {
			// What looks like padding here was found to be a record with the input that follows it in view.
			end = len(chunk) - offset
		}
		if end == 0 {
			return builder.finish(), chunk[offset:], nil
		}
		start, offset = offset+start, offset+end
		record := trimTerminator(chunk[start:offset])
		if len(record) == offset-start {
			split = p.wrapUnterminatedSplitter(split)
		}
		if err := builder.appendRecord(record, header, split); err != nil {
			line, countedOffset = line+p.CountLines(chunk[countedOffset:start]), start
			reject := Reject{Line: line, Offset: start}
			if length, cause := ambiguity.findAmbiguousLines(chunk[start:], offset-start); cause != nil {
				offset = start + length
				err = p.rejectAmbiguousLines(builder, chunk[start:offset], cause, reject)
			} else {
				err = p.unwrapOrReject(builder, p.confineCSVError(err, record), reject, record)
			}
			if err != nil {
				return Result{}, nil, err
			}
		}
	}
}

// ErrLongRecord ends a file even with quarantine, because its reader holds no longer record.
var ErrLongRecord = errcode.New(errcode.TooLarge, "record is longer than the limit of 1 MiB, or has a quote or bracket that is not closed")

// canRejectLongRecords applies to an input that is in memory. A long record of CSV may be many records after a stray quote.
func (p *Parser) canRejectLongRecords() bool {
	_, isCSV := p.syntax.(*csvSyntax)
	return p.options.Quarantine && !isCSV
}

// newLongRecordError splits record if it is JSON, so that its reject has an ID.
func newLongRecordError(record []byte, split splitter) error {
	var cells []cell
	if message := getMessage(record); startsWithJSON(message) {
		var err error
		cells, err = split(message)
		if recordErr, isRecordError := errors.AsType[*recordError](err); isRecordError {
			cells = recordErr.cells
		} else if err != nil {
			return ErrLongRecord
		}
	}
	return newRecordLengthError(record, cells)
}

func newRecordLengthError(record []byte, cells []cell) error {
	return &recordError{cause: fmt.Errorf("the record has %d bytes; the limit is %d", len(record), MaxRecordBytes), cells: cells}
}

func (b *builder) appendRecord(record []byte, header headerRule, split splitter) error {
	if len(record) > MaxRecordBytes {
		if err := checkPaddedLength(record); errors.Is(err, ErrLongRecord) && b.rejectsLongRecords {
			return newLongRecordError(record, split)
		} else if err != nil {
			return err
		}
	}
	message, repeatCount, err := header.readMessage(record)
	if err != nil {
		return err
	}
	cells, err := split(message)
	if cells == nil || err != nil {
		return err
	}
	if repeatCount > 1 {
		return b.appendRepeatedRow(message, cells, repeatCount)
	}
	return b.appendHashedRow(message, cells)
}

// appendRepeatedRow checks the memory itself, because the size of the input does not bound it.
func (b *builder) appendRepeatedRow(message []byte, cells []cell, repeatCount int) error {
	for range repeatCount {
		if err := b.appendHashedRow(message, cells); err != nil {
			return err
		}
	}
	byteCount := b.rowCount * b.getFixedRowBytes()
	for index := range b.vectors {
		byteCount += len(b.vectors[index].TextBytes)
	}
	if byteCount > batch.MaxMemoryBytes {
		return errcode.New(errcode.TooLarge, "repeated messages expand the batch beyond the limit of %d bytes", batch.MaxMemoryBytes)
	}
	return b.reserveMemory()
}
