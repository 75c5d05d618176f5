package memory

import "unsafe"

// hugePageBytes is the size of a transparent huge page on the common processors.
const hugePageBytes = 2 << 20

// PreferHugePages asks the kernel to back a large table that is accessed at random with huge pages. A
// miss in the TLB costs as much as one in the cache, and several times that in a virtual machine.
func PreferHugePages[T any](table []T) {
	var element T
	data := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(table))), len(table)*int(unsafe.Sizeof(element)))
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(data))) % hugePageBytes)
	if size := (len(data) - start) / hugePageBytes * hugePageBytes; size > 0 {
		adviseHugePages(data[start : start+size])
	}
}
