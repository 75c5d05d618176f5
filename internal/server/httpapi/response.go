package httpapi

import (
	"errors"
	"net/http"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// responseTimeout is how long a client may take to read a response.
const responseTimeout = 5 * time.Minute

var okBody = struct {
	Status string `json:"status"`
}{"ok"}

// redirect is the result of an endpoint that sends the client to a URL.
type redirect struct {
	Location string `json:"location"`
}

func getStatusCode(code errcode.Code) int {
	switch code {
	case errcode.InvalidInput, errcode.SyntaxError, errcode.Unsupported:
		return http.StatusBadRequest
	case errcode.Unauthenticated:
		return http.StatusUnauthorized
	case errcode.Forbidden:
		return http.StatusForbidden
	case errcode.NotFound:
		return http.StatusNotFound
	case errcode.Conflict, errcode.SequenceGap, errcode.Aborted:
		return http.StatusConflict
	case errcode.Expired:
		return http.StatusGone
	case errcode.TooLarge:
		return http.StatusRequestEntityTooLarge
	case errcode.Overloaded:
		return http.StatusTooManyRequests
	case errcode.ShardUnavailable, errcode.CatalogUnavailable, errcode.DiskUnavailable, errcode.Unreachable, errcode.Canceled:
		return http.StatusServiceUnavailable
	case errcode.Timeout:
		return http.StatusGatewayTimeout
	}
	return http.StatusInternalServerError
}

// respond sends err if it is not nil, and otherwise body. It returns the status code.
func (r *router) respond(writer http.ResponseWriter, body any, err error) int {
	if _, isStreamed := body.(streamed); isStreamed {
		return http.StatusOK
	}
	header, statusCode := writer.Header(), http.StatusOK
	if err != nil {
		code := errcode.Get(err).GetPublicCode()
		statusCode, body = getStatusCode(code), client.ErrorResponse{Error: &client.Error{Code: string(code), Message: err.Error()}}
	} else if target, isRedirect := body.(redirect); isRedirect {
		statusCode = http.StatusTemporaryRedirect
		header.Set("Location", target.Location)
	}
	if errors.Is(err, errUnsupportedEncoding) {
		statusCode = http.StatusUnsupportedMediaType
		header.Set("Accept-Encoding", acceptedEncodings)
	}
	switch statusCode {
	case http.StatusUnauthorized:
		header.Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		header.Set("Retry-After", "1")
	case http.StatusInternalServerError:
		r.config.Logger.Error("request failed", "error", auth.RevealError(err))
	}
	header.Set("Content-Type", client.ContentTypeJSON)
	header.Set("Cache-Control", "no-store")
	// These calls fail only if the client is gone.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(responseTimeout))
	writer.WriteHeader(statusCode)
	_ = writeJSON(writer, body)
	return statusCode
}
