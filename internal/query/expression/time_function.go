package expression

import (
	"math"
	"strings"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

func (l library) addTimeFunctions() {
	text, instant, local := value.Text, value.Timestamp, value.LocalTimestamp
	l.addFactory("date_trunc", signature{text, instant, instant}, usesZone, newBucketFunction)
	l.addFactory("date_trunc", signature{text, local, local}, 0, newBucketFunction)
	l.addFactory("date_trunc", signature{text, instant, text, instant}, 0, newBucketFunction)
	l.addFactory("date_bin", signature{value.Interval, instant, instant, instant}, 0, newBucketFunction)
	l.addFactory("date_bin", signature{value.Interval, local, local, local}, 0, newBucketFunction)
	l.addFactory("timezone", signature{text, instant, local}, 0, newZoneConverter)
	l.addFactory("timezone", signature{text, local, instant}, 0, newZoneConverter)
	l.addFactory("to_char", signature{instant, text, text}, usesZone, newTimeFormatter)
	l.addFactory("to_char", signature{local, text, text}, 0, newTimeFormatter)
	l.addFunction("to_timestamp", signature{value.Double, instant}, func(arguments []Datum) (Datum, error) {
		// PostgreSQL rounds to microseconds relative to its own epoch, the year 2000.
		const epochSeconds = float64(calendar.PostgresEpoch / calendar.Second)
		microseconds := math.RoundToEven((arguments[0].getDouble() - epochSeconds) * 1e6)
		if math.IsNaN(microseconds) || math.Abs(microseconds) > float64(MaxTime) {
			return Datum{}, newInvalidError("to_timestamp(%v) is out of range", arguments[0].getDouble())
		}
		return newTime(int64(microseconds) + calendar.PostgresEpoch)
	})
	l.addFactory("to_timestamp", signature{text, text, instant}, usesZone, newTimeParser)
	l.addFactory("to_date", signature{text, text, value.Date}, 0, newTimeParser)
}

// FindBucket returns the bucket of a call of date_trunc or date_bin whose other arguments are valid constants.
func FindBucket(call *Node) (calendar.Bucket, bool) {
	if !call.IsCall("date_trunc", "date_bin") {
		return calendar.Bucket{}, false
	}
	arguments := make([]Datum, len(call.Operands))
	for index, operand := range call.Operands {
		if operand.IsConstant() && operand.Constant.Valid {
			arguments[index] = NewDatum(operand.Type, operand.Constant)
		} else if index != 1 {
			return calendar.Bucket{}, false
		}
	}
	zone, _ := call.Zone.LoadZone() // The Builder took the reference from a loaded zone.
	bucket, err := newBucket(callSite{Node: call, zone: zone}, arguments)
	return bucket, err == nil
}

// FindZone returns the zone that a call depends on: that of the session, or the one that a constant argument names.
func FindZone(call *Node) (calendar.Zone, error) {
	switch {
	case call.IsCall("timezone"):
		return loadNamedZone(string(call.Operands[0].Constant.Key), call.AcceptedFixedOffset)
	case call.IsCall("date_trunc") && len(call.Operands) == 3:
		return loadNamedZone(string(call.Operands[2].Constant.Key), call.AcceptedFixedOffset)
	}
	return call.Zone.LoadZone()
}

func newBucket(site callSite, arguments []Datum) (_ calendar.Bucket, err error) {
	if site.Function == "date_bin" {
		stride := arguments[0].getInterval()
		if stride.Months != 0 || measureInterval(stride) <= 0 {
			return calendar.Bucket{}, newInvalidError("the stride %s of date_bin must be positive and contain no months or years",
				value.Interval.Format(arguments[0].getKey()))
		}
		return calendar.NewBin(measureInterval(stride), arguments[2].Number), nil
	}
	if len(arguments) == 3 {
		if site.zone, err = loadNamedZone(arguments[2].Text, site.AcceptedFixedOffset); err != nil {
			return calendar.Bucket{}, err
		}
	}
	return calendar.NewTruncation(arguments[0].Text, site.zone)
}

// newBucketFunction keeps the bucketer and its last span, because consecutive times mostly share a bucket.
func newBucketFunction(site callSite) implementation {
	var lastArguments [2]Datum
	var bucketer calendar.Bucketer
	var span calendar.Span
	return func(arguments []Datum) (Datum, error) {
		instant, otherArguments := arguments[1].Number, [2]Datum{arguments[0]}
		copy(otherArguments[1:], arguments[2:])
		if otherArguments != lastArguments {
			bucket, err := newBucket(site, arguments)
			if err != nil {
				return Datum{}, err
			}
			if bucketer, err = calendar.NewBucketer(bucket); err != nil {
				return Datum{}, err
			}
			for index, argument := range otherArguments {
				argument.Text = strings.Clone(argument.Text) // The caller may reuse its bytes.
				lastArguments[index] = argument
			}
			span = bucketer.FindSpan(instant)
		} else if instant < span.First || instant > span.Last {
			span = bucketer.FindSpan(instant)
		}
		return newNumber(span.Start), nil
	}
}

func newZoneConverter(site callSite) implementation {
	loadZone := memoize(site, estimateNameBytes, func(name string) (calendar.Zone, error) { return loadNamedZone(name, site.AcceptedFixedOffset) })
	return func(arguments []Datum) (Datum, error) {
		zone, err := loadZone(arguments[0].Text)
		if err != nil {
			return Datum{}, err
		}
		return newNumber(convertTime(arguments[1].Number, site.Operands[1].Type, site.Type, zone)), nil
	}
}
