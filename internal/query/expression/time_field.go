package expression

import (
	"strings"
	"time"

	"github.com/cockroachdb/apd/v3"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
)

func (l library) addTimeFields() {
	for _, operandType := range []value.Type{value.Timestamp, value.LocalTimestamp, value.Date, value.Interval, value.TimeOfDay} {
		l.addFactory("extract", signature{value.Text, operandType, value.Numeric}, getZoneTrait(operandType), newExtractor)
		l.addFactory("date_part", signature{value.Text, operandType, value.Double}, getZoneTrait(operandType), newExtractor)
	}
}

// NormalizeField returns the canonical name of a field of extract, such as "hour" for "HOURS".
func NormalizeField(name string) string {
	name = strings.TrimSuffix(ToLower(name), "s")
	if canonical, found := map[string]string{"min": "minute", "sec": "second", "mon": "month", "hr": "hour"}[name]; found {
		return canonical
	}
	return name
}

// fractionalFieldScales has the decimal places of the fields that are counted in microseconds.
var fractionalFieldScales = map[string]int32{"epoch": 6, "second": 6, "millisecond": 3}

func newExtractor(site callSite) implementation {
	operandType := site.Operands[1].Type
	normalize := memoize(site, estimateNameBytes, func(name string) (string, error) { return NormalizeField(name), nil })
	return func(arguments []Datum) (Datum, error) {
		field, err := normalize(arguments[0].Text)
		if err != nil {
			return Datum{}, err
		}
		number, found := int64(0), false
		switch {
		case operandType == value.Interval:
			number, found = extractIntervalField(field, arguments[1].getInterval())
		case operandType == value.TimeOfDay:
			number, found = extractClockField(field, time.UnixMicro(arguments[1].Number).UTC(), false)
			if field == "hour" { // It may be 24.
				number = arguments[1].Number / calendar.Hour
			}
		case operandType == value.Date && site.Type == value.Numeric && field == "epoch":
			return newNumeric(apd.New(arguments[1].Number/calendar.Second, 0))
		default:
			moment := time.UnixMicro(arguments[1].Number).In(site.zone.GetLocation())
			if number, found = extractDateField(field, moment); !found && (operandType != value.Date || site.Type == value.Double) {
				number, found = extractClockField(field, moment, operandType == value.Timestamp)
			}
		}
		if !found {
			return Datum{}, newUnsupportedError("the field %.80q of type %s is not supported", arguments[0].Text, operandType)
		}
		switch {
		case site.Type == value.Numeric:
			return newNumeric(apd.New(number, -fractionalFieldScales[field]))
		case operandType == value.Interval && field == "epoch":
			return newDouble(computeIntervalSeconds(arguments[1].getInterval())), nil
		}
		return newDouble(convertFieldToDouble(field, number)), nil
	}
}

// convertFieldToDouble rounds each step, as PostgreSQL's date_part does.
func convertFieldToDouble(field string, number int64) float64 {
	switch seconds, microseconds := number/calendar.Second, float64(number%calendar.Second); field {
	case "epoch":
		return float64(number) / 1e6
	case "second":
		return float64(seconds) + microseconds/1e6
	case "millisecond":
		return float64(1000*seconds) + microseconds/1e3
	}
	return float64(number)
}

// computeIntervalSeconds adds the fields in the order of PostgreSQL's date_part, which rounds each sum.
func computeIntervalSeconds(interval calendar.Interval) float64 {
	const secondsPerDay = calendar.Day / calendar.Second
	return float64(interval.Microseconds)/1e6 + float64(interval.Months/12*(1461*secondsPerDay/4)) +
		float64(interval.Months%12*30*secondsPerDay) + float64(interval.Days*secondsPerDay)
}

func extractDateField(field string, moment time.Time) (int64, bool) {
	isoYear, isoWeek := moment.ISOWeek()
	var number int
	switch field {
	case "year":
		number = moment.Year()
	case "decade":
		number = moment.Year() / 10
	case "century":
		number = (moment.Year() + 99) / 100
	case "quarter":
		number = (int(moment.Month()) + 2) / 3
	case "month":
		number = int(moment.Month())
	case "day":
		number = moment.Day()
	case "doy":
		number = moment.YearDay()
	case "dow":
		number = int(moment.Weekday())
	case "isodow":
		number = (int(moment.Weekday())+6)%7 + 1
	case "week":
		number = isoWeek
	case "isoyear":
		number = isoYear
	default:
		return 0, false
	}
	return int64(number), true
}

func extractClockField(field string, moment time.Time, hasZone bool) (int64, bool) {
	_, offset := moment.Zone()
	switch field {
	case "epoch":
		return moment.UnixMicro(), true
	case "hour":
		return int64(moment.Hour()), true
	case "minute":
		return int64(moment.Minute()), true
	case "second", "millisecond", "microsecond":
		return int64(moment.Second())*calendar.Second + int64(moment.Nanosecond()/1000), true
	case "timezone":
		return int64(offset), hasZone
	case "timezone_hour":
		return int64(offset / 3600), hasZone
	case "timezone_minute":
		return int64(offset / 60 % 60), hasZone
	}
	return 0, false
}

func extractIntervalField(field string, interval calendar.Interval) (int64, bool) {
	switch field {
	case "epoch": // A year has 365.25 days here.
		return interval.Months/12*(1461*calendar.Day/4) + (interval.Months%12*30+interval.Days)*calendar.Day + interval.Microseconds, true
	case "year":
		return interval.Months / 12, true
	case "month":
		return interval.Months % 12, true
	case "day":
		return interval.Days, true
	case "hour":
		return interval.Microseconds / calendar.Hour, true
	case "minute":
		return interval.Microseconds % calendar.Hour / calendar.Minute, true
	case "second", "millisecond", "microsecond":
		return interval.Microseconds % calendar.Minute, true
	}
	return 0, false
}
