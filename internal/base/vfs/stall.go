package vfs

import (
	"container/list"
	"sync"
	"time"
)

// StallMonitor times the calls that wait for a disk, which no context can end. The zero StallMonitor is ready for use.
type StallMonitor struct {
	mu sync.Mutex
	// startTimes has the time.Time of each pending call, oldest first.
	startTimes list.List
}

// BeginCall counts a call as pending until end is called.
func (m *StallMonitor) BeginCall() (end func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	element := m.startTimes.PushBack(time.Now())
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.startTimes.Remove(element)
	}
}

// GetLongestWait returns the age of the oldest pending call, or 0.
func (m *StallMonitor) GetLongestWait() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if oldest := m.startTimes.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}

// MonitorReads returns an FS whose reads m times.
func (m *StallMonitor) MonitorReads(base FS) FS { return monitoredFS{base, m} }

type monitoredFS struct {
	FS
	monitor *StallMonitor
}

func (f monitoredFS) ReadFile(name string) ([]byte, error) {
	defer f.monitor.BeginCall()()
	return f.FS.ReadFile(name)
}

func (f monitoredFS) Open(name string) (Reader, error) {
	defer f.monitor.BeginCall()()
	file, err := f.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return monitoredReader{file, f.monitor}, nil
}

type monitoredReader struct {
	Reader
	monitor *StallMonitor
}

func (r monitoredReader) ReadAt(buffer []byte, offset int64) (int, error) {
	defer r.monitor.BeginCall()()
	return r.Reader.ReadAt(buffer, offset)
}

// Prefetch waits if the disk's queue is full.
func (r monitoredReader) Prefetch(offset, size int64) {
	defer r.monitor.BeginCall()()
	r.Reader.Prefetch(offset, size)
}

// StartDirectReads implements DirectReader. It times the start and the wait, and not the caller's work between them.
func (r monitoredReader) StartDirectReads(reads []DirectRead) (wait func()) {
	defer r.monitor.BeginCall()()
	waitForReads := StartDirectReads(r.Reader, reads)
	if waitForReads == nil {
		return nil
	}
	return func() {
		defer r.monitor.BeginCall()()
		waitForReads()
	}
}
