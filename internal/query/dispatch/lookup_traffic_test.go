package dispatch_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/rpc/simnet"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

func TestNetworkBytesIncludeEveryTransferOfALookup(t *testing.T) {
	statement, err := sql.Parse("SELECT count(*) FROM t JOIN (SELECT size AS id, extreme AS quota FROM t) quotas ON object = id WHERE size < quota")
	require.NoError(t, err)
	bound, err := sql.Bind(t.Context(), statement.(*sql.Select), sql.Environment{
		Table: &schema.Table{Name: "t", Columns: segmenttest.Columns},
		RunSubquery: func(context.Context, *plan.Query) (rows [][]value.Value, _ error) {
			for index := range int64(5000) {
				rows = append(rows, []value.Value{value.NewInt(index), value.NewInt(index)})
			}
			return rows, nil
		},
	})
	require.NoError(t, err)
	require.NotEmpty(t, bound.Query.Attachments)
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newFilledCluster(t, 25)
		var sentBytes atomic.Uint64
		c.network.SetFilter(func(message simnet.Message) simnet.Verdict {
			sentBytes.Add(uint64(simnet.FrameBytes + len(message.Payload)))
			return simnet.Verdict{}
		})
		ctx, cancel := context.WithTimeout(attachment.WithList(t.Context(), bound.Query.Attachments), time.Minute)
		defer cancel()
		result, err := c.dispatcher.Run(ctx, dispatch.Request{Query: bound.Query, Manifest: c.manifest})
		require.NoError(t, err)
		// The filter sees neither cancellations nor the texts of errors.
		require.GreaterOrEqual(t, result.Stats.NetworkBytes, sentBytes.Load())
		require.InEpsilon(t, sentBytes.Load(), result.Stats.NetworkBytes, 0.01)
	})
}
