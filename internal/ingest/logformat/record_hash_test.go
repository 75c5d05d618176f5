package logformat

import (
	"bytes"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
)

// The golden values are stored in loads. A test that needs another value needs a new format version.
var (
	goldenFieldsHash    = RecordHash{Value: 0x7e70c46dae856c12}
	goldenLineHash      = RecordHash{Value: 0x627387d0b1ef9276}
	goldenRequestIDHash = RecordHash{Value: 0xf000b6938c1687ac, IsRequestID: true}
)

func TestGoldenHashesFollowTheDefinition(t *testing.T) {
	require.Equal(t, xxhash.Sum64String("object_id\x00/a\"b")+xxhash.Sum64String("size\x007")+xxhash.Sum64String("client.ip\x00192.0.2.1"), goldenFieldsHash.Value)
	require.Equal(t, xxhash.Sum64String("192.0.2.1 - - [11/Mar/2024:10:00:00 +0000] GET /a HTTP/1.1 200 7 - curl"), goldenLineHash.Value)
	require.Equal(t, xxhash.Sum64String("r1\x00\x20\xd6\xee\x65\x00\x00\x00\x00"), goldenRequestIDHash.Value)
}

func listHashes(t *testing.T, format Format, table *schema.Table, query, input string) []RecordHash {
	t.Helper()
	options := parseQuery(t, query)
	options.HashRecords = true
	result, err := ParseBody([]byte(input), format, table, options)
	require.NoError(t, err, input)
	require.Len(t, result.Hashes, result.Batch.RowCount)
	return result.Hashes
}

func TestRecordHashDoesNotDependOnSpellingColumnsOrOptions(t *testing.T) {
	const line = `192.0.2.1 - - [11/Mar/2024:10:00:00 +0000] "GET /a HTTP/1.1" 200 7 "-" "curl"`
	for _, testCase := range []struct {
		format         Format
		options, input string
		expected       RecordHash
	}{
		{CSV, "", "object_id,size,client.ip\n\"/a\"\"b\",7,192.0.2.1\n", goldenFieldsHash},
		{CSV, "set=object_id=x", "title\r\nClient.IP;Size;note;Object ID;status\r\n\"192.0.2.1\";\"7\";;/a\"b;", goldenFieldsHash},
		{NDJSON, "", `{"size":7,"object_id":"\/a\u0022b","client":{"ip":"192.0.2.1","x":[]},"note":null}`, goldenFieldsHash},
		{JSON, "on_error=quarantine", `[7, {"object_id": "/a\"b", "size": "7", "client.ip": "192.0.2.1", "note": "-"}]`, goldenFieldsHash},
		{Combined, "", line, goldenLineHash},
		{Combined, "log_format=combined&time_zone=Asia/Tokyo", "# comment\n\x00" + line + " \r\n", goldenLineHash},
		{Combined, "", "Mar 11 10:00:01 edge1 nginx: " + line, goldenLineHash},
		{Combined, "log_format=$msec $request_id $uri $bytes_sent", "1710151200.250 r1 /a 7", goldenRequestIDHash},
		{Cloudflare, "", `{"RayID":"r1","EdgeStartTimestamp":1710151200250000000,"ClientRequestURI":"/a","EdgeResponseBytes":7}`, goldenRequestIDHash},
		{Cloudflare, "", `{"EdgeStartTimestamp":"2024-03-11T10:00:00Z","ClientRequestURI":"/b","EdgeResponseBytes":8,"RayID":"r1"}`, goldenRequestIDHash},
		{CloudFront, "", "#Fields: date time cs-uri-stem sc-bytes x-edge-request-id\n2024-03-11\t10:00:00\t/a\t7\tr1\n", goldenRequestIDHash},
	} {
		for _, table := range []*schema.Table{pairTable, requestsTable} {
			hashes := listHashes(t, testCase.format, table, "ignore=*&"+testCase.options, testCase.input)
			require.Equal(t, []RecordHash{testCase.expected}, hashes, testCase.input)
		}
	}
}

func TestRecordHashCoversDiscardedFields(t *testing.T) {
	hashes := listHashes(t, NDJSON, pairTable, "ignore=*", `{"size":1,"a":1,"b":2}
{"size":1,"a":2,"b":1}
{"size":1,"a":[1,2]}
{"size":1,"a":[2,1]}
{"size":1,"RayID":"r1","EdgeStartTimestamp":1710151200}
{"size":1,"RayID":"r1","EdgeStartTimestamp":1710151201}
{"size":1,"RayID":""}`)
	require.False(t, hashes[6].IsRequestID)
	for index, hash := range hashes {
		require.NotContains(t, hashes[:index], hash)
	}
}

func TestParquetHashIncludesDiscardedFieldsAndThePartition(t *testing.T) {
	type row struct {
		Address string   `parquet:"client.ip"`
		Tags    []string `parquet:"tags"`
		Size    int64    `parquet:"size"`
	}
	file := writeParquet(t, []row{{"192.0.2.1", []string{"x"}, 7}})
	options := Options{IgnoredFields: []string{"*"}, HashRecords: true, Partition: ParsePartition("export/year=2024/object_id=%2Fa%22b/data.parquet")}
	reader, err := OpenParquet(bytes.NewReader(file), int64(len(file)), pairTable, options)
	require.NoError(t, err)
	chunk, err := reader.ReadChunk(0, MaxBodyBytes)
	require.NoError(t, err)
	result, err := chunk.Parse()
	require.NoError(t, err)
	require.Equal(t, []string{`/a"b|7`}, listRows(t, pairTable, result.Batch))
	require.Equal(t, []RecordHash{goldenFieldsHash}, result.Hashes)
	require.Equal(t, `map["object_id":"/a\"b"]`, reader.DescribePartition())
}

func TestCanonicalizeHost(t *testing.T) {
	for host, expected := range map[string]string{
		"shop.example": "shop.example", "SHOP.Example.:8443": "shop.example", "shop.example..": "shop.example", "shop.example:": "shop.example",
		"[2001:DB8::1]:443": "[2001:db8::1]", "2001:db8::1": "2001:db8::1", "192.0.2.1:80": "192.0.2.1",
		"shop.example:http": "shop.example:http", "_": "_", ".": ".", ":80": "", "É.example": "É.example", "": "",
	} {
		require.Equal(t, expected, CanonicalizeHost(host), host)
		require.Equal(t, expected, CanonicalizeHost(expected), host)
	}
}
