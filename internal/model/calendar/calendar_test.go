package calendar

import (
	"archive/zip"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

func parseInstant(t *testing.T, text string) int64 {
	parsed, err := time.Parse(time.RFC3339, text)
	require.NoError(t, err)
	return parsed.UnixMicro()
}

func loadZone(t *testing.T, name string) Zone {
	zone, err := LoadZone(name)
	require.NoError(t, err)
	return zone
}

func TestLoadZone(t *testing.T) {
	require.Equal(t, "America/New_York", loadZone(t, "AMERICA/new_york").String())
	require.Equal(t, Zone{}, loadZone(t, "utc"))
	for _, name := range []string{"Local", "local", "localtime", "Mars/Olympus", "../UTC", "./UTC", "+03"} {
		_, err := LoadZone(name)
		require.Equal(t, errcode.InvalidInput, errcode.Get(err), name)
	}
}

func TestToInstantResolvesGapsAndOverlaps(t *testing.T) {
	for _, test := range []struct{ zone, local, expected string }{
		{"America/Santiago", "2021-09-05T00:00:00Z", "2021-09-05T04:00:00Z"},
		{"America/New_York", "2021-03-14T02:30:00Z", "2021-03-14T07:30:00Z"},
		{"America/New_York", "2021-11-07T01:30:00Z", "2021-11-07T06:30:00Z"},
		{"America/New_York", "2021-11-07T00:59:59Z", "2021-11-07T04:59:59Z"},
		{"Pacific/Apia", "2011-12-30T12:00:00Z", "2011-12-30T22:00:00Z"},
	} {
		require.Equal(t, parseInstant(t, test.expected), loadZone(t, test.zone).ToInstant(parseInstant(t, test.local)), test)
	}
}

func TestAddMovesTheLocalDate(t *testing.T) {
	zone := loadZone(t, "America/New_York")
	require.Equal(t, parseInstant(t, "2021-03-14T12:00:00-04:00"), zone.Add(parseInstant(t, "2021-03-13T12:00:00-05:00"), Interval{Days: 1}))
	require.Equal(t, parseInstant(t, "2020-02-29T12:00:00-05:00"), zone.Add(parseInstant(t, "2020-03-31T12:00:00-04:00"), Interval{Months: -1}))
}

func TestEveryInstantOfASpanHasItsBucket(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, test := range [][2]string{
		{"UTC", "1970-01-01T00:00:00Z"}, {"America/Havana", "2020-11-01T05:00:00Z"},
		{"Australia/Lord_Howe", "2021-04-03T15:00:00Z"}, {"Africa/Monrovia", "1972-01-07T00:44:30Z"},
	} {
		for _, unit := range []string{"millisecond", "minute", "hour", "day", "week", "quarter"} {
			bucket, err := NewTruncation(unit, loadZone(t, test[0]))
			require.NoError(t, err)
			bucketer, err := NewBucketer(bucket)
			require.NoError(t, err)
			for range 300 {
				distance := Second << random.IntN(20)
				instant := parseInstant(t, test[1]) + random.Int64N(2*distance) - distance
				span := bucketer.FindSpan(instant)
				require.True(t, span.First <= instant && instant <= span.Last)
				for _, other := range []int64{span.First, span.Last, span.First + random.Int64N(span.Last-span.First+1)} {
					require.Equal(t, span.Start, bucketer.FindSpan(other).Start, "%s in %s at %d", unit, test[0], instant)
				}
			}
		}
	}
}

func TestBucketerRefusesOtherZoneRules(t *testing.T) {
	bucket, err := NewTruncation("day", loadZone(t, "Europe/Paris"))
	require.NoError(t, err)
	bucket.Zone.Checksum++
	_, err = NewBucketer(bucket)
	require.Equal(t, errcode.Unsupported, errcode.Get(err))
	require.ErrorContains(t, err, "Europe/Paris")
}

func TestLoadZoneIgnoresHostDatabase(t *testing.T) {
	archive, err := zip.NewReader(strings.NewReader(database), int64(len(database)))
	require.NoError(t, err)
	otherRules, err := fs.ReadFile(archive, "Asia/Tokyo")
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "Iceland"), otherRules, 0o600))
	t.Setenv("ZONEINFO", directory)
	require.Zero(t, loadZone(t, "Iceland").GetOffset(parseInstant(t, "2021-01-01T00:00:00Z")))
}
