//go:build !linux || !(amd64 || arm64)

package vfs

import "golang.org/x/sys/unix"

func readFileStatus(descriptor int, status *unix.Stat_t) error { return unix.Fstat(descriptor, status) }

func hasWriter(int) bool { return false }
