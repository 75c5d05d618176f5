package memory

import (
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"unsafe"
)

// hugePageBytes is the size of a transparent huge page on the common processors.
const hugePageBytes = 2 << 20

// PreferHugePages asks the kernel to back a large table that is accessed at random with huge pages. A
// miss in the TLB costs as much as one in the cache, and several times that in a virtual machine.
func PreferHugePages[T any](table []T) {
	var element T
	findHugePages(unsafe.Pointer(unsafe.SliceData(table)), len(table)*int(unsafe.Sizeof(element))).advise(true)
}

// addressRange does not keep its memory alive. The runtime never unmaps its heap.
type addressRange struct{ start, size uintptr }

// findHugePages returns the huge pages that lie within size bytes from start.
func findHugePages(start unsafe.Pointer, size int) addressRange {
	skipped := -uintptr(start) % hugePageBytes
	return addressRange{uintptr(start) + skipped, uintptr(max(size-int(skipped), 0)) / hugePageBytes * hugePageBytes}
}

const (
	// The first smallHeapBytes of the heap keep small pages, so that a node with little data stays small.
	smallHeapBytes = 64 << 20
	// maxHugeHeapBytes bounds the runtime's metadata for the unused range, which is a thousandth of it.
	maxHugeHeapBytes = 8 << 30
)

// hasHugeHeap belongs to the process. A second range would consist of used addresses.
var hasHugeHeap atomic.Bool

// PreferHugeHeap asks the kernel to back the addresses that the page cache will grow into with huge pages. Their faults take a third of the
// time, and scans miss the TLB less. It follows LimitRuntime, at the start of the process. See journal/cut-hours.md.
//
// The runtime has no such option, but it reuses its lowest free addresses first. So the range is allocated untouched, marked and freed.
func (b *Budget) PreferHugeHeap() {
	machineSize, err := GetMachineSize()
	size := min(b.GetCacheBytes(), int64(machineSize)/2, maxHugeHeapBytes)
	if b == nil || b.pacer == nil || err != nil || size < 4*smallHeapBytes || hasHugeHeap.Swap(true) {
		return
	}
	pages := allocateUnusedRange(int(size))
	pages.advise(true)
	debug.FreeOSMemory()
	b.pacer.mu.Lock()
	defer b.pacer.mu.Unlock()
	b.pacer.hugeHeap = pages
}

// allocateUnusedRange returns the addresses of about size bytes of garbage, without the first smallHeapBytes.
func allocateUnusedRange(size int) addressRange {
	// The runtime clears, and so touches, all of an object if any part of it has been used before. That can apply to the first piece.
	pieces := make([][]byte, size/smallHeapBytes)
	for index := range pieces {
		pieces[index] = make([]byte, smallHeapBytes)
	}
	return findHugePages(unsafe.Pointer(unsafe.SliceData(pieces[1])), (len(pieces)-1)*smallHeapBytes)
}

// limitHugeHeapLocked withdraws the advice once the runtime has mapped more than its limit. The kernel fills the released parts of a huge
// page again, unseen by the runtime, and the process could from then on exceed its budget. The huge pages that exist remain.
func (p *pacer) limitHugeHeapLocked() {
	if p.hugeHeap.size == 0 {
		return
	}
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	if metrics.Read(samples); samples[0].Value.Uint64() >= samples[1].Value.Uint64() {
		p.hugeHeap.advise(false)
		p.hugeHeap = addressRange{}
	}
}
