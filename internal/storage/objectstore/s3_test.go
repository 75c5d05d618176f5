package objectstore

import (
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func openTestBucket(t *testing.T, endpoint string) *s3Store {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_REGION", "eu-west-1")
	t.Setenv("AWS_ENDPOINT_URL_S3", endpoint)
	objects, err := openS3("bucket/prefix")
	require.NoError(t, err)
	return objects.(*s3Store)
}

func TestUploadHasTheChecksumThatObjectLockRequires(t *testing.T) {
	checksums := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		checksums <- request.Header.Get("Content-MD5")
	}))
	defer server.Close()
	contents := io.NewSectionReader(strings.NewReader(testContents), 0, int64(len(testContents)))
	require.NoError(t, openTestBucket(t, server.URL).Put(t.Context(), "a", contents))
	expected := md5.Sum([]byte(testContents))
	require.Equal(t, base64.StdEncoding.EncodeToString(expected[:]), <-checksums)
}

// With a known region, presigning computes the URL of a request without sending anything.
func TestEndpointIsDualStackOnlyIfItIsConfiguredSo(t *testing.T) {
	for _, host := range []string{"s3.eu-west-1.amazonaws.com", "s3.dualstack.eu-west-1.amazonaws.com"} {
		objects := openTestBucket(t, "https://"+host)
		location, err := objects.client.PresignedGetObject(t.Context(), objects.bucket, "a", time.Minute, nil)
		require.NoError(t, err)
		require.Equal(t, "bucket."+host, location.Host)
	}
}
