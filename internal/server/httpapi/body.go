package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/sql"
)

const (
	// MaxJSONBytes limits a JSON request. It leaves room for the escapes in the longest SQL text.
	MaxJSONBytes = 2 * sql.MaxTextBytes
	// bodyIdleTimeout is how long a client may pause while it sends a body.
	bodyIdleTimeout = 30 * time.Second
)

// bodyReader reads a request's body, and fails if the client stops sending.
type bodyReader struct {
	body       io.Reader
	controller *http.ResponseController
}

func (r *request) newBodyReader() *bodyReader {
	return &bodyReader{body: r.Body, controller: http.NewResponseController(r.writer)}
}

// extendBodyDeadline fails only if the client is gone, which the next read reports.
func extendBodyDeadline(controller *http.ResponseController) {
	_ = controller.SetReadDeadline(time.Now().Add(bodyIdleTimeout))
}

// Read removes the deadline at the end of the body, because net/http cancels a request whose read deadline expires.
func (b *bodyReader) Read(buffer []byte) (int, error) {
	extendBodyDeadline(b.controller)
	byteCount, err := b.body.Read(buffer)
	if errors.Is(err, io.EOF) {
		_ = b.controller.SetReadDeadline(time.Time{})
	} else if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError || errors.Is(err, io.ErrUnexpectedEOF) {
		// The error is retryable, because log shippers drop a batch after a 400. It does not wrap
		// err, because a decompressor may take io.ErrUnexpectedEOF between two frames for the end.
		err = errcode.New(errcode.Unreachable, "the connection stalled or ended within the request body (%s); send the request again", err.Error())
	}
	return byteCount, err
}

// reservingReader reserves memory for the bytes that arrive, not for those that a client only announces.
type reservingReader struct {
	request *request
	body    io.Reader
	refusal error
}

func (r *reservingReader) Read(buffer []byte) (int, error) {
	// The buffer doubles, and the decoded values are a copy.
	const copyCount = 4
	byteCount, err := r.body.Read(buffer)
	if r.refusal = r.request.bodyMemory.Grow(r.request.Context(), copyCount*int64(byteCount)); r.refusal != nil {
		return 0, r.refusal
	}
	return byteCount, err
}

// discardBody reads the rest of a refused request for a short time. Many clients read no response before
// they have sent the whole body, and would see a reset connection instead of the status and its cause.
func (r *request) discardBody() {
	const timeout = 2 * time.Second
	if r.Header.Get("Expect") != "" {
		return // This client watches for an early response, and a read could ask it for the body.
	}
	// Either call fails only if the client is gone or slow, and the connection is then closed as it would have been.
	_ = http.NewResponseController(r.writer).SetReadDeadline(time.Now().Add(timeout))
	_, _ = io.Copy(io.Discard, r.Body)
}

// decodeJSON reads the body into target, which an empty body leaves unchanged.
// An unknown field is an error, so that a misspelled option never changes an answer.
func (r *request) decodeJSON(target any) error {
	body := &reservingReader{request: r, body: http.MaxBytesReader(r.writer, io.NopCloser(r.newBodyReader()), MaxJSONBytes)}
	encoded, err := io.ReadAll(body) // Reading to the end also lets net/http notice a client that disconnects.
	if err == nil && len(bytes.TrimSpace(encoded)) > 0 {
		err = unmarshalStrictly(encoded, target)
	}
	if err == nil {
		return nil
	}
	if body.refusal != nil {
		return body.refusal
	}
	if errcode.Get(err) == errcode.Unreachable {
		return err
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return errcode.New(errcode.TooLarge, "the request body exceeds the limit of %d bytes", MaxJSONBytes)
	}
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && mismatch.Field != "" {
		return errcode.New(errcode.InvalidInput, "field %q has a JSON %s; expected type %s", mismatch.Field, mismatch.Value, mismatch.Type.Kind())
	}
	return errcode.New(errcode.InvalidInput, "the request body is not the expected JSON object: %w", err)
}
