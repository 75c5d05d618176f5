package kv

import (
	"errors"
	"fmt"
	"io/fs"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardstat/shardstat/internal/base/vfs"
)

const (
	storeName        = "state"
	version1FileName = "state.db"
	discardedSuffix  = ".corrupt"
)

// Directory is the Disk in the subdirectory "state" of an existing directory. It is a Pebble
// database, which maps no file and verifies a block's checksum whenever it reads the block.
type Directory struct {
	Path string
	// CacheBytes is the size of the cache of verified blocks. Zero selects a few MiB.
	CacheBytes int64
	// Stalls, if set, times the calls of the open store.
	Stalls *vfs.StallMonitor
	// FS replaces the operating system's in tests.
	FS pebblevfs.FS
}

func (d Directory) getFileSystem() pebblevfs.FS {
	if d.FS == nil {
		return pebblevfs.Default
	}
	return d.FS
}

func (d Directory) getPath(name string) string { return d.getFileSystem().PathJoin(d.Path, name) }

// Open implements Disk. It reads only metadata, unless it has a file of release 0.1.0 to import.
func (d Directory) Open() (Store, error) {
	if err := d.importVersion1(); err != nil {
		return nil, fmt.Errorf("import %s: %w", d.getPath(version1FileName), err)
	}
	store, err := d.openStore()
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", d.getPath(storeName), err)
	}
	return store, nil
}

func (d Directory) openStore() (*pebbleStore, error) {
	return openPebble(d.getFileSystem(), d.getPath(storeName), d.CacheBytes, d.Stalls)
}

// importVersion1 replaces the store with the content of the version 1 file, if there is one, and then removes
// the file. Nothing else writes to the store before that removal, so an interrupted import simply starts again.
func (d Directory) importVersion1() error {
	fileSystem := d.getFileSystem()
	file, err := fileSystem.Open(d.getPath(version1FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return d.syncDirectory() // An earlier process may have removed the file without making that durable.
	} else if err != nil {
		return classifyReadError(err)
	}
	defer file.Close()
	if err := fileSystem.RemoveAll(d.getPath(storeName)); err != nil {
		return err
	}
	store, err := d.openStore()
	if err != nil {
		return err
	}
	loader := NewLoader(store.Commit)
	if err = readVersion1File(file, loader.Put); err == nil {
		err = loader.Flush()
	}
	if err := errors.Join(err, store.Close()); err != nil {
		_ = fileSystem.RemoveAll(d.getPath(storeName)) // Frees the space on a full disk.
		return err
	}
	if err := d.syncDirectory(); err != nil {
		return err
	}
	if err := fileSystem.Remove(d.getPath(version1FileName)); err != nil {
		return err
	}
	return d.syncDirectory()
}

// Discard implements Disk. It keeps the files for diagnosis, under names with the suffix ".corrupt".
func (d Directory) Discard() error {
	fileSystem := d.getFileSystem()
	for _, path := range []string{d.getPath(storeName), d.getPath(version1FileName)} {
		if err := fileSystem.RemoveAll(path + discardedSuffix); err != nil {
			return err
		}
		if err := fileSystem.Rename(path, path+discardedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return d.syncDirectory()
}

func (d Directory) syncDirectory() error {
	directory, err := d.getFileSystem().OpenDir(d.Path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
