package limits

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/localcluster/clustertest"
)

// table is a stored table with the columns ts, customer, url and size.
type table struct {
	name string
	// Each URL has two records, and urlBytes characters.
	recordCount, customerCount, urlBytes int
}

var tables = []table{
	{name: "tiny", recordCount: 6, customerCount: 3, urlBytes: 20},
	{name: "many_customers", recordCount: 180_000, customerCount: 90_000, urlBytes: 20},
	{name: "many_urls", recordCount: 1_000_000, customerCount: 100, urlBytes: 20},
	{name: "long_urls", recordCount: 40_000, customerCount: 1000, urlBytes: 4000},
	{name: "longest_urls", recordCount: 3000, customerCount: 10, urlBytes: 60_000},
}

const batchBytes = 2 << 20

func (s table) load(t *testing.T, api *client.Client) {
	const header = "ts,customer,url,size\n"
	clustertest.RunQuery(t, api, "CREATE TABLE "+s.name+" (ts timestamptz, customer text, url text, size bigint)")
	padding, body := strings.Repeat("x", s.urlBytes-10), []byte(header)
	for index := range s.recordCount {
		second := index * 3600 / s.recordCount
		body = fmt.Appendf(body, "2026-01-01 00:%02d:%02d,c%d,/%s%09d,%d\n", second/60, second%60, index%s.customerCount, padding, index/2, index*7919%1_000_003)
		if len(body) < batchBytes && index < s.recordCount-1 {
			continue
		}
		_, err := api.WriteBatch(t.Context(), client.BatchRequest{Table: s.name, ContentType: client.ContentTypeCSV, Body: body})
		require.NoError(t, err)
		body = []byte(header)
	}
}
