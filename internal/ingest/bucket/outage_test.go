package bucket

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/ingest/loader"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// A follower exits once failureByKey has more than maxFailedObjects entries.
func TestMissingTableDoesNotCountAsFailedObjects(t *testing.T) {
	f := newCostFixture(t, 3)
	poller := f.newPoller()
	require.NoError(t, poller.pollObjects(t.Context(), true))
	clustertest.RunQuery(t, f.api, "DROP TABLE requests")
	for _, index := range []*index{poller.index, nil} { // Without an index, the objects themselves find the table missing.
		poller.index = index
		require.ErrorContains(t, poller.pollObjects(t.Context(), true), "does not exist")
		require.Empty(t, poller.failureByKey)
	}
}

func TestOutageOfTheStoreEndsAPollButNotAFollower(t *testing.T) {
	f := newCostFixture(t, 0)
	for status, expectedErr := range map[int]error{http.StatusServiceUnavailable: errTooManyTransientFailures, http.StatusForbidden: errTooManyFailures} {
		poller := f.newPoller()
		poller.Notify = func(string) {}
		_, openErr := poller.Loader.LoadObject(t.Context(), loader.Object{
			Bucket: "logs", Key: "a",
			Open: func(context.Context) (io.ReadCloser, loader.ObjectVersion, error) {
				return nil, loader.ObjectVersion{}, minio.ErrorResponse{StatusCode: status}
			},
		})
		for index := range maxFailedObjects {
			require.NoError(t, poller.recordFailure(hashKeyID(strconv.Itoa(index)), loader.ObjectVersion{}, openErr))
		}
		require.ErrorIs(t, poller.recordFailure(hashKeyID("last"), loader.ObjectVersion{}, openErr), expectedErr)
	}
}
