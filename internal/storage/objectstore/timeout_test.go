package objectstore

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
)

const testContents = "contents"

// slowStore takes delay for each call and each byte. Like a mount, it ignores the context.
type slowStore struct{ delay time.Duration }

type slowReader struct {
	contents io.Reader
	delay    time.Duration
}

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.delay)
	return r.contents.Read(buffer[:1])
}

func (s slowStore) Put(_ context.Context, _ string, contents *io.SectionReader) error {
	_, err := io.ReadAll(slowReader{contents, s.delay})
	return err
}

func (s slowStore) OpenRange(context.Context, string, int64, int64) (io.ReadCloser, error) {
	return io.NopCloser(slowReader{strings.NewReader(testContents), s.delay}), nil
}

func (s slowStore) GetSize(context.Context, string) (int64, error) {
	time.Sleep(s.delay)
	return 0, nil
}

func (s slowStore) List(context.Context, string) ([]string, error) {
	time.Sleep(s.delay)
	return nil, nil
}

func TestOnlyIdleCallsTimeOut(t *testing.T) {
	for delay, expectedErr := range map[time.Duration]error{idleTimeout - time.Second: nil, time.Hour: errIdle} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			defer time.Sleep(delay) // The abandoned calls must end within the bubble.
			objects, size := timeoutStore{slowStore{delay}}, int64(len(testContents))
			require.ErrorIs(t, objects.Put(t.Context(), "a", io.NewSectionReader(strings.NewReader(testContents), 0, size)), expectedErr)
			_, err := objects.GetSize(t.Context(), "a")
			require.ErrorIs(t, err, expectedErr)
			_, err = objects.List(t.Context(), "a")
			require.ErrorIs(t, err, expectedErr)
			body, err := objects.OpenRange(t.Context(), "a", 0, size)
			require.NoError(t, err)
			defer body.Close()
			contents, err := io.ReadAll(body)
			require.ErrorIs(t, err, expectedErr)
			require.Equal(t, expectedErr == nil, string(contents) == testContents)
		})
	}
}

func TestEveryLocationHasTheIdleTimeout(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1") // Open does not connect.
	for _, location := range []string{t.TempDir(), "s3://bucket/prefix"} {
		objects, err := Open(location)
		require.NoError(t, err)
		require.IsType(t, timeoutStore{}, objects)
	}
}
