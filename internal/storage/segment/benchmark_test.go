package segment_test

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

var (
	mergedRows  = flag.Int("merged-rows", 1<<22, "rows of a merged segment of the production datasets")
	batchRows   = flag.Int("batch-rows", 10_000, "rows of a batch")
	rowOrder    = flag.Int("row-order", 0, "schema.RowOrder")
	parallelism = flag.Int("parallelism", 1, "segment.Options.Parallelism")
)

const (
	testBedDayRows    = 1_000_000
	productionDayRows = 100_000_000
)

var benchmarkDatasets = []struct {
	preset  string
	dayRows int
}{{"zipf", testBedDayRows}, {"uniform", testBedDayRows}, {"analyst", testBedDayRows}, {"analyst", productionDayRows}, {"cdn", productionDayRows}, {"wide", productionDayRows}}

// generateShard returns rowCount consecutive rows of a shard with dayRows rows a day, from its end.
func generateShard(t testing.TB, preset string, dayRows, rowCount int) []*batch.Batch {
	spec, err := workload.NewSpec(preset, 1, dayRows)
	require.NoError(t, err)
	dataset, err := workload.NewDataset(spec)
	require.NoError(t, err)
	var batches []*batch.Batch
	for start := dayRows - rowCount; start < dayRows; start += *batchRows {
		batches = append(batches, dataset.GenerateBatch(0, start, min(start+*batchRows, dayRows)))
	}
	return batches
}

func getBenchmarkOptions() segment.Options {
	return segment.Options{Layout: schema.Layout{Order: schema.RowOrder(*rowOrder)}, Parallelism: *parallelism}
}

type countingWriter struct{ byteCount int }

func (w *countingWriter) Write(data []byte) (int, error) {
	w.byteCount += len(data)
	return io.Discard.Write(data)
}

func measureWrites(b *testing.B, rowCount int, write func(*pagefile.Writer) error) {
	b.ReportAllocs()
	var counter countingWriter
	for b.Loop() {
		output := pagefile.NewWriter(&counter, nil)
		require.NoError(b, write(output))
		require.NoError(b, output.Finish())
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
	b.ReportMetric(float64(counter.byteCount)/float64(b.N*rowCount), "bytes/row")
}

func BenchmarkBuild(b *testing.B) {
	for _, dataset := range benchmarkDatasets {
		for _, rowCount := range []int{10, 1000, 20_000, 50_000, 400_000} {
			b.Run(fmt.Sprintf("%s/%d", dataset.preset, rowCount), func(b *testing.B) {
				batches, options := generateShard(b, dataset.preset, dataset.dayRows, rowCount), getBenchmarkOptions()
				// A batch of a backfill is built once, and sent to both replicas.
				options.IsStored, options.IsTransient = rowCount >= 50_000, rowCount >= 50_000
				measureWrites(b, rowCount, func(output *pagefile.Writer) error {
					return segment.Build(b.Context(), output, batches, options)
				})
			})
		}
	}
}

// buildInputs returns batches as about inputCount segments.
func buildInputs(t testing.TB, batches []*batch.Batch, inputCount int) (inputs []segment.Slice) {
	options := getBenchmarkOptions()
	options.Parallelism = 4
	for group := range slices.Chunk(batches, (len(batches)+inputCount-1)/inputCount) {
		inputs = append(inputs, segmenttest.Build(t, group, options).SliceAll())
	}
	return inputs
}

// BenchmarkMerge merges 40 segments, as a backfill does. With -v, it lists the bytes per row of each section.
func BenchmarkMerge(b *testing.B) {
	for _, dataset := range benchmarkDatasets {
		b.Run(dataset.preset, func(b *testing.B) {
			rowCount := min(*mergedRows, dataset.dayRows)
			inputs := buildInputs(b, generateShard(b, dataset.preset, dataset.dayRows, rowCount), 40)
			merge := func(output *pagefile.Writer) error {
				return segment.Merge(b.Context(), output, inputs, getBenchmarkOptions())
			}
			measureWrites(b, rowCount, merge)
			b.ReportMetric(float64(segment.EstimateMergeMemory(inputs, getBenchmarkOptions()))/float64(rowCount), "reserved-bytes/row")
			if testing.Verbose() {
				b.Log(describeSections(b, segmenttest.Encode(b, merge), rowCount))
			}
		})
	}
}

func describeSections(t testing.TB, data []byte, rowCount int) (description string) {
	file, err := pagefile.OpenBytes(data, nil, nil)
	require.NoError(t, err)
	previousColumn := -1
	for _, tag := range file.ListTags() {
		if column := int(tag >> 48); column != previousColumn {
			description, previousColumn = description+fmt.Sprintf("\ncolumn %d:", column), column
		}
		if size := float64(file.FindSection(tag).CountBytes()) / float64(rowCount); size >= 0.005 {
			description += fmt.Sprintf(" kind %d%s %.2f,", uint16(tag>>32), strings.Repeat("c", int(tag&2)/2), size)
		}
	}
	return description
}

// BenchmarkRead measures single reads at random in the key column of a production segment.
func BenchmarkRead(b *testing.B) {
	built := segmenttest.Merge(b, buildInputs(b, generateShard(b, "wide", productionDayRows, *mergedRows), 16), segment.Options{Parallelism: 4})
	column, runs := built.GetColumn(workload.KeyColumn), built.OpenRuns()
	reader, digestReader := column.NewTextReader(), column.NewDigestReader()
	var text []byte
	var digests []segment.Digest
	var ranges []segment.RowRange
	candidates := make([][]keyhash.Range, 300)
	for index := range candidates {
		for range 1000 {
			hash := digestReader.ReadDigest(rand.Uint32N(column.GetNullCode())).GetHash()
			candidates[index] = append(candidates[index], keyhash.Range{Start: hash, End: hash + 1})
		}
		slices.SortFunc(candidates[index], func(a, b keyhash.Range) int { return cmp.Compare(a.Start, b.Start) })
	}
	nextCode := uint32(0)
	readAhead := func(step uint32) {
		nextCode = (nextCode + step) % column.GetNullCode()
		reader.ReadText(nextCode)
	}
	for _, read := range []struct {
		name string
		run  func(code uint32)
	}{
		{"next text", func(uint32) { readAhead(1) }},
		{"every 12th text", func(code uint32) { readAhead(1 + code%23) }},
		{"text", func(code uint32) { text = column.AppendKey(text[:0], code) }},
		{"text and its code", func(code uint32) { column.FindCode(column.GetKey(code)) }},
		{"digest and its code", func(code uint32) {
			hash := digestReader.ReadDigest(code).GetHash()
			digests = column.AppendDigestsInRanges(digests[:0], []keyhash.Range{{Start: hash, End: hash + 1}})
		}},
		{"1000 hashes", func(code uint32) {
			digests = column.AppendDigestsInRanges(digests[:0], candidates[code%uint32(len(candidates))])
		}},
		{"row", func(code uint32) { column.Codes.Get(int(code)) }},
		{"count", func(code uint32) { column.CountRows(code) }},
		{"runs", func(code uint32) { ranges = runs.AppendRuns(ranges[:0], code) }},
	} {
		b.Run(read.name, func(b *testing.B) {
			for b.Loop() {
				read.run(rand.Uint32N(column.GetNullCode()))
			}
		})
	}
}
