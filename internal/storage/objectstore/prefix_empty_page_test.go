package objectstore

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

// emptyPageTransport answers a listing with emptyPageCount truncated pages without keys, one a second, and then with one object.
type emptyPageTransport struct{ emptyPageCount int }

func (e *emptyPageTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := clock.Sleep(request.Context(), time.Second); err != nil {
		return nil, err
	}
	page := "<Contents><Key>a</Key></Contents>"
	if e.emptyPageCount > 0 {
		page = fmt.Sprintf("<IsTruncated>true</IsTruncated><NextContinuationToken>%d</NextContinuationToken>", e.emptyPageCount)
		e.emptyPageCount--
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("<ListBucketResult>" + page + "</ListBucketResult>"))}, nil
}

func TestEmptyPagesOfAListingCountAsProgress(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		listBucket := func(emptyPageCount int) error {
			client, err := minio.New("127.0.0.1", &minio.Options{Region: "us-east-1", Transport: &serverRecorder{transport: &emptyPageTransport{emptyPageCount}}})
			require.NoError(t, err)
			for _, err := range (&Prefix{client: client, bucket: "logs", server: new(serverRecorder)}).ListObjects(t.Context(), "") {
				return err
			}
			return errors.New("the listing has no object")
		}
		require.NoError(t, listBucket(3))
		require.NoError(t, listBucket(2*int(idleTimeout/time.Second)))
	})
}
