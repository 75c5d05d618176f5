package kv

import (
	"fmt"
	"io"
	"io/fs"
	"slices"
	"syscall"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/base/vfs"
)

// monitoredFS times the calls that Pebble makes on the disk. A hung read fails the store and
// returns, because its caller may be a statement, or hold the lock that all statements need.
type monitoredFS struct {
	pebblevfs.FS
	stalls  *vfs.StallMonitor
	failure *firstFailure
}

// beginCall marks all but reads as background calls, because only checkpoints and compactions write the state.
func (f *monitoredFS) beginCall(operation, name string) *vfs.PendingCall {
	return f.stalls.BeginCall(vfs.Call{Operation: operation, Name: name, IsBackground: operation != "read"})
}

// failRead returns an error that classifyReadError takes for no statement about the stored data.
func (f *monitoredFS) failRead(call *vfs.PendingCall) error {
	err := fmt.Errorf("%s: %w", call.Describe(), syscall.ETIMEDOUT)
	f.failure.record(err)
	return err
}

// readUnlessHung returns the result of read, or an error once that is hung. A later result then goes to discard, unless that is nil.
// It fails at once while an earlier read is hung, so that retries block no further threads.
func readUnlessHung[Value any](f *monitoredFS, call vfs.Call, read func() (Value, error), discard func(Value)) (zero Value, _ error) {
	hungCalls := f.stalls.ListHungCalls()
	if index := slices.IndexFunc(hungCalls, func(hung *vfs.PendingCall) bool { return hung.IsRead }); index >= 0 {
		return zero, f.failRead(hungCalls[index])
	}
	type result struct {
		value Value
		err   error
	}
	call.IsRead = true
	pending := f.stalls.BeginCall(call)
	results, hung := make(chan result), make(chan struct{})
	pending.SetHangHandler(func() { close(hung) })
	panics.Go(panics.Exit, func() {
		value, err := read()
		pending.End()
		select {
		case results <- result{value, err}:
		case <-hung:
			if err == nil && discard != nil {
				discard(value)
			}
		}
	})
	select {
	case returned := <-results:
		return returned.value, returned.err
	case <-hung:
		return zero, f.failRead(pending)
	}
}

func (f *monitoredFS) wrapFile(name string, file pebblevfs.File, err error) (pebblevfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &monitoredFile{File: file, fs: f, name: name}, nil
}

func (f *monitoredFS) Open(name string, options ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	open := func() (pebblevfs.File, error) { return f.FS.Open(name, options...) }
	file, err := readUnlessHung(f, vfs.Call{Operation: "open", Name: name}, open, func(late pebblevfs.File) { _ = late.Close() })
	return f.wrapFile(name, file, err)
}

func (f *monitoredFS) Create(name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	defer f.beginCall("creation", name).End()
	file, err := f.FS.Create(name, category)
	return f.wrapFile(name, file, err)
}

func (f *monitoredFS) OpenDir(name string) (pebblevfs.File, error) {
	defer f.beginCall("open", name).End()
	file, err := f.FS.OpenDir(name)
	return f.wrapFile(name, file, err)
}

func (f *monitoredFS) Remove(name string) error {
	defer f.stalls.BeginCall(vfs.Call{Operation: "removal", Name: name, IsBackground: true, IsCleanup: true}).End()
	return f.FS.Remove(name)
}

func (f *monitoredFS) RemoveAll(name string) error {
	defer f.beginCall("removal", name).End()
	return f.FS.RemoveAll(name)
}

func (f *monitoredFS) Rename(oldName, newName string) error {
	defer f.beginCall("rename", oldName).End()
	return f.FS.Rename(oldName, newName)
}

func (f *monitoredFS) MkdirAll(name string, mode fs.FileMode) error {
	defer f.beginCall("creation", name).End()
	return f.FS.MkdirAll(name, mode)
}

func (f *monitoredFS) Lock(name string) (io.Closer, error) {
	defer f.beginCall("lock", name).End()
	return f.FS.Lock(name)
}

func (f *monitoredFS) List(directory string) ([]string, error) {
	defer f.beginCall("listing", directory).End()
	return f.FS.List(directory)
}

func (f *monitoredFS) Stat(name string) (pebblevfs.FileInfo, error) {
	defer f.beginCall("stat", name).End()
	return f.FS.Stat(name)
}

func (f *monitoredFS) GetDiskUsage(name string) (pebblevfs.DiskUsage, error) {
	defer f.beginCall("statfs", name).End()
	return f.FS.GetDiskUsage(name)
}

type monitoredFile struct {
	pebblevfs.File
	fs   *monitoredFS
	name string
}

// readCachedAt spares most reads the goroutine of readUnlessHung.
func (f *monitoredFile) readCachedAt(buffer []byte, offset int64) (isComplete bool) {
	defer f.fs.beginCall("read", f.name).End()
	return f.Fd() != pebblevfs.InvalidFd && vfs.ReadCachedAt(f.Fd(), buffer, offset)
}

// ReadAt has the disk fill a buffer of its own, because Pebble frees buffer once a hung read has failed.
func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.readCachedAt(buffer, offset) {
		return len(buffer), nil
	}
	private := make([]byte, len(buffer))
	read := func() (int, error) { return f.File.ReadAt(private, offset) }
	readBytes, err := readUnlessHung(f.fs, vfs.Call{Operation: "read", Name: f.name, ByteCount: int64(len(buffer))}, read, nil)
	return copy(buffer, private[:readBytes]), err
}

func (f *monitoredFile) Stat() (pebblevfs.FileInfo, error) {
	return readUnlessHung(f.fs, vfs.Call{Operation: "stat", Name: f.name}, f.File.Stat, nil)
}

func (f *monitoredFile) Prefetch(offset, size int64) error {
	prefetch := func() (struct{}, error) { return struct{}{}, f.File.Prefetch(offset, size) }
	_, err := readUnlessHung(f.fs, vfs.Call{Operation: "readahead", Name: f.name, ByteCount: size}, prefetch, nil)
	return err
}

// Read is called only while the store opens.
func (f *monitoredFile) Read(buffer []byte) (int, error) {
	defer f.fs.beginCall("read", f.name).End()
	return f.File.Read(buffer)
}

func (f *monitoredFile) Write(data []byte) (int, error) {
	defer f.fs.beginCall("write", f.name).End()
	return f.File.Write(data)
}

func (f *monitoredFile) Sync() error {
	defer f.fs.beginCall("fsync", f.name).End()
	return f.File.Sync()
}

func (f *monitoredFile) SyncData() error {
	defer f.fs.beginCall("fsync", f.name).End()
	return f.File.SyncData()
}

func (f *monitoredFile) SyncTo(length int64) (isFullSync bool, err error) {
	defer f.fs.beginCall("fsync", f.name).End()
	return f.File.SyncTo(length)
}

func (f *monitoredFile) Close() error {
	defer f.fs.beginCall("close", f.name).End()
	return f.File.Close()
}
