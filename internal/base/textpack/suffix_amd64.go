//go:build !purego

package textpack

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI

// firstIndexes has the index of the first text of each lane.
var firstIndexes = [laneCount]uint32{0, 16, 32, 48, 64, 80, 96, 112, 128, 144, 160, 176, 192, 208, 224, 240}

// maybeRunVectorized is run with one bucket in each lane of a vector. It gives up at a length of 128 or more, and leaves offsets as they are.
func (w *entryWalk) maybeRunVectorized(page Page, count int) bool {
	return hasAVX512 && walkAVX512(w, page.Table, &page.Data[0], count, &firstIndexes)
}

//go:noescape
func walkAVX512(walk *entryWalk, table *Table, page *byte, count int, indexes *[laneCount]uint32) (isComplete bool)
