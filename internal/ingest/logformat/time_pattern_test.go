package logformat

import (
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

var timeTable = newTable(AccessLogColumns[0])

func TestDeclaredTimePatterns(t *testing.T) {
	newCase := func(format, input, expected string) parseCase {
		return parseCase{name: format, options: "ignore=*&date_order=dmy&time_zone=Asia/Tokyo&" + declareFormat(format), input: input, expectedRows: expected}
	}
	newErrorCase := func(format, input, expected string) parseCase {
		return parseCase{name: format, options: "ignore=*&" + declareFormat(format), input: input, expectedError: expected}
	}
	runParseCases(t, Combined, timeTable, []parseCase{
		newCase("%{%m/%d/%Y %T}t", "03/01/2024 10:00:00", "2024-03-01T01:00:00Z"),
		newCase("%{%Y-%d-%m %R}t %b %{%z}t", "2024-01-03 10:00 5 -0130", "2024-03-01T11:30:00Z"),
		newCase("%{%y%m%d%H%M}t", "2403011000", "2024-03-01T01:00:00Z"),
		newCase("%{%T}t|%s|%{%Y.%j}t", "10:00:00|200|2024.061", "2024-03-01T01:00:00Z"),
		newCase("%{%c}t %{%Z}t", "Fri Mar  1 10:00:00 2024 UTC", "2024-03-01T10:00:00Z"),
		newCase("%{%A, %B %-d %C%y %r %z %Z}t", "Friday, March 1 2024 12:30:00 AM +0100 CET", "2024-02-29T23:30:00Z"),
		newCase("%{begin:%FT%TZ}t", "2024-03-01T10:00:00Z", "2024-03-01T10:00:00Z"),
		newCase("%{sec}t%{usec_frac}t", "1709287200000250", "2024-03-01T10:00:00.00025Z"),
		newCase("%{end:msec}t", "1709287200250", "2024-03-01T10:00:00.25Z"),
		newCase("%{end:usec}t %{begin:sec}t", "1709287205000000 1709287200", "2024-03-01T10:00:00Z"),
		newCase("%t %{msec_frac}t", "[01/Mar/2024:10:00:00 +0000] 250", "2024-03-01T10:00:00.25Z"),
		newCase("%{end}t", "[01/Mar/2024:10:00:00 +0000]", "2024-03-01T10:00:00Z"),
		newCase("%{%FT%T}t.%{msec_frac}t-05:00 %b", "2024-03-01T10:00:00.250-05:00 5", "2024-03-01T15:00:00.25Z"),
		newCase("%{%FT%T}t.%{msec_frac}tZ", "2024-03-01T10:00:00.250Z", "2024-03-01T10:00:00.25Z"),
		newCase("[%{%F %T}t +0100]", "[2024-03-01 10:00:00 +0100]", "2024-03-01T09:00:00Z"),
		newCase("%{%F %T-03}t", "2024-03-01 10:00:00-03", "2024-03-01T13:00:00Z"),
		newCase("%{%F %T (GMT+05:30)}t", "2024-03-01 10:00:00 (GMT+05:30)", "2024-03-01T04:30:00Z"),
		newCase("%{%FT%R:00Z}t", "2024-03-01T10:00:00Z", "2024-03-01T10:00:00Z"),
		newCase("%{%F %T GMT%z}t", "2024-03-01 10:00:00 GMT+0100", "2024-03-01T09:00:00Z"),
		newCase("%{%T %F}t-01 INFO", "10:00:00 2024-03-01-01 INFO", "2024-03-01T01:00:00Z"),
		newCase("%{%F %T}t INFO", "2024-03-01 10:00:00 INFO", "2024-03-01T01:00:00Z"),
		newCase("%{end:%FT%T}t%{%z}t", "2024-03-01T10:00:00+0100", "2024-03-01T09:00:00Z"),
		newCase("%{%FT%T}t %{end:%z}t", "2024-03-01T10:00:00 +0100", "2024-03-01T09:00:00Z"),
		newCase("%{%F %T (%b %e, %-H)}t", "2024-03-01 09:00:00 (Mar  1, 9)", "2024-03-01T00:00:00Z"),
		newCase("%t %{%Y/%m}t", "[01/Mar/2024:10:00:00 +0000] 2024/03", "2024-03-01T10:00:00Z"),
		newCase("%{%F %T}t %{%F %T}t %{%T}t", "2024-03-01 10:00:00 2024-04-02 11:01:01 12:02:02", "2024-03-01T01:00:00Z"),
		newCase("%{%F %H:%m}t", "2024-03-01 10:03", "2024-03-01T01:00:00Z"),
		newErrorCase("%{%F %H:%m}t", "2024-03-01 10:37", "has the month (%m) twice, and the line gives it as 3 and 37"),
		newErrorCase("%{%H:%m}t %{%d/%b/%Y}t", "10:07 01/Mar/2024", "has the month (%m) twice, and the line gives it as 7 and 3"),
		newErrorCase("%{%F %H:%M:%M}t", "2024-03-01 10:37:59", "has the minute (%M) twice"),
		newErrorCase("%{%F %T CST}t", "2024-03-01 10:00:00 CST", "ambiguous time zone"),
		newErrorCase("%{%F %T}t", "01/03/2024 10:00:00", "a time in that format"),
		newErrorCase("%{%Y%m%d%H%M%S}t", "1709287200", "a time in that format"),
		newErrorCase("%{%F %T}t", "2024-13-01 10:00:00", "out of range"),
		newErrorCase("%{%Y %j %T}t", "2023 366 10:00:00", "out of range"),
		newErrorCase("%{%F %T %Z}t", "2024-03-01 10:00:00 CST", "ambiguous time zone"),
		newErrorCase("%{%b %d %T}t", "", "has no year"),
		newErrorCase("%{%F %I:%M}t", "", "has no AM or PM"),
	})
	runParseCases(t, Combined, newTable(AccessLogColumns[0], schema.Column{Name: "finished", Type: value.Timestamp}), []parseCase{{
		name: "mapped directive", options: "ignore=*&map=finished=" + url.QueryEscape("%{end:%m.%d.%Y %T}t") + "&" + declareFormat("%{sec}t %{end:%m.%d.%Y %T}t %{end:%z}t"),
		input: "1709287200 03.01.2024 11:00:05 +0100", expectedRows: "2024-03-01T10:00:00Z|2024-03-01T10:00:05Z",
	}})
	_, err := parseLayout("%{%Y %Q}t")
	require.ErrorContains(t, err, `unknown time conversion "%Q"`)
}

// The components of a random time are written by package time, in a random order, within one directive or several.
func TestTimePatternsAgreeWithPackageTime(t *testing.T) {
	spellings := [][][2]string{
		{{"%Y", "2006"}, {"%y", "06"}}, {{"%m", "01"}, {"%b", "Jan"}, {"%B", "January"}}, {{"%d", "02"}},
		{{"%H", "15"}, {"%I%p", "03PM"}}, {{"%M", "04"}}, {{"%S", "05"}}, {{"%z", "-0700"}, {"%:z", "-07:00"}},
	}
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected := time.Unix(random.Int64N(3e9), 0).In(time.FixedZone("", (random.IntN(48)-24)*1800))
		var format, line strings.Builder
		for position, index := range random.Perm(len(spellings)) {
			if separator := []string{"", " ", "/", "|"}[random.IntN(4)]; position > 0 {
				format.WriteString([]string{separator, "}t" + separator + "%{"}[random.IntN(2)])
				line.WriteString(separator)
			}
			spelling := spellings[index][random.IntN(len(spellings[index]))]
			format.WriteString(spelling[0])
			line.WriteString(expected.Format(spelling[1]))
		}
		result, err := ParseBody([]byte(line.String()), Combined, timeTable, parseQuery(t, "ignore=*&"+declareFormat("%{"+format.String()+"}t")))
		require.NoError(t, err, "%s: %s", &format, &line)
		require.Equal(t, []int64{expected.UnixMicro()}, result.Batch.Vectors[0].Numbers, "%s: %s", &format, &line)
	}
}
