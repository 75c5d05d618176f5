//go:build !linux

package vfs

import "os"

func disableReadahead(*os.File) {}

func dropCache(*os.File) {}
