//go:build !linux

package vfs

import "os"

func disableReadahead(*os.File) {}

func dropCache(*os.File) {}

func prefetchRange(*os.File, int64, int64) {}

// ReadCachedAt returns false, because only Linux has a read that does not wait for the disk.
func ReadCachedAt(uintptr, []byte, int64) (isComplete bool) { return false }
