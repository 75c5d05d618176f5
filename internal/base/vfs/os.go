package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path"

	"golang.org/x/sys/unix"
)

const (
	filePermissions      = 0o600
	directoryPermissions = 0o700
)

// OS is the operating system's file system.
var OS FS = osFS{}

type osFS struct{}

func (osFS) Create(name string) (File, error) {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, filePermissions)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (osFS) OpenForAppend(name string, size int64) (File, error) {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil {
		err = file.Truncate(min(size, info.Size()))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (osFS) GetSpace(directory string) (Space, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return Space{}, &os.PathError{Op: "statfs", Path: directory, Err: err}
	}
	return convertSpace(&status), nil
}

func convertSpace(status *unix.Statfs_t) Space {
	blockBytes := getBlockBytes(status)
	return Space{FreeBytes: int64(status.Bavail * blockBytes), TotalBytes: int64(status.Blocks * blockBytes), BlockBytes: int64(blockBytes)}
}

func (osFS) ReadFile(name string) ([]byte, error) { return os.ReadFile(name) }

func (osFS) Open(name string) (Reader, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	disableReadahead(file)
	return osReader{File: file, size: info.Size()}, nil
}

type osReader struct {
	*os.File
	size int64
}

func (r osReader) GetSize() int64 { return r.size }

func (r osReader) DropCache() { dropCache(r.File) }

func (r osReader) Prefetch(offset, size int64) { prefetchRange(r.File, offset, size) }

func (osFS) Rename(oldName, newName string) error { return os.Rename(oldName, newName) }

func (osFS) Remove(name string) error { return os.Remove(name) }

func (osFS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (fs osFS) MakeDirectory(directory string) error {
	directory = path.Clean(directory)
	if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := path.Dir(directory)
	if err := fs.MakeDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, directoryPermissions); err != nil {
		return err
	}
	return fs.SyncDirectory(parent)
}

func (osFS) SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (osFS) Lock(directory string) (io.Closer, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("directory %s is in use by another process: %w", directory, err), file.Close())
	}
	return file, nil
}
