package logformat

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

const (
	// MaxMessageBytes limits one message.
	MaxMessageBytes = 16 << 20
	// maxMessageBatchBytes is the size of the input, and of the rejects, at which a batch takes no further message.
	maxMessageBatchBytes = 8 << 20
)

// MessageParser parses a stream of messages. Each message is any number of whole records, so a
// quote or a bracket that one leaves open does not affect the next. It is not safe for concurrent use.
type MessageParser struct {
	*Parser
	dialect Dialect
	head    []byte
	// isFormatUnknown is set if the messages are parsed as JSON only because no format fits them.
	isFormatUnknown bool
	readerByShape   [jsonShapeCount]*messageReader
}

// messageReader has the state that a syntax needs for one goroutine.
type messageReader struct {
	syntax syntax
	split  splitter
	header headerRule
}

// jsonShape is how the objects of an input or a message are delimited. The other formats have only linesShape.
type jsonShape int

const (
	linesShape jsonShape = iota
	objectsShape
	arrayShape
	wrappedShape
	jsonShapeCount
)

// GetDialect returns what the parser has inferred. It is reliable only once a message has had a valid record.
func (p *MessageParser) GetDialect() Dialect { return p.dialect }

// ListOmissions describes the fields of the first messages that fill no column, and the columns that they do not fill.
func (p *MessageParser) ListOmissions() []string {
	return []string{strings.TrimSuffix(p.DescribeDiscardedFields(p.head), reloadAdvice), p.DescribeUnfilledColumns(p.head)}
}

// ParseMessages returns the records of as many of messages as fit in a batch, and the number of those messages. A message that can
// be neither stored nor quarantined ends the batch, and is an error if it is the first. Reject.Offset is an index of messages.
func (p *MessageParser) ParseMessages(messages [][]byte) (result Result, messageCount int, err error) {
	maxRecordCount := min(p.getMaxChunkRecords(), MaxRejects)
	builder := p.newBuilder(min(len(messages), maxRecordCount))
	builder.rejectsLongRecords = p.canRejectLongRecords()
	for byteCount := 0; messageCount < len(messages); messageCount++ {
		if max(byteCount, builder.rejectBytes) >= maxMessageBatchBytes || builder.rowCount+len(builder.rejects) >= maxRecordCount {
			break
		}
		message, rowCount, rejectCount := messages[messageCount], builder.rowCount, len(builder.rejects)
		byteCount += len(message)
		err := p.appendMessage(builder, message, messageCount)
		if err == nil {
			continue
		}
		builder.rowCount, builder.rejects = rowCount, builder.rejects[:rejectCount]
		builder.discardPartialRow()
		// A limit of the batch may not apply once the message is the first of its own.
		if messageCount > 0 && (!p.options.Quarantine || errcode.Get(err) == errcode.TooLarge) {
			break
		}
		if !p.options.Quarantine {
			return Result{}, 0, p.addFormatHint(err)
		}
		reject := NewMessageReject(message, messageCount, err)
		builder.rejects, builder.rejectBytes = append(builder.rejects, reject), builder.rejectBytes+len(reject.Record)+len(reject.Message)
	}
	return builder.finish(), messageCount, nil
}

// NewMessageReject returns the reject of the whole message with the given index.
func NewMessageReject(message []byte, index int, cause error) Reject {
	return Reject{Line: 1, Offset: index, Message: makeStorable([]byte(cause.Error())), Record: makeStorable(message)}
}

func (p *MessageParser) addFormatHint(err error) error {
	if p.isFormatUnknown {
		return fmt.Errorf("%w; the messages are neither JSON nor a known access log, so describe them with --header or --log-format", err)
	}
	return err
}

func (p *MessageParser) appendMessage(builder *builder, message []byte, index int) error {
	if len(message) > MaxMessageBytes {
		return errcode.New(errcode.TooLarge, "the message has %d bytes; the limit is %d", len(message), MaxMessageBytes)
	}
	message = bytes.TrimPrefix(message, []byte(byteOrderMark))
	shape := p.findShape(message)
	reader, offset := p.getReader(shape), 0
	if shape == arrayShape {
		offset = bytes.IndexByte(message, '[') + 1
	}
	builder.isTextVerified = isValidText(message)
	ambiguity := ambiguityFinder{Parser: p.Parser}
	for line, countedOffset := 1, 0; ; {
		start, end := reader.syntax.findRecord(message[offset:], true)
		if end == 0 {
			break
		}
		start, offset = offset+start, offset+end
		record := trimTerminator(message[start:offset])
		if err := builder.appendRecord(record, reader.header, reader.split); err != nil {
			line, countedOffset = line+p.CountLines(message[countedOffset:start]), start
			if _, cause := ambiguity.findAmbiguousLines(message[start:], offset-start); cause != nil {
				err = cause
			}
			if err := p.unwrapOrReject(builder, err, Reject{Line: line, Offset: index}, record); err != nil {
				return err
			}
		}
	}
	if objects, isJSON := reader.syntax.(*jsonSyntax); isJSON && !objects.isClosedBy(message[offset:]) {
		return newInputError("the JSON array has no closing bracket; the message is truncated")
	}
	return nil
}

func (p *MessageParser) findShape(message []byte) jsonShape {
	if !p.IsJSON() {
		return linesShape
	}
	message = message[skipSpace(message, 0):]
	switch firstLine, rest, _ := bytes.Cut(message, []byte("\n")); {
	case len(message) == 0:
	case message[0] == '[' && startsWithJSON(message):
		return arrayShape
	case message[0] != '{':
	case measureWrapperOpening(message) > 0 && startsWithWrapper(message) && findName(p.options.IgnoredFields, "records") < 0:
		return wrappedShape
	case len(rest) > 0 && (bytes.HasSuffix(bytes.TrimSpace(firstLine), []byte("{")) || isValidJSON(message)):
		return objectsShape
	}
	return linesShape
}

func (p *MessageParser) getReader(shape jsonShape) *messageReader {
	if p.readerByShape[shape] == nil {
		shaped := p.syntax
		if objects, isJSON := shaped.(*jsonSyntax); isJSON {
			cloned := *objects
			cloned.setShape(shape)
			shaped = &cloned
		}
		p.readerByShape[shape] = &messageReader{syntax: shaped, split: shaped.newSplitter(), header: shaped.newHeaderRule()}
	}
	return p.readerByShape[shape]
}
