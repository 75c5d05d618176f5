package bucket

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/knownbug"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// A follower exits once failureByKey has more than maxFailedObjects entries.
func TestMissingTableDoesNotCountAsFailedObjects(t *testing.T) {
	f := newCostFixture(t, 3)
	poller := f.newPoller()
	poller.Notify = func(string) {}
	require.NoError(t, poller.pollObjects(t.Context(), true))
	require.Empty(t, poller.failureByKey)
	clustertest.RunQuery(t, f.api, "DROP TABLE requests")
	_ = poller.pollObjects(t.Context(), true) // Follow retries after an error of the whole poll.
	var err error
	if failureCount := len(poller.failureByKey); failureCount > 0 {
		err = fmt.Errorf("%d objects count as failed, expected none", failureCount)
	}
	knownbug.ExpectFailure(t, "3 objects count as failed", err)
}
