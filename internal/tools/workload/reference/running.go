package reference

import (
	"math/bits"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// Hundreds of key rankings can differ only in their windows and limits. A thread therefore adds each timely row
// once, to running totals. A ranking takes their difference between the end and the start of its window.

// sharedRanking describes the running totals of the key rankings with the same conditions and weights.
type sharedRanking struct {
	// weightColumn is 0 for counts.
	weightColumn schema.ColumnID
	bucketBits   int
	// keys has the claimed keys of all members, and keyPrefixes the top prefixBits bits of their hashes.
	keys        *groupIndex
	keyPrefixes bitmap
	prefixBits  int
}

// listClaimedKeys returns the key of each claimed row of a key ranking.
func listClaimedKeys(request *Request) []Group {
	if request.Query.Limit == 0 {
		return []Group{{request.Claims[0][0]}}
	}
	return request.Groups
}

func getWeightColumn(keyRanking *workload.Query) schema.ColumnID {
	if keyRanking.Limit == 0 {
		return 0
	}
	return keyRanking.Aggregates[0].Column
}

func newSharedRanking(weightColumn schema.ColumnID, members []*Request) *sharedRanking {
	ranking := &sharedRanking{weightColumn: weightColumn}
	var keys []Group
	isKnown := map[Group]bool{}
	for _, request := range members {
		ranking.bucketBits = max(ranking.bucketBits, request.Searches[0].BucketBits)
		for _, key := range listClaimedKeys(request) {
			if !isKnown[key] {
				isKnown[key], keys = true, append(keys, key)
			}
		}
	}
	ranking.keys, ranking.prefixBits = newGroupIndex(keys), bits.Len(uint(len(keys)))+6
	ranking.keyPrefixes = newBitmap(1 << ranking.prefixBits)
	for _, key := range keys {
		ranking.keyPrefixes.add(int(hashCode(key[0]) >> (64 - ranking.prefixBits)))
	}
	return ranking
}

// runningTotals is one thread's state of a sharedRanking. It exists while the thread is inside a member's window.
type runningTotals struct {
	*sharedRanking
	memberCount  int
	recordCount  uint64
	bucketTotals []uint64
	// keyCounts and keySums are indexed like keys.
	keyCounts, keySums []uint64
}

func newRunningTotals(ranking *sharedRanking) *runningTotals {
	keyCount := len(ranking.keys.groups)
	return &runningTotals{
		sharedRanking: ranking, bucketTotals: make([]uint64, 1<<ranking.bucketBits),
		keyCounts: make([]uint64, keyCount), keySums: make([]uint64, keyCount),
	}
}

func (t *runningTotals) addRows(chunk *chunk, rows []int32, scratch *rowBuffer) {
	t.recordCount += uint64(len(rows))
	keys, weights := chunk.records[workload.KeyColumn], chunk.records[t.weightColumn]
	addToBuckets(t.bucketTotals, uint(64-t.bucketBits), rows, chunk.keyHashes, weights)
	for _, row := range keepRowsByHash(rows, chunk.keyHashes, t.keyPrefixes, t.prefixBits, scratch) {
		if index := t.keys.findGroup(Group{keys[row]}); index >= 0 {
			t.keyCounts[index]++
			t.keySums[index] += getWeight(weights, row)
		}
	}
}

//go:noinline
func addToBuckets(totals []uint64, shift uint, rows []int32, hashes []uint64, weights []int64) {
	for _, row := range rows {
		totals[hashes[row]>>(shift%64)] += getWeight(weights, row)
	}
}

// addToTally adds t, multiplied by sign, to the tally of member. The arithmetic is modular, so a subtraction may come first.
func (t *runningTotals) addToTally(member *accumulator, sign int64) {
	request, tally, factor := member.request, member.tally, uint64(sign)
	member.mutex.Lock()
	defer member.mutex.Unlock()
	totals, shift := &tally.Searches[0], t.bucketBits-request.Searches[0].BucketBits
	totals.RecordCounts[0] += factor * t.recordCount
	for bucket, total := range t.bucketTotals {
		totals.BucketTotals[bucket>>shift] += factor * total
	}
	for row, key := range listClaimedKeys(request) {
		index, group := t.keys.findGroup(key), &tally.Groups[row]
		if request.Query.Limit == 0 {
			group.RecordCount += factor * t.recordCount
			group.Cells[0].Equal += factor * t.keyCounts[index]
			continue
		}
		group.RecordCount += factor * t.keyCounts[index]
		high, low := bits.Mul64(factor, t.keySums[index])
		group.Cells[0].addToSum(high+uint64(sign>>63)*t.keySums[index], low)
	}
}
