package kv

import (
	"errors"
	"io"
	"io/fs"
	"sync/atomic"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
)

// failStopFS keeps the errors of writes from Pebble, which would end the process after a failed write
// of its manifest, and retry a failed flush forever. It records the first failure, and from then on
// reports success without touching the disk. The directory thus stays as a crash at that moment
// would have left it, while the store returns the failure from every call and can be closed.
type failStopFS struct {
	pebblevfs.FS
	failure *firstFailure
	// hasCreatedFile is set once pebble.Open has read the directory's state, and begins to change it.
	hasCreatedFile atomic.Bool
}

// runWrite runs write unless the store has failed, and records its error.
func (f *firstFailure) runWrite(write func() error) error {
	if f.get() == nil {
		f.record(write())
	}
	return nil
}

// openForWrite returns a file in memory in place of one that cannot be opened. Nothing is written to it.
func (f *failStopFS) openForWrite(open func() (pebblevfs.File, error)) (pebblevfs.File, error) {
	var file pebblevfs.File
	_ = f.failure.runWrite(func() (err error) {
		if file, err = open(); err != nil {
			file = nil
		}
		return err
	})
	if file == nil {
		var err error
		if file, err = pebblevfs.NewMem().Create("placeholder", pebblevfs.WriteCategoryUnspecified); err != nil {
			return nil, err
		}
	}
	return &failStopFile{File: file, failure: f.failure}, nil
}

func (f *failStopFS) Create(name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	f.hasCreatedFile.Store(true)
	return f.openForWrite(func() (pebblevfs.File, error) { return f.FS.Create(name, category) })
}

func (f *failStopFS) OpenDir(name string) (pebblevfs.File, error) {
	return f.openForWrite(func() (pebblevfs.File, error) { return f.FS.OpenDir(name) })
}

func (f *failStopFS) Rename(oldName, newName string) error {
	return f.failure.runWrite(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *failStopFS) Remove(name string) error {
	return f.failure.runWrite(func() error {
		if err := f.FS.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

// List hides the error of the last listing in pebble.Open, which only looks for obsolete files. Open may have started a
// compaction by then. If it failed, it would free the caches without waiting for that compaction, which then panics.
func (f *failStopFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	if err != nil && f.hasCreatedFile.Load() {
		f.failure.record(classifyReadError(err))
		return nil, nil
	}
	return names, err
}

// MkdirAll and Lock are called only by pebble.Open, which can fail. Recording their
// errors keeps them from being classified as errors of a read.

func (f *failStopFS) MkdirAll(name string, mode fs.FileMode) error {
	f.failure.record(f.FS.MkdirAll(name, mode))
	return f.failure.get()
}

func (f *failStopFS) Lock(name string) (io.Closer, error) {
	lock, err := f.FS.Lock(name)
	f.failure.record(err)
	return lock, err
}

type failStopFile struct {
	pebblevfs.File
	failure *firstFailure
}

func (f *failStopFile) Write(data []byte) (int, error) {
	return len(data), f.failure.runWrite(func() error {
		_, err := f.File.Write(data)
		return err
	})
}

func (f *failStopFile) Sync() error { return f.failure.runWrite(f.File.Sync) }

func (f *failStopFile) SyncData() error { return f.failure.runWrite(f.File.SyncData) }

func (f *failStopFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.failure.runWrite(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}

func (f *failStopFile) Close() error {
	f.failure.record(f.File.Close())
	return nil
}
