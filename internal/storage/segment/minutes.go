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

// FindFirstAbove returns the result of search, which must be the first code whose time exceeds lastTime.
func (m MinuteIndex) FindFirstAbove(lastTime int64, search func() uint32) uint32 {
	position := m.lastMinute - lastTime/calendar.Minute - 1
	if lastTime%calendar.Minute != calendar.Minute-1 || position < 0 || position >= int64(len(m.codes)) {
		return search()
	}
	if known := m.codes[position].Load(); known != 0 {
		return known - 1
	}
	code := search()
	m.codes[position].Store(code + 1)
	return code
}
