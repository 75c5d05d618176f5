package store

import (
	"io"
	"slices"
	"sync"
)

const (
	readaheadBytes = 256 << 10
	// readaheadWindowCount is the number of sections that can be read in turns without reading a byte twice.
	readaheadWindowCount = 4
)

// readahead serves small sequential reads from large ones. The kernel's readahead is off
// for the sake of queries, and a build would otherwise wait for the disk at each page.
type readahead struct {
	mu sync.Mutex
	// windows has the most recently used first.
	windows [readaheadWindowCount]readaheadWindow
}

type readaheadWindow struct {
	file   *readaheadFile
	offset int64
	data   []byte
}

// readaheadFile is an io.ReaderAt. Several of them may share a readahead.
type readaheadFile struct {
	shared *readahead
	source io.ReaderAt
}

// ReadAt fails only if source cannot read the bytes of buffer itself.
func (f *readaheadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) < readaheadBytes/2 && f.shared.maybeCopy(f, buffer, offset) {
		return len(buffer), nil
	}
	return f.source.ReadAt(buffer, offset)
}

func (r *readahead) maybeCopy(file *readaheadFile, buffer []byte, offset int64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	containsBuffer := func(window readaheadWindow) bool {
		return window.file == file && window.offset <= offset && offset+int64(len(buffer)) <= window.offset+int64(len(window.data))
	}
	index := slices.IndexFunc(r.windows[:], containsBuffer)
	if index < 0 {
		index = len(r.windows) - 1
		data := slices.Grow(r.windows[index].data[:0], readaheadBytes)[:readaheadBytes]
		readBytes, _ := file.source.ReadAt(data, offset) // The end of the file, or an error beyond buffer, only shortens the window.
		r.windows[index] = readaheadWindow{file, offset, data[:readBytes]}
	}
	window := r.windows[index]
	copy(r.windows[1:], r.windows[:index])
	if r.windows[0] = window; !containsBuffer(window) {
		return false
	}
	copy(buffer, window.data[offset-window.offset:])
	return true
}
