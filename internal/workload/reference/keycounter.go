package reference

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/shardstat/shardstat/internal/workload"
)

// keyCounter answers a mode or a top-k with one counter per key that can repeat.
type keyCounter struct {
	dataset *workload.Dataset
	kind    workload.Kind
	k       int
	counts  []uint32
	// repeatedKeyCount is the number of counts that are at least 2.
	repeatedKeyCount int
	// singletons holds the IDs of the keys without a counter, as long as
	// repeatedKeyCount < k. After that no key with a count of 1 is in the answer.
	singletons []uint64
}

type rankedKey struct {
	count uint32
	// number is 0 for every URL key, so that text decides their order.
	number int64
	text   string
}

func newKeyCounter(dataset *workload.Dataset, query workload.Query) *keyCounter {
	return &keyCounter{dataset: dataset, kind: query.Kind, k: max(1, query.K), counts: make([]uint32, dataset.Spec.KeyCount)}
}

func (c *keyCounter) addRows(records *workload.Records, rows []int32) {
	counts, keyIDs := c.counts, records.KeyIDs
	if c.repeatedKeyCount >= c.k {
		for _, row := range rows {
			if keyID := keyIDs[row]; keyID < uint64(len(counts)) {
				counts[keyID]++
			}
		}
		return
	}
	for _, row := range rows {
		if keyID := keyIDs[row]; keyID >= uint64(len(counts)) {
			c.singletons = append(c.singletons, keyID)
		} else if counts[keyID]++; counts[keyID] == 2 {
			c.repeatedKeyCount++
		}
	}
}

func (c *keyCounter) finishPass() (Answer, bool) {
	top := c.selectTopKeys()
	if c.kind == workload.Mode {
		if len(top) == 0 {
			return Answer{{Null}}, true
		}
		return Answer{{top[0].text}}, true
	}
	answer := make(Answer, len(top))
	for index, key := range top {
		answer[index] = []string{key.text, strconv.FormatUint(uint64(key.count), 10)}
	}
	return answer, true
}

// selectTopKeys returns the first k keys by descending count, then ascending key.
func (c *keyCounter) selectTopKeys() []rankedKey {
	var top []rankedKey
	minCount := uint32(1)
	truncate := func() {
		slices.SortFunc(top, func(a, b rankedKey) int {
			return cmp.Or(cmp.Compare(b.count, a.count), cmp.Compare(a.number, b.number), cmp.Compare(a.text, b.text))
		})
		if len(top) >= c.k {
			top, minCount = top[:c.k], top[c.k-1].count
		}
	}
	offer := func(keyID uint64, count uint32) {
		if count < minCount {
			return
		}
		key := rankedKey{count: count, text: string(c.dataset.AppendKey(nil, keyID))}
		if c.dataset.Spec.KeyType == workload.IntegerKeys {
			key.number = c.dataset.GetIntegerKey(keyID)
		}
		if top = append(top, key); len(top) >= 2*c.k {
			truncate()
		}
	}
	for keyID, count := range c.counts {
		offer(uint64(keyID), count)
	}
	for _, keyID := range c.singletons {
		offer(keyID, 1)
	}
	truncate()
	return top
}
