package worker

import (
	"bytes"
	"errors"
	"io"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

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

// oversizedBodyError is the errcode.TooLarge of a body that only this worker's memory excludes, so that another may have stored it.
type oversizedBodyError struct {
	error
	// bodyDigest covers the whole uncompressed body.
	bodyDigest batch.Digest
}

func (e oversizedBodyError) Unwrap() error { return e.error }

// readRequestBody returns the uncompressed body. It refuses instead of waiting for
// memory, because a waiting request would hold memory that others wait for.
func readRequestBody(reservation *memory.Reservation, request *BatchRequest) ([]byte, error) {
	maxBytes := int64(logformat.MaxBodyBytes)
	if request.Format == "" {
		maxBytes = batch.MaxEncodedBytes
	}
	if request.Encoding == "" {
		body, err := readOrDigestBody(reservation, request.Body, request.BodyBytes, maxBytes)
		if encoding := logformat.DetectCompression(body); encoding != "" && (!request.Options.Quarantine || isDecodable(body, encoding)) {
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
	return readOrDigestBody(reservation, decoder, 0, maxBytes)
}

// isDecodable tells a compressed body from one whose first record only begins like that.
func isDecodable(body []byte, encoding string) bool {
	decoder, err := newDecoder(bytes.NewReader(body), encoding)
	if err != nil {
		return false
	}
	defer decoder.Close()
	_, err = io.Copy(io.Discard, io.LimitReader(decoder, logformat.MaxBodyBytes))
	return err == nil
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
// With errcode.TooLarge it returns the part that it has read.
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
				return body, err
			}
			body = append(make([]byte, 0, capacity), body...)
		}
		byteCount, err := reader.Read(body[len(body):cap(body)])
		body = body[:len(body)+byteCount]
		if errors.Is(err, io.EOF) && int64(len(body)) <= maxBytes {
			return body, nil
		} else if err != nil && !errors.Is(err, io.EOF) {
			return nil, newReadError(int64(len(body)), err)
		}
	}
	return body, newBodyLimitError(maxBytes)
}

// readOrDigestBody is readBody, but reads the rest of a body that exceeds only reservation, and returns an oversizedBodyError.
func readOrDigestBody(reservation *memory.Reservation, reader io.Reader, expectedBytes, maxBytes int64) ([]byte, error) {
	body, refusal := readBody(reservation, reader, expectedBytes, maxBytes)
	if refusal == nil {
		return body, nil
	} else if errcode.Get(refusal) != errcode.TooLarge || max(expectedBytes, int64(len(body))) > maxBytes {
		return nil, refusal
	}
	hasher := xxh3.New()
	byteCount, err := io.Copy(hasher, io.LimitReader(io.MultiReader(bytes.NewReader(body), reader), maxBytes+1))
	if err != nil {
		return nil, newReadError(byteCount, err)
	} else if byteCount > maxBytes {
		return nil, newBodyLimitError(maxBytes)
	}
	return nil, oversizedBodyError{error: refusal, bodyDigest: hasher.Sum128().Bytes()}
}

func newReadError(byteCount int64, cause error) error {
	return errcode.New(classifyReadError(cause), "cannot read the body after %d bytes: %w", byteCount, cause)
}

func newBodyLimitError(maxBytes int64) error {
	return errcode.New(errcode.TooLarge, "the uncompressed body exceeds the limit of %d bytes", maxBytes)
}
