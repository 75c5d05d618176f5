package vfs

import (
	"container/list"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
)

// minBytesPerSecond is the throughput of the slowest disk that counts as working.
const minBytesPerSecond = 1 << 20

// Call describes one system call on a disk.
type Call struct {
	Operation, Name string
	// ByteCount is what the call reads, writes or makes durable.
	ByteCount int64
	// IsRead marks the calls that a reader of the file Name makes. IsForeground marks those that a query may wait for.
	IsRead, IsForeground bool
	// IsBackground marks the calls for which no statement waits. IsCleanup marks those of them that remove an obsolete file.
	IsBackground, IsCleanup bool
}

// PendingCall is a Call that has not returned.
type PendingCall struct {
	Call
	StartTime time.Time
	monitor   *StallMonitor

	// The mutex of monitor guards the remaining fields.
	element *list.Element
	// progressTick is the tick of the call's start, or of the last return of an older call.
	progressTick int64
	isHung       bool
	// onHang may be nil.
	onHang func()
}

// StallMonitor times the calls that wait for a disk, which no context can end. The zero StallMonitor is ready for use.
//
// A call is hung once it has been pending for a timeout, plus the time of its bytes at minBytesPerSecond, and all older calls are
// hung too. The timeout starts again whenever an older call returns, so the queue of a slow disk does not count. It is counted
// in ticks, so a pause of the process does not count either.
type StallMonitor struct {
	// hungCalls is the result of the last tick.
	hungCalls atomic.Pointer[[]*PendingCall]

	// mu is never held during a call.
	mu sync.Mutex
	// pending has each *PendingCall, oldest first.
	pending   list.List
	tickCount int64
}

// BeginCall counts call as pending until the End of the result.
func (m *StallMonitor) BeginCall(call Call) *PendingCall {
	begun := &PendingCall{Call: call, StartTime: time.Now(), monitor: m}
	m.mu.Lock()
	defer m.mu.Unlock()
	begun.progressTick = m.tickCount
	begun.element = m.pending.PushBack(begun)
	return begun
}

// End records that the call has returned.
func (c *PendingCall) End() {
	m := c.monitor
	m.mu.Lock()
	defer m.mu.Unlock()
	if next := c.element.Next(); next != nil {
		next.Value.(*PendingCall).progressTick = m.tickCount
	}
	m.pending.Remove(c.element)
}

// SetHangHandler has onHang called once if the call becomes hung. onHang must not block, nor use the monitor.
func (c *PendingCall) SetHangHandler(onHang func()) {
	c.monitor.mu.Lock()
	defer c.monitor.mu.Unlock()
	c.onHang = onHang
}

// Describe returns the text of an error about a hung call.
func (c *PendingCall) Describe() string {
	return fmt.Sprintf("the disk hangs in the %s of %s", c.Operation, c.Name)
}

// GetLongestWait returns the age of the oldest pending call that IsForeground, or 0.
func (m *StallMonitor) GetLongestWait() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	for element := m.pending.Front(); element != nil; element = element.Next() {
		if call := element.Value.(*PendingCall); call.IsForeground {
			return time.Since(call.StartTime)
		}
	}
	return 0
}

// ListHungCalls returns the calls that were hung at the last tick of DetectHangs, oldest first. It takes no lock.
func (m *StallMonitor) ListHungCalls() []*PendingCall {
	if calls := m.hungCalls.Load(); calls != nil {
		return *calls
	}
	return nil
}

// DetectHangs updates ListHungCalls and then calls onTick once a second, until ctx ends. It logs the start and the end of each hang.
func (m *StallMonitor) DetectHangs(ctx context.Context, timeoutSeconds int64, logger *slog.Logger, onTick func()) {
	for wasHung := false; clock.Sleep(ctx, time.Second) == nil; {
		m.countTick(timeoutSeconds)
		calls := m.ListHungCalls()
		if len(calls) > 0 && !wasHung {
			logger.Error("disk is failing", "error", calls[0].Describe())
		} else if len(calls) == 0 && wasHung {
			logger.Info("hung disk calls have returned")
		}
		wasHung = len(calls) > 0
		onTick()
	}
}

func (m *StallMonitor) countTick(timeoutSeconds int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tickCount++
	var hungCalls []*PendingCall
	var progressTick int64
	isOlderCallRunning := false
	for element := m.pending.Front(); element != nil; element = element.Next() {
		call := element.Value.(*PendingCall)
		progressTick = max(progressTick, call.progressTick)
		isOverdue := m.tickCount-progressTick >= timeoutSeconds+call.ByteCount/minBytesPerSecond
		if isOverdue && !isOlderCallRunning && !call.isHung {
			call.isHung = true
			if call.onHang != nil {
				call.onHang()
			}
		}
		if call.isHung {
			hungCalls = append(hungCalls, call)
		} else {
			isOlderCallRunning = true
		}
	}
	m.hungCalls.Store(&hungCalls)
}
