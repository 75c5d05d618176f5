package exporter

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/tablefile"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
)

// runWithLookup runs test on a worker with 64 MiB, whose every export has lookup. sentByteCounts has the bytes of it in each Binding.
func runWithLookup(t *testing.T, lookup *attachment.Attachment, test func(t *testing.T, export func() (*Export, error), sentByteCounts *[]int)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		network, mux, peer := simnet.New(1), new(rpc.Mux), rpc.Peer{Name: "c0"}
		defer network.Close()
		var sentByteCounts []int
		locate := func(leader.Caller) (rpc.Peer, bool) { return peer, true }
		BindProcedure.Handle(mux, locate, func(_ context.Context, statement *Statement) (*Binding, error) {
			binding := &Binding{Columns: []tablefile.Column{{Name: "n", Type: value.Bigint}}, Attachments: []*attachment.Attachment{lookup}}
			binding.OmitCachedContents(statement)
			sentByteCounts = append(sentByteCounts, attachment.CountBytes(binding.Attachments))
			return binding, nil
		})
		network.Listen(peer.Name, mux)
		transport := network.Listen("w0", new(rpc.Mux))
		exporter := New(transport, leader.NewClient(transport, []rpc.Peer{peer}), memory.NewBudget(64<<20))
		test(t, func() (*Export, error) {
			bound, err := exporter.Bind(t.Context(), Statement{Timeout: time.Minute})
			require.NoError(t, err)
			_, err = bound.writeFile(t.Context(), io.Discard, "csv", false)
			return bound, err
		}, &sentByteCounts)
	})
}

func TestWorkerReceivesALookupOnce(t *testing.T) {
	lookup := attachment.New(make([]byte, 100_000))
	runWithLookup(t, lookup, func(t *testing.T, export func() (*Export, error), sentByteCounts *[]int) {
		for range 2 {
			bound, err := export()
			require.NoError(t, err)
			require.Equal(t, lookup, bound.Attachments[0])
		}
		require.Equal(t, []int{len(lookup.Content), 0}, *sentByteCounts)
	})
}

func TestExportReservesItsLookups(t *testing.T) {
	runWithLookup(t, attachment.New(make([]byte, 48<<20)), func(t *testing.T, export func() (*Export, error), _ *[]int) {
		_, err := export()
		require.Equal(t, errcode.TooLarge, errcode.Get(err), "error: %v", err)
	})
}
