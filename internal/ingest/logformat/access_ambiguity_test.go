package logformat

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// loggedLine is a layout, and one line that nginx could write with it.
type loggedLine struct {
	format, line string
}

// drawLoggedLine orders and quotes the fields at random. Each field of a client has text that imitates the other fields.
func drawLoggedLine(t *rapid.T) loggedLine {
	separator := rapid.SampledFrom([]string{" ", "|", ",", ";", " | ", " - ", "\t"}).Draw(t, "separator")
	token := rapid.SampledFrom([]string{"404", "999", "77", "1600000000.000", "other.example", "-", "#", "a,", "/x", "x HTTP/1.1", `"`})
	escaper := strings.NewReplacer(`"`, `\x22`, "\t", `\x09`)
	drawText := func(prefix string) string {
		return prefix + escaper.Replace(strings.Join(rapid.SliceOfN(token, 1, 5).Draw(t, "tokens"), separator))
	}
	values := map[string]string{"$msec": "1709287200.000", "$status": "200", "$bytes_sent": "5", "$host": "h", "$request": drawText("GET /")}
	headers := []string{"$http_x_forwarded_for", "$http_referer", "$http_user_agent"}
	hasProtocol := rapid.Bool().Draw(t, "hasProtocol")
	for _, header := range headers {
		if values[header] = "-"; hasProtocol {
			values[header] = drawText("")
		}
	}
	if hasProtocol {
		values["$request"] += " HTTP/1.1"
	}
	var directives, texts []string
	for _, name := range rapid.Permutation(append(headers, "$msec", "$status", "$bytes_sent", "$host", "$request")).Draw(t, "order") {
		quote := rapid.SampledFrom([]string{"", "", "", `"`}).Draw(t, "quote")
		directives, texts = append(directives, quote+name+quote), append(texts, quote+values[name]+quote)
	}
	return loggedLine{strings.Join(directives, separator), strings.Join(texts, separator)}
}

func TestNoClientValueMovesOrHidesARecordInAnyLayout(t *testing.T) {
	const seedCount = 3000
	storedCount := 0
	for seed := range seedCount {
		logged := rapid.Custom(drawLoggedLine).Example(seed)
		layout, err := parseLayout(logged.format)
		require.NoError(t, err)
		result, err := ParseBody([]byte(logged.line), Combined, requestsTable, Options{layout: layout, Quarantine: true})
		require.NoError(t, err, logged)
		if len(result.Rejects) == 1 {
			continue
		}
		storedCount++
		require.Equal(t, 1, result.Batch.RowCount, logged)
		numbers := slices.Concat(result.Batch.FindVector(1).Numbers, result.Batch.FindVector(3).Numbers, result.Batch.FindVector(5).Numbers)
		require.Equal(t, []int64{1709287200_000000, 5, 200}, numbers, logged)
		require.Equal(t, "h", string(result.Batch.FindVector(4).GetText(0)), logged)
	}
	require.Greater(t, storedCount, seedCount/3)
}

func TestSeparatorsWithinValues(t *testing.T) {
	table := newTable(append(slices.Clone(AccessLogColumns[:requiredColumnCount]),
		schema.Column{Name: "referer", Type: value.Text}, schema.Column{Name: "user_agent", Type: value.Text})...)
	pipes := declareFormat("$msec|$request|$status|$bytes_sent|$http_referer|$http_user_agent")
	spaces := declareFormat("$msec $bytes_sent $request_uri $http_referer $http_user_agent")
	runParseCases(t, Combined, table, []parseCase{
		{name: "numbers in the URL", options: pipes, input: "1709287200|GET /a|404|9|8 HTTP/1.1|200|5|r|u", expectedRows: "2024-03-01T10:00:00Z|/a|404|9|8|5|r|u"},
		{name: "invalid request", options: pipes, input: "1709287200|GET /a HTTP/1.1|200|9|8|400|5|-|-", expectedError: "several values of $bytes_sent"},
		{name: "either header", options: pipes, input: "1709287200|GET /a HTTP/1.1|200|5|r|x|u", expectedError: "several values of $http_referer"},
		{name: "unquoted browser", options: spaces, input: "1709287200 5 /a?b r Mozilla/5.0 (X11; Linux)", expectedRows: rowStart + "r|Mozilla/5.0 (X11; Linux)"},
		{name: "many separators", options: spaces, input: "1709287200 5 /a" + strings.Repeat(" x", 10_000), expectedError: "too many separators"},
	})
	runParseCases(t, Combined, requestsTable, []parseCase{
		{name: "headers are not stored", options: pipes, input: "1709287200|GET /a?b HTTP/1.1|200|5|r|x|u", expectedRows: formatRows(nullText)},
		{name: "empty user of Apache", input: formatRecords(`192.0.2.1 - ""`), expectedRows: formatRows(nullText)},
	})
}

func TestRequestThatBeginsLikeAComment(t *testing.T) {
	forwarded := declareFormat(`$http_x_forwarded_for $host [$time_local] "$request" $status $bytes_sent "$http_referer" "$http_user_agent"`)
	runParseCases(t, Combined, requestsTable, []parseCase{
		{name: "declared", options: forwarded, input: "# comment\n" + formatRecords("#, 192.0.2.2 h"), expectedRows: formatRows("h")},
		{name: "declared and malformed", options: forwarded, input: formatRecords("# a h"), expectedError: "does not match"},
		{name: "address first", options: declareFormat("combined"), input: formatRecords("#::1 - -", "::1 - -"), expectedRows: formatRows(nullText)},
		{name: "detected", input: formatRecords("::1 - -", "#, ::1 - -"), expectedError: "could be a comment or a request"},
	})
	runParseCases(t, CloudFront, requestsTable, []parseCase{{
		name: "W3C", input: "#Fields: x-forwarded-for timestamp cs-uri sc-bytes sc-status\n#Remark: a\n#\t1709287200\t/a?b\t5\t200\n", expectedRows: formatRows(nullText),
	}})
}

func TestUnambiguousLinesAreNotRefused(t *testing.T) {
	forwarded := declareFormat(`$http_x_forwarded_for $http_host [$time_local] "$request" $status $bytes_sent "$http_referer" "$http_user_agent"`)
	longUser := formatRecords("::1 - u" + strings.Repeat(" [", 3000))
	runParseCases(t, Combined, requestsTable, []parseCase{
		{name: "two proxies", options: forwarded, input: formatRecords("192.0.2.1, 192.0.2.2 h"), expectedRows: formatRows("h")},
		{name: "invalid host", options: forwarded, input: strings.Replace(formatRecords("a, b h"), " 200 ", " 400 ", 1), expectedError: "several values"},
		{name: "declared user", options: declareFormat("combined"), input: longUser, expectedRows: formatRows(nullText)},
		{name: "detected user", input: longUser, expectedRows: formatRows(nullText)},
	})
}

func TestOneRequestDoesNotQuarantineTheOthers(t *testing.T) {
	for first, ordinary := range map[string]string{"h, ::1 - -": "h ::1 - -", "a|b ::1 - -": "h ::1 - -", "a b - -": "::1 - -", "::1 - - x": "::1 - -"} {
		result, err := ParseBody([]byte(formatRecords(first, ordinary, ordinary)), Combined, requestsTable, Options{Quarantine: true})
		require.NoError(t, err, first)
		require.GreaterOrEqual(t, result.Batch.RowCount, 2, first)
	}
}

func TestOneRequestDoesNotDecideAnAmbiguousLayout(t *testing.T) {
	const forwarded, unknown = "10.0.0.1 ::1 - -", "unknown ::1 - -"
	for _, origins := range [][]string{{forwarded, unknown, forwarded}, {unknown, forwarded, forwarded}, {unknown, forwarded}} {
		_, err := ParseBody([]byte(formatRecords(origins...)), Combined, requestsTable, Options{Quarantine: true})
		require.ErrorContains(t, err, "could be the host, a proxy or the client", origins)
	}
}
