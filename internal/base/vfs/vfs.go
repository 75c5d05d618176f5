// Package vfs is the file system that storage code runs on: the operating
// system's, or in tests the in-memory one of package vfstest.
package vfs

import (
	"errors"
	"io"
	"path"
)

// FS is a file system with slash-separated paths. A file is written once, from
// start to end. File contents are durable after File.Sync, and the creation,
// renaming and removal of a name are durable after SyncDirectory of its parent.
type FS interface {
	// Create makes an empty file. It fails if name exists.
	Create(name string) (File, error)
	// OpenForAppend cuts an existing file to at most size bytes, and continues it.
	OpenForAppend(name string, size int64) (File, error)
	// ReadFile returns a copy of the contents of name.
	ReadFile(name string) ([]byte, error)
	// Open opens name for reading at any offset. The Reader keeps reading the
	// same file after name is removed or replaced.
	Open(name string) (Reader, error)
	// Rename atomically moves oldName to newName, replacing any file there.
	Rename(oldName, newName string) error
	// Remove deletes a file.
	Remove(name string) error
	// List returns the sorted base names of the files in directory.
	List(directory string) ([]string, error)
	// MakeDirectory durably creates directory and its parents, unless they exist.
	MakeDirectory(directory string) error
	// SyncDirectory makes the names in directory durable.
	SyncDirectory(directory string) error
	// GetSpace measures the disk that holds directory.
	GetSpace(directory string) (Space, error)
	// Lock gives this process exclusive use of directory, or fails at once.
	Lock(directory string) (io.Closer, error)
}

// Space is the size of a disk, and the part of it that this process may still fill.
type Space struct {
	FreeBytes, TotalBytes int64
	// BlockBytes is the unit in which files are allocated.
	BlockBytes int64
}

// Reader is a file that is open for reading. It is safe for concurrent use. The
// operating system reads no more from the disk than ReadAt asks for.
type Reader interface {
	io.ReaderAt
	io.Closer
	// GetSize returns the size that the file had when it was opened.
	GetSize() int64
	// DropCache asks the operating system to forget its copy of the file, so that the next read reaches the disk.
	DropCache()
	// Prefetch starts to read size bytes from offset into the operating system's cache, and does not wait for them.
	Prefetch(offset, size int64)
}

// File is a file that is open for appending.
type File interface {
	io.WriteCloser
	// Sync makes the written bytes durable. After a failure they may be lost
	// even if a later Sync succeeds, so the file must not be used again.
	Sync() error
}

// TemporarySuffix marks the files that a crash during WriteFile can leave behind.
const TemporarySuffix = ".tmp"

// WriteFile durably replaces name with the concatenation of parts. After an
// error or a crash, name has either its old or its new contents.
func WriteFile(fs FS, name string, parts ...[]byte) error {
	temporaryName := name + TemporarySuffix
	_ = fs.Remove(temporaryName) // If a leftover cannot be removed, Create fails.
	err := writeNewFile(fs, temporaryName, parts)
	if err == nil {
		err = fs.Rename(temporaryName, name)
	}
	if err != nil {
		_ = fs.Remove(temporaryName) // Frees the space on a full disk.
		return err
	}
	return fs.SyncDirectory(path.Dir(name))
}

func writeNewFile(fs FS, name string, parts [][]byte) error {
	file, err := fs.Create(name)
	if err != nil {
		return err
	}
	for _, part := range parts {
		if _, err := file.Write(part); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	return errors.Join(file.Sync(), file.Close())
}
