//go:build !purego

package textpack

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

var hasAVX2 = cpu.X86.HasAVX2

// decodeVectorized advances state over some entries of a page with a Table, as Page.decodeEntry does.
func decodeVectorized(page Page, output []byte, ends []uint32, state *decoding) {
	if !hasAVX2 {
		return
	}
	var nextEnd *uint32
	if ends != nil {
		nextEnd = &ends[len(ends)-state.count]
	}
	decodeAVX2(page.Table, unsafe.SliceData(page.Data), unsafe.SliceData(output), len(output), nextEnd, state)
}

//go:noescape
func decodeAVX2(table *Table, page, output *byte, outputSize int, ends *uint32, state *decoding)
