package grouped

import (
	"context"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/memory"
)

// minReservedBytes spares the many small requests of an exchange the budget's mutex.
const minReservedBytes = 256 << 10

// bufferMemory covers the buffers of one workspace. Front coding and dictionaries make them far larger than any
// message or page, so the handlers report their sizes as they grow. A nil *bufferMemory grants everything.
type bufferMemory struct {
	allowance *memory.Allowance
	// keyBytes is the size of the decoded keys or values, and outputBytes that of the sections and reports.
	keyBytes, outputBytes int64
	// err is the first refusal, after which the results of the handler are incomplete.
	err error
}

func newBufferMemory(ctx context.Context) *bufferMemory {
	return &bufferMemory{allowance: memory.NewAllowance(ctx)}
}

// coverKeys and coverOutput report whether the work may continue.
func (m *bufferMemory) coverKeys(byteCount int64) bool {
	if m == nil {
		return true
	}
	m.keyBytes = byteCount
	return m.coverTotal()
}

func (m *bufferMemory) coverOutput(byteCount int) bool {
	// A buffer exists twice while it grows, and while it is cloned.
	const copyCount = 2
	m.outputBytes = copyCount * int64(byteCount)
	return m.coverTotal()
}

func (m *bufferMemory) coverTotal() bool {
	if totalBytes := m.keyBytes + m.outputBytes; m.err == nil && totalBytes >= minReservedBytes {
		m.err = m.allowance.Cover(totalBytes)
	}
	return m.err == nil
}

func (m *bufferMemory) release() { m.allowance.Release() }

// sharedMemory covers the buffers that the goroutines of one call share, such as finished reports. It is safe for concurrent use.
type sharedMemory struct {
	ctx       context.Context
	byteCount atomic.Int64
}

func (m *sharedMemory) addBuffers(buffers ...[]byte) error {
	byteCount := int64(countReportBytes(buffers))
	if byteCount < minReservedBytes {
		return nil
	}
	if err := memory.GetReservation(m.ctx).Grow(m.ctx, byteCount); err != nil {
		return err
	}
	m.byteCount.Add(byteCount)
	return nil
}

func (m *sharedMemory) release() {
	if byteCount := m.byteCount.Swap(0); byteCount > 0 {
		memory.GetReservation(m.ctx).Shrink(byteCount)
	}
}
