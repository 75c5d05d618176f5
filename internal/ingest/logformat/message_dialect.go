package logformat

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/schema"
)

// maxSampleBytes limits the messages from which a Dialect is inferred.
const maxSampleBytes = 256 << 10

// Dialect is what has been inferred about a stream of messages. A file's parser infers the same from the file's head,
// which it can read again. A stream has no fixed head, so its consumer stores the Dialect with its position.
type Dialect struct {
	// Format is empty until the stream has had a record.
	Format Format `json:"f,omitempty"`
	// HasVirtualHost selects one of the two detected layouts of an access log.
	HasVirtualHost bool `json:"v,omitempty"`
	// StartsWithHeader is set if the first line of an access log had a header, such as syslog's.
	StartsWithHeader bool `json:"h,omitempty"`
	IsCaddy          bool `json:"c,omitempty"`
}

// MessageOptions controls how messages become rows.
type MessageOptions struct {
	Options
	// Format is empty to infer it.
	Format Format
	// Header is the line that names the fields of CSV or W3C records.
	Header string
}

// Validate returns an error if no message can be parsed with the options.
func (o *MessageOptions) Validate() error {
	switch {
	case o.Format == Parquet:
		return newInputError("--format is parquet, but messages must have a text format")
	case o.Format == CSV && o.Header == "":
		return newInputError("--format is csv, but messages have no header; pass the names of their fields with --header")
	case o.Header != "" && (o.layout != nil || !slices.Contains([]Format{"", CSV, CloudFront}, o.Format)):
		return newInputError("--header names the fields of csv or cloudfront lines, but --format or --log-format selects another format")
	}
	return nil
}

// GetDeclaredFormat returns the format that the options imply, or "" if the messages decide it.
func (o *MessageOptions) GetDeclaredFormat() Format {
	switch {
	case o.Format != "":
		return o.Format
	case o.layout != nil:
		return Combined
	case strings.HasPrefix(o.Header, fieldsDirective):
		return CloudFront
	case o.Header != "":
		return CSV
	}
	return ""
}

// NewMessageParser returns a parser for messages, and for the later ones of their stream. dialect
// is the result of an earlier parser's GetDialect. If it is zero, the first messages decide.
func NewMessageParser(table *schema.Table, options MessageOptions, dialect Dialect, messages [][]byte) (*MessageParser, error) {
	options.kind = messageInput
	format := cmp.Or(dialect.Format, options.GetDeclaredFormat())
	if format == "" {
		format = voteOnFormat(messages)
	}
	parser := &MessageParser{dialect: dialect, isFormatUnknown: format == ""}
	format = cmp.Or(format, NDJSON)
	parser.head = options.buildHead(format, dialect, messages)
	create := NewParser
	if dialect.Format != "" {
		create = newParser // The mapped fields have been checked, and one batch need not have all of them.
		if err := options.applyDetectedLayout(dialect); err != nil {
			return nil, err
		}
	}
	var err error
	if parser.Parser, err = create(format, table, options.Options, parser.head); err != nil {
		return nil, err
	}
	parser.dialect.Format = format
	switch syntax := parser.syntax.(type) {
	case *jsonSyntax:
		parser.dialect.IsCaddy = syntax.caddy != nil
	case *accessLogSyntax:
		if dialect.Format != "" {
			syntax.startsWithHeader = dialect.StartsWithHeader
		}
		parser.dialect.StartsWithHeader = syntax.startsWithHeader
		parser.dialect.HasVirtualHost = syntax.layout.isDetected && syntax.layout.source == detectedVirtualHostFormat
	}
	return parser, nil
}

func (o *MessageOptions) applyDetectedLayout(dialect Dialect) (err error) {
	switch {
	case o.layout != nil || (dialect.Format != Common && dialect.Format != Combined):
	case dialect.HasVirtualHost:
		o.layout, err = newDetectedLayout(detectedVirtualHostFormat)
	default:
		o.layout, err = newDetectedLayout(detectedFormat)
	}
	return err
}

// inferMessageFormat returns "" unless message is in a format that needs no header.
func inferMessageFormat(message []byte) Format {
	format := InferFormat("", message, &Options{})
	if format == JSON {
		format = NDJSON
	}
	if record, _ := findFirstRecord(message, '\n'); format == Combined || startsWithJSON(getMessage(record)) {
		return format
	}
	return ""
}

// voteOnFormat returns the most frequent format of the first messages that have one, so that a bad one does not decide. It is "" if none has one.
func voteOnFormat(messages [][]byte) (winner Format) {
	countByFormat := map[Format]int{}
	for index, voteCount := 0, 0; index < len(messages) && voteCount < layoutVoteCount; index++ {
		if format := inferMessageFormat(messages[index]); format != "" {
			voteCount++
			if countByFormat[format]++; countByFormat[format] > countByFormat[winner] {
				winner = format
			}
		}
	}
	return winner
}

// buildHead returns the beginning of a file with the messages. It omits those that are bad in any dialect of format.
func (o *MessageOptions) buildHead(format Format, dialect Dialect, messages [][]byte) (head []byte) {
	switch {
	case o.Header != "" && format == CloudFront && !strings.HasPrefix(o.Header, fieldsDirective):
		return []byte(fieldsDirective + " " + o.Header + "\n")
	case o.Header != "":
		return []byte(o.Header + "\n")
	case dialect.IsCaddy:
		return []byte(`{"logger":"` + caddyAccessLogger + "\"}\n")
	}
	isText := format == Common || format == Combined
	head = []byte("\n") // The first bytes of a message must not pass for the byte-order mark of the whole input.
	for index := 0; index < len(messages) && len(head) < maxSampleBytes && (!isText || dialect.Format == ""); index++ {
		message := bytes.TrimPrefix(messages[index], []byte(byteOrderMark))
		record, _ := findFirstRecord(message, '\n')
		if isText && (o.layout != nil || accessLogSignPattern.Match(record)) || !isText && startsWithJSON(getMessage(record)) {
			head = append(append(head, message...), '\n')
		}
	}
	if !isText && len(head) == 1 {
		return []byte("{}\n") // This tells CloudFront's JSON from its W3C format.
	}
	return head
}

// VoteCount is the number of records at the start of a stream that decide its Dialect.
const VoteCount = layoutVoteCount

// ListVoters returns messages up to the one that is the voteCount-th in a format that needs no header.
func ListVoters(messages [][]byte, voteCount int) [][]byte {
	for index, message := range messages {
		if voteCount <= 0 {
			return messages[:index]
		}
		if inferMessageFormat(message) != "" {
			voteCount--
		}
	}
	return messages
}
