package dispatch_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/query/dispatch"
)

func TestTwoPausedDriversDoNotFailAQueryThatNeedsNeither(t *testing.T) {
	// The drivers of eight workers have the even IDs, and the plan decides which two are tried first.
	for firstDriver := 0; firstDriver < 8; firstDriver += 2 {
		clocktest.RunInBubble(t, func(t *testing.T) {
			c := newTestCluster(t, 1, 8, keyhash.Hasher{})
			c.addExtent((firstDriver+4)%8, []*batch.Batch{c.generateUniformBatch(100, 10)}, 1)
			c.network.Pause(fmt.Sprint("w", firstDriver))
			c.network.Pause(fmt.Sprint("w", (firstDriver+2)%8))
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			result, err := c.dispatcher.Run(ctx, dispatch.Request{Query: modeQuery, Manifest: c.manifest})
			require.NoError(t, err)
			require.Equal(t, computeExpected(modeQuery, c.listRows(c.manifest.Extents...)), result.Rows)
		})
	}
}

func TestSilentZoneWithAllDriversDoesNotFailAQuery(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		c := newTestCluster(t, 1, 8, keyhash.Hasher{})
		c.addExtent(3, []*batch.Batch{c.generateUniformBatch(100, 10)}, 1)
		for driver := 0; driver < 8; driver += 2 {
			c.network.Pause(fmt.Sprint("w", driver))
		}
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		result, err := c.dispatcher.Run(ctx, dispatch.Request{Query: modeQuery, Manifest: c.manifest})
		require.NoError(t, err)
		require.Equal(t, computeExpected(modeQuery, c.listRows(c.manifest.Extents...)), result.Rows)
	})
}
