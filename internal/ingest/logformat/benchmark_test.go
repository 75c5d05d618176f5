package logformat

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func BenchmarkParseBody(b *testing.B) {
	const rowCount = 10_000
	integerTable := newTable(AccessLogColumns[0], schema.Column{Name: "object_id", Type: value.Bigint}, AccessLogColumns[2], AccessLogColumns[4])
	const object = `{"ts":"%s","object_id":"/assets/images/%d/thumbnail.png","response_bytes":%d,"customer":"example.com","status":200,"pop":"FRA53"}`
	for _, input := range []struct {
		name                                string
		format                              Format
		table                               *schema.Table
		header, timeLayout, record, trailer string
	}{
		{"csv-integers", CSV, integerTable, "ts,object_id,response_bytes,status\n", time.RFC3339Nano, "%s,%d,%d,200\n", ""},
		{"csv-urls", CSV, requestsTable, "ts,object_id,response_bytes,customer,status,pop\n", time.RFC3339Nano, "%s,/assets/images/%d/thumbnail.png,%d,example.com,200,FRA53\n", ""},
		{"csv-written-dates", CSV, integerTable, "ts,object_id,response_bytes,status\n", "2.1.2006 15:04", "%s,%d,%d,200\n", ""},
		{"ndjson", NDJSON, requestsTable, "", time.RFC3339Nano, object + "\n", ""},
		{"json-array", JSON, requestsTable, "[", time.RFC3339Nano, object + ",", "{}]"},
		{"combined", Combined, requestsTable, "", "02/Jan/2006:15:04:05 -0700",
			`192.0.2.1 - - [%s] "GET /assets/images/%d/thumbnail.png HTTP/1.1" 200 %d "https://example.com/" "Mozilla/5.0 (X11; Linux x86_64) Gecko/20100101 Firefox/128.0"` + "\n", ""},
		{"declared", Combined, requestsTable, "", "02/Jan/2006:15:04:05 -0700",
			`example.com:443 192.0.2.1 - - [%s] "GET /assets/images/%d/thumbnail.png HTTP/1.1" 200 %d "https://example.com/" "Mozilla/5.0 (X11; Linux x86_64)"` + "\n", ""},
		{"w3c", CloudFront, requestsTable, "#Fields: date time cs-uri-stem sc-bytes sc-status x-host-header x-edge-location cs(User-Agent)\n", "2006-01-02\t15:04:05",
			"%s\t/assets/images/%d/thumbnail.png\t%d\t200\texample.com\tFRA53\tMozilla/5.0\n", ""},
		{"cloudflare", Cloudflare, requestsTable, "", time.RFC3339Nano,
			`{"EdgeStartTimestamp":"%s","ClientRequestURI":"/assets/images/%d/thumbnail.png","EdgeResponseBytes":%d,"ClientRequestHost":"example.com","EdgeResponseStatus":200}` + "\n", ""},
	} {
		random, body := rand.New(rand.NewPCG(1, 2)), []byte(input.header)
		for range rowCount {
			timestamp := time.UnixMicro(1_700_000_000_000_000 + random.Int64N(1e12)).UTC().Format(input.timeLayout)
			body = fmt.Appendf(body, input.record, timestamp, random.IntN(1e7)>>random.IntN(20), random.IntN(1e6)>>random.IntN(12))
		}
		body = append(body, input.trailer...)
		var options Options
		if input.name == "declared" {
			options = parseQuery(b, "log_format=vhost_combined")
		}
		b.Run(input.name, func(b *testing.B) {
			b.SetBytes(int64(len(body)))
			b.ReportAllocs()
			for b.Loop() {
				_, err := ParseBody(body, input.format, input.table, options)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.N)*rowCount/b.Elapsed().Seconds(), "records/s")
		})
	}
}

func BenchmarkReadParquet(b *testing.B) {
	type row struct {
		Time     time.Time `parquet:"ts,timestamp(microsecond)"`
		ObjectID string    `parquet:"object_id"`
		Size     int64     `parquet:"response_bytes"`
		Customer string    `parquet:"customer,dict"`
		Status   int32     `parquet:"status"`
		Pop      string    `parquet:"pop,dict"`
	}
	rows, random := make([]row, 100_000), rand.New(rand.NewPCG(1, 2))
	for index := range rows {
		object := fmt.Sprintf("/assets/images/%d/thumbnail.png", random.IntN(1e7)>>random.IntN(20))
		rows[index] = row{time.UnixMicro(1_700_000_000_000_000 + random.Int64N(1e12)), object, random.Int64N(1e6), "example.com", 200, "FRA53"}
	}
	file := writeParquet(b, rows)
	for b.Loop() {
		reader, err := OpenParquet(bytes.NewReader(file), int64(len(file)), requestsTable, Options{})
		require.NoError(b, err)
		chunk, err := reader.ReadChunk(0, MaxBodyBytes)
		require.NoError(b, err)
		_, err = chunk.Parse()
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.N*len(rows))/b.Elapsed().Seconds(), "records/s")
}
