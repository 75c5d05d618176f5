package daybuild

import (
	"math/bits"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
)

const (
	// leaderTier is the last tier that has the leading keys of a cluster. journal/month-for-all-groups.md has the measurements.
	leaderTier = heavyTierCount
	// Up to maxPromotedKeys keys of a cluster are in that tier for their count, and up to maxLeadingKeys are in
	// dayfile.LeadingRows. As many more lead by their sum. Either limit is at most one key per recordsPerLeader records of a mean cluster.
	maxPromotedKeys, maxLeadingKeys, recordsPerLeader = 48, 32, 32
)

// largestWeights holds the largest weights of each cluster, in ascending order. They only choose tiers, so they may be rounded.
type largestWeights struct {
	length  int
	weights []float32
}

// newLargestWeights returns lists in which at most maxLeaderCount keys of a cluster are leaders.
func (b *builder) newLargestWeights(maxLeaderCount int) largestWeights {
	clusterCount := b.FindRole(dayfile.ClusterRole).DistinctCount + 1
	length := 1 + min(maxLeaderCount, int(b.RecordCount)/clusterCount/recordsPerLeader)
	return largestWeights{length, make([]float32, clusterCount*length)}
}

func (l *largestWeights) addWeight(cluster, weight int64) {
	if list := l.weights[int(cluster)*l.length:][:l.length]; float32(weight) > list[0] {
		position, _ := slices.BinarySearch(list, float32(weight))
		copy(list, list[1:position])
		list[position-1] = float32(weight)
	}
}

// isLeader holds for fewer than length keys of a cluster, so it is false for all keys that tie at the end of its list.
func (l *largestWeights) isLeader(cluster, weight int64) bool {
	return float32(weight) > l.weights[int(cluster)*l.length]
}

// promoteClusterLeaders moves the leading keys of each cluster to leaderTier, unless they are heavier. The stored bounds of a small
// cluster's later tiers are then far below its leaders, so a ranking within clusters does not read those tiers, which have most keys.
//
// weights has each key's code and count, its positive sum if there is a main measure, and its smallest and its largest cluster.
func (b *builder) promoteClusterLeaders(weights *table) {
	cluster := b.FindRole(dayfile.ClusterRole)
	if cluster == nil || cluster.DistinctCount >= maxLeaderClusters {
		return
	}
	minColumn, largest := weights.FindColumn(dayfile.MinKind, cluster.ID), b.newLargestWeights(maxPromotedKeys)
	for weightColumn := 1; weightColumn < minColumn; weightColumn++ {
		// A key of several clusters has no stored weight in any one of them.
		scanSoleKeys := func(visit func(code, cluster, weight int64)) {
			b.scanTable(weights, nil).produce(func(batch cellBatch) {
				keyWeights, firsts, lasts := batch.ReadColumn(weightColumn), batch.ReadColumn(minColumn), batch.ReadColumn(minColumn+1)
				for index, code := range batch.ReadColumn(0) {
					if firsts[index] == lasts[index] {
						visit(code, firsts[index], keyWeights[index])
					}
				}
			})
		}
		clear(largest.weights)
		scanSoleKeys(func(_, cluster, weight int64) { largest.addWeight(cluster, weight) })
		scanSoleKeys(func(code, cluster, weight int64) {
			if weight > 1 && largest.isLeader(cluster, weight) {
				b.tiers.setTier(code, min(b.tiers.getTier(code), leaderTier))
			}
		})
	}
}

// defineHashFilter returns the projection that shows which hashes a cluster lacks. A leader of a month is absent from many of its
// days. This filter has a twentieth of the bytes of the hash index, and several small clusters share each of its pages.
func (p *plan) defineHashFilter(source *dayfile.Source) definition {
	// With these further bits, a cluster of the mean size has under an eighth of all prefixes. Most clusters are far smaller.
	const spareBits = 3
	cluster := p.FindRole(dayfile.ClusterRole)
	prefixBits := bits.Len(uint(source.DistinctCount/(cluster.DistinctCount+1))) + spareBits
	filter := newRankedProjection("hash prefixes by cluster", source.ID, dayfile.TierCount,
		listColumns(dayfile.SoleClusterKind, cluster), columns{{Kind: dayfile.HashPrefixKind, Source: source.ID, Shift: uint8(keyhash.Bits - prefixBits)}})
	// Keys share prefixes, so they are grouped before the check of the pages, which expects distinct cells.
	return definition{Projection: filter, retention: required, perKey: &filter}
}
