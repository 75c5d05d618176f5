package reference

import (
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

const (
	sliceBits    = 8
	sliceCount   = 1 << sliceBits
	minSlotCount = 16
	slotBytes    = int(unsafe.Sizeof(keySlot{}))
)

// keyTable holds the exact totals of the listed keys that one checker owns.
//
// It is divided by hash into slices. When it outgrows its limit, it discards its last slice, which a further pass
// then lists. Its memory is therefore bounded without an estimate of the number of keys.
type keyTable struct {
	dense                    *denseTable
	firstSlice, maxSlotCount int
	slices                   [sliceCount]keySlice
	slotCount                atomic.Int64
	// endSlice is the first discarded slice. It decreases under discardMutex.
	endSlice     atomic.Int64
	discardMutex sync.Mutex
	// partitionedBatches pools the *[sliceCount][]keyEntry of addEntries.
	partitionedBatches sync.Pool
}

// keySlice is an open-addressing table.
type keySlice struct {
	mutex    sync.Mutex
	slots    []keySlot
	keyCount int
}

type keySlot struct {
	KeyTotal
	ranking uint32
	isUsed  bool
}

func (s *keySlot) hasKey(entry *keyEntry) bool {
	return s.Code == entry.Code && s.ranking == entry.ranking && s.isUsed
}

// newKeyTable leaves at least an eighth of its memory to the keys that are not dense.
func newKeyTable(dataset *workload.Dataset, pass *Pass, limits limits) *keyTable {
	dense := newDenseTable(dataset, pass, limits.denseBlockBits, limits.maxSlotCount*slotBytes/8*7)
	table := &keyTable{dense: dense, firstSlice: pass.FirstSlice, maxSlotCount: limits.maxSlotCount - dense.byteCount/slotBytes}
	table.endSlice.Store(int64(dense.endSlice))
	table.partitionedBatches.New = func() any { return new([sliceCount][]keyEntry) }
	return table
}

func (t *keyTable) addEntries(entries []keyEntry) {
	batches, _ := t.partitionedBatches.Get().(*[sliceCount][]keyEntry)
	defer t.partitionedBatches.Put(batches)
	for _, entry := range entries {
		index := getSlice(entry.getHash())
		batches[index] = append(batches[index], entry)
	}
	for index, batch := range batches {
		if batches[index] = batch[:0]; len(batch) == 0 {
			continue
		}
		slice := &t.slices[index]
		slice.mutex.Lock()
		if index < int(t.endSlice.Load()) {
			t.slotCount.Add(int64(slice.reserveSlots(len(batch))))
			slice.addEntries(batch)
		}
		slice.mutex.Unlock()
		if t.slotCount.Load() > int64(t.maxSlotCount) {
			t.discardSlices()
		}
	}
}

// discardSlices keeps at least the first slice, so that every pass makes progress.
func (t *keyTable) discardSlices() {
	t.discardMutex.Lock()
	defer t.discardMutex.Unlock()
	for t.slotCount.Load() > int64(t.maxSlotCount) && int(t.endSlice.Load()) > t.firstSlice+1 {
		slice := &t.slices[t.endSlice.Add(-1)]
		slice.mutex.Lock()
		t.slotCount.Add(-int64(len(slice.slots)))
		slice.slots = nil
		slice.mutex.Unlock()
	}
}

// allocateTouched writes to the new slice. A page that is first read and then written faults twice, and interrupts all cores.
func allocateTouched[T any](length int) []T {
	elements := make([]T, length)
	clear(elements)
	return elements
}

// reserveSlots keeps s at most three quarters full after keyCount more keys, and returns the number of added slots.
func (s *keySlice) reserveSlots(keyCount int) (addedCount int) {
	previous, slotCount := s.slots, max(minSlotCount, len(s.slots))
	for 4*(s.keyCount+keyCount) > 3*slotCount {
		slotCount *= 2
	}
	if slotCount > len(previous) {
		s.slots = allocateTouched[keySlot](slotCount)
		for _, slot := range previous {
			if slot.isUsed {
				*s.findSlot(&keyEntry{slot.KeyTotal, slot.ranking}) = slot
			}
		}
	}
	return slotCount - len(previous)
}

func (s *keySlice) findSlot(entry *keyEntry) *keySlot {
	mask := uint64(len(s.slots) - 1)
	for index := entry.getHash() >> 32; ; index++ {
		if slot := &s.slots[index&mask]; slot.hasKey(entry) || !slot.isUsed {
			return slot
		}
	}
}

func (s *keySlice) addEntries(entries []keyEntry) {
	for index := range entries {
		entry := &entries[index]
		if slot := s.findSlot(entry); slot.isUsed {
			slot.Total += entry.Total
		} else {
			*slot, s.keyCount = keySlot{entry.KeyTotal, entry.ranking, true}, s.keyCount+1
		}
	}
}

// findRivals returns a result without tallies. All entries of the pass must have been added.
func (t *keyTable) findRivals(dataset *workload.Dataset, requests []*Request) *PassResult {
	type ranking struct {
		requestIndex int
		column       *workload.Column
		leader       KeyTotal
	}
	var rankings []ranking
	for requestIndex, request := range requests {
		for _, search := range request.Searches {
			for _, leader := range search.Leaders {
				rankings = append(rankings, ranking{requestIndex, dataset.GetColumn(search.Column), leader})
			}
		}
	}
	result := newPassResult()
	result.EndSlice = int(t.endSlice.Load())
	for index := range result.EndSlice {
		result.KeyCount += t.slices[index].keyCount
	}
	var mutex sync.Mutex
	runParallel(result.EndSlice, func(index int) {
		var order valueOrder
		for _, slot := range slices.DeleteFunc(t.slices[index].slots, func(slot keySlot) bool { return !slot.isUsed }) {
			if r := &rankings[slot.ranking]; order.ranksBefore(r.column, slot.KeyTotal, r.leader) {
				mutex.Lock()
				result.Rivals[r.requestIndex] = Rival{r.column.ID, slot.KeyTotal, r.leader}
				mutex.Unlock()
			}
		}
	})
	t.dense.addRivals(result)
	return result
}
