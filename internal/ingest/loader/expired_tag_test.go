package loader

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

// offsetLimitingCluster fails each batch that ends after maxOffset.
type offsetLimitingCluster struct {
	*expiringCluster
	maxOffset uint64
}

func (c offsetLimitingCluster) WriteBatch(ctx context.Context, request client.BatchRequest) (*client.BatchResponse, error) {
	if request.Load.EndOffset > c.maxOffset {
		return nil, errors.New("the batch ends after maxOffset")
	}
	return c.expiringCluster.WriteBatch(ctx, request)
}

func TestExpiredTagCoversTheMiddleChunksOfAnInterruptedLoad(t *testing.T) {
	runWithLog(t, func(t *testing.T, cluster *fakeCluster, _ string) {
		expiring, content := &expiringCluster{fakeCluster: cluster}, formatLog(500, 700)+formatLog(250, 300)+formatLog(700, 1000)
		config := Config{Table: "requests", Options: logformat.Options{Quarantine: true}, ChunkBytes: 1000}
		expiring.setCutoff(400)
		config.Cluster = offsetLimitingCluster{expiring, uint64(len(content) - 5000)}
		requireLoadError(t, New(config), content, "maxOffset")
		config.Cluster = expiring
		summary, err := New(config).LoadFile(t.Context(), writeFinishedFile(t, content))
		require.NoError(t, err)
		require.Equal(t, listRange(500, 1000), cluster.listNumbers("requests"))
		require.Len(t, cluster.listNumbers("requests_rejects"), 50)
		expectedTime := time.Date(2024, time.January, 31, 0, 0, 299, 0, time.UTC).UnixMicro()
		require.Equal(t, expectedTime, parseExpiredTime(cluster.tables["requests"].loads[summary.LoadID].Tags))
	})
}

func TestLoadWithoutExpiredRecordsHasNoExpiredTag(t *testing.T) {
	cluster := newClusterWithTable()
	summary := requireLoad(t, cluster.newLoader(Config{Options: logformat.Options{Quarantine: true}}), formatLog(0, 10)+"not a record\n", 10)
	require.Equal(t, int64(math.MinInt64), parseExpiredTime(cluster.tables["requests"].loads[summary.LoadID].Tags))
}
