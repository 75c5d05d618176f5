package postgres

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// drawSamples returns records whose doubles and reals have all of their digits, so that a numeric holds the same values.
// Each status has its own magnitude, and a mean that may be far larger than the deviations.
func (g *generator) drawSamples() (records []record) {
	for status := range 60 {
		doubleUnit, realUnit := math.Pow10([]int{0, -3, 9, -320, -160, 120}[status%6]), math.Pow10(g.IntN(30)-15)
		doubleOffset, realOffset := math.Pow10(g.IntN(16))-1, math.Pow10(g.IntN(7))-1
		for range 1 + g.IntN(20) {
			latency, ratio := doubleUnit*(doubleOffset+g.NormFloat64()), float32(realUnit*(realOffset+g.NormFloat64()))
			cells := record{
				"status": new(strconv.Itoa(status)), "response_bytes": new(strconv.FormatInt(g.Int64N(1<<g.IntN(63)), 10)),
				"latency": new(strconv.FormatFloat(latency, 'g', 800, 64)), "ratio": new(strconv.FormatFloat(float64(ratio), 'g', 800, 64)),
			}
			delete(cells, g.pick("latency", "ratio", "", "", "", "", "", ""))
			records = append(records, cells)
		}
	}
	return records
}

// TestMomentsAreExact compares variances and regressions with their formulas in PostgreSQL's numerics, which have 900 decimal places here.
func TestMomentsAreExact(t *testing.T) {
	const formulas = `WITH sums AS (
		SELECT status, count(*) + 0e-900 AS n, sum(x) AS sx, sum(y) AS sy, count(*) * sum(x * x) - sum(x) * sum(x) AS xx,
			count(*) * sum(x * y) - sum(x) * sum(y) + 0e-900 AS xy, count(*) * sum(y * y) - sum(y) * sum(y) AS yy
		FROM (SELECT status, %s AS y, %s AS x FROM samples) pairs WHERE x + y IS NOT NULL GROUP BY 1)
		SELECT status, (SELECT CASE WHEN abs(v) * 2::numeric ^ 1075 <= 1 THEN 0 ELSE v::float8 END FROM (SELECT %s) exact (v)) AS v FROM sums ORDER BY 1`
	cluster := startCluster(t)
	postgres, shardstat := connect(t, startPostgres(t)), connect(t, cluster.connectionString)
	encoded, err := json.Marshal((&generator{Rand: rand.New(rand.NewPCG(*seed, 2))}).drawSamples())
	require.NoError(t, err)
	execute(t, shardstat, createTable)
	cluster.writeBatch(t, encoded)
	execute(t, postgres, "CREATE TABLE samples (status bigint, latency numeric, ratio numeric, response_bytes numeric)")
	execute(t, postgres, "INSERT INTO samples SELECT * FROM json_populate_recordset(NULL::samples, $1)", encoded)
	for call, formula := range map[string]string{
		"variance(Y)": "yy / nullif(n * (n - 1), 0)", "var_pop(X)": "xx / n / n", "stddev(X)": "sqrt(xx / nullif(n * (n - 1), 0))",
		"stddev_pop(Y)": "sqrt(yy / n / n)", "covar_pop(Y, X)": "xy / n / n", "covar_samp(Y, X)": "xy / nullif(n * (n - 1), 0)",
		"regr_avgy(Y, X)": "sy / n", "regr_sxx(Y, X)": "xx / n", "regr_sxy(Y, X)": "xy / n", "regr_slope(Y, X)": "xy / nullif(xx, 0)",
		"regr_intercept(Y, X)": "(sy - sx * xy / nullif(xx, 0)) / n", "corr(Y, X)": "xy / nullif(sqrt(xx * yy + 0e-900), 0)",
		"regr_r2(Y, X)": "coalesce(xy * xy / nullif(xx * yy, 0), xx / nullif(xx, 0))",
	} {
		for y, x := range map[string]string{"latency": "ratio", "ratio": "response_bytes", "abs(latency)": "-ratio"} {
			if x == "response_bytes" && strings.HasSuffix(call, "(X)") { // The variance of integers is a numeric.
				continue
			}
			expected, err := runAsText(t, postgres, fmt.Sprintf(formulas, y, x, formula))
			require.NoError(t, err, formula)
			text := strings.NewReplacer("(Y", "("+y, "X)", x+")").Replace("SELECT status, " + call + " AS v FROM requests WHERE (Y + X) IS NOT NULL GROUP BY 1")
			actual, err := runAsText(t, shardstat, text)
			require.NoError(t, err, text)
			assertSameLines(t, expected, actual, text)
		}
	}
}
