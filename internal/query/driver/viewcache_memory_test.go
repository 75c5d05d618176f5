package driver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
)

func TestCachedViewsStayWithinTheirShareOfTheBudget(t *testing.T) {
	service := NewService(Config{Memory: memory.NewBudget(256 << 20)})
	defer service.Close()
	// Each owner's view of 60 days on 1,000 workers takes about 8 MB.
	for owner := range ViewOwner(maxCachedViews) {
		service.views.putView(owner, &view{digest: uint64(owner + 1), extents: make([]*extentView, 60_000)})
	}
	require.NotNil(t, service.views.findView(maxCachedViews-3))
	require.Nil(t, service.views.findView(maxCachedViews-4))

	service.views.putView(0, &view{digest: 100, extents: make([]*extentView, 300_000)})
	require.NotNil(t, service.views.findView(100), "the latest view is the base of the next query")
	require.Len(t, service.views.entries, 1)
}
