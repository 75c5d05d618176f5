package daybuild

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

const (
	// leadersPerCluster keys of each cluster have a hot copy, for a search of the leaders of all clusters.
	leadersPerCluster = 16
	maxLeaderClusters = 1 << 14
)

// writeHotKeys copies the texts of the heaviest keys, and returns the number of levels. Each of the first tiers is a
// level, so that a short ranking reads few pages. The next level has the most frequent keys of
// the clusters from the other tiers, and the last one the remaining keys of dayfile.LeadingRows.
func (b *builder) writeHotKeys(output *pagefile.Writer, source *dayfile.Source) (levelCount int) {
	if source.Type != value.Text {
		return 0
	}
	endTier := 0
	for keyCount := uint64(0); endTier < dayfile.TierCount-1; endTier++ {
		if keyCount += source.Tiers[endTier].KeyCount; keyCount > uint64(b.options.MaxHotKeys) {
			break
		}
	}
	levels := make([][]uint32, endTier+1)
	hashByKey := newRankedProjection("hot keys", source.ID, dayfile.TierCount-1, listColumns(dayfile.TierKind, source), listColumns(dayfile.CodeKind, source), listColumns(dayfile.HashKind, source))
	if hashByKey.EndTier = endTier; endTier > 0 {
		b.computeStream(hashByKey).produce(func(batch cellBatch) {
			codes := batch.ReadColumn(1)
			for index, tier := range batch.ReadColumn(0) {
				levels[tier] = append(levels[tier], uint32(codes[index]))
			}
		})
	}
	levels[endTier] = b.findClusterLeaders(source, int64(endTier))
	levels = append(levels, b.listOtherLeaders(source, int64(endTier), levels[endTier]))
	levels = slices.DeleteFunc(levels, func(codes []uint32) bool { return len(codes) == 0 })
	b.sorts = sortMemory{} // The writer needs that memory.
	dictionary, writer := b.openDictionary(source), segment.NewDictionaryWriter(b.ctx, output)
	for level, codes := range levels {
		writeCodes(output, dayfile.GetHotCodesID(level), codes)
		writer.BeginDictionary(segment.DictionaryOptions{Name: uint32(level), Type: source.Type, ChunkSize: segment.MaxRows})
		for _, code := range codes {
			writer.AddKey([]byte(dictionary.GetKey(code)))
			b.yield()
		}
	}
	writer.Finish()
	return len(levels)
}

// listOtherLeaders returns the ascending non-NULL codes of dayfile.LeadingRows from firstTier on, without the ascending listedCodes.
func (b *builder) listOtherLeaders(source *dayfile.Source, firstTier int64, listedCodes []uint32) (codes []uint32) {
	for _, pair := range b.leaders.pairs {
		code := uint32(pair)
		if _, isListed := slices.BinarySearch(listedCodes, code); !isListed && int(code) < source.DistinctCount && b.tiers.getTier(int64(code)) >= firstTier {
			codes = append(codes, code)
		}
	}
	slices.Sort(codes)
	return slices.Compact(codes)
}

// findClusterLeaders returns the ascending codes from firstTier on that are among the most frequent keys of a cluster.
func (b *builder) findClusterLeaders(source *dayfile.Source, firstTier int64) (codes []uint32) {
	cluster := b.FindRole(dayfile.ClusterRole)
	if cluster == nil || cluster.DistinctCount > maxLeaderClusters {
		return nil
	}
	// An entry is a count above a code. Each list descends.
	leaders := make([][leadersPerCluster]int64, cluster.DistinctCount+1)
	b.computeStream(newRankedProjection("cluster leaders", source.ID, dayfile.TierCount,
		listColumns(dayfile.TierKind, source), listColumns(dayfile.CodeKind, cluster, source), columns{countColumn},
	)).produce(func(batch cellBatch) {
		keys, counts := batch.ReadColumn(2), batch.ReadColumn(3)
		for index, code := range batch.ReadColumn(1) {
			list, entry := &leaders[code], counts[index]<<32|keys[index]
			for position := len(list) - 1; position >= 0 && list[position] < entry; position-- {
				if position+1 < len(list) {
					list[position+1] = list[position]
				}
				list[position] = entry
			}
		}
	})
	for index := range leaders {
		for _, entry := range leaders[index] {
			// Among keys that occur once, these are no likelier to lead than any others.
			if code := uint32(entry); entry>>32 > 1 && int(code) < source.DistinctCount && b.tiers.getTier(int64(code)) >= firstTier {
				codes = append(codes, code)
			}
		}
	}
	slices.Sort(codes)
	return slices.Compact(codes)
}
