package logformat

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBadFirstLineDoesNotChooseTheShapeOfJSON(t *testing.T) {
	for _, format := range []Format{NDJSON, JSON} {
		for _, firstLine := range []string{"[notice] reloaded", "loaded configuration {", `{"size":`, `{"a":{`} {
			result, err := ParseBody([]byte(firstLine+"\n{\"size\":1}\n{\"size\":2}\n"), format, pairTable, Options{Quarantine: true})
			require.NoError(t, err, "%s: %s", format, firstLine)
			require.Equal(t, []string{"<NULL>|1", "<NULL>|2"}, listRows(t, pairTable, result.Batch))
			require.Len(t, result.Rejects, 1)
		}
	}
}

func TestPaddingBeforeAJSONRecordDoesNotChangeItsHash(t *testing.T) {
	for format, record := range map[Format]string{JSON: "{\n\"size\":1\n}\n", NDJSON: "{\"size\":1}\n"} {
		for _, padding := range []string{"\ufeff", "\x00\x00", "\x00\ufeff\x00"} {
			result, err := ParseBody([]byte(record+padding+record), format, pairTable, Options{HashRecords: true})
			require.NoError(t, err)
			require.Len(t, result.Hashes, 2)
			require.Equal(t, result.Hashes[0], result.Hashes[1])
		}
	}
}

func TestValuesDoNotChooseTheFormatOfJSON(t *testing.T) {
	for head, expected := range map[string]Format{
		`{"user_agent":"sc-bytes"}`:           NDJSON,
		`{"headers":{"ClientRequestURI":1}}`:  NDJSON,
		`[{"user_agent":"sc-bytes"}]`:         JSON,
		"[\n{\"a\":{},\"sc-bytes\":1}]":       CloudFront,
		"{\"cut\n{\"EdgeResponseBytes\":1}\n": Cloudflare,
	} {
		require.Equal(t, expected, InferFormat("file", []byte(head), &Options{}), head)
	}
	const entry = `{"level":"info","msg":"request","pop":"http.log.access","headers":{"logger":"http.log.access"}}`
	runParseCases(t, NDJSON, newTextTable("pop"), []parseCase{{name: "Caddy's logger", options: "ignore=*", input: entry, expectedRows: "http.log.access"}})
}

func TestOptionalMappedFieldMayBeSpelledLikeItsColumn(t *testing.T) {
	runParseCases(t, NDJSON, pairTable, []parseCase{
		{name: "size", options: "map=size=Size&ignore=size", input: `{"Size":1}` + "\n" + `{"object_id":"/a"}`, expectedRows: "<NULL>|1\n/a|<NULL>"},
	})
}
