package pagecache

import (
	"context"
	"io"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/stopwatch"
)

// Access is one reader of the cache, such as a query with all its rounds and
// goroutines. A nil Access is an anonymous reader whose disk bytes are not counted.
type Access struct {
	// Stopwatch, if set before use, measures the reads.
	Stopwatch *stopwatch.Stopwatch
	// ReuseWeight, if set before use, is the number of queries for which a use of a cached entry counts. 0 means 1.
	ReuseWeight int32

	id        uint32
	diskBytes atomic.Int64
	// slots has the results of FindQuerySlot.
	slots sync.Map
}

const (
	bypassID = iota
	anonymousID
	firstQueryID
)

var accessCount atomic.Uint32

// NewAccess returns the Access of a new query.
func NewAccess() *Access { return &Access{id: max(firstQueryID, firstQueryID+accessCount.Add(1))} }

// NewBypassAccess returns an Access for a merge or a copy, which reads each page once.
// It uses cached values, but neither adds any nor makes them stay longer.
func NewBypassAccess() *Access { return &Access{id: bypassID} }

// GetID returns a number that tells the queries apart.
func (a *Access) GetID() uint32 {
	if a == nil {
		return anonymousID
	}
	return a.id
}

func (a *Access) getReuseWeight() int32 {
	if a == nil {
		return 1
	}
	return max(a.ReuseWeight, 1)
}

// IsBypassing reports whether a is a result of NewBypassAccess.
func (a *Access) IsBypassing() bool { return a.GetID() == bypassID }

// RecordRead calls read, which waits for a file and returns the number of bytes that it has delivered. It records those and the time.
func (a *Access) RecordRead(read func() (byteCount int)) {
	if a == nil {
		read()
		return
	}
	a.Stopwatch.Add(stopwatch.Reading, 1)
	defer a.Stopwatch.Add(stopwatch.Reading, -1)
	a.diskBytes.Add(int64(read()))
}

// ReadAt is RecordRead for one call of source.
func (a *Access) ReadAt(source io.ReaderAt, buffer []byte, offset int64) (byteCount int, err error) {
	a.RecordRead(func() int {
		byteCount, err = source.ReadAt(buffer, offset)
		return byteCount
	})
	return byteCount, err
}

// HasDiskBytes reports whether TakeDiskBytes would return more than 0.
func (a *Access) HasDiskBytes() bool { return a != nil && a.diskBytes.Load() > 0 }

// TakeDiskBytes returns the bytes that were read from files since the previous call.
func (a *Access) TakeDiskBytes() int64 {
	if a == nil {
		return 0
	}
	return a.diskBytes.Swap(0)
}

// FindQuerySlot returns the slot that access has for key, so that no other query finds its value. A nil access gets a new slot each time.
// A key is always used with the same T.
func FindQuerySlot[T any](access *Access, key any) *Slot[T] {
	if access == nil {
		return new(Slot[T])
	}
	slot, isFound := access.slots.Load(key)
	if !isFound {
		slot, _ = access.slots.LoadOrStore(key, new(Slot[T]))
	}
	return slot.(*Slot[T])
}

type accessKey struct{}

// WithAccess returns a context whose reads belong to access.
func WithAccess(ctx context.Context, access *Access) context.Context {
	return context.WithValue(ctx, accessKey{}, access)
}

// GetAccess returns the Access of WithAccess, or a new one if ctx has none.
func GetAccess(ctx context.Context) *Access {
	if access, ok := ctx.Value(accessKey{}).(*Access); ok {
		return access
	}
	return NewAccess()
}
