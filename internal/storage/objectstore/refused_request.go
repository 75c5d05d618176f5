package objectstore

import (
	"errors"
	"net/http"

	"github.com/minio/minio-go/v7"
)

// IsRefusedRequest reports whether the store has answered with a client error, such as AccessDenied, which a retry would repeat.
func IsRefusedRequest(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	status := response.StatusCode
	return status/100 == 4 && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests
}
