// Package postgres tests a running cluster against a real PostgreSQL, and with PostgreSQL's clients.
package postgres

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	seed       = flag.Uint64("seed", 1, "seed of the generated records and queries")
	queryCount = flag.Int("queries", 1500, "number of generated queries")
)

func connect(t testing.TB, connectionString string) *pgx.Conn {
	connection, err := pgx.Connect(t.Context(), connectionString)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close(t.Context()) })
	return connection
}

func execute(t testing.TB, connection *pgx.Conn, text string, arguments ...any) {
	_, err := connection.Exec(t.Context(), text, arguments...)
	require.NoError(t, err, text)
}

// encodeRecords returns records as a JSON array of objects, which both systems can load.
func encodeRecords(t *testing.T, records [][]*string) []byte {
	objects := make([]map[string]*string, len(records))
	for index, record := range records {
		objects[index] = map[string]*string{}
		for position, name := range columnNames {
			objects[index][name] = record[position]
		}
	}
	encoded, err := json.Marshal(objects)
	require.NoError(t, err)
	return encoded
}

// runAsText returns a line with the names of the columns, and their types if the
// query reads a table, and then a line per row in the protocol's text format.
func runAsText(t *testing.T, connection *pgx.Conn, text string) ([]string, error) {
	reader := connection.PgConn().ExecParams(t.Context(), text, nil, nil, nil, nil)
	header := ""
	for _, field := range reader.FieldDescriptions() {
		if header += " " + field.Name; strings.Contains(text, " FROM ") {
			header += fmt.Sprint(":", field.DataTypeOID)
		}
	}
	lines := []string{header}
	for reader.NextRow() {
		line := ""
		for _, cell := range reader.Values() {
			if cell == nil {
				line += " NULL"
			} else {
				line += fmt.Sprintf(" %q", cell)
			}
		}
		lines = append(lines, line)
	}
	_, err := reader.Close()
	return lines, err
}

var tieBreakPattern = regexp.MustCompile(`\{(.*?)\}`)

func TestSameAnswersAsPostgres(t *testing.T) {
	postgres := connect(t, startPostgres(t))
	cluster := startCluster(t)
	shardstat := connect(t, cluster.connectionString)
	runOnBoth := func(text string) {
		execute(t, postgres, text)
		execute(t, shardstat, text)
	}
	runOnBoth(createTable)
	g := &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}
	for range 12 {
		records := make([][]*string, 1+g.IntN(600))
		for index := range records {
			records[index] = g.drawRecord()
		}
		encoded := encodeRecords(t, records)
		execute(t, postgres, "INSERT INTO requests SELECT * FROM json_populate_recordset(NULL::requests, $1)", encoded)
		cluster.writeBatch(t, encoded)
	}

	t.Run("generated", func(t *testing.T) {
		nonEmptyCount, failureCount := 0, 0
		for index := 0; index < *queryCount && failureCount < 10; index++ {
			g.zone = g.pick(zoneNames...)
			runOnBoth("SET TIME ZONE " + quote(g.pick(g.zone, g.zone, g.zone, "UTC")))
			text := g.drawQuery()
			description := fmt.Sprintf("seed %d, query %d, zone %s: %s", *seed, index, postgres.PgConn().ParameterStatus("TimeZone"), text)
			expected, err := runAsText(t, postgres, tieBreakPattern.ReplaceAllString(text, "$1"))
			require.NoError(t, err, description)
			actual, err := runAsText(t, shardstat, tieBreakPattern.ReplaceAllString(text, ""))
			if !assert.NoError(t, err, description) || !assert.Equal(t, expected, actual, description) {
				failureCount++
			}
			nonEmptyCount += min(len(expected)-1, 1)
		}
		require.Greater(t, nonEmptyCount, *queryCount/2)
	})
	runOnBoth("SET TIME ZONE 'America/Santiago'")
	t.Run("edge cases", func(t *testing.T) { compareEdgeCases(t, postgres, shardstat) })
	t.Run("parameters", func(t *testing.T) { compareParameters(t, postgres, shardstat) })
}

// compareEdgeCases requires that both systems give the same answer, or both an error.
func compareEdgeCases(t *testing.T, postgres, shardstat *pgx.Conn) {
	content, err := os.ReadFile("testdata/edge_cases.sql")
	require.NoError(t, err)
	for text := range strings.Lines(string(content)) {
		expected, expectedErr := runAsText(t, postgres, text)
		actual, err := runAsText(t, shardstat, text)
		if expectedErr != nil {
			assert.ErrorAs(t, err, new(*pgconn.PgError), "%sPostgreSQL: %v", text, expectedErr)
		} else if assert.NoError(t, err, text) {
			assert.Equal(t, expected, actual, text)
		}
	}
}

// compareParameters covers type inference, and the binary format in both directions.
func compareParameters(t *testing.T, postgres, shardstat *pgx.Conn) {
	instant := time.Date(2021, 9, 5, 4, 0, 0, 1000, time.UTC)
	for _, test := range []struct {
		text      string
		arguments []any
	}{
		{"SELECT count(*), sum(response_bytes), min(ts), max(latency) FROM requests WHERE ts >= $1 AND customer = $2", []any{instant, "acme"}},
		{"SELECT status, sum(response_bytes) FROM requests WHERE latency < $1 AND status <> $2 GROUP BY 1 ORDER BY 2, 1 LIMIT $3", []any{2.5, 304, 4}},
		{"SELECT percentile_disc($1::float8) WITHIN GROUP (ORDER BY latency) FROM requests WHERE object_id LIKE $2", []any{0.95, "/a%"}},
		{"SELECT count(*) FROM requests WHERE customer = ANY($1) AND status <> ALL($2)", []any{[]string{"acme", "", `a"b,`}, []int64{404, -1}}},
		{"SELECT count(*) FROM requests WHERE status = ANY($1) OR NOT ts = ANY($2)", []any{[]int64{}, []time.Time{instant}}},
		{"SELECT count(*) FROM requests WHERE $1::text IS NULL OR customer = $1", []any{nil}},
		{"SELECT count(*) FROM requests WHERE ts > $1::timestamptz - $2::interval AND ts::date <= $3", []any{instant, 36 * time.Hour, instant}},
		{"SELECT date_trunc($1, ts, $2), count(*) FROM requests GROUP BY 1 HAVING sum(status) > $3 ORDER BY 1", []any{"day", "Asia/Kathmandu", 900.5}},
		{"SELECT date_bin($1, ts, $2), min(customer) FROM requests GROUP BY 1 ORDER BY 1", []any{5 * time.Hour, time.Unix(0, 0)}},
	} {
		var results [2][]string
		for index, connection := range []*pgx.Conn{postgres, shardstat} {
			rows, _ := connection.Query(t.Context(), test.text, test.arguments...)
			var err error
			results[index], err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
				values, err := row.Values()
				for index, cell := range values {
					if number, isNumeric := cell.(pgtype.Numeric); isNumeric {
						values[index], _ = number.Value()
					}
				}
				return fmt.Sprint(values), err
			})
			assert.NoError(t, err, test.text)
		}
		assert.Equal(t, results[0], results[1], test.text)
	}
}
