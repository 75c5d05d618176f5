package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
)

func TestResultTextStaysText(t *testing.T) {
	result := &client.QueryResponse{
		Columns: []client.Column{{Name: "object", Type: "text"}, {Name: "sum", Type: "numeric"}},
		Rows: [][]*string{
			{new("\x1b[2J\u009b\u202e"), new("-1")}, {new("=1+1"), nil}, {new("日本;=\"a\"\n"), new("12345")}, {new(""), new("0")}, {nil, new("0")},
		},
	}
	formatResult := func(format string, isRaw bool) string {
		var output strings.Builder
		require.NoError(t, writeResult(&output, result, format, isRaw))
		return output.String()
	}
	require.Equal(t, `object                 sum
-------------------  -----
\x1b[2J\u009b\u202e     -1
=1+1                  NULL
日本;="a"\n          12345
                         0
NULL                     0
`, formatResult("table", false))

	const csvText = "object,sum\n\x1b[2J\u009b\u202e,-1\n'=1+1,\n\"日本;=\"\"a\"\"\n\",12345\n\"\",0\n,0\n"
	require.Equal(t, csvText, formatResult("csv", false))
	require.Equal(t, strings.Replace(csvText, "'", "", 1), formatResult("csv", true))

	var decoded client.QueryResponse
	encoded := formatResult("json", false)
	require.Contains(t, encoded, `"\u001b[2J\u009b\u202e"`)
	require.NoError(t, json.Unmarshal([]byte(encoded), &decoded))
	require.Equal(t, *result, decoded)
}

func TestCompareAnswersNamesTheDifference(t *testing.T) {
	rows := [][]*string{{new("a"), nil}, {new("b"), new("2")}}
	receipt := &client.Receipt{Rows: rows[:1], RowCount: 2, AnswerDigest: client.ComputeAnswerDigest(rows)}
	require.NoError(t, compareAnswers(receipt, rows))
	require.ErrorContains(t, compareAnswers(receipt, [][]*string{{new("a"), new("NULL")}}), `row 1 was ["a" NULL] and is now ["a" "NULL"]`)
	require.ErrorContains(t, compareAnswers(receipt, rows[:1]), "had 2 rows and now has 1")
	require.ErrorContains(t, compareAnswers(receipt, [][]*string{rows[0], rows[0]}), "digest")
}
