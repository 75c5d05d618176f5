package logformat

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// damageLine overwrites, inserts or removes a few bytes, of which none is a line feed.
func damageLine(random *rand.Rand, line string) []byte {
	const alphabet = "{}[]\",:\\ \t\r#<>0\x00\xff\xfe\xe4"
	damaged := []byte(line)
	for range random.IntN(3) {
		start, character := random.IntN(2)*random.IntN(len(damaged)+1), alphabet[random.IntN(len(alphabet))]
		end := min(len(damaged), start+random.IntN(2)*random.IntN(len(line)))
		damaged = slices.Replace(damaged, start, end, character)
	}
	return damaged
}

func TestDamagedLinesFailNoBodyAndIgnoreItsOtherLines(t *testing.T) {
	const accessLine = `192.0.2.1 [01/Mar/2024:10:00:00 +0000] "GET /a HTTP/1.1" 200 7`
	rejectsTable := newTable(RejectsColumns...)
	for _, test := range []struct {
		format     Format
		parameters string
		lines      []string
	}{
		{NDJSON, "", []string{
			`{"ts":1709287200,"object_id":"/a","status":200}`, `{"records":[{"object_id":"/b"},{"status":1}]}`, `{"entries":[{"object_id":"/c"}]}`,
			`<134>Mar 11 10:00:00 edge1 nginx: {"object_id":"/d"}`, `{"\u0000":[{"object_id":"/e"}]}`,
		}},
		{Combined, `&log_format=$remote_addr [$time_local] "$request" $status $body_bytes_sent`, []string{accessLine, "Mar 11 10:00:00 edge1 nginx: " + accessLine}},
	} {
		options := parseQuery(t, "on_error=quarantine"+test.parameters)
		options.IDColumn = requestsTable.Columns[1].ID
		parseBody := func(body []byte) (rows []string, rejectCount int) {
			result, err := ParseBody(body, test.format, requestsTable, options)
			require.NoError(t, err, "%.500q", body)
			_, err = NewRejectsBatch(rejectsTable, "source", time.Unix(0, 0), result.Rejects)
			require.NoError(t, err, "%.500q", body)
			return listRows(t, requestsTable, result.Batch), len(result.Rejects)
		}
		random := rand.New(rand.NewPCG(1, 0))
		for range 200 {
			var lines [][]byte
			var expectedRows []string
			expectedRejectCount := 0
			for range 4 {
				line := damageLine(random, test.lines[random.IntN(len(test.lines))])
				rows, rejectCount := parseBody(line)
				lines, expectedRows, expectedRejectCount = append(lines, line), append(expectedRows, rows...), expectedRejectCount+rejectCount
			}
			rows, rejectCount := parseBody(bytes.Join(lines, []byte("\n")))
			require.Equal(t, expectedRows, rows, "%.200q", lines)
			require.Equal(t, expectedRejectCount, rejectCount, "%.200q", lines)
		}
	}
}
