// Package dayfiletest builds day files in memory, with options under which a few thousand rows reach every projection.
package dayfiletest

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/dayfile/daybuild"
	"github.com/shardstat/shardstat/internal/storage/segment"
	"github.com/shardstat/shardstat/internal/storage/segment/segmenttest"
)

// GetSmallOptions returns options that keep every projection of a small extent, with several pages, tiers and zones.
// The roles come from the data, which needs segments of at least 1,024 rows for a key column.
func GetSmallOptions() daybuild.Options {
	return daybuild.Options{DiskShare: 1e6, TierBits: 1, PageCells: 128, ChunkPages: 4, DictionaryChunkSize: 1024, MinZoneKeys: 1, MaxHotKeys: 64}
}

// DrawOptions returns GetSmallOptions with random sizes, and with random roles for segmenttest.Columns. Half of
// the results have the typical ones: url is the key, customer the cluster, object an identifier and extreme a dimension.
func DrawOptions(random *rand.Rand) daybuild.Options {
	options := GetSmallOptions()
	options.PageCells, options.ChunkPages, options.DictionaryChunkSize = []int{0, 50, 400}[random.IntN(3)], random.IntN(5), 100<<random.IntN(6)
	options.MaxSortRecords, options.MaxFanIn, options.MaxHotKeys = random.IntN(2), 2+random.IntN(3), random.IntN(200)
	const ts, object, url, size, customer, extreme, latency = 1, 2, 3, 4, 5, 6, 7
	options.Roles = map[schema.ColumnID]dayfile.Role{
		ts: dayfile.TimeRole, object: dayfile.IdentifierRole, url: dayfile.KeyRole, size: dayfile.MeasureRole,
		customer: dayfile.ClusterRole, extreme: dayfile.DimensionRole, latency: dayfile.MeasureRole,
	}
	if random.IntN(2) == 0 {
		return options
	}
	if random.IntN(3) == 0 {
		options.Roles[object], options.Roles[url] = dayfile.KeyRole, dayfile.IdentifierRole
	}
	for range 1 + random.IntN(3) {
		roles := []dayfile.Role{dayfile.UnusedRole, dayfile.UnusedRole, dayfile.MeasureRole, dayfile.DimensionRole, dayfile.MinorDimensionRole, dayfile.AttributeRole}
		options.Roles[schema.ColumnID(1+random.IntN(latency))] = roles[random.IntN(len(roles))]
	}
	return options
}

// BuildSegments divides batches among up to four segments with random layouts.
func BuildSegments(t testing.TB, random *rand.Rand, batches []*batch.Batch) (segments []*segment.Segment) {
	for remainingCount := 1 + random.IntN(4); len(batches) > 0; remainingCount-- {
		batchCount := len(batches)
		if remainingCount > 1 {
			batchCount = 1 + random.IntN(len(batches))
		}
		segments, batches = append(segments, segmenttest.BuildSegment(t, random, batches[:batchCount])), batches[batchCount:]
	}
	return segments
}

// NewInput returns the input of a build of the batches of spans, or of all batches if spans is nil.
func NewInput(segments []*segment.Segment, spans []snapshot.Span) daybuild.Input {
	if spans == nil {
		spans = []snapshot.Span{{}}
		for _, each := range segments {
			spans[0].End += snapshot.Sequence(each.CountBatches())
		}
	}
	return daybuild.Input{Segments: segments, Spans: spans}
}

// Build returns the day file of NewInput(segments, spans).
func Build(t testing.TB, segments []*segment.Segment, spans []snapshot.Span, options daybuild.Options) *dayfile.File {
	storage := new(Storage)
	require.NoError(t, daybuild.Build(t.Context(), storage, NewInput(segments, spans), options))
	return Open(t, storage)
}

// Open returns the complete day file in storage.
func Open(t testing.TB, storage *Storage) *dayfile.File {
	file, err := dayfile.Open(storage.OpenPart, nil)
	require.NoError(t, err)
	require.NotNil(t, file)
	return file
}
