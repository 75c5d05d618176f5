package store_test

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/clock/clocktest"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/storage/store"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// checkDayFileWithBudget writes and seals an extent with a constant budgetSize. If it gets no day file, the error has the store's warnings.
func checkDayFileWithBudget(t *testing.T, budgetSize memory.Size) error {
	var warnings bytes.Buffer
	f := newDayFixture(t, func(config *store.Config) {
		config.Resources.Memory = memory.NewBudget(budgetSize)
		config.Logger = slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
	})
	require.NoError(t, f.checkRows())
	if !f.hasDayFile() {
		return errors.New(warnings.String())
	}
	return nil
}

func TestExtentGetsADayFileWithASmallMemoryBudget(t *testing.T) {
	clocktest.RunInBubble(t, func(t *testing.T) {
		require.NoError(t, checkDayFileWithBudget(t, 256<<20))
		knownbug.ExpectFailure(t, "the build does not fit --memory", checkDayFileWithBudget(t, 96<<20))
	})
}
