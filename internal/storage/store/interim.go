package store

import (
	"context"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// These functions keep a segment as one page, until package segment reads page files itself.

func interimOptions(int) segment.Options { return segment.Options{} }

func interimOpen(reader *pagefile.Reader, access *pagecache.Access) (*segment.Segment, error) {
	data, err := reader.FindSection(0).ReadPage(access, 0)
	if err != nil {
		return nil, err
	}
	return segment.Open(data)
}

func interimWithAccess(opened *segment.Segment, _ *pagecache.Access) *segment.Segment { return opened }

func interimBuild(_ context.Context, writer *pagefile.Writer, batches []*batch.Batch, options segment.Options) error {
	writer.WriteSection(0, segment.Build(batches, options))
	return nil
}

func interimMerge(_ context.Context, writer *pagefile.Writer, sources []segment.Slice, options segment.Options) error {
	segments := make([]*segment.Segment, len(sources))
	for index, source := range sources {
		segments[index] = source.Segment
	}
	writer.WriteSection(0, segment.Merge(segments, options))
	return nil
}

func interimEstimateBuildMemory([]*batch.Batch, segment.Options) int64 { return 0 }

func interimEstimateMergeMemory(sources []segment.Slice, _ segment.Options) int64 {
	return 100 * int64(segment.Lease{Slices: sources}.CountRecords())
}
