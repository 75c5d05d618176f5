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
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const storedToken snapshot.Token = 0xabcdef0123456789

// tokenStore is a sharedStore whose copies all have storedToken.
type tokenStore struct{ sharedStore }

func (s tokenStore) Acquire(ctx context.Context, ranges []snapshot.BatchRange) (segment.Lease, error) {
	for _, batches := range ranges {
		if batches.Token != storedToken {
			return segment.Lease{}, errcode.New(errcode.ShardUnavailable, "token is %x; expected %x", batches.Token, storedToken)
		}
	}
	return s.sharedStore.Acquire(ctx, ranges)
}

func TestQueryReadsOnlyConfirmedExtentsWithTheirTokens(t *testing.T) {
	waiting, disputed := &snapshot.Unconfirmed{Message: "waiting"}, &snapshot.Unconfirmed{IsDisputed: true, Message: "disputed"}
	for name, test := range map[string]struct {
		// The last extent has these fields at the start of the query, and after a refresh of the manifest.
		initial, refreshed snapshot.Extent
		expectedCode       errcode.Code
		expectedMessage    string
	}{
		"equal tokens":     {initial: snapshot.Extent{Token: storedToken}, refreshed: snapshot.Extent{Token: storedToken}},
		"another history":  {snapshot.Extent{Token: 1}, snapshot.Extent{Token: storedToken}, errcode.ShardUnavailable, "no copy"},
		"confirmed later":  {initial: snapshot.Extent{Unconfirmed: waiting}, refreshed: snapshot.Extent{Token: storedToken}},
		"never confirmed":  {snapshot.Extent{Unconfirmed: waiting}, snapshot.Extent{Unconfirmed: waiting}, errcode.ShardUnavailable, "waiting"},
		"disputed by then": {snapshot.Extent{Unconfirmed: waiting}, snapshot.Extent{Unconfirmed: disputed}, errcode.Conflict, "disputed"},
	} {
		t.Run(name, func(t *testing.T) {
			clocktest.RunInBubble(t, func(t *testing.T) {
				const workerCount = 16
				c := newTestCluster(t, 1, workerCount, keyhash.Hasher{})
				for worker := range workerCount {
					c.startWorkerWithStore(worker, tokenStore{c.store})
					c.addExtent(worker, []*batch.Batch{c.generateUniformBatch(100, 50)}, 1)
					c.manifest.Extents[worker].Token = storedToken
				}
				newManifest := func(fields snapshot.Extent) *snapshot.Manifest {
					last := *c.manifest.Extents[workerCount-1]
					last.Token, last.Unconfirmed = fields.Token, fields.Unconfirmed
					return &snapshot.Manifest{Extents: append(c.manifest.Extents[:workerCount-1:workerCount-1], &last)}
				}
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				result, err := c.dispatcher.Run(ctx, dispatch.Request{
					Query: modeQuery, Manifest: newManifest(test.initial),
					RefreshManifest: func(context.Context) (*snapshot.Manifest, error) { return newManifest(test.refreshed), nil },
				})
				if test.expectedMessage == "" {
					require.NoError(t, err)
					require.Equal(t, c.requireExact(modeQuery).Rows, result.Rows)
				} else {
					require.Equal(t, test.expectedCode, errcode.Get(err), "error: %v", err)
					require.ErrorContains(t, err, test.expectedMessage)
				}
			})
		})
	}
}
