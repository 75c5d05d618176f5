package dispatch_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/query/dispatch"
)

// Clients repeat a request with that code, and so get a manifest of the current generation.
func TestQueryOfAReplacedGenerationGetsCatalogUnavailableBeforeItsTimeout(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		const currentGeneration = 2
		c := newTestCluster(t, 1, 4, keyhash.Hasher{})
		c.addExtent(0, []*batch.Batch{c.generateUniformBatch(10, 1<<30)}, 1)
		c.checkGeneration = func(generation uint64) error {
			if generation < currentGeneration {
				return errcode.New(errcode.CatalogUnavailable, "generation %d is replaced", generation)
			}
			return nil
		}
		for index, worker := range c.roster.Workers {
			c.network.Crash(worker.Peer.Name)
			c.startWorkerWithStore(index, c.store)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := c.dispatcher.Run(ctx, dispatch.Request{Query: modeQuery, Manifest: c.manifest, Generation: currentGeneration - 1})
		require.Equal(t, errcode.CatalogUnavailable, errcode.Get(err), err)
		_, err = c.dispatcher.Run(ctx, dispatch.Request{Query: modeQuery, Manifest: c.manifest, Generation: currentGeneration})
		require.NoError(t, err)
	})
}
