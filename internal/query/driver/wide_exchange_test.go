package driver

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/collective"
)

// The driver plans for workers with workerMemoryBytes. They have no limit here, because the wait for memory depends on the order of the calls.
func TestRequestsOfAWideGroupedExchangeFitAWorker(t *testing.T) {
	t.Parallel()
	const workerCount, workerMemoryBytes, reservedBytesPerRequestByte = 36, 4 << 20, 3
	random := rand.New(rand.NewPCG(1, 0))
	config := Config{RouteCosts: RouteCosts{MaxTreeBytes: 1, MessageBytes: 1, MaxNodeBytes: 256 << 20}}
	cluster := newTestCluster(t, random, config, generateBatches(workerCount, 2000, func() (ts, object, size int64) {
		return random.Int64N(100), 2 * random.Int64N(1000), random.Int64N(1e6)
	}), schema.KeyOrder)
	service, request := cluster.services[0], cluster.request
	request.Query = bindQuery(t, "SELECT ts, mode(size) FROM t WHERE object IN "+formatEvenNumbers(1700)+" GROUP BY 1")
	current, err := service.views.resolveView(request.Owner, request.View)
	require.NoError(t, err)
	directory := collective.NewDirectory(request.Peers)
	service.node.PutDirectory(directory)
	root := service.node.StartQuery(directory, collective.Health{}, time.Time{})
	defer root.Close()
	e := &execution{service: service, request: &request, directory: directory, root: root, extents: current.selectRequestedExtents(&request)}
	e.whole = newDataset(listParts(e.extents))
	reservation := memory.NewBudget(workerMemoryBytes).NewReservation(memory.Query, "the query")
	_, _, err = e.computeRows(memory.WithReservation(t.Context(), reservation))
	require.NoError(t, err)

	filterBytes, exchangeCount := len(wire.Marshal(request.Query.Filter)), 0
	for _, round := range e.mu.reply.Rounds {
		if !strings.HasSuffix(round.Method, " verifiers") {
			continue
		}
		var columnCount, verifierCount int
		_, scanErr := fmt.Sscanf(round.Method[strings.LastIndex(round.Method, ","):], ", %d x %d", &columnCount, &verifierCount)
		require.NoError(t, scanErr)
		// A node can be column head and verifier, relay for each verifier, and leaf for each column.
		requestCount := 2 + verifierCount + columnCount
		require.LessOrEqual(t, int64(requestCount*reservedBytesPerRequestByte*filterBytes), reservation.GetMaxBytes(), round.Method)
		exchangeCount++
	}
	require.Positive(t, exchangeCount)
}
