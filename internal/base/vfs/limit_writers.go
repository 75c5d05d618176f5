package vfs

import "sync/atomic"

// LimitSyncedFiles returns an FS in which at most maxOpenCount created files keep their descriptor after a Sync.
// The others reopen their name at the next Write, so they must not be renamed or removed before their Close.
func LimitSyncedFiles(base FS, maxOpenCount int) FS {
	return &syncLimitedFS{FS: base, maxOpenCount: int64(maxOpenCount)}
}

type syncLimitedFS struct {
	FS
	maxOpenCount int64
	openCount    atomic.Int64
}

type syncLimitedFile struct {
	fs   *syncLimitedFS
	name string
	size int64
	// file is nil from a Sync that has released the descriptor until the next Write.
	file File
}

func (l *syncLimitedFS) Create(name string) (File, error) {
	file, err := l.FS.Create(name)
	if err != nil {
		return nil, err
	}
	l.openCount.Add(1)
	return &syncLimitedFile{fs: l, name: name, file: file}, nil
}

func (f *syncLimitedFile) Write(data []byte) (int, error) {
	if f.file == nil {
		file, err := f.fs.OpenForAppend(f.name, f.size)
		if err != nil {
			return 0, err
		}
		f.file = file
		f.fs.openCount.Add(1)
	}
	byteCount, err := f.file.Write(data)
	f.size += int64(byteCount)
	return byteCount, err
}

func (f *syncLimitedFile) Sync() error {
	if f.file == nil {
		return nil
	}
	if err := f.file.Sync(); err != nil || f.fs.openCount.Load() <= f.fs.maxOpenCount {
		return err
	}
	return f.Close()
}

func (f *syncLimitedFile) Close() error {
	file := f.file
	if file == nil {
		return nil
	}
	f.file = nil
	f.fs.openCount.Add(-1)
	return file.Close()
}
