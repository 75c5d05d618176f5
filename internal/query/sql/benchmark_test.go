package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/postprocess"
)

func BenchmarkParseAndBind(b *testing.B) {
	const text = "SELECT url, count(*) FROM t WHERE ts >= now() - interval '1 day' AND size IN (200, 304) GROUP BY url ORDER BY count(*) DESC, url LIMIT 10"
	var bound *Bound
	for b.Loop() {
		bound, _ = bindText(text, newEnvironment())
	}
	b.ReportMetric(float64(len(wire.Marshal(bound.Query))), "plan-bytes")
}

// BenchmarkDerivedColumn measures one evaluation, which a scan pays for each distinct combination of inputs.
func BenchmarkDerivedColumn(b *testing.B) {
	for _, test := range []struct{ key, url string }{
		{"split_part(url, '?', 1)", "/assets/3b72-c2000/video/segment-000123.mp4?s=0123456789abcdef"},
		{"url ILIKE '%bot%'", "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/120.0 Safari/537.36"},
		{`url ~ '\.(mp4|ts)\?'`, "/assets/3b72-c2000/video/segment-000123.mp4?s=0123456789abcdef"},
		{`regexp_replace(url, '\?.*$', '')`, "/assets/3b72-c2000/video/segment-000123.mp4?s=0123456789abcdef"},
		{"network(set_masklen(url::inet, 24))", "203.0.113.77"},
		{"size * 8 / latency", ""},
		{"CASE WHEN latency < 0.05 THEN 'a' WHEN latency < 0.2 THEN 'b' WHEN latency < 1 THEN 'c' ELSE 'd' END", ""},
		{"round(size / 1e6, 1)", ""},
		{"round(latency::numeric, 2)", ""},
		{"floor(log(size))", ""},
		{"extract(hour FROM ts)", ""},
	} {
		b.Run(fmt.Sprintf("%.24s", test.key), func(b *testing.B) {
			bound, err := bindText("SELECT DISTINCT "+test.key+" FROM t", newEnvironment())
			require.NoError(b, err)
			derived, record := bound.Query.Derived[0], listRecords()[98]
			record[1] = value.NewText(test.url)
			var row []expression.Datum
			for _, input := range derived.Inputs {
				row = append(row, expression.NewDatum(input.Type, record[input.ID-1]))
			}
			program, err := expression.Compile(derived.Expression)
			require.NoError(b, err)
			for b.Loop() {
				_, err = program.Evaluate(row)
			}
			require.NoError(b, err)
		})
	}
}

// BenchmarkOuterPercentile measures the steps of 95th-percentile billing on a month of samples of 100 customers.
func BenchmarkOuterPercentile(b *testing.B) {
	bound, err := bindText("SELECT url, percentile_disc(0.95) WITHIN GROUP (ORDER BY bytes * 8 / 300) FROM "+
		"(SELECT url, date_bin('5 minutes', ts, 'epoch'), sum(size) AS bytes FROM t GROUP BY 1, 2) q GROUP BY 1", newEnvironment())
	require.NoError(b, err)
	var rows [][]value.Value
	for index := range int64(100 * 8640) {
		rows = append(rows, []value.Value{
			value.NewText(fmt.Sprint("customer", index%100)), value.NewInt(index / 100 * 5 * calendar.Minute), value.New(value.NewInt128(index * index % 1000003).Key()),
		})
	}
	for b.Loop() {
		_, err = postprocess.Apply(b.Context(), bound.Query, rows)
	}
	require.NoError(b, err)
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(rows)), "ns/row")
}
