package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strconv"
	"time"
)

// ExportRequest is the body of POST /v1/export.
type ExportRequest struct {
	SQL string `json:"sql"`
	// Format is "csv", the default, or "parquet".
	Format string `json:"format,omitempty"`
	// Raw omits the apostrophe that CSV has before a text that a spreadsheet would evaluate.
	Raw bool `json:"raw,omitempty"`
	// Snapshot is the ID of an earlier snapshot, or empty for a new one. TimeZone is an IANA zone name, or empty for UTC.
	// TimeoutMS limits each page, not the whole export.
	Snapshot  string `json:"snapshot,omitempty"`
	TimeZone  string `json:"time_zone,omitempty"`
	TimeoutMS int64  `json:"timeout_ms,omitempty"`
	// Scope, unless nil, makes the statement read only part of its table.
	Scope *LoadScope `json:"scope,omitempty"`
}

// LoadScope selects the stored records of some loads. It includes those that are hidden
// but can still become visible, as those of an unfinished replacement can.
type LoadScope struct {
	// Loads has at least one ID. It is an error with the code not_found if one is unknown or retracted.
	Loads []string `json:"loads"`
	// LineHashes, unless empty, selects the records with one of these hashes, each as 8 little-endian bytes.
	LineHashes []byte `json:"line_hashes,omitempty"`
	// IsUnhashed selects the records without a line hash. Neither it nor LineHashes applies to subqueries in expressions.
	IsUnhashed bool `json:"unhashed,omitempty"`
}

// The headers and trailers of an export's response. It is complete only if it has TrailerRows.
const (
	HeaderSnapshot      = "Shardstat-Snapshot"
	HeaderRetainedSince = "Shardstat-Retained-Since"
	TrailerRows         = "Shardstat-Rows"
	// TrailerError holds an Error as JSON.
	TrailerError = "Shardstat-Error"
)

// ExportResult describes a complete export.
type ExportResult struct {
	// Snapshot is empty if the statement read no table.
	Snapshot      string
	RetainedSince *time.Time
	Rows, Bytes   int64
}

// Export writes the result of a SELECT to output as one file. If the worker that serves it fails, it asks
// another for the same snapshot, and continues after the bytes that it has. After an error, the file is incomplete.
func (c *Client) Export(ctx context.Context, export ExportRequest, output io.Writer) (*ExportResult, error) {
	if err := checkEncoding(export.SQL); err != nil {
		return nil, err
	}
	download := &exportDownload{output: output, digest: sha256.New()}
	request := &request{
		method: http.MethodPost, target: "/v1/export", readResponse: download.readResponse,
		header: http.Header{"Content-Type": {ContentTypeJSON}, "Te": {"trailers"}},
	}
	isRetryable := func(err error) bool { return !download.hasFailed && isRetryableQueryError(err) }
	err := c.retry(ctx, isRetryable, func(server string) (err error) {
		if download.result.Snapshot != "" {
			export.Snapshot = download.result.Snapshot
		}
		if request.body, err = json.Marshal(export); err != nil {
			return err
		}
		previousBytes := download.result.Bytes
		if export.Scope != nil && len(export.Scope.LineHashes) > 0 {
			request.header.Set("Expect", "100-continue") // The hashes must not cross a coordinator's link.
		}
		err = c.send(ctx, server, request)
		request.header.Del("Expect")
		if redirect, ok := errors.AsType[*redirectError](err); ok {
			err = c.send(ctx, redirect.workerURL, request)
			request.header.Set(HeaderAvoidWorker, redirect.workerURL)
		}
		if err != nil && download.result.Bytes > previousBytes {
			return progressError{err}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &download.result, nil
}

// transientStatusCodes has the status of each error that is retried before the first byte, so that it is retried in a trailer too.
var transientStatusCodes = map[string]int{
	"overloaded":          http.StatusTooManyRequests,
	"canceled":            http.StatusServiceUnavailable,
	"unreachable":         http.StatusServiceUnavailable,
	"catalog_unavailable": http.StatusServiceUnavailable,
	"disk_unavailable":    http.StatusServiceUnavailable,
}

// exportDownload joins the responses of several attempts into one file.
type exportDownload struct {
	output io.Writer
	// digest covers the result.Bytes that were written.
	digest hash.Hash
	result ExportResult
	// hasFailed marks an error that no other attempt can mend.
	hasFailed bool
}

func (d *exportDownload) Write(data []byte) (int, error) {
	count, err := d.output.Write(data)
	d.digest.Write(data[:count])
	d.result.Bytes, d.hasFailed = d.result.Bytes+int64(count), err != nil
	return count, err
}

func (d *exportDownload) readResponse(response *http.Response) error {
	d.result.Snapshot = response.Header.Get(HeaderSnapshot)
	if since, err := time.Parse(time.RFC3339Nano, response.Header.Get(HeaderRetainedSince)); err == nil {
		d.result.RetainedSince = &since
	}
	repeated := sha256.New()
	_, err := io.CopyN(repeated, response.Body, d.result.Bytes)
	if d.hasFailed = err == nil && !bytes.Equal(repeated.Sum(nil), d.digest.Sum(nil)); d.hasFailed {
		return errors.New("the export was interrupted, and another worker wrote the file differently: run it again")
	}
	if err == nil {
		_, err = io.Copy(d, response.Body)
	}
	if failure := new(Error); json.Unmarshal([]byte(response.Trailer.Get(TrailerError)), failure) == nil {
		failure.StatusCode = transientStatusCodes[failure.Code]
		return failure
	}
	if err == nil {
		d.result.Rows, err = strconv.ParseInt(response.Trailer.Get(TrailerRows), 10, 64)
	}
	if err != nil {
		return fmt.Errorf("the export ended after %d bytes: %w", d.result.Bytes, err)
	}
	return nil
}
