package logformat

import (
	"bytes"
	"encoding/csv"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestCSV(t *testing.T) {
	const twoRows = "/a|1\n/b|2"
	runParseCases(t, CSV, pairTable, []parseCase{
		{name: "CRLF, BOM and empty lines", input: "\ufeff\r\nobject_id,size\r\n/a,1\r\n\r\n/b,2", expectedRows: twoRows},
		{name: "CR", input: "object_id,size\r/a,1\r/b,2\r", expectedRows: twoRows},
		{name: "semicolons and a title", input: "sep=;\nReport, May;\nsize;\n\nSize;Object ID\n1;/a\n2;/b\n", expectedRows: twoRows},
		{name: "tabs", input: "object_id\tsize\n/a\t1\n/b\t 2 \n", expectedRows: twoRows},
		{name: "space after the delimiter", input: "size, object_id\n1, /a\n2, \"/b\"\n", expectedRows: twoRows},
		{name: "trailing delimiter", input: "object_id,size,\n/a,1,\n/b,2.0,\n", expectedRows: twoRows},
		{name: "record that resembles a header", input: "object_id,size\n\"\",1\nsize|size|size,2\n", expectedRows: "|1\nsize|size|size|2"},
		{name: "header only", input: "object_id,size\n"},
		{name: "quotes", input: "object_id,size\n\"a,\"\"b\"\"\r\nc\",\"1\"\n5\" disk,2\n", expectedRows: "a,\"b\"\r\nc|1\n5\" disk|2"},
		{name: "NULL and empty text", input: "object_id,size\n,1\n\"\",\"\"\nNULL,NULL\n", expectedRows: "<NULL>|1\n|<NULL>\nNULL|<NULL>"},
		{
			name:         "integer range",
			input:        "size\n-9223372036854775808\n+9223372036854775807\n\n",
			expectedRows: "<NULL>|-9223372036854775808\n<NULL>|9223372036854775807",
		},
		{
			name:         "map, set and ignore",
			options:      "map=size=bytes&set=object_id=/c&ignore=x,object_id",
			input:        "x,bytes,object_id\n0,1,/a\n",
			expectedRows: "/c|1",
		},
		{name: "empty row skipped", options: "empty_rows=skip", input: "object_id,size\n/a,1\n,\n/b,2\n", expectedRows: twoRows},
		{name: "empty row stored", options: "empty_rows=null", input: "size\n\n7\n\n", expectedRows: "<NULL>|<NULL>\n<NULL>|7\n<NULL>|<NULL>"},

		{name: "empty row", input: "object_id,size\n,\n", expectedError: "line 2: the row has no value"},
		{name: "empty line of one field", input: "size\n1\n\n2\n", expectedError: "line 3: the row has no value"},
		{name: "bad value", input: "object_id,size\n\"a\nb\",1\n/b,12x\n", expectedError: `line 4, column "size": value "12x" is not a bigint`},
		{name: "grouped digits", input: "object_id;size\n/a;1.000\n", expectedError: `value "1.000" is not a bigint`},
		{name: "overflow", input: "size\n9223372036854775808\n", expectedError: "outside the range of bigint"},
		{name: "misspelled field", input: "object_id,sise\n/a,1\n", expectedError: `line 1: field "sise" matches no column`},
		{name: "misspelled mapping", options: "map=size=byte&ignore=*", input: "object_id,bytes\n/a,1\n", expectedError: `from field "byte"`},
		{name: "field and constant", options: "set=size=1", input: "object_id,size\n/a,1\n", expectedError: `field "size" is unused`},
		{name: "bad constant", options: "set=size=x", input: "object_id\n/a\n", expectedError: `--set, column "size": value "x"`},
		{name: "constant of no column", options: "set=sise=1", input: "object_id\n/a\n", expectedError: `names "sise"`},
		{name: "repeated field", input: "size,SIZE\n1,2\n", expectedError: `field "SIZE" occurs twice`},
		{name: "no header", input: "/a,1\nsize,2\n", expectedError: `line 1: "/a,1" is not a CSV header`},
		{name: "no input", expectedError: "is not a CSV header"},
		{name: "extra field", input: "object_id,size\n/a,1,2\n", expectedError: "line 2: record \"/a,1,2\" has 3 fields"},
		{name: "unnamed field", input: ",object_id\n0,/a\n", expectedError: "no name in the header"},
		{name: "text after a quote", input: "object_id,size\n\"a\"b,1\n", expectedError: "line 2: field 1 has text after its closing quote"},
		{
			name:          "open quote",
			input:         "object_id,size\n\"a,1\nb,2\n",
			expectedError: "line 2: a quoted field has no closing quote",
		},
		{
			name:          "stray quote",
			input:         "object_id,size\n\"a,1\nb,2\n\"c\",3\n",
			expectedError: "line 2: a quoted field has no closing quote",
		},
		{name: "NUL", input: "object_id\na\x00\n", expectedError: `value "a\x00" is not valid UTF-8`},
		{name: "UTF-16", input: "\xff\xfes\x00", expectedError: "UTF-16"},
	})
}

func TestCSVFromSpreadsheet(t *testing.T) {
	table := newTable(schema.Column{Name: "ts", Type: value.Timestamp}, schema.Column{Name: "seconds", Type: value.Double})
	const input, row = "TS;Seconds\r\n;\r\n31.01.2024 10:00;3,125\r\n;\r\n", "2024-01-31T10:00:00Z|3.125"
	runParseCases(t, CSV, table, []parseCase{
		{name: "decimal comma", options: "decimal_mark=comma", input: input, expectedRows: row},
		{
			name:         "empty rows stored",
			options:      "decimal_mark=comma&empty_rows=null",
			input:        input,
			expectedRows: "<NULL>|<NULL>\n" + row + "\n<NULL>|<NULL>",
		},
		{name: "unexpected comma", input: input, expectedError: "--decimal-mark"},
		{name: "grouping point", options: "decimal_mark=comma", input: "seconds\n1.234\n", expectedError: `value "1.234"`},
	})
}

func TestCSVReadsWhatEncodingCSVWrites(t *testing.T) {
	rapid.Check(t, func(generator *rapid.T) {
		var input bytes.Buffer
		writer := csv.NewWriter(&input)
		writer.Comma = rapid.SampledFrom([]rune(csvDelimiters)).Draw(generator, "delimiter")
		require.NoError(generator, writer.Write([]string{"size", "object_id"}))
		var expected []string
		for range rapid.IntRange(0, 20).Draw(generator, "rowCount") {
			text := rapid.StringOfN(rapid.RuneFrom([]rune("aé \",;\t|\r\n")), 1, 8, -1).Draw(generator, "text")
			size := strconv.FormatInt(rapid.Int64().Draw(generator, "size"), 10)
			require.NoError(generator, writer.Write([]string{size, text}))
			expected = append(expected, text+"|"+size)
		}
		writer.Flush()
		result, err := ParseBody(input.Bytes(), CSV, pairTable, Options{})
		require.NoError(generator, err)
		require.Equal(generator, expected, listRows(t, pairTable, result.Batch))
	})
}
