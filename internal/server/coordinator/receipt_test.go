package coordinator

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/auth"
	"github.com/shardstat/shardstat/test/simcluster"
)

// runCoordinator runs test on a cluster of one coordinator and no worker.
func runCoordinator(t *testing.T, test func(*testing.T, *Coordinator)) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		cluster := simcluster.Start(t, simcluster.Config[*Coordinator, simcluster.NoWorker]{
			Seed: 1, CoordinatorCount: 1,
			OpenCoordinator: func(_ int, config consensus.Config, mux *rpc.Mux) (*Coordinator, error) {
				return Start(Config{Mux: mux, Catalog: service.Config{Consensus: config}})
			},
		})
		test(t, cluster.Coordinators[0])
	})
}

func executeSQL(t *testing.T, c *Coordinator, text string) *Result {
	statement, err := sql.Parse(text)
	require.NoError(t, err)
	result, err := c.Execute(t.Context(), &Request{Statement: statement, SQL: text, Role: auth.Admin})
	require.NoError(t, err)
	return result
}

// The tests use literal versions and CBOR keys, because other releases depend on them.

func TestReceiptIsStoredWithVersion2(t *testing.T) {
	runCoordinator(t, func(t *testing.T, c *Coordinator) {
		executeSQL(t, c, "CREATE TABLE requests (pop text, bytes bigint, region text)")
		id := executeSQL(t, c, "SELECT count(*) FROM requests").Receipt
		encoded, err := c.catalog.GetReceipt(t.Context(), id)
		require.NoError(t, err)
		var fields map[int]any
		require.NoError(t, wire.Unmarshal(encoded, &fields))
		require.EqualValues(t, 2, fields[1], "Version")
		require.EqualValues(t, 3, fields[17], "TableColumnCount")
		_, err = c.GetReceipt(t.Context(), id, nil)
		require.NoError(t, err)
	})
}

func TestReceiptOfVersion1IsRead(t *testing.T) {
	runCoordinator(t, func(t *testing.T, c *Coordinator) {
		const text = "SELECT count(*) FROM requests"
		id, err := c.catalog.StoreReceipt(t.Context(), wire.Marshal(map[int]any{
			1: 1, 2: 1_000_000, 3: text, 5: "UTC", 7: "42", 8: []string{"count"}, 9: []string{"bigint"}, 10: [][]string{{"7"}}, 11: 1, 12: "digest", 13: 100,
		}))
		require.NoError(t, err)
		receipt, err := c.GetReceipt(t.Context(), id, nil)
		require.NoError(t, err)
		require.Equal(t, &client.Receipt{
			ID: id, CreatedAt: time.Unix(1, 0).UTC(), SQL: text, TimeZone: "UTC", Snapshot: "42", Columns: []client.Column{{Name: "count", Type: "bigint"}},
			Rows: [][]*string{{new("7")}}, RowCount: 1, AnswerDigest: "digest", NetworkBytes: 100,
		}, receipt)
	})
}

func TestReceiptOfAnUnknownVersionIsRefused(t *testing.T) {
	runCoordinator(t, func(t *testing.T, c *Coordinator) {
		for _, version := range []int{0, 3} {
			id, err := c.catalog.StoreReceipt(t.Context(), wire.Marshal(map[int]any{1: version, 99: "unknown field"}))
			require.NoError(t, err)
			_, err = c.GetReceipt(t.Context(), id, nil)
			require.Equal(t, errcode.Unsupported, errcode.Get(err), "error: %v", err)
			require.ErrorContains(t, err, fmt.Sprintf("has version %d; this release reads versions 1 to 2", version))
		}
	})
}

func TestReceiptContextOutlastsTheDeadlineButNotACancellation(t *testing.T) {
	for _, test := range []struct{ timeout, cancelDelay, expectedLifetime time.Duration }{
		{0, time.Hour, minReceiptTimeout},
		{minReceiptTimeout / 2, time.Hour, minReceiptTimeout},
		{minReceiptTimeout / 2, time.Millisecond, time.Millisecond},
		{time.Minute, time.Hour, time.Minute},
		{time.Minute, time.Second, time.Second},
	} {
		clocktest.RunInBubble(t, func(t *testing.T) {
			startTime := time.Now()
			statementContext, cancelStatement := context.WithTimeout(t.Context(), test.timeout)
			defer time.AfterFunc(test.cancelDelay, cancelStatement).Stop()
			ctx, cancel := newReceiptContext(statementContext)
			defer cancel()
			<-ctx.Done()
			require.Equal(t, test.expectedLifetime, time.Since(startTime), "%+v", test)
		})
	}
}
