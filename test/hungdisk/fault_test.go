package hungdisk

import (
	"io"
	"strings"
	"sync"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardstat/shardstat/internal/base/vfs"
)

// diskFault decides how long each call on one disk takes. A kind of call is the name of its interface and method, such as "File.Sync".
type diskFault struct {
	// queue admits one slow call at a time.
	queue chan struct{}

	mu sync.Mutex
	// The calls of hungKind whose file names contain hungName wait until resumed is closed.
	hungKind, hungName string
	resumed            chan struct{}
	// hangTime is when the first call began to wait.
	hangTime time.Time
	// delay is the duration of every call.
	delay time.Duration
}

func newDiskFault() *diskFault {
	return &diskFault{queue: make(chan struct{}, 1), resumed: make(chan struct{})}
}

func (f *diskFault) hangCalls(kind, name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hungKind, f.hungName = kind, name
}

func (f *diskFault) setDelay(delay time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.delay = delay
}

func (f *diskFault) resumeCalls() {
	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.resumed)
	f.hungKind, f.delay, f.resumed = "", 0, make(chan struct{})
}

func (f *diskFault) getHangTime() time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.hangTime
}

func (f *diskFault) enterCall(kind, name string) {
	f.mu.Lock()
	isHung := kind == f.hungKind && strings.Contains(name, f.hungName)
	if isHung && f.hangTime.IsZero() {
		f.hangTime = time.Now()
	}
	resumed, delay := f.resumed, f.delay
	f.mu.Unlock()
	if isHung {
		<-resumed
	} else if delay > 0 {
		f.queue <- struct{}{}
		time.Sleep(delay)
		<-f.queue
	}
}

// faultyFS and its files embed no interface, so they must get each method that is added to one.
type faultyFS struct {
	base  vfs.FS
	fault *diskFault
}

func (f faultyFS) Create(name string) (vfs.File, error) {
	f.fault.enterCall("FS.Create", name)
	file, err := f.base.Create(name)
	return faultyFile{file, f.fault, name}, err
}

func (f faultyFS) OpenForAppend(name string, size int64) (vfs.File, error) {
	f.fault.enterCall("FS.OpenForAppend", name)
	file, err := f.base.OpenForAppend(name, size)
	return faultyFile{file, f.fault, name}, err
}

func (f faultyFS) ReadFile(name string) ([]byte, error) {
	f.fault.enterCall("FS.ReadFile", name)
	return f.base.ReadFile(name)
}

func (f faultyFS) Open(name string) (vfs.Reader, error) {
	f.fault.enterCall("FS.Open", name)
	file, err := f.base.Open(name)
	return faultyReader{file, f.fault, name}, err
}

func (f faultyFS) Rename(oldName, newName string) error {
	f.fault.enterCall("FS.Rename", oldName)
	return f.base.Rename(oldName, newName)
}

func (f faultyFS) Remove(name string) error {
	f.fault.enterCall("FS.Remove", name)
	return f.base.Remove(name)
}

func (f faultyFS) List(directory string) ([]string, error) {
	f.fault.enterCall("FS.List", directory)
	return f.base.List(directory)
}

func (f faultyFS) MakeDirectory(directory string) error {
	f.fault.enterCall("FS.MakeDirectory", directory)
	return f.base.MakeDirectory(directory)
}

func (f faultyFS) SyncDirectory(directory string) error {
	f.fault.enterCall("FS.SyncDirectory", directory)
	return f.base.SyncDirectory(directory)
}

func (f faultyFS) GetSpace(directory string) (vfs.Space, error) {
	f.fault.enterCall("FS.GetSpace", directory)
	return f.base.GetSpace(directory)
}

func (f faultyFS) Lock(directory string) (io.Closer, error) {
	f.fault.enterCall("FS.Lock", directory)
	return f.base.Lock(directory)
}

type faultyFile struct {
	base  vfs.File
	fault *diskFault
	name  string
}

func (f faultyFile) Write(data []byte) (int, error) {
	f.fault.enterCall("File.Write", f.name)
	return f.base.Write(data)
}

func (f faultyFile) Sync() error {
	f.fault.enterCall("File.Sync", f.name)
	return f.base.Sync()
}

func (f faultyFile) Close() error {
	f.fault.enterCall("File.Close", f.name)
	return f.base.Close()
}

type faultyReader struct {
	base  vfs.Reader
	fault *diskFault
	name  string
}

func (r faultyReader) GetSize() int64 { return r.base.GetSize() }

func (r faultyReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.fault.enterCall("Reader.ReadAt", r.name)
	return r.base.ReadAt(buffer, offset)
}

func (r faultyReader) Prefetch(offset, size int64) {
	r.fault.enterCall("Reader.Prefetch", r.name)
	r.base.Prefetch(offset, size)
}

func (r faultyReader) DropCache() {
	r.fault.enterCall("Reader.DropCache", r.name)
	r.base.DropCache()
}

func (r faultyReader) Close() error {
	r.fault.enterCall("Reader.Close", r.name)
	return r.base.Close()
}

// faultyStateFS has the calls that Pebble makes once it is open.
type faultyStateFS struct {
	pebblevfs.FS
	fault *diskFault
}

func (f faultyStateFS) Create(name string, category pebblevfs.DiskWriteCategory) (pebblevfs.File, error) {
	f.fault.enterCall("State.Create", name)
	return f.wrapFile(name, func() (pebblevfs.File, error) { return f.FS.Create(name, category) })
}

func (f faultyStateFS) Open(name string, options ...pebblevfs.OpenOption) (pebblevfs.File, error) {
	f.fault.enterCall("State.Open", name)
	return f.wrapFile(name, func() (pebblevfs.File, error) { return f.FS.Open(name, options...) })
}

func (f faultyStateFS) OpenDir(name string) (pebblevfs.File, error) {
	return f.wrapFile(name, func() (pebblevfs.File, error) { return f.FS.OpenDir(name) })
}

func (f faultyStateFS) Remove(name string) error {
	f.fault.enterCall("State.Remove", name)
	return f.FS.Remove(name)
}

func (f faultyStateFS) wrapFile(name string, open func() (pebblevfs.File, error)) (pebblevfs.File, error) {
	file, err := open()
	if err != nil {
		return nil, err
	}
	return faultyStateFile{file, f.fault, name}, nil
}

type faultyStateFile struct {
	pebblevfs.File
	fault *diskFault
	name  string
}

func (f faultyStateFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fault.enterCall("State.ReadAt", f.name)
	return f.File.ReadAt(buffer, offset)
}

func (f faultyStateFile) Stat() (pebblevfs.FileInfo, error) {
	f.fault.enterCall("State.Stat", f.name)
	return f.File.Stat()
}

func (f faultyStateFile) Write(data []byte) (int, error) {
	f.fault.enterCall("State.Write", f.name)
	return f.File.Write(data)
}

func (f faultyStateFile) Sync() error {
	f.fault.enterCall("State.Sync", f.name)
	return f.File.Sync()
}

func (f faultyStateFile) SyncData() error {
	f.fault.enterCall("State.SyncData", f.name)
	return f.File.SyncData()
}

// Close leaves the file in memory open, because that panics in a later read, where an os.File returns an error.
func (f faultyStateFile) Close() error {
	f.fault.enterCall("State.Close", f.name)
	return nil
}
