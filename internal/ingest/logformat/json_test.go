package logformat

import "testing"

func TestJSON(t *testing.T) {
	const first, second, twoRows = `{"object_id":"/a","size":1}`, ` { "Size" : "2", "object_id" : "\/b" } `, "/a|1\n/b|2"
	runParseCases(t, JSON, pairTable, []parseCase{
		{name: "lines", input: "\ufeff" + first + "\r\n\r\n" + second, expectedRows: twoRows},
		{name: "array", input: "\n[" + first + ",\n" + second + "]\n", expectedRows: twoRows},
		{name: "concatenated", input: first + second, expectedRows: twoRows},
		{name: "indented", input: "{\n \"object_id\": \"/a\",\n \"size\": 1\n}\n" + second, expectedRows: twoRows},
		{name: "empty array", input: "[ ]"},
		{name: "empty input"},
		{name: "NULLs", input: "{}\n" + `{"object_id":"","size":null}`, expectedRows: "<NULL>|<NULL>\n|<NULL>"},
		{name: "integer above 2^53", input: `{"object_id":12.50,"size":9007199254740993}`, expectedRows: "12.50|9007199254740993"},
		{name: "escapes", input: `{"object\u005fid":"\"\\\n\u00e9\ud83d\ude00]}"}`, expectedRows: "\"\\\né😀]}|<NULL>"},
		{
			name: "nested fields", options: "map=object_id=request.uri&ignore=tags,request.host",
			input:        `{"tags":[1,{"a":"]"}],"request":{"host":"h","uri":"/a"},"size":1}` + "\n" + `{"request":null,"size":2}`,
			expectedRows: "/a|1\n<NULL>|2",
		},
		{
			name:         "bad elements quarantined",
			options:      "on_error=quarantine",
			input:        "[7,null," + first + `,"x",{"size":"x"},` + second + ",8]",
			expectedRows: twoRows,
		},

		{name: "unknown field", input: first + "\n" + `{"sise":1}`, expectedError: `line 2: field "sise" matches no column`},
		{name: "no known field", options: "ignore=*", input: `{"sise":1}`, expectedError: "line 1: no field of"},
		{name: "repeated field", input: `{"size":1,"size":2}`, expectedError: `field "size" occurs twice`},
		{name: "fraction", input: "[\n" + first + ",\n" + `{"size":1.5}]`, expectedError: `line 3, column "size": value "1.5"`},
		{name: "nested value", input: `{"object_id":["a"]}`, expectedError: "is an object or array"},
		{name: "lone surrogate", input: `{"object_id":"\ud83d"}`, expectedRows: `\xED\xA0\xBD|<NULL>`},
		{name: "escaped NUL", input: `{"object_id":"\u0000"}`, expectedRows: `\x00|<NULL>`},
		{name: "trailing comma", input: `{"size":1,}`, expectedError: "invalid JSON at byte 11: expected a key"},
		{name: "array cut after an object", input: "[" + first + ",", expectedError: "no closing bracket"},
		{name: "array cut in an object", options: "on_error=quarantine", input: "[" + first + `,{"size":1`, expectedError: "is not terminated"},
	})
	runParseCases(t, NDJSON, pairTable, []parseCase{
		{name: "absent mapped field", options: "map=size=bytes&ignore=*", input: `{"object_id":"/a"}`, expectedError: `has no field for column "size"`},
		{name: "mapped field in one record", options: "map=size=bytes&ignore=*", input: `{"object_id":"/a"}` + "\n" + `{"bytes":1}`, expectedRows: "/a|<NULL>\n<NULL>|1"},
		{name: "nginx's default escapes", input: `{"object_id":"/\x22a\x5C","size":"-"}`, expectedRows: `/\x22a\x5C|<NULL>`},
		{name: "nginx's raw bytes", input: "{\"object_id\":\"/caf\xe9\"}", expectedRows: `/caf\xE9|<NULL>`},
		{name: "NUL padding", input: "\x00\x00" + first + "\n\x00" + second, expectedRows: twoRows},
		{name: "Fastly", input: "<134>2024-03-01T10:00:00Z cache-fra1 logs[1]: " + first, expectedRows: "/a|1"},
		{name: "RFC 5424", input: "<134>1 2024-03-01T10:00:00Z cache-fra1 logs 1 - - " + first, expectedRows: "/a|1"},
		{
			name:         "cut line quarantined",
			options:      "on_error=quarantine",
			input:        `{"object_id":"/` + "\n" + first + "\n" + second,
			expectedRows: twoRows,
		},
		{name: "two objects on a line", input: first + first, expectedError: "expected the end of the line"},
	})
}
