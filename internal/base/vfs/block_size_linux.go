package vfs

import "golang.org/x/sys/unix"

// getBlockBytes returns the unit of the block counts in status. On Linux that is Frsize. Bsize
// is the preferred size of a transfer, which is up to 256 times larger on virtiofs and NFS.
func getBlockBytes(status *unix.Statfs_t) uint64 { return uint64(status.Frsize) }
