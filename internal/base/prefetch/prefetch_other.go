//go:build !amd64 || purego

package prefetch

import "unsafe"

func loadLine(*byte) {}

func loadLines(unsafe.Pointer, uintptr, []uint32, uint32) {}
