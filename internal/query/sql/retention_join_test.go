package sql

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// expiringCatalog has testTable, which is complete from 03:30, the larger table "objects" with the same records, and one view.
type expiringCatalog struct{ view *schema.View }

func (c expiringCatalog) FindRelation(_ context.Context, name string) (*Table, *schema.View, error) {
	switch cutoff := time.Date(2021, 9, 5, 3, cutoffIndex, 0, 0, time.UTC).UnixMicro(); name {
	case testTable.Name:
		return &Table{Schema: testTable, Retention: Retention{CompleteSince: &cutoff, Cutoff: &cutoff}}, nil, nil
	case "objects":
		manifest := &snapshot.Manifest{Extents: []*snapshot.Extent{{RecordCount: 100}}}
		return &Table{Schema: &schema.Table{ID: 2, Name: name, Columns: testTable.Columns}, Manifest: manifest}, nil, nil
	}
	return nil, c.view, nil
}

func newCatalogEnvironment(catalog Catalog) Environment {
	environment := newEnvironment()
	environment.Table, environment.Catalog = nil, catalog
	return environment
}

// newBill returns each subject's peak of the two intervals of five minutes from start.
func newBill(subjects, start string) string {
	return "SELECT url, max(coalesce(total, 0)) AS peak FROM " + subjects + " CROSS JOIN generate_series(timestamptz '2021-09-05 " + start +
		"Z', timestamptz '2021-09-05 " + start + "Z' + interval '5 minutes', interval '5 minutes') s (start) " +
		"LEFT JOIN (SELECT url, date_bin('5 minutes', ts, '2021-01-01Z') AS start, sum(size) AS total FROM t GROUP BY 1, 2) u USING (url, start) GROUP BY 1"
}

func TestRetainedPeriodIsAnsweredInEveryPlanOfAJoin(t *testing.T) {
	const subject, repeatedSubject = "(VALUES ('/a')) c (url)", "(VALUES ('/a'), ('/a')) c (url)"
	environment := newCatalogEnvironment(expiringCatalog{})
	for text, expected := range map[string]string{
		"SELECT (SELECT sum(peak) FROM (" + newBill(subject, "04:00") + ") bill)":                                              "66",
		newBill(repeatedSubject, "04:00"):                                                                                      "/a | 66",
		"SELECT (SELECT count(*) FROM t WHERE ts >= (SELECT max(ts) FROM t WHERE ts >= '2021-09-05 04:00Z'))":                  "1",
		"SELECT count(*) FROM (SELECT t.ts FROM t JOIN objects USING (size)) q WHERE ts >= '2021-09-05 04:00Z'":                "40",
		"SELECT size FROM t JOIN objects USING (size) ORDER BY t.ts DESC LIMIT 1":                                              "100",
		"SELECT count(*) FROM objects LEFT JOIN t USING (size) WHERE t.ts >= '2021-09-05 04:00Z'":                              "40",
		"SELECT count(*) FROM t RIGHT JOIN objects USING (size) WHERE t.ts >= '2021-09-05 04:00Z' AND objects.url IS NOT NULL": "24",
		"SELECT count(*) FROM objects LEFT JOIN t USING (size) WHERE t.url IS NULL AND objects.url = '/a'":                     "6",
	} {
		requireRows(t, environment, text, expected)
	}
	_, err := runText("EXPLAIN "+newBill(subject, "04:00"), environment)
	require.NoError(t, err)
}

const hourlyTotals = "(SELECT date_trunc('hour', ts) AS start, sum(size) AS total FROM t GROUP BY 1) u"

func TestFullJoinKeepsTheRowsBeforeItsSeries(t *testing.T) {
	const series = "generate_series(timestamptz '2021-09-05 04:00Z', timestamptz '2021-09-05 05:00Z', interval '1 hour') s (start)"
	requireRows(t, newEnvironment(), "SELECT extract(hour FROM start), total FROM "+series+" FULL JOIN "+hourlyTotals+" USING (start) ORDER BY 1", "3 | 1830", "4 | 3220", "5 | NULL")
}

func TestExpiredPeriodIsRefusedInEveryPlanOfAJoin(t *testing.T) {
	const series = "generate_series(timestamptz '2021-09-05 03:00Z', timestamptz '2021-09-05 04:00Z', interval '1 hour') s (start)"
	const period = "(VALUES (timestamptz '2021-09-05 03:00Z', timestamptz '2021-09-05 05:00Z')) p (low, high)"
	for _, text := range []string{
		"SELECT (SELECT sum(peak) FROM (" + newBill("(VALUES ('/a')) c (url)", "03:25") + ") bill)",
		newBill("(VALUES ('/a'), ('/a')) c (url)", "03:25"),
		"SELECT count(*) FROM (SELECT t.ts FROM t JOIN objects USING (size)) q WHERE ts >= '2021-09-05 03:25Z'",
		"SELECT count(*) FROM objects LEFT JOIN t USING (size) WHERE t.ts >= '2021-09-05 03:25Z'",
		"SELECT low, count(*) FROM " + period + " RIGHT JOIN t ON ts >= low AND ts < high GROUP BY 1",
		"SELECT count(low) FROM " + period + " RIGHT JOIN t ON ts >= low AND ts < high",
		"SELECT low, count(ts) FROM t RIGHT JOIN " + period + " ON ts >= low AND ts < high GROUP BY 1",
		"SELECT start, total FROM " + series + " RIGHT JOIN " + hourlyTotals + " USING (start)",
		"SELECT start, total FROM " + hourlyTotals + " RIGHT JOIN " + series + " USING (start)",
		"SELECT start, total FROM " + series + " FULL JOIN " + hourlyTotals + " USING (start)",
	} {
		_, err := runText(text, newCatalogEnvironment(expiringCatalog{}))
		require.Equal(t, errcode.Expired, errcode.Get(err), text)
	}
}

func TestTextOfAViewIsReserved(t *testing.T) {
	view := &schema.View{Name: "v", Query: "SELECT 1 IN (" + strings.Repeat("1,", 50_000) + "1) AS found", Columns: []schema.Column{{Name: "found"}}}
	statement, err := Parse("SELECT * FROM v")
	require.NoError(t, err)
	reservation := memory.NewBudget(256<<20).NewReservation(memory.Query, "the statement")
	defer reservation.Release()
	_, err = Bind(memory.WithReservation(t.Context(), reservation), statement.(*Select), newCatalogEnvironment(expiringCatalog{view: view}))
	require.NoError(t, err)
	require.GreaterOrEqual(t, reservation.GetBytes(), EstimateMemory(len(view.Query)))
}
