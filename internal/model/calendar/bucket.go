package calendar

import (
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// Bucket describes date_bin or date_trunc. Exactly one of Stride and Months is positive.
type Bucket struct {
	// Stride is the length of a bucket in microseconds, and Phase, in [0, Stride),
	// is the start of one bucket.
	Stride int64 `cbor:"1,keyasint,omitempty"`
	Phase  int64 `cbor:"2,keyasint,omitempty"`
	// Months is the length of a bucket in months, a divisor of 12.
	Months int `cbor:"3,keyasint,omitempty"`
	// Zone is the zone whose local time is truncated.
	Zone ZoneReference `cbor:"4,keyasint,omitzero"`
}

// NewBin returns the Bucket of date_bin(stride, ..., origin), for a positive stride.
func NewBin(stride, origin int64) Bucket {
	return Bucket{Stride: stride, Phase: floorModulo(origin, stride)}
}

// NewTruncation returns the Bucket of date_trunc(unit, ..., zone).
func NewTruncation(unit string, zone Zone) (Bucket, error) {
	var bucket Bucket
	switch strings.ToLower(unit) {
	case "microsecond", "microseconds":
		bucket.Stride = 1
	case "millisecond", "milliseconds":
		bucket.Stride = Second / 1000
	case "second", "seconds":
		bucket.Stride = Second
	case "minute", "minutes":
		bucket.Stride = Minute
	case "hour", "hours":
		bucket.Stride = Hour
	case "day", "days":
		bucket.Stride = Day
	case "week", "weeks":
		bucket = NewBin(7*Day, NewDate(1970, time.January, 5)) // A Monday.
	case "month", "months":
		bucket.Months = 1
	case "quarter":
		bucket.Months = 3
	case "year", "years":
		bucket.Months = 12
	default:
		return Bucket{}, errcode.New(errcode.Unsupported, "date_trunc unit %q is not supported", unit)
	}
	bucket.Zone = zone.GetReference()
	return bucket, nil
}

// Bucketer maps instants to the starts of their buckets.
type Bucketer struct {
	bucket Bucket
	zone   Zone
}

// NewBucketer validates bucket and loads its zone.
func NewBucketer(bucket Bucket) (Bucketer, error) {
	if (bucket.Stride > 0) == (bucket.Months > 0) {
		return Bucketer{}, errcode.New(errcode.InvalidInput,
			"bucket has stride %d and months %d: expected exactly one to be positive", bucket.Stride, bucket.Months)
	}
	zone, err := bucket.Zone.LoadZone()
	return Bucketer{bucket: bucket, zone: zone}, err
}

// Span is a run of instants, First <= instant <= Last, whose bucket starts at
// Start. A bucket can consist of several spans.
type Span struct {
	Start, First, Last int64
}

// FindSpan returns a Span that contains instant.
func (b Bucketer) FindSpan(instant int64) Span {
	offset := b.zone.GetOffset(instant)
	localStart, localEnd := b.findLocalBounds(instant + offset)
	span := Span{Start: localStart - offset, First: localStart - offset, Last: localEnd - offset - 1}
	if b.zone.location != nil {
		// PostgreSQL keeps the instant's offset for units below a day.
		if b.bucket.Months > 0 || b.bucket.Stride >= Day {
			span.Start = b.zone.ToInstant(localStart)
		}
		first, last := b.zone.findConstantOffset(instant)
		span.First, span.Last = max(span.First, first), min(span.Last, last)
	}
	if instant < span.First || instant > span.Last { // The bounds overflowed.
		span.First, span.Last = instant, instant
	}
	return span
}

func (b Bucketer) findLocalBounds(local int64) (start, end int64) {
	if stride := b.bucket.Stride; stride > 0 {
		start = local - floorModulo(floorModulo(local, stride)-b.bucket.Phase, stride)
		return start, start + stride
	}
	year, month, _ := time.UnixMicro(local).UTC().Date()
	length := time.Month(b.bucket.Months)
	month -= (month - time.January) % length
	return NewDate(year, month, 1), NewDate(year, month+length, 1)
}

// findConstantOffset returns a range of instants around instant that has no
// transition. Transitions occur at whole seconds, and never twice in a day.
func (z Zone) findConstantOffset(instant int64) (first, last int64) {
	for _, length := range [...]int64{Day, 15 * Minute, Second} {
		first = instant - floorModulo(instant, length)
		last = first + length - 1
		if z.GetOffset(first) == z.GetOffset(last) {
			break
		}
	}
	return first, last
}
