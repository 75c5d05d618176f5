package exporter

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// movingStore has one extent, unless isMoved is set.
type movingStore struct {
	extent  *segment.Segment
	isMoved bool
}

func (s movingStore) Acquire(context.Context, []snapshot.BatchRange) (segment.Lease, error) {
	if s.isMoved {
		return segment.Lease{}, errcode.New(errcode.ShardUnavailable, "the extent has moved")
	}
	return segment.Lease{Slices: []segment.Slice{s.extent.SliceAll()}, Release: func() {}}, nil
}

// runWithMovedExtent binds an export while an extent is on w0 and w2. It then moves from w0 to w1, and w2 is cut off.
// runPage returns the number of times that the page has fetched the replicas.
func runWithMovedExtent(t *testing.T, timeout time.Duration, run func(t *testing.T, network *simnet.Network, runPage func() (int64, error))) {
	stored := segmenttest.Build(t, segmenttest.GenerateBatches(rand.New(rand.NewPCG(1, 0)), 1), segment.Options{})
	clocktest.RunInBubble(t, func(t *testing.T) {
		network, roster := simnet.New(1), new(snapshot.Roster)
		defer network.Close()
		for index, name := range []string{"w0", "w1", "w2"} {
			peer, mux := rpc.Peer{Name: name}, new(rpc.Mux)
			service := driver.NewService(driver.Config{
				Self: peer, Transport: network.Listen(name, mux), Store: movingStore{extent: stored, isMoved: index == 0}, Cores: cpu.NewScheduler(1),
			})
			service.Register(mux)
			defer service.Close()
			roster.Workers = append(roster.Workers, snapshot.Worker{Peer: peer})
		}
		mux, coordinator := new(rpc.Mux), rpc.Peer{Name: "c0"}
		var refreshCount atomic.Int64
		locate := func(leader.Caller) (rpc.Peer, bool) { return coordinator, true }
		BindProcedure.Handle(mux, locate, func(_ context.Context, statement *Statement) (*Binding, error) {
			extent := &snapshot.Extent{ID: 1, BatchCount: 1, RecordCount: 1, Replicas: []snapshot.WorkerID{0, 2}}
			if statement.NeedsOnlyReplicas {
				refreshCount.Add(1)
				extent.Replicas[0] = 1
			}
			return &Binding{Roster: roster, Manifest: &snapshot.Manifest{Extents: []*snapshot.Extent{extent}}}, nil
		})
		network.Listen(coordinator.Name, mux)
		transport := network.Listen("exporter", new(rpc.Mux))
		exporter := New(transport, leader.NewClient(transport, []rpc.Peer{coordinator}), memory.NewBudget(64<<20))
		bound, err := exporter.Bind(t.Context(), Statement{Timeout: timeout})
		require.NoError(t, err)
		statement, err := sql.Parse("SELECT count(*) FROM t")
		require.NoError(t, err)
		query, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{Table: &schema.Table{Name: "t", Columns: segmenttest.Columns}})
		require.NoError(t, err)
		network.Partition([]string{"w2"}, []string{"w0", "w1", "exporter", "c0"})
		run(t, network, func() (int64, error) {
			page, err := bound.runQuery(t.Context(), query.Query)
			if err == nil {
				page.Release()
			}
			return refreshCount.Swap(0), err
		})
	})
}

func TestLaterPagesOfAnExportUseTheRefreshedReplicas(t *testing.T) {
	for _, timeout := range []time.Duration{time.Minute, 4 * time.Second, time.Second} {
		runWithMovedExtent(t, timeout, func(t *testing.T, _ *simnet.Network, runPage func() (int64, error)) {
			refreshCount, err := runPage()
			require.NoError(t, err, "timeout %s", timeout)
			require.Positive(t, refreshCount)
			refreshCount, err = runPage()
			require.NoError(t, err)
			require.Zero(t, refreshCount, "the second page has started with the outdated replicas")
		})
	}
}

func TestPageFailsIfNoCurrentReplicaAnswers(t *testing.T) {
	runWithMovedExtent(t, 4*time.Second, func(t *testing.T, network *simnet.Network, runPage func() (int64, error)) {
		network.Partition([]string{"w1"}, []string{"w0", "w2", "exporter", "c0"})
		_, err := runPage()
		require.Equal(t, errcode.ShardUnavailable, errcode.Get(err), "%v", err)
	})
}
