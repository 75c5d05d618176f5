package logformat

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestColumnTypesCheckTheirRange(t *testing.T) {
	for _, testCase := range []struct {
		column                              schema.Column
		valid, expected, invalid, errorText string
	}{
		{schema.Column{Type: value.Smallint}, "-32768", "-32768", "32768", "outside the range of smallint"},
		{schema.Column{Type: value.Integer}, "2147483647.0", "2147483647", "-2147483649", "outside the range of integer"},
		{schema.Column{Type: value.Real}, "0.1", "0.1", "1e39", "outside the range of real"},
		{schema.Column{Type: value.Real}, "0e-60", "0", "1e-60", "outside the range of real"},
		{schema.Column{Type: value.Boolean}, "TRUE", value.Boolean.Format(value.NewIntKey(1)), "2", "is not a boolean"},
		{schema.Column{Type: value.Inet}, "2001:DB8:0::1", "2001:db8::1", "192.0.2.1:80", "is not an inet"},
		{schema.Column{Type: value.Varchar, MaxLength: 2}, "éé", "éé", "abc", "too long for type character varying(2)"},
	} {
		testCase.column.Name = "v"
		table := newTable(testCase.column)
		runParseCases(t, CSV, table, []parseCase{
			{input: "v\n" + testCase.valid, expectedRows: testCase.expected}, {input: "v\n" + testCase.invalid, expectedError: testCase.errorText},
		})
		runParseCases(t, NDJSON, table, []parseCase{
			{input: `{"v":"` + testCase.valid + `"}`, expectedRows: testCase.expected},
			{input: `{"v":"` + testCase.invalid + `"}`, expectedError: testCase.errorText},
		})
	}
}

func TestRecordBeforeTheCutoffIsBad(t *testing.T) {
	body := []byte("ts,status\n1700000001,1\n1699999999,2\n,3\n1700000000,4\n")
	options := Options{GetTimeCutoff: func() int64 { return 1_700_000_000 * microsPerSecond }}
	_, err := ParseBody(body, CSV, requestsTable, options)
	require.ErrorContains(t, err, `line 3, column "ts": value "1699999999" is older than the table's retention cutoff`)
	require.Equal(t, errcode.Expired, errcode.Get(err))

	options.Quarantine = true
	result, err := ParseBody(body, CSV, requestsTable, options)
	require.NoError(t, err)
	require.Equal(t, []int64{1, 3, 4}, result.Batch.FindVector(5).Numbers)
	require.Len(t, result.Rejects, 1)
	require.True(t, result.Rejects[0].IsExpired)
}

func TestParsingReservesItsResult(t *testing.T) {
	body, errFull := []byte("object_id,size\n"+strings.Repeat("/abcdefgh,1\n", 50_000)), errors.New("the budget is full")
	var reservedBytes, limitBytes int64 = 0, 1 << 30
	options := Options{ReserveMemory: func(byteCount int64) error {
		if reservedBytes += byteCount; reservedBytes > limitBytes {
			return errFull
		}
		return nil
	}}
	result, err := ParseBody(body, CSV, pairTable, options)
	require.NoError(t, err)
	require.GreaterOrEqual(t, reservedBytes, int64(result.Batch.GetRawBytes()))

	reservedBytes, limitBytes = 0, reservedBytes-1
	_, err = ParseBody(body, CSV, pairTable, options)
	require.ErrorIs(t, err, errFull)
}
