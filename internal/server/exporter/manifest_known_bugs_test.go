package exporter

import (
	"context"
	"errors"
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
	"github.com/shardstat/shardstat/internal/tools/knownbug"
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

func TestLaterPagesOfAnExportUseTheRefreshedReplicas(t *testing.T) {
	stored := segmenttest.Build(t, segmenttest.GenerateBatches(rand.New(rand.NewPCG(1, 0)), 1), segment.Options{})
	clocktest.RunInBubble(t, func(t *testing.T) {
		network, roster := simnet.New(1), new(snapshot.Roster)
		defer network.Close()
		for index, name := range []string{"w0", "w1"} {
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
			extent := &snapshot.Extent{ID: 1, BatchCount: 1, RecordCount: 1, Replicas: []snapshot.WorkerID{0}}
			if statement.NeedsOnlyReplicas {
				refreshCount.Add(1)
				extent.Replicas[0] = 1
			}
			return &Binding{Roster: roster, Manifest: &snapshot.Manifest{Extents: []*snapshot.Extent{extent}}}, nil
		})
		network.Listen(coordinator.Name, mux)
		transport := network.Listen("exporter", new(rpc.Mux))
		exporter := New(transport, leader.NewClient(transport, []rpc.Peer{coordinator}), memory.NewBudget(64<<20))
		bound, err := exporter.Bind(t.Context(), Statement{Timeout: time.Minute})
		require.NoError(t, err)
		statement, err := sql.Parse("SELECT count(*) FROM t")
		require.NoError(t, err)
		query, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{Table: &schema.Table{Name: "t", Columns: segmenttest.Columns}})
		require.NoError(t, err)
		runPage := func() (pageRefreshCount int64) {
			page, err := bound.runQuery(t.Context(), query.Query)
			require.NoError(t, err)
			page.Release()
			return refreshCount.Swap(0)
		}
		require.Positive(t, runPage())
		if runPage() > 0 {
			err = errors.New("the second page has started with the outdated replicas")
		}
		knownbug.ExpectFailure(t, "outdated replicas", err)
	})
}
