package keyed

import (
	"context"
	"sync"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/memory"
)

// SliceCache holds a task's entries of the latest slice. The columns of a slice ask at about
// the same time, so the first computes the entries for all of them. It is safe for concurrent use.
type SliceCache struct {
	// Memory has the entries. The function that computes them grows it, and the owner of the cache releases it at the end.
	Memory *memory.Reservation

	// mu guards the rest. columns has the non-empty lists of each column of slice, or is nil.
	mu        sync.Mutex
	slice     Slice
	columns   [][]Entries
	byteCount int
}

// NewSliceCache returns an empty cache, whose memory counts toward the query of ctx.
func NewSliceCache(ctx context.Context) *SliceCache {
	return &SliceCache{Memory: memory.GetReservation(ctx).NewSibling("the query's groups")}
}

// ReadColumn returns the read-only entries of one column of slice, and the size of those of all its columns.
// compute returns a list for each column from each part of the task. No two of its calls overlap.
func (c *SliceCache) ReadColumn(ctx context.Context, slice Slice, column int, compute func() ([][]Entries, error)) (_ []Entries, sliceBytes int, _ error) {
	cpu.Lock(ctx, &c.mu)
	defer c.mu.Unlock()
	if c.columns == nil || c.slice != slice {
		c.columns = nil
		c.Memory.Release()
		parts, err := compute()
		if err != nil {
			c.Memory.Release()
			return nil, 0, err
		}
		c.slice, c.columns, c.byteCount = slice, make([][]Entries, slice.ColumnCount), 0
		for _, lists := range parts {
			for index, entries := range lists {
				if entries.Count > 0 {
					c.columns[index], c.byteCount = append(c.columns[index], entries), c.byteCount+len(entries.Buffer)
				}
			}
		}
	}
	return c.columns[column], c.byteCount, nil
}
