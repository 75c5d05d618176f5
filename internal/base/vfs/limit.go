package vfs

import (
	"container/list"
	"io/fs"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/panics"
)

// LimitOpenFiles returns an FS whose Readers share about maxOpenCount descriptors:
// the least recently used ones are closed, and reopened by name at their next read.
// Only Readers that are in the middle of a read, or whose name was removed or
// replaced through this FS, can exceed the limit.
func LimitOpenFiles(base FS, maxOpenCount int) FS {
	return &limitedFS{FS: base, maxOpenCount: maxOpenCount, readersByName: map[string][]*limitedReader{}}
}

type limitedFS struct {
	FS
	maxOpenCount int

	mu            sync.Mutex
	readersByName map[string][]*limitedReader
	// idle holds the open readers that have no user, least recently used first.
	idle list.List
}

type limitedReader struct {
	fs   *limitedFS
	name string
	size int64

	// The mutex of fs guards the remaining fields.
	file        Reader
	userCount   int
	idleElement *list.Element
	// isDetached means that name no longer refers to the file, and isClosed that Close was called.
	isDetached, isClosed bool
}

func (l *limitedFS) Open(name string) (Reader, error) {
	file, err := l.FS.Open(name)
	if err != nil {
		return nil, err
	}
	reader := &limitedReader{fs: l, name: name, size: file.GetSize(), file: file, userCount: 1}
	panics.RunLocked(&l.mu, func() { l.readersByName[name] = append(l.readersByName[name], reader) })
	reader.releaseFile()
	return reader, nil
}

func (l *limitedFS) Remove(name string) error {
	l.detachReaders(name)
	return l.FS.Remove(name)
}

func (l *limitedFS) Rename(oldName, newName string) error {
	l.detachReaders(oldName)
	l.detachReaders(newName)
	return l.FS.Rename(oldName, newName)
}

// detachReaders opens the readers of name until their Close, while that is still possible.
func (l *limitedFS) detachReaders(name string) {
	var readers []*limitedReader
	panics.RunLocked(&l.mu, func() {
		readers = l.readersByName[name]
		delete(l.readersByName, name)
	})
	for _, reader := range readers {
		_, _ = reader.retainFile() // If this fails, so do the reader's later reads.
		l.mu.Lock()
		reader.isDetached = true
		l.mu.Unlock()
		reader.releaseFile()
	}
}

// retainFile must be followed by releaseFile, even after an error.
func (r *limitedReader) retainFile() (Reader, error) {
	r.fs.mu.Lock()
	defer r.fs.mu.Unlock()
	r.userCount++
	if r.idleElement != nil {
		r.fs.idle.Remove(r.idleElement)
		r.idleElement = nil
	}
	if r.file != nil {
		return r.file, nil
	}
	file, err := r.reopenFileLocked()
	if err == nil && (r.file != nil || r.isDetached || r.isClosed) {
		_ = file.Close() // Another user was faster, or this is no longer the same file.
		err = &fs.PathError{Op: "reopen", Path: r.name, Err: fs.ErrClosed}
	} else if err == nil {
		r.file = file
	}
	if r.file == nil {
		return nil, err
	}
	return r.file, nil
}

// reopenFileLocked releases the mutex while it runs, because a slow open must not delay the reads of other files.
func (r *limitedReader) reopenFileLocked() (Reader, error) {
	r.fs.mu.Unlock()
	defer r.fs.mu.Lock()
	return r.fs.FS.Open(r.name)
}

func (r *limitedReader) releaseFile() {
	var unused Reader
	panics.RunLocked(&r.fs.mu, func() {
		switch r.userCount--; {
		case r.userCount > 0 || r.file == nil:
		case r.isClosed:
			unused, r.file = r.file, nil
		case !r.isDetached:
			r.idleElement = r.fs.idle.PushBack(r)
			if r.fs.idle.Len() > r.fs.maxOpenCount {
				oldest := r.fs.idle.Remove(r.fs.idle.Front()).(*limitedReader)
				unused, oldest.file, oldest.idleElement = oldest.file, nil, nil
			}
		}
	})
	if unused != nil {
		_ = unused.Close() // Nothing was written, so nothing can be lost.
	}
}

func (r *limitedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := r.retainFile()
	defer r.releaseFile()
	if err != nil {
		return 0, err
	}
	return file.ReadAt(buffer, offset)
}

func (r *limitedReader) DropCache() {
	file, err := r.retainFile()
	defer r.releaseFile()
	if err == nil {
		file.DropCache()
	}
}

func (r *limitedReader) Prefetch(offset, size int64) {
	file, err := r.retainFile()
	defer r.releaseFile()
	if err == nil {
		file.Prefetch(offset, size)
	}
}

// StartDirectReads implements DirectReader. A started read outlives the descriptor.
func (r *limitedReader) StartDirectReads(reads []DirectRead) (wait func()) {
	file, err := r.retainFile()
	defer r.releaseFile()
	if err != nil {
		return nil
	}
	return StartDirectReads(file, reads)
}

func (r *limitedReader) GetSize() int64 { return r.size }

func (r *limitedReader) Close() error {
	l := r.fs
	panics.RunLocked(&l.mu, func() {
		r.isClosed = true
		r.userCount++
		if r.idleElement != nil {
			l.idle.Remove(r.idleElement)
			r.idleElement = nil
		}
		l.readersByName[r.name] = slices.DeleteFunc(l.readersByName[r.name], func(other *limitedReader) bool { return other == r })
		if len(l.readersByName[r.name]) == 0 {
			delete(l.readersByName, r.name)
		}
	})
	r.releaseFile()
	return nil
}
