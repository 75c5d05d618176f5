package daemon_test

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// newReplyLosingClient returns a client that loses the first reply to each change, and the attempts whose replies it has lost.
func newReplyLosingClient(t *testing.T, cluster *localcluster.Cluster) (*client.Client, *[]*http.Request) {
	var attempts []*http.Request
	isRetry := false
	return clustertest.NewClient(t, client.Config{Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
		response, err := http.DefaultTransport.RoundTrip(request)
		if err != nil || request.Method == http.MethodGet || response.StatusCode >= http.StatusTooManyRequests {
			return response, err
		}
		if isRetry = !isRetry; !isRetry {
			return response, nil
		}
		attempts = append(attempts, request)
		return nil, errors.Join(io.ErrUnexpectedEOF, response.Body.Close())
	})}, cluster.ListCoordinators()...), &attempts
}

func TestRepeatedRequestGetsItsFirstResultAndChangesNothing(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{})
	lossy, attempts := newReplyLosingClient(t, cluster)
	writeSample(t, api, "w0")
	retraction, err := lossy.Retract(t.Context(), "requests", client.RetractRequest{Batch: writeSample(t, api, "w0").Batch})
	require.NoError(t, err)
	require.EqualValues(t, 3, retraction.Records)
	change, err := lossy.ChangeRetention(t.Context(), "requests", time.Minute)
	require.NoError(t, err)
	require.Zero(t, change.PreviousRetentionSeconds)
	_, err = lossy.PinSnapshot(t.Context(), "invoice", "")
	require.NoError(t, err)
	require.NoError(t, lossy.UnpinSnapshot(t.Context(), "invoice"))
	clustertest.RunQuery(t, lossy, "DROP TABLE requests")
	purge, err := lossy.PurgeDropped(t.Context(), "requests")
	require.NoError(t, err)
	require.EqualValues(t, 3, purge.Records)
	_, err = lossy.Query(t.Context(), client.QueryRequest{SQL: "DROP TABLE requests"})
	require.Equal(t, "not_found", client.GetErrorCode(err))

	_, err = api.PinSnapshot(t.Context(), "invoice", "")
	require.NoError(t, err)
	clustertest.RunQuery(t, api, createTableSQL)
	writeSample(t, api, "w0")
	for _, attempt := range *attempts {
		repeated := attempt.Clone(t.Context())
		repeated.Body, err = attempt.GetBody()
		require.NoError(t, err)
		response, err := http.DefaultTransport.RoundTrip(repeated)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	require.Equal(t, "3", formatRows(clustertest.RunQuery(t, api, "SELECT count(*) FROM requests")))
	require.NoError(t, api.UnpinSnapshot(t.Context(), "invoice"))
}

func TestRestoreSucceedsAfterALostReply(t *testing.T) {
	t.Parallel()
	_, source := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	writeSample(t, source, "w0")
	location := t.TempDir()
	_, err := source.BackUp(t.Context(), client.BackupRequest{To: location})
	require.NoError(t, err)
	target, _ := newReplyLosingClient(t, clustertest.Start(t, localcluster.Config{CoordinatorCount: 1}))
	_, err = target.Restore(t.Context(), client.RestoreRequest{From: location})
	require.NoError(t, err)
	require.Equal(t, "3", formatRows(clustertest.RunQuery(t, target, "SELECT count(*) FROM requests")))
}

func TestLateAttemptIsRefusedButAWrongClockIsCorrected(t *testing.T) {
	t.Parallel()
	cluster, api := startCluster(t, localcluster.Config{CoordinatorCount: 1})
	for _, offset := range []time.Duration{-time.Hour, 72 * time.Hour} {
		wrongTime := time.Now().Add(offset).Format(time.RFC3339)
		sendPost(t, cluster.ListCoordinators()[0].HTTP+"/v1/query", `{"sql": "DROP TABLE requests"}`, headers{client.HeaderRequestTime: wrongTime}).
			requireError(t, http.StatusGone, "expired", "was not applied")
		isFirst := true
		clustertest.RunQuery(t, clustertest.NewClient(t, client.Config{Transport: transportFunc(func(request *http.Request) (*http.Response, error) {
			if request.Method == http.MethodPost && isFirst {
				isFirst = false
				request.Header.Set(client.HeaderRequestTime, wrongTime)
			}
			return http.DefaultTransport.RoundTrip(request)
		})}, cluster.ListCoordinators()...), "DROP TABLE requests")
		clustertest.RunQuery(t, api, createTableSQL)
	}
}
