package segment

import (
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/model/calendar"
)

const (
	// A smaller dictionary is searched in a few cache lines.
	minMinuteIndexTimes = 1 << 12
	// maxIndexedMinutes limits the index to the newest times, because late records can be arbitrarily old.
	maxIndexedMinutes = 1 << 12
)

// MinuteIndex remembers where whole minutes begin in the dictionary of a timestamp column. Every time series searches for the same
// ones, whatever its filter. The zero MinuteIndex remembers nothing. It is safe for concurrent use.
type MinuteIndex struct {
	// codes[i] is 0 until it is known, and then one more than the first code at or after the minute lastMinute-i.
	codes      []atomic.Uint32
	lastMinute int64
}

// LoadMinuteIndex returns the index that the page cache keeps for the column. The caller must not keep it beyond its current round.
func (c *Column) LoadMinuteIndex() MinuteIndex {
	if c.DistinctCount < minMinuteIndexTimes {
		return MinuteIndex{}
	}
	index, _ := c.caches.minutes.Load(c.segment.file.GetOwner(), c.segment.access, func() (MinuteIndex, int, error) {
		minTime, maxTime := c.GetNumberBounds()
		minuteCount := min(maxTime/calendar.Minute-minTime/calendar.Minute+1, maxIndexedMinutes)
		return MinuteIndex{codes: make([]atomic.Uint32, minuteCount), lastMinute: maxTime / calendar.Minute}, 4 * int(minuteCount), nil
	})
	return index
}

// findElement returns the element of codes for the minute that follows lastTime, or nil.
func (m MinuteIndex) findElement(lastTime int64) *atomic.Uint32 {
	position := m.lastMinute - lastTime/calendar.Minute - 1
	if lastTime%calendar.Minute != calendar.Minute-1 || position < 0 || position >= int64(len(m.codes)) {
		return nil
	}
	return &m.codes[position]
}

// BoundFirstAbove returns the result of FindFirstAbove if it is remembered, and otherwise 0.
func (m MinuteIndex) BoundFirstAbove(lastTime int64) uint32 {
	if element := m.findElement(lastTime); element != nil {
		return max(element.Load(), 1) - 1
	}
	return 0
}

// FindFirstAbove returns the result of search, which must be the first code whose time exceeds lastTime.
func (m MinuteIndex) FindFirstAbove(lastTime int64, search func() uint32) uint32 {
	element := m.findElement(lastTime)
	if element == nil {
		return search()
	}
	if element.Load() == 0 {
		element.Store(search() + 1)
	}
	return element.Load() - 1
}
