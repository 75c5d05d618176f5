package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/rpc/link"
)

// serveAttempt calls serve with the request's service.Attempt in its context.
func serveAttempt(incoming *request, serve endpoint) (body any, err error) {
	var attempt service.Attempt
	if text := incoming.Header.Get(client.HeaderRequestTime); text != "" {
		if attempt.SendTime, err = time.Parse(time.RFC3339, text); err != nil {
			return nil, errcode.New(errcode.InvalidInput, "%s is %q; expected an RFC 3339 time", client.HeaderRequestTime, text)
		}
	}
	reader := &attemptBody{ReadCloser: incoming.Body, request: incoming, digest: io.Discard}
	if id := incoming.Header.Get(client.HeaderRequestID); id != "" {
		// The catalog's ID covers the whole request, so a reused header cannot return the result of another request or token.
		digest := xxh3.New()
		fmt.Fprintf(digest, "%q %x %s %q", id, incoming.user.ID, incoming.Method, incoming.URL.RequestURI())
		reader.digest, attempt.GetID = digest, func() catalog.RequestID { return catalog.NewClientRequestID(digest.Sum64()) }
	}
	incoming.Request = incoming.WithContext(service.WithAttempt(incoming.Context(), attempt))
	incoming.Body = reader
	body, err = serve(incoming)
	if late, isLate := errors.AsType[*service.LateRequestError](err); isLate {
		incoming.writer.Header().Set(client.HeaderCatalogTime, late.CatalogTime.UTC().Format(time.RFC3339))
	}
	return body, err
}

// attemptBody copies a request's body to digest. It fails at the end of a batch if the client has abandoned
// the request, so that a worker which resumes from a pause does not store it in a later table of the same name.
type attemptBody struct {
	io.ReadCloser
	request *request
	digest  io.Writer
}

func (b *attemptBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	_, _ = b.digest.Write(buffer[:byteCount]) // A digest accepts every write.
	if errors.Is(err, io.EOF) && b.request.Pattern == batchesPattern {
		err = cmp.Or(link.CheckClient(b.request.Context()), err)
	}
	return byteCount, err
}
