//go:build !linux

package vfs

import "os"

func disableReadahead(*os.File) {}

func dropCache(*os.File) {}

func prefetchRange(*os.File, int64, int64) {}
