package aggregate

import (
	"context"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
)

// MergeMemory covers a Table in which partial results are merged. A State is many times larger than its encoding.
//
// The table is short-lived, and the keyed exchange cannot replace it for every query. So it may exceed the limit of a reservation
// by as much again, once it has all the memory of its class. Other queries then wait, and the page cache gives way.
type MergeMemory struct {
	ctx          context.Context
	reservation  *memory.Reservation
	coveredBytes int64
}

// NewMergeMemory returns an empty MergeMemory for the reservation of ctx.
func NewMergeMemory(ctx context.Context) *MergeMemory {
	return &MergeMemory{ctx: ctx, reservation: memory.GetReservation(ctx).NewSibling("the merged groups of the query")}
}

func (m *MergeMemory) cover(totalBytes int64) error {
	const stepDivisor, maxStepDivisor, maxExcessFactor = 8, 4, 2
	for m.coveredBytes < totalBytes {
		maxBytes := m.reservation.GetMaxBytes()
		stepBytes := min(max(totalBytes-m.coveredBytes, m.coveredBytes/stepDivisor), maxBytes/maxStepDivisor+1)
		if err := m.reservation.Grow(m.ctx, stepBytes); errcode.Get(err) == errcode.TooLarge && totalBytes <= maxExcessFactor*maxBytes {
			m.reservation.Charge(stepBytes)
		} else if err != nil {
			return err
		}
		m.coveredBytes += stepBytes
	}
	return nil
}

// Release returns the memory. m may be used again.
func (m *MergeMemory) Release() {
	m.reservation.Release()
	m.coveredBytes = 0
}

// SetMemory makes the methods of t fail if covering cannot cover its groups, or the result of ListRows beside them.
func (t *Table) SetMemory(covering *MergeMemory) { t.memory = covering }

// coverGroups covers the groups so far, and the states of extraCount more.
func (t *Table) coverGroups(extraCount int) error {
	return t.coverBytes(extraCount * len(t.aggregates) * stateBytes)
}

// coverRows covers the groups and their rows.
func (t *Table) coverRows() error {
	const rowBytes, cellBytes = int(unsafe.Sizeof([]value.Value{})), int(unsafe.Sizeof(value.Value{}))
	return t.coverBytes(t.CountGroups() * (rowBytes + (len(t.groupBy)+len(t.aggregates))*cellBytes))
}

func (t *Table) coverBytes(extraBytes int) error {
	if t.memory == nil {
		return nil
	}
	const indexBytesPerGroup = 32
	return t.memory.cover(int64(t.GetMemoryBytes() + indexBytesPerGroup*t.CountGroups() + extraBytes))
}
