package daybuild_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/daybuild"
	"github.com/shardstat/shardstat/internal/storage/dayfile/dayfiletest"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// scanCase reads what one step of a query would from one day. It returns the number of cells in the pages that it has read.
type scanCase struct {
	name string
	run  func(ctx context.Context, file *dayfile.File) (cellCount int)
}

func findProjection(file *dayfile.File, name string) *dayfile.Projection {
	return &file.Projections[slices.IndexFunc(file.Projections, func(listed dayfile.Projection) bool { return listed.Name == name })]
}

// newScanCase decodes columns in the cells of a projection that satisfy condition.
func newScanCase(name string, listed *dayfile.Projection, condition projection.Condition, columns ...int) scanCase {
	return scanCase{name, func(ctx context.Context, file *dayfile.File) int {
		pages := file.OpenProjection(listed).FindPages(ctx, condition)
		pages.Scan(ctx, func(page *projection.Page) bool {
			for _, column := range columns {
				page.ReadColumn(column)
			}
			return true
		})
		return pages.CountCells()
	}}
}

// samplePrefixes returns the first width columns of about count cells.
func samplePrefixes(ctx context.Context, reader *projection.Reader, condition projection.Condition, width, count int) (tuples []int64) {
	random, pages := rand.New(rand.NewPCG(1, 1)), reader.FindPages(ctx, condition)
	cellCount := pages.CountCells()
	pages.Scan(ctx, func(page *projection.Page) bool {
		for index := range page.CountSelected() {
			if random.IntN(cellCount) < count {
				for column := range width {
					tuples = append(tuples, page.ReadColumn(column)[index])
				}
			}
		}
		return true
	})
	return tuples
}

func listScanCases(ctx context.Context, file *dayfile.File) []scanCase {
	cells, heavy, hashes := findProjection(file, "key cells"), findProjection(file, "heavy key cells"), findProjection(file, "key by hash")
	listColumns := func(listed *dayfile.Projection) (key, status, size, count int) {
		return listed.FindColumn(dayfile.CodeKind, workload.KeyColumn), listed.FindColumn(dayfile.CodeKind, workload.StatusColumn),
			listed.FindColumn(dayfile.ValueKind, workload.ValueColumn), listed.FindColumn(dayfile.CountKind, 0)
	}
	key, status, size, count := listColumns(cells)
	heavyKey, heavyStatus, heavySize, heavyCount := listColumns(heavy)
	keys := make(bitpack.Set, file.FindSource(workload.KeyColumn).DistinctCount/64)
	for index := range keys {
		keys[index] = rand.Uint64()
	}
	var hotCodes []uint32
	for tuple := range slices.Chunk(samplePrefixes(ctx, file.OpenProjection(findProjection(file, "hash by key")), projection.InRanges(0, projection.Range{Max: 2}), 2, 1000), 2) {
		hotCodes = append(hotCodes, uint32(tuple[1]))
	}
	slices.Sort(hotCodes)
	middleKey := file.OpenDictionary(workload.KeyColumn).GetKey(uint32(32 * len(keys)))
	return []scanCase{
		newScanCase("no column", cells, nil),
		newScanCase("disjunction", cells, projection.Or(projection.InRanges(status, projection.Range{Min: 3, Max: 4}), projection.InRanges(size, projection.Range{Min: 1e6, Max: 1e12})), size, count),
		newScanCase("key set", cells, projection.InSet(key, keys), size, count),
		newScanCase("heavy tiers", heavy, projection.InRanges(heavyStatus, projection.Range{}), heavyKey, heavySize, heavyCount),
		newScanCase("one cluster", cells, projection.InRanges(1, projection.Range{Min: 1000, Max: 1000}), key, size, count),
		{"pages of a cluster's values", func(ctx context.Context, file *dayfile.File) int {
			return file.OpenProjection(findProjection(file, "value cells")).FindPages(ctx, projection.InRanges(1, projection.Range{Min: 1000, Max: 1000})).CountCells()
		}},
		newScanCase("2000 keys", cells, projection.HasPrefix(3, samplePrefixes(ctx, file.OpenProjection(cells), nil, 3, 2000)), size, count),
		newScanCase("2000 hashes", hashes, projection.HasPrefix(1, samplePrefixes(ctx, file.OpenProjection(hashes), nil, 1, 2000)), 1, 2, 3),
		{"1000 heavy texts", func(_ context.Context, file *dayfile.File) (keyCount int) {
			for range file.OpenDictionary(workload.KeyColumn).ScanKeys(hotCodes) {
				keyCount++
			}
			return keyCount
		}},
		{"code of a text", func(_ context.Context, file *dayfile.File) int {
			file.OpenDictionary(workload.KeyColumn).FindCode(middleKey)
			return 1
		}},
	}
}

// BenchmarkScan reads a day of a request log. A cold run starts with nothing in the page cache or in the operating system's.
func BenchmarkScan(b *testing.B) {
	storage := newDirectoryStorage(b, *keptDirectory)
	if manifest, _ := storage.OpenPart(dayfile.ManifestPart); manifest == nil {
		options := daybuild.DefaultOptions
		options.MemoryBytes = *memoryMiB << 20
		require.NoError(b, daybuild.Build(b.Context(), storage, dayfiletest.NewInput(storage.loadSegments(*datasetName, *dayRecords), nil), options))
	}
	openFile := func(access *pagecache.Access) *dayfile.File {
		storage.cache = pagecache.New(1 << 30)
		file, err := dayfile.Open(storage.OpenPart, access)
		require.NoError(b, err)
		return file
	}
	for _, each := range listScanCases(b.Context(), openFile(nil)) {
		for _, temperature := range []string{"cold", "warm"} {
			b.Run(each.name+"/"+temperature, func(b *testing.B) {
				access := pagecache.NewAccess()
				file, cellCount := openFile(access), 0
				each.run(b.Context(), file)
				access.TakeDiskBytes()
				var cpuSeconds float64
				for b.Loop() {
					if temperature == "cold" {
						b.StopTimer()
						storage.dropCaches(file.ListParts())
						b.StartTimer()
					}
					startTime := getCPUTime()
					if temperature == "cold" {
						file = openFile(access)
					}
					cellCount = each.run(b.Context(), file)
					cpuSeconds += (getCPUTime() - startTime).Seconds()
				}
				b.ReportMetric(1e3*cpuSeconds/float64(b.N), "CPU-ms")
				b.ReportMetric(float64(access.TakeDiskBytes())/1e6/float64(b.N), "disk-MB")
				b.ReportMetric(float64(cellCount), "cells")
			})
		}
	}
}

func (s *directoryStorage) dropCaches(partIndexes []int) {
	for _, index := range partIndexes {
		_, file, err := s.openFile(fmt.Sprintf("%d.part", index))
		require.NoError(s.b, err)
		file.DropCache()
		require.NoError(s.b, file.Close())
	}
}
