package loader

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func TestIdlePipeStoresItsLinesInANewTable(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t)
	for _, isRetracted := range []bool{false, true} {
		pipe := startReleasingPipe(t, nodes)
		pollAfterRenewalInterval := func() {
			pipe.load.lease.renewedAt = time.Unix(0, 0)
			require.NoError(t, pipe.storeText(""))
		}
		pipe.storeLinesUntil(20)
		if isRetracted {
			pipe.runLine("retract -")
			pollAfterRenewalInterval()
		}
		pipe.runLines("sql DROP TABLE TABLE_NAME", createBillTable)
		pollAfterRenewalInterval()
		pollAfterRenewalInterval()
		pipe.runLine("rows 0..20")
	}
}

// pipeLoadListCounter counts the requests for all loads of a source's pipes.
type pipeLoadListCounter struct {
	*fixture
	requestCount atomic.Int64
}

func (c *pipeLoadListCounter) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Query().Get("log") == pipeLogLabel {
		c.requestCount.Add(1)
	}
	return c.fixture.RoundTrip(request)
}

func TestFollowerDoesNotListTheLoadsOfEveryPipe(t *testing.T) {
	t.Parallel()
	runner := &scriptRunner{fixture: newFixture(t, startCluster(t))}
	runner.runLines("pipe 0..10", "write access.log 10..20")
	counter := &pipeLoadListCounter{fixture: runner.fixture}
	var err error
	runner.cluster, err = client.New(client.Config{Servers: []string{"http://" + runner.firstServer}, Transport: counter})
	require.NoError(t, err)
	runner.runLines("follow access.log", "poll", "append access.log 20..30", "expect 0..30")
	require.Zero(t, counter.requestCount.Load())
}
