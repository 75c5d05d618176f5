package vfs

import "io"

// MonitorCalls returns an FS in which m times every call.
func (m *StallMonitor) MonitorCalls(base FS) FS { return monitoredFS{base, m} }

// monitoredFS and its files embed no interface, so a method that is added to one cannot be left untimed.
type monitoredFS struct {
	base    FS
	monitor *StallMonitor
}

func (f monitoredFS) beginCall(operation, name string) *PendingCall {
	return f.monitor.BeginCall(Call{Operation: operation, Name: name})
}

func (f monitoredFS) beginRead(operation, name string, byteCount int) *PendingCall {
	return f.monitor.BeginCall(Call{Operation: operation, Name: name, ByteCount: int64(byteCount), IsRead: true, IsForeground: true})
}

func (f monitoredFS) wrapFile(name string, file File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return &monitoredFile{base: file, fs: f, name: name}, nil
}

func (f monitoredFS) Create(name string) (File, error) {
	defer f.beginCall("creation", name).End()
	file, err := f.base.Create(name)
	return f.wrapFile(name, file, err)
}

func (f monitoredFS) OpenForAppend(name string, size int64) (File, error) {
	defer f.beginCall("open", name).End()
	file, err := f.base.OpenForAppend(name, size)
	return f.wrapFile(name, file, err)
}

func (f monitoredFS) ReadFile(name string) ([]byte, error) {
	defer f.beginRead("read", name, 0).End()
	return f.base.ReadFile(name)
}

func (f monitoredFS) Open(name string) (Reader, error) {
	defer f.beginRead("open", name, 0).End()
	file, err := f.base.Open(name)
	if err != nil {
		return nil, err
	}
	return &monitoredReader{base: file, fs: f, name: name}, nil
}

func (f monitoredFS) Rename(oldName, newName string) error {
	defer f.beginCall("rename", oldName).End()
	return f.base.Rename(oldName, newName)
}

func (f monitoredFS) Remove(name string) error {
	defer f.beginCall("removal", name).End()
	return f.base.Remove(name)
}

func (f monitoredFS) List(directory string) ([]string, error) {
	defer f.beginCall("listing", directory).End()
	return f.base.List(directory)
}

func (f monitoredFS) MakeDirectory(directory string) error {
	defer f.beginCall("creation", directory).End()
	return f.base.MakeDirectory(directory)
}

func (f monitoredFS) SyncDirectory(directory string) error {
	defer f.beginCall("fsync", directory).End()
	return f.base.SyncDirectory(directory)
}

func (f monitoredFS) GetSpace(directory string) (Space, error) {
	defer f.beginCall("statfs", directory).End()
	return f.base.GetSpace(directory)
}

func (f monitoredFS) Lock(directory string) (io.Closer, error) {
	defer f.beginCall("lock", directory).End()
	return f.base.Lock(directory)
}

type monitoredFile struct {
	base          File
	fs            monitoredFS
	name          string
	unsyncedBytes int64
}

func (f *monitoredFile) beginCall(operation string, byteCount int64) *PendingCall {
	return f.fs.monitor.BeginCall(Call{Operation: operation, Name: f.name, ByteCount: byteCount})
}

func (f *monitoredFile) Write(data []byte) (int, error) {
	defer f.beginCall("write", int64(len(data))).End()
	f.unsyncedBytes += int64(len(data))
	return f.base.Write(data)
}

func (f *monitoredFile) Sync() error {
	defer f.beginCall("fsync", f.unsyncedBytes).End()
	f.unsyncedBytes = 0
	return f.base.Sync()
}

// Close writes the unsynced bytes on a network file system.
func (f *monitoredFile) Close() error {
	defer f.beginCall("close", f.unsyncedBytes).End()
	return f.base.Close()
}

type monitoredReader struct {
	base Reader
	fs   monitoredFS
	name string
}

func (r *monitoredReader) GetSize() int64 { return r.base.GetSize() }

func (r *monitoredReader) ReadAt(buffer []byte, offset int64) (int, error) {
	defer r.fs.beginRead("read", r.name, len(buffer)).End()
	return r.base.ReadAt(buffer, offset)
}

// Prefetch waits if the disk's queue is full.
func (r *monitoredReader) Prefetch(offset, size int64) {
	defer r.fs.beginRead("readahead", r.name, int(size)).End()
	r.base.Prefetch(offset, size)
}

func (r *monitoredReader) DropCache() {
	defer r.fs.monitor.BeginCall(Call{Operation: "fadvise", Name: r.name, IsRead: true}).End()
	r.base.DropCache()
}

func (r *monitoredReader) Close() error {
	defer r.fs.monitor.BeginCall(Call{Operation: "close", Name: r.name, IsRead: true}).End()
	return r.base.Close()
}

// StartDirectReads implements DirectReader. It times the start and the wait, and not the caller's work between them.
func (r *monitoredReader) StartDirectReads(reads []DirectRead) (wait func()) {
	byteCount := 0
	for _, read := range reads {
		byteCount += len(read.Buffer)
	}
	defer r.fs.beginRead("read", r.name, byteCount).End()
	waitForReads := StartDirectReads(r.base, reads)
	if waitForReads == nil {
		return nil
	}
	return func() {
		defer r.fs.beginRead("read", r.name, byteCount).End()
		waitForReads()
	}
}
