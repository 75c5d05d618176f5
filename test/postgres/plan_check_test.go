package postgres

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// defaultPlanQueryCount queries suffice to take every branch of every choice.
const defaultPlanQueryCount = 250

var (
	planQueryCount      = flag.Int("plan-queries", defaultPlanQueryCount, "number of generated queries of TestEveryPlanGivesTheSameAnswer")
	firstPlanQuery      = flag.Int("first-plan-query", 0, "index of the first of those queries")
	maxPlanFailureCount = flag.Int("plan-failures", 10, "number of failed queries after which that test ends")
)

// planCheck runs statements under many plans, and compares each answer with that of PostgreSQL.
type planCheck struct {
	postgres *pgx.Conn
	clusters []*planCluster
	// branchCounts has the number of runs that took a branch, and whose answer was compared and not empty.
	branchCounts map[branch]int
	// comparedCount queries had a non-empty answer. Of their exports with reduced pages, pagedCount exceeded a page and succeeded.
	comparedCount, pagedCount int
}

func newPlanCheck(t *testing.T) *planCheck {
	c := &planCheck{postgres: connect(t, startPostgres(t)), branchCounts: map[branch]int{}}
	execute(t, c.postgres, "SET TIME ZONE UTC; SET jit = off")
	c.clusters = []*planCluster{startPlanCluster(t, "segments", configureSegments), startPlanCluster(t, "day files", configureDayFiles)}
	random := rand.New(rand.NewPCG(*seed, 0))
	for _, text := range drawPlanTables(random) {
		execute(t, c.postgres, text)
		for _, cluster := range c.clusters {
			_, err := cluster.execute(t, text)
			require.NoError(t, err, text)
		}
	}
	lines := drawPlanRecords(random)
	_, err := c.postgres.PgConn().CopyFrom(t.Context(), strings.NewReader(strings.Join(lines, "")), "COPY requests FROM STDIN (FORMAT csv)")
	require.NoError(t, err)
	execute(t, c.postgres, "ANALYZE")
	for _, cluster := range c.clusters {
		cluster.writeRecords(t, planRecordHeader, lines)
	}
	c.clusters[1].waitForDayFiles(t)
	return c
}

// runOnPostgres returns the cells of the answer, as formatCell has them.
func (c *planCheck) runOnPostgres(t *testing.T, text string) (rows [][]string, _ error) {
	reader := c.postgres.PgConn().ExecParams(t.Context(), text, nil, nil, nil, nil)
	for reader.NextRow() {
		var row []string
		for _, cell := range reader.Values() {
			row = append(row, formatCell(cell))
		}
		rows = append(rows, row)
	}
	_, err := reader.Close()
	return rows, err
}

// queryCheck is the check of one query on one cluster.
type queryCheck struct {
	*planCheck
	t       *testing.T
	cluster *planCluster
	query   planQuery
	// expectedRows is the answer of PostgreSQL, and exportedRows that of the last query, which equaled it, in the format of an export.
	expectedRows, exportedRows [][]string
}

// planRun is one execution of a query.
type planRun struct {
	isExport  bool
	overrides map[choice.Point]int
}

// drawRuns returns the default rewrites, and random ones for the query and for its export.
func drawRuns(random *rand.Rand) []planRun {
	paged := drawOverrides(random, 0.2)
	paged[choice.PageRows] = drawOverride(random, choice.PageRows)
	return []planRun{{overrides: drawOverrides(random, 0)}, {overrides: drawOverrides(random, 0.35)}, {isExport: true, overrides: paged}}
}

// checkQuery returns the first failure among runs, whose first one must not be an export.
func (c *planCheck) checkQuery(t *testing.T, cluster *planCluster, query planQuery, runs []planRun) error {
	q := &queryCheck{planCheck: c, t: t, cluster: cluster, query: query}
	for index, definition := range query.views {
		defer q.createView(formatViewName(index), definition)()
	}
	var err error
	if q.expectedRows, err = c.runOnPostgres(t, query.text); err != nil {
		require.Regexp(t, valueErrorPattern, err.Error(), "%s", query)
		return nil // SQL leaves open for which rows an expression that fails is evaluated.
	}
	c.comparedCount += min(len(q.expectedRows), 1)
	for _, run := range runs {
		if err := q.compareRun(run); err != nil {
			return q.describeFailure(run, err)
		}
	}
	return nil
}

// createView returns the function that drops the view.
func (q *queryCheck) createView(name, definition string) (drop func()) {
	executeOnBoth := func(text string) {
		execute(q.t, q.postgres, text)
		_, err := q.cluster.execute(q.t, text)
		require.NoError(q.t, err, "%s\n%s", text, q.query)
	}
	executeOnBoth("CREATE VIEW " + name + " AS " + definition)
	return func() { executeOnBoth("DROP VIEW " + name) }
}

// compareRun executes run without and with its memoryPoints. The first answer must be that of PostgreSQL, and the second identical to it.
func (q *queryCheck) compareRun(run planRun) error {
	rows, err := q.executeRun(planRun{isExport: run.isExport, overrides: omitMemoryPoints(run.overrides)})
	if err != nil {
		return err
	}
	if expected := q.getExpectedRows(run); !q.query.cutsTies {
		if err := compareRows(expected, rows, q.query.sortColumns); err != nil {
			return err
		}
	}
	repeatedRows, err := q.executeRun(run)
	pageRows := run.overrides[choice.PageRows]
	switch {
	case run.isExport && pageRows > 0 && errcode.Get(err) == errcode.TooLarge: // Not every result can be divided into pages.
		return nil
	case err != nil:
		return err
	case run.isExport && pageRows > 0 && len(rows) > pageRows:
		q.pagedCount++
	}
	if err := compareRows(rows, repeatedRows, nil); err != nil || slices.EqualFunc(rows, repeatedRows, slices.Equal) {
		return err
	}
	return errors.New("the order of the rows depends on the memory")
}

func (q *queryCheck) getExpectedRows(run planRun) [][]string {
	if run.isExport {
		return q.exportedRows
	}
	return q.expectedRows
}

// executeRun returns the rows of run, and counts its branches.
func (q *queryCheck) executeRun(run planRun) (rows [][]string, err error) {
	defer panics.Recover(&err) // Formatting a malformed value panics.
	overrides := newPlanOverrides(run.overrides)
	defer choice.Override(overrides)()
	if run.isExport {
		rows, err = q.cluster.export(q.t, q.query.text)
	} else {
		rows, err = q.executeQuery()
	}
	if len(rows) > 0 {
		for taken := range overrides.listTakenBranches() {
			q.branchCounts[taken]++
		}
	}
	return rows, err
}

func (q *queryCheck) executeQuery() ([][]string, error) {
	result, err := q.cluster.execute(q.t, q.query.text)
	if err != nil {
		return nil, err
	}
	q.exportedRows = formatAsExport(q.t, result)
	return formatAsPostgres(result), nil
}

// describeFailure names only the overrides without which run succeeds.
func (q *queryCheck) describeFailure(run planRun, err error) error {
	for _, point := range choice.ListPoints() {
		reduced := planRun{isExport: run.isExport, overrides: maps.Clone(run.overrides)}
		if delete(reduced.overrides, point); len(reduced.overrides) == len(run.overrides) {
			continue
		}
		if reducedErr := q.compareRun(reduced); reducedErr != nil {
			run, err = reduced, reducedErr
		}
	}
	return fmt.Errorf("%w\non %s, export %t, overrides %v\n%s", err, q.cluster.name, run.isExport, run.overrides, q.query)
}

// compareRows requires the same rows, in an order that agrees in the cells at the indexes sortColumns.
func compareRows(expected, actual [][]string, sortColumns []int) error {
	sortedExpected := slices.SortedFunc(slices.Values(expected), slices.Compare)
	sortedActual := slices.SortedFunc(slices.Values(actual), slices.Compare)
	for index := range min(len(expected), len(actual)) {
		if !slices.Equal(sortedExpected[index], sortedActual[index]) {
			return fmt.Errorf("sorted row %d of %d is %v, expected %v of %d", index, len(actual), sortedActual[index], sortedExpected[index], len(expected))
		}
	}
	if len(actual) != len(expected) {
		return fmt.Errorf("the result has %d rows, expected %d", len(actual), len(expected))
	}
	for index, row := range actual {
		if slices.ContainsFunc(sortColumns, func(column int) bool { return row[column] != expected[index][column] }) {
			return fmt.Errorf("row %d is %v, expected the sort keys of %v", index, row, expected[index])
		}
	}
	return nil
}

// requireCoverage fails if the check was too weak: if a branch of a choice was never taken, or few answers were compared.
func (c *planCheck) requireCoverage(t *testing.T, queryCount int) {
	for _, point := range choice.ListPoints() {
		defaultCount, overriddenCount := c.branchCounts[branch{point, false}], c.branchCounts[branch{point, true}]
		t.Logf("%s: %d runs with the default, %d with an override", point, defaultCount, overriddenCount)
		assert.Positive(t, min(defaultCount, overriddenCount), "a branch of the choice %q was never taken", point)
	}
	t.Logf("%d of %d queries had rows, and %d exports had several pages", c.comparedCount, queryCount, c.pagedCount)
	assert.Greater(t, c.comparedCount, queryCount/2)
	assert.Greater(t, c.pagedCount, queryCount/10)
}

// The test must not run in parallel with another, because choice.Override applies to the whole process.
func TestEveryPlanGivesTheSameAnswer(t *testing.T) {
	c, queryCount, failureCount := newPlanCheck(t), shorttest.ReduceCount(*planQueryCount), 0
	for _, known := range planCases {
		for _, cluster := range c.clusters {
			assert.NoError(t, c.checkQuery(t, cluster, planQuery{text: known.text}, known.listRuns()))
		}
	}
	for index := *firstPlanQuery; index < *firstPlanQuery+queryCount && failureCount < *maxPlanFailureCount; index++ {
		random := rand.New(rand.NewPCG(*seed, uint64(index)+1))
		query, cluster := newPlanGenerator(random).drawQuery(), c.clusters[random.IntN(len(c.clusters))]
		if err := c.checkQuery(t, cluster, query, drawRuns(random)); err != nil {
			t.Errorf("-seed %d -first-plan-query %d: %v", *seed, index, err)
			failureCount++
		}
	}
	if !t.Failed() && queryCount >= defaultPlanQueryCount {
		c.requireCoverage(t, queryCount)
	}
}
