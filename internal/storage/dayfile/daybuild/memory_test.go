package daybuild_test

import (
	"context"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/storage/dayfile/daybuild"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// heapProbe is the context of a build. It measures the live heap at some of the yields.
type heapProbe struct {
	context.Context
	// Every interval-th call measures.
	callCount, interval int
	peakBytes           int64
}

func (p *heapProbe) Err() error {
	if p.callCount++; p.callCount%p.interval == 1 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		p.peakBytes = max(p.peakBytes, int64(stats.HeapAlloc))
	}
	return nil
}

func TestBuildStaysWithinItsLeastMemory(t *testing.T) {
	shorttest.Skip(t)
	const cacheBytes = 2 << 20
	for _, test := range []struct {
		recordCount, interval int
		maxBytes              int64
	}{{2400, 13, 12 << 20}, {500_000, 97, 36 << 20}} {
		storage := newDirectoryStorage(t, "")
		storage.cache = pagecache.New(cacheBytes)
		input, options := dayfiletest.NewInput(storage.loadSegments("wide", test.recordCount), nil), daybuild.DefaultOptions
		var err error
		options.MemoryBytes, _, err = daybuild.EstimateMemory(input, options)
		require.NoError(t, err)
		require.Less(t, options.MemoryBytes, test.maxBytes)
		runtime.GC() // This collection and the next one empty the pools.
		baseline, probe := &heapProbe{interval: test.interval}, &heapProbe{Context: t.Context(), interval: test.interval}
		require.NoError(t, baseline.Err())
		require.NoError(t, daybuild.Build(probe, storage, input, options))
		t.Logf("the peak for %d records is %d of %d bytes", test.recordCount, probe.peakBytes-baseline.peakBytes, options.MemoryBytes)
		require.LessOrEqual(t, probe.peakBytes-baseline.peakBytes, options.MemoryBytes+cacheBytes)
	}
}
