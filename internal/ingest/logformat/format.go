// Package logformat parses request bodies and log files into batches.
//
// A text input is a header followed by records. NewParser reads the header,
// after which any run of whole records (a chunk) parses independently of the
// others, so one file can be parsed on many cores.
//
// Each format only cuts a record into cells. The binding of fields to columns,
// the conversion of values and the handling of bad records are shared.
package logformat

import (
	"bytes"
	"mime"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Format is the name of an input format.
type Format string

// The input formats.
const (
	CSV    Format = "csv"
	NDJSON Format = "ndjson"
	// JSON is an array of objects, or a sequence of objects that may span lines.
	JSON       Format = "json"
	Parquet    Format = "parquet"
	Common     Format = "common"
	Combined   Format = "combined"
	CloudFront Format = "cloudfront"
	Cloudflare Format = "cloudflare"
)

const (
	byteOrderMark = "\xef\xbb\xbf"
	parquetMagic  = "PAR1"
	whitespace    = " \t\r\n"
)

// ValueVersion increases with each release that stores other values for some input that the previous one
// accepted. A load records it, so that --replace parses the file of an earlier release's load again.
const ValueVersion = 2

// requiredColumnCount is the number of AccessLogColumns that every access log must fill.
const requiredColumnCount = 3

// AccessLogColumns are the columns of a table that is created for an access log.
var AccessLogColumns = []schema.Column{
	{Name: "ts", Type: value.Timestamp},
	{Name: "object_id", Type: value.Text},
	{Name: "response_bytes", Type: value.Bigint},
	{Name: "customer", Type: value.Text},
	{Name: "status", Type: value.Bigint},
	{Name: "pop", Type: value.Text},
}

// ParseFormat returns the Format with the given name.
func ParseFormat(name string) (Format, error) {
	formats := []Format{CSV, NDJSON, JSON, Parquet, Common, Combined, CloudFront, Cloudflare}
	if format := Format(strings.ToLower(name)); slices.Contains(formats, format) {
		return format, nil
	}
	return "", newInputError("format %q is not one of %v", name, formats)
}

// IsAccessLog reports whether the format has fixed fields that fill AccessLogColumns.
func (f Format) IsAccessLog() bool {
	return f == Common || f == Combined || f == CloudFront || f == Cloudflare
}

// GetBodyFormat returns the format of a request body with the given Content-Type header.
func GetBodyFormat(contentType string, options *Options) (Format, error) {
	if options.layout != nil {
		return Combined, nil
	}
	mediaType, _, _ := mime.ParseMediaType(contentType) // A malformed header is reported below.
	switch mediaType {
	case "text/csv", "text/tab-separated-values":
		return CSV, nil
	case "application/x-ndjson", "application/ndjson", "application/jsonl":
		return NDJSON, nil
	case "application/json":
		return JSON, nil
	}
	return "", newInputError("Content-Type %q is not text/csv, application/x-ndjson or application/json, "+
		"and the request has no parameter log_format for an access log", contentType)
}

// InferFormat returns the format of the file fileName, whose uncompressed
// content begins with head. Text in no other format is taken for CSV, which
// NewParser confirms by finding a header that names columns of the table.
func InferFormat(fileName string, head []byte, options *Options) Format {
	if options.layout != nil {
		return Combined
	}
	if bytes.HasPrefix(head, []byte(parquetMagic)) {
		return Parquet
	}
	if HasCSVName(fileName) {
		return CSV
	}
	head = bytes.TrimLeft(trimPadding(head), whitespace)
	record, offset := findFirstRecord(head, '\n')
	content := getMessage(record)
	switch {
	case bytes.HasPrefix(head, []byte("#Version:")), bytes.Contains(head[:offset], []byte(fieldsDirective)):
		return CloudFront
	case startsWithJSON(content):
		return inferJSONFormat(head[offset+bytes.Index(record, content):])
	case accessLogSignPattern.Match(content):
		return Combined
	}
	return CSV
}

// HasCSVName reports whether one of the extensions of fileName is csv or tsv.
func HasCSVName(fileName string) bool {
	extensions := strings.Split(strings.ToLower(filepath.Base(fileName)), ".")[1:]
	return slices.Contains(extensions, "csv") || slices.Contains(extensions, "tsv")
}

// startsWithJSON tells an array of objects from a log line that begins with a bracketed time.
func startsWithJSON(line []byte) bool {
	line = bytes.TrimLeft(line, whitespace)
	if elements, isArray := bytes.CutPrefix(line, []byte("[")); isArray {
		elements = bytes.TrimLeft(elements, whitespace)
		return len(elements) == 0 || elements[0] == '{' || elements[0] == ']'
	}
	return bytes.HasPrefix(line, []byte("{"))
}

// NewUnrecognizedError describes a file for which InferFormat found no format, and whose table does not exist.
func NewUnrecognizedError(head []byte, tableName string) error {
	record, offset := findFirstRecord(head, '\n')
	return newInputError("line %d: %s is not in a known log format; declare an access log's layout with --log-format, "+
		"or, if the file is CSV, first define table %q with CREATE TABLE", 1+bytes.Count(head[:offset], []byte("\n")), quoteExcerpt(record), tableName)
}

func newInputError(format string, arguments ...any) error {
	return errcode.New(errcode.InvalidInput, format, arguments...)
}

// DetectCompression returns "gzip" or "zstd" if data begins with that format's magic number, and otherwise "".
func DetectCompression(data []byte) string {
	const zstdMagicLength = 4
	switch {
	case bytes.HasPrefix(data, []byte("\x1f\x8b")):
		return "gzip"
	// The second form is a skippable frame, with which pzstd begins.
	case bytes.HasPrefix(data, []byte("\x28\xb5\x2f\xfd")),
		len(data) >= zstdMagicLength && data[0]&0xf0 == 0x50 && string(data[1:zstdMagicLength]) == "\x2a\x4d\x18":
		return "zstd"
	}
	return ""
}
