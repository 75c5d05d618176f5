package driver

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// The states of 10,000 groups exceed the limit of the driver's reservation, but their encoded partial results do not.
func TestMergedGroupTableStaysWithinTheMemoryOfTheDriver(t *testing.T) {
	t.Parallel()
	const workerCount, groupCount, aggregateCount, driverMemoryBytes = 2, 10_000, 12, 16 << 20
	var recordIndex int64
	cluster := newTestCluster(t, rand.New(rand.NewPCG(1, 0)), Config{}, generateBatches(workerCount, groupCount/workerCount, func() (ts, object, size int64) {
		recordIndex++
		return 0, recordIndex, 1
	}), schema.KeyOrder)
	service, request := cluster.services[0], cluster.request
	request.Query = bindQuery(t, "SELECT object, count(*) FROM t GROUP BY 1")
	current, err := service.views.resolveView(request.Owner, request.View)
	require.NoError(t, err)
	directory := collective.NewDirectory(request.Peers)
	service.node.PutDirectory(directory)
	root := service.node.StartQuery(directory, collective.Health{}, time.Time{})
	defer root.Close()
	e := &execution{service: service, request: &request, directory: directory, root: root, extents: current.selectRequestedExtents(&request)}
	e.whole = newDataset(listParts(e.extents))
	budget := memory.NewBudget(driverMemoryBytes)
	reservation := budget.NewReservation(memory.Query, "the query")
	ctx := memory.WithReservation(t.Context(), reservation)
	aggregates := slices.Repeat([]plan.Aggregate{{Function: plan.Count}}, aggregateCount)
	const stateBytes = groupCount * aggregateCount * int64(unsafe.Sizeof(aggregate.State{}))
	require.Greater(t, stateBytes, reservation.GetMaxBytes())

	_, err = e.computeMergeable(ctx, nil, request.Query.GroupBy, aggregates)
	require.Equal(t, errcode.TooLarge, errcode.Get(err))

	// A table that exceeds the limit by less is merged, but only while no other query has memory.
	reservation.Release()
	const fewerCount = 4
	require.Greater(t, stateBytes/aggregateCount*fewerCount*3/2, reservation.GetMaxBytes())
	rows, err := e.computeMergeable(ctx, nil, request.Query.GroupBy, aggregates[:fewerCount])
	require.NoError(t, err)
	require.Len(t, rows, groupCount)

	reservation.Release()
	require.Zero(t, budget.GetReservedBytes(memory.Query))
	require.NoError(t, budget.NewReservation(memory.Query, "another query").Grow(ctx, reservation.GetMaxBytes()/2))
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err = e.computeMergeable(ctx, nil, request.Query.GroupBy, aggregates[:fewerCount])
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
