package vfs

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSpaceIsCountedInFragments(t *testing.T) {
	virtiofs := unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 1000, Bfree: 300, Bavail: 250}
	require.Equal(t, Space{FreeBytes: 250 * 4096, TotalBytes: 1000 * 4096, BlockBytes: 4096}, convertSpace(&virtiofs))
}
