package daybuild

import (
	"cmp"
	"math/bits"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/intpack"
	"github.com/shardstat/shardstat/internal/base/radix"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

const (
	// itemBytes is the size of a record's two radix.Items.
	itemBytes = 32
	// maxRecordBytes covers the records of the usual projections, so that the first sort allocates enough for all.
	maxRecordBytes = 96
	// maxSlotBits keeps the slots of a sorter within the processor's cache.
	maxSlotBits = 16
	// sortMorsel items take about half a millisecond to sort.
	sortMorsel = 1 << 13
)

// sortMemory is kept from one sort to the next, so that a build does not allocate its budget dozens of times.
type sortMemory struct {
	arena   []int64
	isInUse bool
}

// take returns wordCount words. One sort must not feed another, which would need twice the budget; see deriveFromGroups.
func (m *sortMemory) take(wordCount int) []int64 {
	if m.isInUse {
		panic("daybuild: a sort is nested in another")
	}
	if m.isInUse = true; wordCount > len(m.arena) {
		m.arena = nil // The collector may free the old arena before the new one is allocated.
		m.arena = make([]int64, wordCount)
	}
	return m.arena[:wordCount]
}

func viewItems(words []int64) []radix.Item {
	return unsafe.Slice((*radix.Item)(unsafe.Pointer(&words[0])), 8*len(words)/int(unsafe.Sizeof(radix.Item{})))
}

// sorter sorts the records that fit its memory.
type sorter struct {
	*builder
	layout *recordLayout
	// records holds count records back to back, and has room for len(items).
	records       []int64
	count         int
	items, buffer []radix.Item
	// slots is a cache of recent keys: 32 bits of a key's hash above its record's index plus 1. It combines
	// most records of a projection with few cells before they are sorted, and costs little for any other.
	slots  []uint64
	output *recordBatch
}

// sortRecords passes the records of produce, which are at most maxCount, to emit in the order of their keys. It may combine equal keys.
func (b *builder) sortRecords(layout *recordLayout, maxCount int, produce func(add func(*recordBatch)), emit func(*recordBatch)) {
	s := b.newSorter(layout, maxCount)
	defer s.output.release()
	defer func() { b.sorts.isInUse = false }()
	var runs []run
	file := b.writeScratchFile(func(output *pagefile.Writer) {
		spill := func() { runs = append(runs, b.writeRun(output, len(runs), layout, s.drain)) }
		produce(func(records *recordBatch) {
			if s.count+records.count > len(s.items) {
				spill()
			}
			s.addBatch(records)
		})
		if len(runs) > 0 {
			spill()
		}
	})
	if len(runs) == 0 {
		b.removeScratchFile(file)
		s.drain(emit)
		return
	}
	b.mergeAllRuns(file, runs, layout, emit)
}

func (s *sorter) drain(emit func(*recordBatch)) {
	items, wordCount := s.items[:s.count], s.layout.countWords()
	next := uint32(0)
	s.forEachMorsel(items, func(morsel []radix.Item) {
		for index := range morsel {
			morsel[index].Index, next = next, next+1
		}
	})
	s.sortByWord(items, 0)
	for ; len(items) > 0; items = items[s.output.count:] {
		s.output.count = min(len(items), intpack.MaxCount)
		// The first word's loop has the cache misses, which overlap. The later words then find the records in the cache.
		for word, words := range s.output.words {
			for index, item := range items[:s.output.count] {
				words[index] = s.records[int(item.Index)*wordCount+word]
			}
		}
		emit(s.output)
		s.yield()
	}
	s.count = 0
	clear(s.slots)
}

func (s *sorter) addBatch(records *recordBatch) {
	const multiplier = 0x1e3779b97f4a7c15
	buffer := intpack.TakeBuffer()
	defer intpack.ReleaseBuffers(buffer)
	hashes, keyWordCount, wordCount := buffer[:records.count], s.layout.keyWordCount, len(records.words)
	clear(hashes)
	for _, keys := range records.words[:keyWordCount] {
		for index, key := range keys[:len(hashes)] {
			mixed := hashes[index] + key
			hashes[index] = (mixed ^ mixed>>29) * multiplier
		}
	}
	for index, hash := range hashes {
		slot, tag := &s.slots[uint64(hash)>>(64-maxSlotBits)&uint64(len(s.slots)-1)], uint64(hash)>>16<<32
		if *slot>>32<<32 == tag && uint32(*slot) != 0 && s.maybeCombine(s.records[int(uint32(*slot)-1)*wordCount:][:wordCount], records, index) {
			continue
		}
		record := s.records[s.count*wordCount:][:wordCount]
		for word, words := range records.words {
			record[word] = words[index]
		}
		s.count++
		*slot = tag | uint64(s.count)
	}
}

// maybeCombine adds one of records to record, if their keys are equal.
func (s *sorter) maybeCombine(record []int64, records *recordBatch, index int) bool {
	keyWordCount := s.layout.keyWordCount
	for word, keys := range records.words[:keyWordCount] {
		if keys[index] != record[word] {
			return false
		}
	}
	for position, each := range s.layout.operations {
		record[keyWordCount+position] = each.apply(record[keyWordCount+position], records.words[keyWordCount+position][index])
	}
	return true
}

// sortByWord sorts the items of records whose earlier words are equal.
func (s *sorter) sortByWord(items []radix.Item, word int) {
	wordCount := s.layout.countWords()
	s.forEachMorsel(items, func(morsel []radix.Item) {
		for index, item := range morsel {
			morsel[index].Key = uint64(s.records[int(item.Index)*wordCount+word])
		}
	})
	if s.sortItems(items); word+1 == s.layout.keyWordCount {
		return
	}
	for start, end := 0, 1; start < len(items); start, end = end, end+1 {
		for end < len(items) && items[end].Key == items[start].Key {
			end++
		}
		if end-start > 1 {
			s.sortByWord(items[start:end], word+1)
		}
		if start/sortMorsel != end/sortMorsel {
			s.yield()
		}
	}
}

func (s *sorter) forEachMorsel(items []radix.Item, process func([]radix.Item)) {
	const morselSize = 2 * sortMorsel
	for ; len(items) > morselSize; items = items[morselSize:] {
		process(items[:morselSize])
		s.yield()
	}
	process(items)
}

// sortItems divides items by their leading digit until radix.Sort, which cannot yield, takes only a morsel.
func (s *sorter) sortItems(items []radix.Item) {
	if len(items) <= sortMorsel {
		radix.Sort(items, s.buffer[:len(items)])
		return
	}
	low, high := items[0].Key, items[0].Key
	s.forEachMorsel(items, func(morsel []radix.Item) {
		for _, item := range morsel {
			low, high = min(low, item.Key), max(high, item.Key)
		}
	})
	if low == high {
		return
	}
	const digitBits = 10
	shift := uint(max(bits.Len64(high-low)-digitBits, 0)) % 64
	var ends [1 << digitBits]uint32
	s.forEachMorsel(items, func(morsel []radix.Item) {
		for _, item := range morsel {
			ends[(item.Key-low)>>shift]++
		}
	})
	total := uint32(0)
	for digit, count := range ends {
		ends[digit], total = total, total+count
	}
	s.forEachMorsel(items, func(morsel []radix.Item) {
		for _, item := range morsel {
			end := &ends[(item.Key-low)>>shift]
			s.buffer[*end] = item
			*end++
		}
	})
	distributed := s.buffer
	s.forEachMorsel(items, func(morsel []radix.Item) { distributed = distributed[copy(morsel, distributed):] })
	start := uint32(0)
	for _, end := range ends {
		if s.sortItems(items[start:end]); start/sortMorsel != end/sortMorsel {
			s.yield()
		}
		start = end
	}
}

func (b *builder) newSorter(layout *recordLayout, maxCount int) *sorter {
	recordBytes := 8*layout.countWords() + itemBytes
	sortBytes, _ := b.divideSortMemory()
	// A whole batch must fit.
	capacity := max(min(sortBytes/recordBytes, cmp.Or(b.options.MaxSortRecords, maxCount), maxCount), min(maxCount, intpack.MaxCount), 1)
	s := &sorter{builder: b, layout: layout, output: layout.newBatch(), slots: make([]uint64, 1<<min(bits.Len(uint(capacity)), maxSlotBits))}
	arena := b.sorts.take(max(capacity*recordBytes, min(sortBytes, maxRecordBytes*int(b.RecordCount))) / 8)
	s.records, s.items, s.buffer = arena[:capacity*layout.countWords()], viewItems(arena[len(arena)-4*capacity:][:2*capacity]), viewItems(arena[len(arena)-2*capacity:])
	return s
}
