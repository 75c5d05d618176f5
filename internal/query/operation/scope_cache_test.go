package operation

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestScopeCacheReusesOnlyAnEqualSmallScope(t *testing.T) {
	var cache scopeCache
	decodePattern := func(pattern string) *Scope {
		scope, err := cache.decodeScope(wire.Marshal(&Scope{Filter: &plan.Predicate{Pattern: pattern}}))
		require.NoError(t, err)
		require.Equal(t, pattern, scope.Filter.Pattern)
		return scope
	}
	first := decodePattern("a%")
	require.Same(t, first, decodePattern("a%"))
	require.NotSame(t, first, decodePattern("b%"))

	longPattern := strings.Repeat("a", maxCachedScopeBytes)
	require.NotSame(t, decodePattern(longPattern), decodePattern(longPattern))

	for range 2 {
		_, err := cache.decodeScope([]byte{0xff})
		require.Error(t, err)
	}
}
