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
func GetBodyFormat(contentType string) (Format, error) {
	mediaType, _, _ := mime.ParseMediaType(contentType) // A malformed header is reported below.
	switch mediaType {
	case "text/csv", "text/tab-separated-values":
		return CSV, nil
	case "application/x-ndjson", "application/ndjson", "application/jsonl":
		return NDJSON, nil
	case "application/json":
		return JSON, nil
	}
	return "", newInputError("Content-Type %q is not text/csv, application/x-ndjson or application/json", contentType)
}

// InferFormat returns the format of the file fileName, whose uncompressed
// content begins with head. Text in no other format is taken for CSV, which
// NewParser confirms by finding a header that names columns of the table.
func InferFormat(fileName string, head []byte) Format {
	if bytes.HasPrefix(head, []byte(parquetMagic)) {
		return Parquet
	}
	for _, extension := range strings.Split(strings.ToLower(filepath.Base(fileName)), ".")[1:] {
		if extension == "csv" || extension == "tsv" {
			return CSV
		}
	}
	head = bytes.TrimLeft(bytes.TrimPrefix(head, []byte(byteOrderMark)), whitespace)
	switch {
	case bytes.HasPrefix(head, []byte("#Version:")), bytes.HasPrefix(head, []byte(fieldsDirective)):
		return CloudFront
	case bytes.HasPrefix(head, []byte("{")), bytes.HasPrefix(head, []byte("[")):
		if isCloudflareLog(head) {
			return Cloudflare
		}
		return NDJSON
	case isCommonLog(head):
		return Combined
	}
	return CSV
}

func newInputError(format string, arguments ...any) error {
	return errcode.New(errcode.InvalidInput, format, arguments...)
}
