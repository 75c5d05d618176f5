package segment_test

import (
	"context"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// heapProbe is the context and the output of a build. It measures the live heap at each write and each check for cancellation.
type heapProbe struct {
	context.Context
	peakBytes int64
}

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func (p *heapProbe) Err() error {
	p.peakBytes = max(p.peakBytes, measureLiveHeap())
	return nil
}

func (p *heapProbe) Write(data []byte) (int, error) { return len(data), p.Err() }

func measurePeakHeap(t *testing.T, write func(context.Context, *pagefile.Writer) error) int64 {
	runtime.GC() // This collection and the next one empty the pools.
	probe, before := &heapProbe{Context: t.Context()}, measureLiveHeap()
	require.NoError(t, write(probe, pagefile.NewWriter(probe, nil)))
	return probe.peakBytes - before
}

func generateLongTexts(batchCount, rowCount, length int) (batches []*batch.Batch) {
	random := rand.New(rand.NewPCG(1, 0))
	for range batchCount {
		vector, text := batch.Vector{Column: 1, Type: value.Text}, make([]byte, length)
		for range rowCount {
			for index := range text {
				text[index] = byte(random.Uint32())
			}
			vector.AppendText(text)
		}
		batches = append(batches, &batch.Batch{RowCount: rowCount, Vectors: []batch.Vector{vector}})
	}
	return batches
}

func TestEstimatesBoundTheHeap(t *testing.T) {
	shorttest.Skip(t)
	for name, generate := range map[string]func() []*batch.Batch{
		"uniform":    func() []*batch.Batch { return generateShard(t, "uniform", testBedDayRows, 300_000) },
		"cdn":        func() []*batch.Batch { return generateShard(t, "cdn", productionDayRows, 300_000) },
		"long texts": func() []*batch.Batch { return generateLongTexts(20, 24, batch.MaxTextBytes) },
	} {
		batches, options := generate(), segment.Options{}
		inputs := buildInputs(t, batches, 10)
		buildBytes := measurePeakHeap(t, func(ctx context.Context, output *pagefile.Writer) error {
			return segment.Build(ctx, output, batches, options)
		})
		mergeBytes := measurePeakHeap(t, func(ctx context.Context, output *pagefile.Writer) error {
			return segment.Merge(ctx, output, inputs, options)
		})
		require.LessOrEqual(t, buildBytes, segment.EstimateBuildMemory(batches, options), name)
		require.LessOrEqual(t, mergeBytes, segment.EstimateMergeMemory(inputs, options), name)
	}
}
