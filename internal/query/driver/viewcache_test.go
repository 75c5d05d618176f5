package driver

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

func TestViewCacheLimitsEachOwnerAndTheTotal(t *testing.T) {
	var cache viewCache
	cache.putView(1, &view{digest: 1})
	for digest := uint64(1); digest <= 100; digest++ {
		cache.putView(2, &view{digest: digest})
		cache.putView(2, &view{digest: digest})
	}
	require.NotNil(t, cache.findView(1))
	require.NotNil(t, cache.findView(101-maxViewsPerOwner))
	require.Nil(t, cache.findView(100-maxViewsPerOwner))

	for owner := range ViewOwner(maxCachedViews) {
		cache.putView(3+owner, &view{digest: 200})
	}
	require.Nil(t, cache.findView(1))
	require.Len(t, cache.entries, maxCachedViews)
}

func TestSelectionBeyondTheViewIsRefused(t *testing.T) {
	service := new(Service)
	service.views.putView(1, &view{digest: 1, extents: []*extentView{{id: 1}, {id: 2}}})
	_, err := service.serveExtents(t.Context(), &ExtentSelection{View: 1, Runs: []ExtentRun{{SkippedCount: 1, SelectedCount: 2}}})
	require.Equal(t, errcode.InvalidInput, errcode.Get(err))
}

func TestViewCacheServesOwnersConcurrently(t *testing.T) {
	var cache viewCache
	var owners sync.WaitGroup
	for owner := range ViewOwner(maxCachedViews / maxViewsPerOwner) {
		owners.Go(func() {
			for number := range uint64(200) {
				added := &view{digest: uint64(owner+1)<<32 | number}
				cache.putView(owner, added)
				assert.Same(t, added, cache.findView(added.digest))
			}
		})
	}
	owners.Wait()
}
