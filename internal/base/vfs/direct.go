package vfs

// DirectAlignment divides the address, the length and the offset of a direct read. It is the largest sector size of common disks.
const DirectAlignment = 4096

// MaxDirectReads is the largest number of reads in one call of StartDirectReads.
const MaxDirectReads = 32

// DirectRead is one read past the operating system's cache.
type DirectRead struct {
	Buffer []byte
	Offset int64
	// ByteCount is set by the wait for the read. It is less than len(Buffer) at the end of the file and after any failure.
	ByteCount int
}

// DirectReader is a Reader that can have the disk write into the caller's memory, without a copy and without a thread.
//
// It is not part of Reader, so that a wrapper which translates offsets cannot inherit it by embedding.
type DirectReader interface {
	// StartDirectReads returns nil if it has started nothing, because the operating system has the bytes in its cache or does not
	// support the reads. Otherwise the caller must call wait exactly once, before it touches reads or their buffers again.
	// No error is reported: the caller repeats an incomplete read with ReadAt.
	StartDirectReads(reads []DirectRead) (wait func())
}

// StartDirectReads returns nil unless source is a DirectReader and starts the reads.
func StartDirectReads(source any, reads []DirectRead) (wait func()) {
	if direct, isDirect := source.(DirectReader); isDirect {
		return direct.StartDirectReads(reads)
	}
	return nil
}
