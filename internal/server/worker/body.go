package worker

import (
	"errors"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
)

const (
	// initialBodyBytes is the first buffer for a body of unknown size.
	initialBodyBytes = 32 << 10
	// maxZstdWindowBytes is the limit that RFC 9659 sets for HTTP.
	maxZstdWindowBytes = 8 << 20
	gzipDecoderBytes   = 64 << 10
)

// The values of BatchRequest.Encoding, as in the Content-Encoding header.
const (
	GzipEncoding = "gzip"
	ZstdEncoding = "zstd"
)

// readRequestBody returns the uncompressed body. It refuses instead of waiting for
// memory, because a waiting request would hold memory that others wait for.
func readRequestBody(reservation *memory.Reservation, request *BatchRequest) ([]byte, error) {
	maxBytes := int64(logformat.MaxBodyBytes)
	if request.Format == "" {
		maxBytes = batch.MaxEncodedBytes
	}
	if request.Encoding == "" {
		body, err := readBody(reservation, request.Body, request.BodyBytes, maxBytes)
		if encoding := logformat.DetectCompression(body); encoding != "" {
			return nil, errcode.New(errcode.InvalidInput, "the body is compressed with %[1]s, but the request has no header Content-Encoding: %[1]s", encoding)
		}
		return body, err
	}
	decoderBytes := int64(gzipDecoderBytes)
	if request.Encoding == ZstdEncoding {
		decoderBytes = maxZstdWindowBytes + maxZstdWindowBytes/4
	}
	if err := reservation.TryGrow(decoderBytes); err != nil {
		return nil, err
	}
	defer reservation.Shrink(decoderBytes)
	decoder, err := newDecoder(request.Body, request.Encoding)
	if err != nil {
		return nil, errcode.New(classifyReadError(err), "the body does not match Content-Encoding %s: %w", request.Encoding, err)
	}
	defer decoder.Close()
	return readBody(reservation, decoder, 0, maxBytes)
}

// classifyReadError tells a fault of the connection, after which the client must retry, from malformed content.
func classifyReadError(err error) errcode.Code {
	if errcode.Get(err) == errcode.Unreachable {
		return errcode.Unreachable
	}
	return errcode.InvalidInput
}

func newDecoder(body io.Reader, encoding string) (io.ReadCloser, error) {
	if encoding == GzipEncoding {
		return gzip.NewReader(body)
	}
	decoder, err := zstd.NewReader(body, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxWindow(maxZstdWindowBytes))
	if err != nil {
		return nil, err
	}
	return decoder.IOReadCloser(), nil
}

// readBody reads at most maxBytes from reader, reserving memory before it is allocated. expectedBytes is 0 if unknown.
func readBody(reservation *memory.Reservation, reader io.Reader, expectedBytes, maxBytes int64) ([]byte, error) {
	var body []byte
	for max(expectedBytes, int64(len(body))) <= maxBytes {
		if len(body) == cap(body) {
			// One spare byte lets the last read report the end without another allocation.
			capacity := min(max(expectedBytes, 2*int64(len(body))), maxBytes) + 1
			if expectedBytes == 0 {
				capacity = max(capacity, initialBodyBytes)
			}
			if err := reservation.TryGrow(capacity - int64(cap(body))); err != nil {
				return nil, err
			}
			body = append(make([]byte, 0, capacity), body...)
		}
		byteCount, err := reader.Read(body[len(body):cap(body)])
		body = body[:len(body)+byteCount]
		if errors.Is(err, io.EOF) && int64(len(body)) <= maxBytes {
			return body, nil
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, errcode.New(classifyReadError(err), "cannot read the body after %d bytes: %w", len(body), err)
		}
	}
	return nil, errcode.New(errcode.TooLarge, "the uncompressed body exceeds the limit of %d bytes", maxBytes)
}
