package topkscan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/scantest"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

func TestASweepReleasesOnlyTheWindowsOfIdleScans(t *testing.T) {
	budget := memory.NewBudget(1 << 30)
	input := scan.Input{Slices: []segment.Slice{scantest.BuildNumberSlice(t, 20_000)}, Spiller: scan.NewSpiller(nil)}
	startScan := func() *Totals {
		input.CacheMemory = budget.NewReservation(memory.Query, "the query")
		totals, err := NewTotals(t.Context(), input, scantest.UniqueColumn, plan.Column{})
		require.NoError(t, err)
		t.Cleanup(totals.Close)
		return totals
	}
	loadWindow := func(totals *Totals) *hashWindow {
		totals.lock()
		defer totals.mu.Unlock()
		return totals.loadWindow(0)
	}
	finished := loadWindow(startScan())
	first, second := startScan(), startScan()
	running := loadWindow(first)
	require.Zero(t, finished.memory.GetBytes())
	loadWindow(second)
	require.Positive(t, running.memory.GetBytes())
	require.Same(t, running, loadWindow(first))
}

func TestConcurrentSweepsOfNumbersTakeSmallerWindows(t *testing.T) {
	alone, hedged := windowLayout{maxBytes: 1 << 30}, windowLayout{maxBytes: 1 << 30, otherWindowCount: 1}
	alone.plan(4_000_000, 1, 1, false)
	hedged.plan(4_000_000, 1, 1, false)
	require.Equal(t, alone.windowShift-1, hedged.windowShift)
}
