package reference

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	// A page is pageKeys consecutive key IDs.
	pageKeys = 256
	// firstPageCount pages get counters in the second pass.
	firstPageCount = 1024
)

// keyCounter answers a mode or a top-k with one counter per key.
//
// Counters for all keys miss the cache, so the first pass only totals each page, and the
// second counts the keys of the largest pages. Unless the k-th of those counts exceeds the
// total of every other page, a third pass counts every key.
type keyCounter struct {
	dataset *workload.Dataset
	kind    workload.Kind
	k       int

	// pageTotals has one element per page, and a last one for all singletons.
	pageTotals []uint32
	// pages lists the pages that the current pass counts. It is nil in the first pass.
	pages []int
	// counts[pageOffsets[page]+i] counts key i of a page. Pages that are not listed share offset 0.
	pageOffsets, counts []uint32
	// needsSingletons is set in a third pass whose answer may contain a count of 1.
	needsSingletons bool
	singletons      []uint64
}

type rankedKey struct {
	count uint32
	// number is 0 for every URL key, so that text decides their order.
	number int64
	text   string
}

func newKeyCounter(dataset *workload.Dataset, query workload.Query) *keyCounter {
	pageCount := (dataset.Spec.KeyCount + pageKeys - 1) / pageKeys
	return &keyCounter{dataset: dataset, kind: query.Kind, k: max(1, query.K), pageTotals: make([]uint32, pageCount+1)}
}

func (c *keyCounter) startPass() (byteCount int) {
	if c.pages != nil {
		c.pageOffsets, c.counts = make([]uint32, len(c.pageTotals)), make([]uint32, (len(c.pages)+1)*pageKeys)
		for index, page := range c.pages {
			c.pageOffsets[page] = uint32(index+1) * pageKeys
		}
	}
	return 4 * len(c.counts)
}

func (c *keyCounter) addRows(records *workload.Records, rows []int32) {
	keyIDs, singletonPage := records.KeyIDs, uint64(len(c.pageTotals)-1)
	if c.pages == nil {
		for _, row := range rows {
			c.pageTotals[min(keyIDs[row]/pageKeys, singletonPage)]++
		}
		return
	}
	for _, row := range rows {
		keyID := keyIDs[row]
		c.counts[c.pageOffsets[min(keyID/pageKeys, singletonPage)]+uint32(keyID%pageKeys)]++
		if c.needsSingletons && keyID/pageKeys >= singletonPage {
			c.singletons = append(c.singletons, keyID)
		}
	}
}

func (c *keyCounter) finishPass() (Answer, bool) {
	pages := c.sortPages()
	if c.pages == nil {
		c.pages = pages[:min(len(pages), firstPageCount)]
		return nil, false
	}
	top := c.selectTopKeys()
	c.counts = nil
	var kthCount uint32
	if len(top) == c.k {
		kthCount = top[c.k-1].count
	}
	lacksPages := len(pages) > len(c.pages) && c.pageTotals[pages[len(c.pages)]] >= kthCount
	lacksSingletons := kthCount <= 1 && !c.needsSingletons
	if lacksPages || lacksSingletons {
		c.pages, c.needsSingletons = pages, kthCount <= 1
		return nil, false
	}
	return c.formatAnswer(top), true
}

// sortPages returns the pages that are not empty, by descending total.
func (c *keyCounter) sortPages() []int {
	pages := []int{}
	for page, total := range c.pageTotals[:len(c.pageTotals)-1] {
		if total > 0 {
			pages = append(pages, page)
		}
	}
	slices.SortFunc(pages, func(a, b int) int { return cmp.Or(cmp.Compare(c.pageTotals[b], c.pageTotals[a]), a-b) })
	return pages
}

// selectTopKeys returns the first k counted keys by descending count, then ascending key.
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
	addKey := func(keyID uint64, count uint32) {
		key := rankedKey{count: count, text: string(c.dataset.AppendKey(nil, keyID))}
		if c.dataset.Spec.KeyType == workload.IntegerKeys {
			key.number = c.dataset.GetIntegerKey(keyID)
		}
		if top = append(top, key); len(top) >= 2*c.k {
			truncate()
		}
	}
	for _, page := range c.pages {
		for index, count := range c.counts[c.pageOffsets[page]:][:pageKeys] {
			if count >= minCount {
				addKey(uint64(page*pageKeys+index), count)
			}
		}
	}
	for _, keyID := range c.singletons {
		addKey(keyID, 1)
	}
	truncate()
	return top
}

func (c *keyCounter) formatAnswer(top []rankedKey) Answer {
	if c.kind == workload.Mode {
		if len(top) == 0 {
			return Answer{{Null}}
		}
		return Answer{{top[0].text}}
	}
	answer := make(Answer, len(top))
	for index, key := range top {
		answer[index] = []string{key.text, strconv.FormatUint(uint64(key.count), 10)}
	}
	return answer
}
