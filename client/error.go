package client

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"time"
)

// ErrorResponse is the body of every response with status 400 or above.
type ErrorResponse struct {
	Error *Error `json:"error"`
}

// Error is an error reported by a node.
type Error struct {
	StatusCode int `json:"-"`
	// Code is the class of the error, such as "invalid_input" or "shard_unavailable".
	Code    string `json:"code"`
	Message string `json:"message"`
	// catalogTime is the value of HeaderCatalogTime, or zero.
	catalogTime time.Time
}

func (e *Error) Error() string { return e.Message }

// GetErrorCode returns the Code of the Error in the chain of err, or "" if there is none.
func GetErrorCode(err error) string {
	if nodeError, ok := errors.AsType[*Error](err); ok {
		return nodeError.Code
	}
	return ""
}

// decodeError also accepts a body that is not an ErrorResponse, as a proxy may send.
func decodeError(statusCode int, body []byte) *Error {
	var response ErrorResponse
	if json.Unmarshal(body, &response) != nil || response.Error == nil {
		excerpt := strings.TrimSpace(string(body[:min(len(body), 200)]))
		response.Error = &Error{Message: http.StatusText(statusCode) + ": " + excerpt}
	}
	response.Error.StatusCode = statusCode
	return response.Error
}
