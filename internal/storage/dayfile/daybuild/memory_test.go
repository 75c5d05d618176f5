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
	callCount int
	peakBytes int64
}

func (p *heapProbe) Err() error {
	if p.callCount++; p.callCount%97 == 1 {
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
	storage := newDirectoryStorage(t, "")
	storage.cache = pagecache.New(cacheBytes)
	input, options := dayfiletest.NewInput(storage.loadSegments("wide", 500_000), nil), daybuild.DefaultOptions
	options.MemoryBytes, _ = daybuild.EstimateMemory(input)
	runtime.GC() // This collection and the next one empty the pools.
	baseline, probe := &heapProbe{}, &heapProbe{Context: t.Context()}
	require.NoError(t, baseline.Err())
	require.NoError(t, daybuild.Build(probe, storage, input, options))
	t.Logf("the peak is %d of %d bytes", probe.peakBytes-baseline.peakBytes, options.MemoryBytes)
	require.LessOrEqual(t, probe.peakBytes-baseline.peakBytes, options.MemoryBytes+cacheBytes)
}
