package logformat

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestParseTimestampSpellings(t *testing.T) {
	expected := time.Date(2024, 2, 1, 13, 4, 0, 0, time.UTC).UnixMicro()
	for options, spellings := range map[string][]string{
		"": {
			"2024-02-01T13:04:00Z", "2024-02-01t13:04:00z", "2024-02-01 13:04:00", "2024-02-01 13:04:00.0000009 UTC", "2024-02-01 14:04:00+01",
			"2024-02-01 14:04:00 +0100 CET", "2024-02-01T13:03:60Z", "2024-02-01 13:04", "2024/2/1 1:04 PM", "2024-02-01 01:04:00 PM", "1.2.2024 13:04",
			"Thu, 01 Feb 2024 13:04:00 GMT", "February 1, 2024, 1:04\u202fpm", "01/feb/2024:07:34:00 -0530", "1706792640", "1706792640.000", "1706792640000",
		},
		"date_order=dmy":            {"01/02/2024 13:04", "1-2-2024 13:04:00"},
		"date_order=mdy":            {"2/1/24 1:04:00 PM"},
		"time_zone=America/Chicago": {"2024-02-01 07:04:00", "2024-02-01T13:04:00Z", "1706792640"},
	} {
		parsedOptions := parseQuery(t, options)
		for _, text := range spellings {
			actual, err := parseTimestamp([]byte(text), &parsedOptions)
			require.NoError(t, err, text)
			require.Equal(t, expected, actual, text)
		}
	}
}

func TestParseTimestampRefusesWhatIsAmbiguous(t *testing.T) {
	options := parseQuery(t, "time_zone=Europe/Berlin")
	for text, expected := range map[string]error{
		"01/02/2024": errDateOrder, "13/02/2024 10:00": errDateOrder,
		"2024-02-01 13:04:00 CST": errUnknownZone, "2024-02-01T13:04:00+1": errUnknownZone, "2024-02-01 13:04:00 GMT+2": errUnknownZone,
		"2024-03-31 02:30:00": errLocalTime, "2024-10-27 02:30:00": errLocalTime,
		"20240201": errUnixTimeRange, "45323.5": errUnixTimeRange, "202402011304": errUnixTimeRange, "20240201130400": errUnixTimeRange,
		"2023-02-29T00:00:00Z": errTimestampRange, "2024-02-01T24:00:00Z": errTimestampRange, "0001-01-01T00:00:00+01:00": errTimestampRange,
		"yesterday": errNotTimestamp, "": errNotTimestamp,
	} {
		_, err := parseTimestamp([]byte(text), &options)
		require.ErrorIs(t, err, expected, text)
	}
}

func TestParseTimestampInvertsTimeFormat(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const margin = secondsPerDay * microsPerSecond
		zone := time.FixedZone("", 60*rapid.IntRange(-14*60, 14*60).Draw(t, "offsetMinutes"))
		anyTime := time.UnixMicro(rapid.Int64Range(batch.MinTimestamp+margin, batch.MaxTimestamp-margin).Draw(t, "anyTime")).In(zone)
		unixTime := time.Unix(0, rapid.Int64Range(3e17, 9e18).Draw(t, "unixTime"))
		for text, expected := range map[string]time.Time{
			anyTime.Format(time.RFC3339Nano):             anyTime,
			anyTime.Format("02/Jan/2006:15:04:05 -0700"): anyTime.Truncate(time.Second),
			anyTime.Format(time.RFC1123Z):                anyTime.Truncate(time.Second),
			strconv.FormatInt(unixTime.Unix(), 10):       unixTime.Truncate(time.Second),
			strconv.FormatInt(unixTime.UnixMilli(), 10):  unixTime.Truncate(time.Millisecond),
			strconv.FormatInt(unixTime.UnixMicro(), 10):  unixTime,
			strconv.FormatInt(unixTime.UnixNano(), 10):   unixTime,
		} {
			actual, err := parseTimestamp([]byte(text), &Options{})
			require.NoError(t, err, text)
			require.Equal(t, expected.UnixMicro(), actual, text)
		}
	})
}

func TestCivilTimeAgreesWithPackageTimeOnEveryDay(t *testing.T) {
	for year := 1896; year <= 2104; year++ {
		for month := 1; month <= 12; month++ {
			for day := 1; day <= 32; day++ {
				civil, expected := civilTime{year: int64(year), month: int64(month), day: int64(day)}, time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
				if civil.isValid() != (expected.Day() == day) || civil.countDays()*secondsPerDay != expected.Unix() {
					t.Fatalf("%+v disagrees with %v", civil, expected)
				}
			}
		}
	}
}

func TestParseDouble(t *testing.T) {
	for text, expected := range map[string]string{"1.5e3": "1500", "-0": "0", "nan": "NaN", "-Infinity": "-Infinity", ".25": "0.25"} {
		encoded, err := parseFloat([]byte(text), value.Double, false)
		require.NoError(t, err)
		require.Equal(t, expected, value.Double.Format(value.NewIntKey(encoded)))
	}
	for _, text := range []string{"1,5", "0x1p2", "1e999", "5%"} {
		_, err := parseFloat([]byte(text), value.Double, false)
		require.Error(t, err, text)
	}
}
