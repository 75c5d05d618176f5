package logformat

import (
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

const nullText = "<NULL>"

func newTable(columns ...schema.Column) *schema.Table {
	table := &schema.Table{ID: 1, Name: "requests", Columns: slices.Clone(columns)}
	for index := range table.Columns {
		table.Columns[index].ID = schema.ColumnID(index + 1)
	}
	return table
}

var (
	requestsTable = newTable(AccessLogColumns...)
	// pairTable keeps the cases short.
	pairTable = newTable(schema.Column{Name: "object_id", Type: value.Text}, schema.Column{Name: "size", Type: value.Bigint})
)

// listRows returns each row as its values joined by "|", after checking that the batch is valid.
func listRows(t testing.TB, table *schema.Table, rows *batch.Batch) []string {
	t.Helper()
	require.NoError(t, rows.Validate(table))
	var lines []string
	for row := range rows.RowCount {
		var texts []string
		for _, column := range table.Columns {
			switch vector := rows.FindVector(column.ID); {
			case vector == nil || slices.Contains(vector.NullRows, uint32(row)):
				texts = append(texts, nullText)
			case column.Type == value.Inet || column.Type == value.Numeric:
				texts = append(texts, column.Type.Format(value.Key(vector.GetText(row))))
			case vector.Type == value.Text:
				require.True(t, isValidText(vector.GetText(row)))
				texts = append(texts, string(vector.GetText(row)))
			default:
				texts = append(texts, column.Type.Format(value.NewIntKey(vector.Numbers[row])))
			}
		}
		lines = append(lines, strings.Join(texts, "|"))
	}
	return lines
}

func parseQuery(t testing.TB, query string) Options {
	t.Helper()
	parameters, err := url.ParseQuery(query)
	require.NoError(t, err)
	options, err := ParseOptions(parameters)
	require.NoError(t, err)
	return options
}

// parseCase expects either expectedRows, joined by newlines, or an error that contains expectedError.
type parseCase struct{ name, options, input, expectedRows, expectedError string }

func runParseCases(t *testing.T, format Format, table *schema.Table, cases []parseCase) {
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			result, err := ParseBody([]byte(testCase.input), format, table, parseQuery(t, testCase.options))
			if testCase.expectedError != "" {
				require.ErrorContains(t, err, testCase.expectedError)
				require.Contains(t, []errcode.Code{errcode.InvalidInput, errcode.TooLarge}, errcode.Get(err))
				return
			}
			require.NoError(t, err)
			require.Equal(t, testCase.expectedRows, strings.Join(listRows(t, table, result.Batch), "\n"))
		})
	}
}

func TestQuarantineKeepsGoodRecordsAndLocatesBadOnes(t *testing.T) {
	input := "object_id,size\n\"two\nlines\",1\nbad,x\n,y\n\n\xff,2\nshort\nlast,3"
	result, err := ParseBody([]byte(input), CSV, pairTable, Options{Quarantine: true})
	require.NoError(t, err)
	require.Equal(t, []string{"two\nlines|1", "last|3"}, listRows(t, pairTable, result.Batch))

	rejectsTable := newTable(RejectsColumns...)
	rejects, err := NewRejectsBatch(rejectsTable, "host:a.csv", time.Unix(0, 0), result.Rejects)
	require.NoError(t, err)
	const origin = "1970-01-01T00:00:00Z|host:a.csv|"
	require.Equal(t, []string{
		origin + `4|size|x|value "x" ` + "is not a bigint: expected " + integerSyntax + "|bad,x",
		origin + `5|size|y|value "y" ` + "is not a bigint: expected " + integerSyntax + "|,y",
		origin + `7|object_id|\xFF|value "\xff" ` + errInvalidText.Error() + `|\xFF,2`,
		origin + `8|<NULL>|<NULL>|record "short" has 1 fields, but the header has 2|short`,
	}, listRows(t, rejectsTable, rejects))

	_, err = NewRejectsBatch(pairTable, "", time.Time{}, result.Rejects)
	require.ErrorContains(t, err, `no column "rejected_at"`)
}

func TestLimitsAreTooLarge(t *testing.T) {
	for name, testCase := range map[string]struct{ options, input string }{
		"text":    {"", "object_id\n" + strings.Repeat("a", batch.MaxTextBytes+1)},
		"record":  {"", "object_id\n" + strings.Repeat("a", MaxRecordBytes+1)},
		"rejects": {"on_error=quarantine", "object_id,size\n" + strings.Repeat("x\n", MaxRejects+1)},
		"rows":    {"set=object_id=" + strings.Repeat("a", batch.MaxTextBytes), "size\n" + strings.Repeat("1\n", 3000)},
	} {
		_, err := ParseBody([]byte(testCase.input), CSV, pairTable, parseQuery(t, testCase.options))
		require.Equal(t, errcode.TooLarge, errcode.Get(err), name)
	}
}

func TestRepeatedMessagesCannotExceedTheSizeOfABatch(t *testing.T) {
	line := `<1>Mar  1 10:00:00 h t: message repeated 10000 times: [ {"object_id":"` + strings.Repeat("a", 700) + "\"}]\n"
	reservedBytes := int64(0)
	_, err := ParseBody([]byte(strings.Repeat(line, 50)), NDJSON, pairTable, Options{ReserveMemory: func(byteCount int64) error {
		reservedBytes += byteCount
		return nil
	}})
	require.ErrorContains(t, err, "repeated messages expand the batch")
	require.Greater(t, reservedBytes, int64(batch.MaxMemoryBytes/2))
}

func TestParseOptionsNamesTheBadOption(t *testing.T) {
	for _, query := range []string{"on_error=skip", "date_order=ymd", "empty_rows=x", "map=a", "set=a=1&set=a=2", "time_zone=Mars", "time_zone=GMT-02:00", "log_format=text", "log_format=%25Z", "log_format=$host$status"} {
		parameters, err := url.ParseQuery(query)
		require.NoError(t, err)
		_, err = ParseOptions(parameters)
		require.ErrorContains(t, err, GetFlagName(strings.Split(query, "=")[0]))
	}
}

func TestInferFormat(t *testing.T) {
	for head, expected := range map[string]Format{
		"PAR1\x15":                      Parquet,
		"\ufeff {\"a\":1}":              NDJSON,
		`[{"EdgeStartTimestamp":1}]`:    Cloudflare,
		"#Version: 1.0\n":               CloudFront,
		"# note\n" + commonLogRecord:    Combined,
		"ts,line\n1," + commonLogRecord: CSV,
	} {
		require.Equal(t, expected, InferFormat("file", []byte(head), &Options{}), head)
	}
	require.Equal(t, CSV, InferFormat("report.CSV.gz", []byte("[title]\n"), &Options{}))
}

func TestGetBodyFormat(t *testing.T) {
	format, err := GetBodyFormat("Text/CSV; charset=utf-8", &Options{})
	require.NoError(t, err)
	require.Equal(t, CSV, format)
	_, err = GetBodyFormat("application/x-www-form-urlencoded", &Options{})
	require.ErrorContains(t, err, "text/csv")
}
