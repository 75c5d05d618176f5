package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/storage/store"
)

func TestExtentGetsADayFileWithASmallMemoryBudget(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		for _, size := range []memory.Size{256 << 20, 96 << 20, 32 << 20} {
			f := newDayFixture(t, func(config *store.Config) { config.Resources.Memory = memory.NewBudget(size) })
			require.NoError(t, f.checkRows())
			require.True(t, f.hasDayFile(), "budget of %d bytes", size)
		}
	})
}
