package postgres

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

func TestLargeExportsWithAnOffsetOrDistinctOnMatchPostgres(t *testing.T) {
	shorttest.Skip(t)
	g, cluster := &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}, startCluster(t)
	c := &comparison{postgres: connect(t, startPostgres(t)), shardstat: connect(t, cluster.connectionString)}
	c.executeOnBoth(t, "CREATE TABLE requests (id bigint, status bigint, port bigint)")
	const batchCount, batchSize = 5, 50_000
	for batchIndex := range batchCount {
		records := make([]map[string]any, batchSize)
		for index := range records {
			records[index] = map[string]any{"id": batchIndex*batchSize + index, "status": []any{nil, 404, 200, 200, 200}[g.IntN(5)], "port": g.IntN(300_000)}
		}
		encoded, err := json.Marshal(records)
		require.NoError(t, err)
		execute(t, c.postgres, "INSERT INTO requests SELECT * FROM json_populate_recordset(NULL::requests, $1)", encoded)
		cluster.writeBatch(t, encoded)
	}
	// PostgreSQL sorts for DISTINCT ON, so it also orders these rows by the keys.
	texts := []string{
		"SELECT DISTINCT ON (port) port FROM requests", "SELECT DISTINCT ON (status) coalesce(status, 0) FROM requests",
		"SELECT DISTINCT ON (status IS NULL, port / 250000) port / 250000 FROM requests", "SELECT DISTINCT ON (10.0 / status) status FROM requests WHERE status > 0",
	}
	texts = append(texts,
		"SELECT id, unnest(ARRAY[port, status]) FROM requests ORDER BY id DESC",
		"SELECT id, unnest(string_to_array(port::text, '1')) AS element FROM requests WHERE status > 0 ORDER BY id, element LIMIT 200001 OFFSET 5",
		"SELECT status, unnest(ARRAY[status, 1]) FROM requests ORDER BY status LIMIT 400001",
		"SELECT id, lag(port) OVER w, lead(port, 3, id) OVER w FROM requests WINDOW w AS (PARTITION BY status ORDER BY id) ORDER BY status, id",
		"SELECT id, lag(id || 'x', 100) OVER w FROM requests WINDOW w AS (PARTITION BY port >= 0 ORDER BY status DESC, port % 9, id) ORDER BY port >= 0, status DESC, port % 9, id",
	)
	for _, limit := range []string{"LIMIT 100001", "LIMIT 240000", ""} {
		texts = append(texts, fmt.Sprintf("SELECT id, port FROM (SELECT * FROM requests ORDER BY status %s, port %s, id %s OFFSET %d) q ORDER BY port DESC, id",
			g.pick("", "DESC", "NULLS FIRST", "DESC NULLS LAST"), g.pick("", "DESC"), limit, 1+g.IntN(140_000)))
	}
	for _, text := range texts {
		var expected, actual bytes.Buffer
		_, err := c.postgres.PgConn().CopyTo(t.Context(), &expected, "COPY ("+text+") TO STDOUT (FORMAT csv, HEADER)")
		require.NoError(t, err, text)
		_, err = cluster.client.Export(t.Context(), client.ExportRequest{SQL: text}, &actual)
		require.NoError(t, err, text)
		require.True(t, slices.Equal(strings.Fields(expected.String()), strings.Fields(actual.String())), "seed %d: %s", *seed, text)
	}
}
