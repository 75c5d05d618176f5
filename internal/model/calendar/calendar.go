// Package calendar does time zone and calendar arithmetic as PostgreSQL does.
//
// An instant is Unix microseconds. A local time is a wall-clock reading, encoded
// as the instant at which UTC shows that reading.
package calendar

import (
	"cmp"
	"sort"
	"time"
)

// Durations in microseconds.
const (
	Second int64 = 1_000_000
	Minute       = 60 * Second
	Hour         = 60 * Minute
	Day          = 24 * Hour
)

// PostgresEpoch is the instant from which PostgreSQL counts timestamps: 2000-01-01.
const PostgresEpoch = 946_684_800 * Second

// Zone is a time zone of the IANA database. The zero Zone is UTC.
type Zone struct {
	location *time.Location
	// checksum identifies the zone's rules.
	checksum uint32
}

// GetLocation returns the zone for use with package time.
func (z Zone) GetLocation() *time.Location { return cmp.Or(z.location, time.UTC) }

// String returns the zone's name.
func (z Zone) String() string { return z.location.String() }

// GetOffset returns local time minus UTC at instant, in microseconds.
func (z Zone) GetOffset(instant int64) int64 {
	if z.location == nil {
		return 0
	}
	_, seconds := time.UnixMicro(instant).In(z.location).Zone()
	return int64(seconds) * Second
}

// ToLocal returns the local time at instant.
func (z Zone) ToLocal(instant int64) int64 { return instant + z.GetOffset(instant) }

// ToInstant returns the instant of a local time. Like PostgreSQL, and unlike
// time.Date, it reads a skipped time with the offset before the transition and a
// repeated time with the offset after it. Transitions are at least two days apart.
func (z Zone) ToInstant(local int64) int64 {
	if after := z.GetOffset(local + Day); z.GetOffset(local-after) == after {
		return local - after
	}
	return local - z.GetOffset(local-Day)
}

// FindTransition returns the first instant in (first, last] whose offset differs
// from that at first, given that there is at most one transition between them.
func (z Zone) FindTransition(first, last int64) (int64, bool) {
	offset := z.GetOffset(first)
	distance := sort.Search(int(last-first)+1, func(distance int) bool { return z.GetOffset(first+int64(distance)) != offset })
	return first + int64(distance), first+int64(distance) <= last
}

// Interval is a PostgreSQL interval. Months and days vary in length, so they are kept apart.
type Interval struct {
	_                          struct{} `cbor:",toarray"`
	Months, Days, Microseconds int64
}

// Add returns instant + interval. Months and days move the local date; the day
// of the month is clamped to the length of the resulting month.
func (z Zone) Add(instant int64, interval Interval) int64 {
	if interval.Months != 0 {
		local := z.ToLocal(instant)
		year, month, day := time.UnixMicro(local).UTC().Date()
		month += time.Month(interval.Months)
		lastDay := time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC).Day()
		instant = z.ToInstant(NewDate(year, month, min(day, lastDay)) + floorModulo(local, Day))
	}
	if interval.Days != 0 {
		instant = z.ToInstant(z.ToLocal(instant) + interval.Days*Day)
	}
	return instant + interval.Microseconds
}

// NewDate returns the local time of midnight on the given date.
func NewDate(year int, month time.Month, day int) int64 {
	return time.Date(year, month, day, 0, 0, 0, 0, time.UTC).UnixMicro()
}

// floorModulo returns number modulo divisor, in [0, divisor).
func floorModulo(number, divisor int64) int64 {
	remainder := number % divisor
	if remainder < 0 {
		remainder += divisor
	}
	return remainder
}
