package dedup

import (
	"context"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/value"
)

// appendDigest appends catalog.IDDigestBytes. The catalog stores them.
func appendDigest(digests []byte, id value.Key) []byte {
	digest := xxh3.HashString128(string(id)).Bytes()
	return append(digests, digest[:]...)
}

func (x *Index) serveDigests(ctx context.Context, source *source) (*[]byte, error) {
	return x.encodeIDs(ctx, *source, catalog.IDDigestBytes, appendDigest)
}

// findPurged sets the elements of isSeen for the records that repeat a purged one of the window.
func (s *shard) findPurged(ctx context.Context, records []Record, isSeen []bool) error {
	start := 0
	for chunk := range slices.Chunk(records, catalog.MaxIDDigestCount) {
		request := &catalog.PurgedIDRequest{Table: s.key.table, Shard: s.key.name}
		for index := range chunk {
			request.Digests = appendDigest(request.Digests, chunk[index].ID)
		}
		reply, err := s.index.config.Catalog.FindPurgedIDs(ctx, request)
		if err != nil {
			return err
		}
		isChunkSeen := isSeen[start:]
		for _, index := range reply.Stored {
			isChunkSeen[index] = true
		}
		for _, index := range reply.Rejected {
			isChunkSeen[index] = isChunkSeen[index] || chunk[index].IsRejected
		}
		start += len(chunk)
	}
	return nil
}
