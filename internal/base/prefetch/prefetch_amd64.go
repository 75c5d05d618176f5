//go:build !purego

package prefetch

import "unsafe"

//go:noescape
func loadLine(address *byte)

//go:noescape
func loadLines(base unsafe.Pointer, size uintptr, indexes []uint32, first uint32)
