// Package postgres tests a running cluster against a real PostgreSQL, and with PostgreSQL's clients.
package postgres

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

var (
	seed       = flag.Uint64("seed", 1, "seed of the generated records and queries")
	queryCount = flag.Int("queries", 400, "number of generated queries of each family")
)

func getQueryCount() int { return shorttest.ReduceCount(*queryCount) }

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

// runAsText returns a line with the names and types of the columns, and then a line per row in the protocol's text format.
func runAsText(t *testing.T, connection *pgx.Conn, text string) ([]string, error) {
	reader := connection.PgConn().ExecParams(t.Context(), text, nil, nil, nil, nil)
	lines := []string{""}
	for _, field := range reader.FieldDescriptions() {
		lines[0] += fmt.Sprintf(" %s:%d", field.Name, field.DataTypeOID)
	}
	for reader.NextRow() {
		lines = append(lines, formatRow(reader.Values()))
	}
	_, err := reader.Close()
	return lines, err
}

// negativeZeroPattern matches the double -0, alone or in an array. shardstat prints it as 0.
var negativeZeroPattern = regexp.MustCompile(`(^|[{,])-0\b([^.]|$)`)

func formatRow(cells [][]byte) string {
	var line strings.Builder
	for _, cell := range cells {
		if cell == nil {
			line.WriteString(" NULL")
			continue
		}
		for bytes.Contains(cell, []byte("-0")) && negativeZeroPattern.Match(cell) {
			cell = negativeZeroPattern.ReplaceAll(cell, []byte("${1}0$2"))
		}
		fmt.Fprintf(&line, " %q", cell)
	}
	return line.String()
}

// comparison holds the same records in PostgreSQL, in a cluster, and in memory.
type comparison struct {
	postgres, shardstat *pgx.Conn
	reference           *referenceTable
	zone                string
}

func newComparison(t *testing.T, g *generator) *comparison {
	cluster := startCluster(t)
	c := &comparison{postgres: connect(t, startPostgres(t)), shardstat: connect(t, cluster.connectionString), reference: newReferenceTable(t)}
	c.executeOnBoth(t, createTable)
	columnList := strings.Join(columnNames, ", ") + ", id"
	for batchIndex := range 12 {
		if batchIndex == 6 {
			c.executeOnBoth(t, addGeneratedColumn)
		}
		records := make([]record, 1+g.IntN(400))
		for index := range records {
			records[index] = g.drawRecord()
		}
		encoded, err := json.Marshal(records)
		require.NoError(t, err)
		execute(t, c.postgres, fmt.Sprintf("INSERT INTO requests (%[1]s) SELECT %[1]s FROM json_populate_recordset(NULL::requests, $1)", columnList), encoded)
		cluster.writeBatch(t, encoded)
		c.reference.addRecords(t, records)
	}
	execute(t, c.postgres, "CREATE INDEX ON requests (id)") // For listFailingRecords.
	return c
}

func (c *comparison) executeOnBoth(t *testing.T, text string) {
	execute(t, c.postgres, text)
	execute(t, c.shardstat, text)
}

func (c *comparison) setZone(t *testing.T, zone string) {
	c.zone = zone
	c.executeOnBoth(t, "SET TIME ZONE "+quote(zone))
}

// tieBreakPattern matches the sort keys that only PostgreSQL needs to order rows as shardstat does.
var tieBreakPattern = regexp.MustCompile(`\{(, [a-z, ]+)\}`)

func omitTieBreaks(text string) string { return tieBreakPattern.ReplaceAllString(text, "") }

func (c *comparison) runOnPostgres(t *testing.T, text string) ([]string, error) {
	return runAsText(t, c.postgres, tieBreakPattern.ReplaceAllString(text, "$1"))
}

// errorRule states what it means that PostgreSQL fails on a query.
type errorRule int

const (
	// mustSucceed means that the test is wrong.
	mustSucceed errorRule = iota
	// mustFailAlike requires an error from shardstat too.
	mustFailAlike
	// mayFail applies compareAfterValueError, because SQL leaves open for which rows an expression that fails is evaluated.
	mayFail
)

// compareAnswers returns the number of rows in PostgreSQL's answer, and whether the others agree with it.
func (c *comparison) compareAnswers(t *testing.T, text string, rule errorRule) (rowCount int, isEqual bool) {
	expected, expectedErr := c.runOnPostgres(t, text)
	description := fmt.Sprintf("seed %d, zone %s: %s", *seed, c.zone, text)
	if expectedErr != nil && rule != mustFailAlike {
		return 0, assert.True(t, rule == mayFail && valueErrorPattern.MatchString(expectedErr.Error()), "%s\nPostgreSQL: %v", description, expectedErr) &&
			c.compareAfterValueError(t, text, description)
	}
	check := func(system string, actual []string, err error) bool {
		if expectedErr != nil {
			return assert.Error(t, err, "%s, %s\nPostgreSQL: %v", system, description, expectedErr) && assert.NotContains(t, err.Error(), "XX000", description)
		}
		return assert.NoError(t, err, "%s, %s", system, description) && assertSameLines(t, expected, actual, system+", "+description)
	}
	text = omitTieBreaks(text)
	actual, err := c.reference.runAsText(t.Context(), c.zone, text)
	if !check("in memory", actual, err) {
		return 0, false
	}
	actual, err = runAsText(t, c.shardstat, text)
	return max(len(expected)-1, 0), check("cluster", actual, err)
}

// assertSameLines reports only the first difference.
func assertSameLines(t *testing.T, expected, actual []string, description string) bool {
	for index := range min(len(expected), len(actual)) {
		if expected[index] != actual[index] {
			t.Errorf("%s\nline %d is%s\n expected%s", description, index, actual[index], expected[index])
			return false
		}
	}
	return assert.Equal(t, len(expected), len(actual), "number of lines, %s", description)
}

type queryFamily struct {
	name     string
	draw     func() string
	maxDepth int
	rule     errorRule
}

func (c *comparison) compareFamilies(t *testing.T, g *generator, families []queryFamily) {
	for _, family := range families {
		t.Run(family.name, func(t *testing.T) {
			nonEmptyCount, failureCount := 0, 0
			for index := 0; index < getQueryCount() && failureCount < 10; index++ {
				g.zone, g.depth = g.pick(zoneNames...), min(1+g.IntN(3), family.maxDepth)
				c.setZone(t, g.pick(g.zone, g.zone, g.zone, "UTC"))
				rowCount, isEqual := c.compareAnswers(t, family.draw(), family.rule)
				if nonEmptyCount += min(rowCount, 1); !isEqual {
					failureCount++
				}
			}
			require.Greater(t, nonEmptyCount, getQueryCount()/2)
		})
	}
}

func TestSameAnswersAsPostgres(t *testing.T) {
	g := &generator{Rand: rand.New(rand.NewPCG(*seed, 0))}
	c := newComparison(t, g)
	c.compareFamilies(t, g, []queryFamily{
		{"stored columns", g.drawQuery, 0, mustSucceed},
		{"expressions", g.drawRecordExpression, 3, mustFailAlike},
		{"analyses", g.drawAnalysis, 2, mayFail},
		{"rewrites", g.drawRewrite, 0, mustSucceed},
	})
	c.setZone(t, "America/Santiago")
	paths, err := filepath.Glob("testdata/*.sql")
	require.NoError(t, err)
	for _, path := range paths {
		rule := map[string]errorRule{"edge_cases.sql": mustFailAlike, "invalid_queries.sql": mustFailAlike, "value_errors.sql": mayFail}[filepath.Base(path)]
		t.Run(filepath.Base(path), func(t *testing.T) {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			for text := range strings.Lines(string(content)) {
				if rowCount, isEqual := c.compareAnswers(t, text, rule); isEqual && rule == mustSucceed {
					assert.Positive(t, rowCount, text)
				}
			}
		})
	}
	t.Run("parameters", func(t *testing.T) { compareParameters(t, c.postgres, c.shardstat) })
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
		{"SELECT min(client), max(port), min(hops), max(ratio), bool_or(is_cached), min(ts)::date, max(ts) - min(ts), network(max(client)), " +
			"avg(port), -avg(hops) / 1e7, 'NaN'::numeric, percentile_disc(ARRAY[0.5, NULL]) WITHIN GROUP (ORDER BY latency), ARRAY[min(host)] " +
			"FROM requests WHERE client <<= $1 AND port > $2 AND hops < $3 AND ratio >= $4 AND is_cached = $5 AND host <> $6",
			[]any{netip.MustParsePrefix("10.0.0.0/8"), 3, 7, 0.25, true, "a.example"}},
		{"SELECT min(ts::time) FROM requests WHERE ts::time >= $1", []any{pgtype.Time{Microseconds: 3_600_000_001, Valid: true}}},
		{"SELECT $1::int + $2, round($3, 1), lower($4) LIKE $5, $6::date + 1", []any{1, 2, 2.25, "AB", "a_", instant}},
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
