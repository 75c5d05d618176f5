package logformat

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const hostFirstFormat = detectedVirtualHostFormat + ` "$http_referer" "$http_user_agent"`

func TestFragmentOfALineIsABadRecord(t *testing.T) {
	const next = "b.example 192.0.2.1 - -"
	declared, withoutTrailer := declareFormat(hostFirstFormat), strings.TrimSuffix(formatRecords(next), ` "-" "curl/8"`+"\n")
	runParseCases(t, Combined, requestsTable, []parseCase{
		{name: "cut time", options: declared, input: formatRecords("a.example ::1 - - [01/Mar/2024:10" + next), expectedError: "fragment"},
		{name: "cut host and padding", options: declared, input: formatRecords("a.exa\x00\x00" + next), expectedError: "expected $host"},
		{name: "cut size", input: formatRecords(next) + withoutTrailer, expectedError: "size may be truncated"},
		{name: "user with a colon", options: declared, input: formatRecords("h ::1 - urn:user:7"), expectedRows: formatRows("h")},
		{name: "terminated size", input: formatRecords(next) + withoutTrailer + "\n", expectedRows: formatRows("b.example", "b.example")},
		{name: "common format", input: withoutTrailer + "\n" + withoutTrailer, expectedRows: formatRows("b.example", "b.example")},
	})
}

var (
	firstRequestReplacer = strings.NewReplacer("$host", "a.example", "$remote_addr", "192.0.2.1", "$remote_user", "-",
		"$time_local", "01/Mar/2024:09:59:59 +0000", "$time_iso8601", "2024-03-01T09:59:59+00:00", "$msec", "1709287199.000",
		"$request", "GET /first HTTP/1.1", "$status", "206", "$bytes_sent", "1234", "$http_referer", "-", "$http_user_agent", "Mozilla/5.0 (X11)")
	secondRequestReplacer = strings.NewReplacer("$host", "b.example", "$remote_addr", "192.0.2.2", "$remote_user", "-",
		"$time_local", "01/Mar/2024:10:00:00 +0000", "$time_iso8601", "2024-03-01T10:00:00+00:00", "$msec", "1709287200.000",
		"$request", "GET /a?b HTTP/1.1", "$status", "200", "$bytes_sent", "5", "$http_referer", "-", "$http_user_agent", "curl/8")
)

func TestNoFragmentLengthMixesTwoRequests(t *testing.T) {
	const hostFirst = `$host $remote_addr - $remote_user [$time_local] "$request" $status $bytes_sent "$http_referer" "$http_user_agent"`
	withPort := strings.Replace(hostFirst, "$host", "$host:80", 1)
	for _, testCase := range []struct {
		format, declaredFormat string
		isDetected             bool
		// undetectableFragment is the longest fragment with which the line is also that of a single request.
		undetectableFragment string
	}{
		{format: hostFirst, undetectableFragment: "a.example 192.0.2.1 - - [01/Mar/2024"},
		{format: hostFirst, declaredFormat: strings.Replace(hostFirst, "$host", "$http_host", 1), undetectableFragment: "a.example 192.0.2.1 - - [01/Mar/2024"},
		{format: hostFirst, isDetected: true, undetectableFragment: "a.example 192.0.2.1 - -"},
		{format: withPort, declaredFormat: "vhost_combined", undetectableFragment: "a.example:80"},
		{format: withPort, isDetected: true, undetectableFragment: "a.example:80"},
		{format: `$msec $host "$request" $status $bytes_sent`},
		{format: `[$time_local] $host $remote_addr "$request" $status $bytes_sent "$http_user_agent"`},
		{format: `$time_iso8601 $host $remote_user "$request" $status $bytes_sent`, undetectableFragment: "2024-03-01T09:59:59+00:00 a.example"},
		{format: "$msec\t$host\t$request\t$status\t$bytes_sent\t$http_user_agent"},
		{format: `"$msec","$host","$request","$status","$bytes_sent","$http_user_agent"`},
	} {
		t.Run(testCase.format, func(t *testing.T) {
			layout, err := parseLayout(cmp.Or(testCase.declaredFormat, testCase.format))
			require.NoError(t, err)
			if testCase.isDetected {
				layout = nil
			}
			first, second := firstRequestReplacer.Replace(testCase.format), secondRequestReplacer.Replace(testCase.format)+"\n"
			for padding, skippedLength := range map[string]int{"": len(testCase.undetectableFragment), "\x00\x00": 0} {
				for length := skippedLength + 1; length <= len(first); length++ {
					line := first[:length] + padding + second
					result, err := ParseBody([]byte(second+second+line), Combined, requestsTable, Options{layout: layout, Quarantine: true})
					require.NoError(t, err)
					require.Equal(t, 3, result.Batch.RowCount+len(result.Rejects), "%q", line)
					require.Equal(t, []string{formatRows("b.example")}, slices.Compact(listRows(t, requestsTable, result.Batch)), "%q", line)
				}
			}
		})
	}
}

// drawImitatedFragment returns the line of one request, each of whose client fields imitates a part of another line.
func drawImitatedFragment(t *rapid.T) loggedLine {
	separator := rapid.SampledFrom([]string{" ", "|", ",", " - ", "\t"}).Draw(t, "separator")
	token := rapid.SampledFrom([]string{"b.example", "192.0.2.2", "::1", "-", "a b", "200", "1600000000.000", "[01/Mar/2024:10:00:00 +0000] ", `"`, "\x00"})
	escaper := strings.NewReplacer(`"`, `\x22`, "\t", `\x09`, "\x00", `\x00`)
	drawText := func() string {
		return escaper.Replace(strings.Join(rapid.SliceOfN(token, 1, 4).Draw(t, "tokens"), separator))
	}
	fields := [][2]string{
		{"$msec", "1709287200.000"}, {"$status", "200"}, {"$bytes_sent", "5"}, {"$host", "h"}, {"$remote_addr", "::1"},
		{"$remote_user", strings.ReplaceAll(drawText(), ":", "")}, {"$request", "GET /" + drawText() + " HTTP/1.1"},
		{"$http_referer", drawText()}, {"$http_user_agent", drawText()},
	}
	var directives, texts []string
	for _, field := range rapid.Permutation(fields).Draw(t, "order") {
		quote := rapid.SampledFrom([]string{"", `"`}).Draw(t, "quote")
		directives, texts = append(directives, quote+field[0]+quote), append(texts, quote+field[1]+quote)
	}
	return loggedLine{strings.Join(directives, separator), strings.Join(texts, separator)}
}

func TestNoClientValueMakesALineTwoRecords(t *testing.T) {
	for seed := range 5000 {
		logged := rapid.Custom(drawImitatedFragment).Example(seed)
		layout, err := parseLayout(logged.format)
		require.NoError(t, err)
		if _, err := ParseBody([]byte(logged.line), Combined, requestsTable, Options{layout: layout}); err != nil {
			require.NotContains(t, err.Error(), "a line terminator is missing", logged)
		}
	}
}

func TestUserNameThatImitatesAFragmentIsStored(t *testing.T) {
	basicLine := formatRecords("h:80 ::1 - x [01/Mb.example 192.0.2.2 - -")
	digestLine := strings.Replace(formatRecords("h:80 ::1 - x [01/Mar/2024:1b.example:80 192.0.2.2 - -"), " 200 ", " 401 ", 1)
	for _, options := range []string{"", declareFormat("vhost_combined")} {
		runParseCases(t, Combined, requestsTable, []parseCase{
			{name: "Basic", options: options, input: basicLine, expectedRows: formatRows("h")},
			{name: "Digest", options: options, input: digestLine, expectedRows: rowStart + "h|401|" + nullText},
		})
	}
}

// A cut before the hour leaves the same bytes as one request of a.example whose user name is the rest, so the line is stored as that.
func TestFragmentThatEndsBeforeTheHourIsReadAsAUserName(t *testing.T) {
	runParseCases(t, Combined, requestsTable, []parseCase{{
		options: declareFormat(hostFirstFormat), input: formatRecords("a.example 192.0.2.1 - - [01/Mb.example 192.0.2.1 - -"), expectedRows: formatRows("a.example"),
	}})
}
