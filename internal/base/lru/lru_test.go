package lru

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEvictsLeastRecentlyUsedValue(t *testing.T) {
	cache := New[string, int](2)
	cache.Put("a", new(1))
	cache.Put("b", new(2))
	require.Equal(t, 1, *cache.Find("a"))
	cache.Put("c", new(3))
	require.Nil(t, cache.Find("b"))

	cache.Put("c", new(4))
	require.Equal(t, 1, *cache.Find("a"), "replacing a value evicts no other")
	require.Equal(t, 4, *cache.Find("c"))
}
