package sql

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// purgedCatalog has testTable, of which a purge has left recordCount records, and the complete table "objects" with 50.
type purgedCatalog struct {
	recordCount uint64
	// isComplete states that nothing was purged.
	isComplete bool
}

func (c purgedCatalog) FindRelation(_ context.Context, name string) (*Table, *schema.View, error) {
	newManifest := func(recordCount uint64) *snapshot.Manifest {
		return &snapshot.Manifest{Extents: []*snapshot.Extent{{RecordCount: recordCount}}}
	}
	if name == testTable.Name {
		return &Table{Schema: testTable, Manifest: newManifest(c.recordCount), IsPartial: !c.isComplete}, nil, nil
	}
	return &Table{Schema: &schema.Table{ID: 2, Name: name, Columns: testTable.Columns}, Manifest: newManifest(50)}, nil, nil
}

func TestJoinExpiresIfAPurgeMayHaveChangedItsOrder(t *testing.T) {
	const join = " FROM t JOIN objects o USING (size)"
	for text, dependsOnOrder := range map[string]bool{
		"SELECT t.url, o.latency" + join + " ORDER BY 1 LIMIT 3":               true,
		"SELECT array_agg(o.url)" + join:                                       true,
		"SELECT max(url) FROM (SELECT o.url" + join + " LIMIT 3) q":            true,
		"SELECT o.url, sum(size), count(DISTINCT t.ts)" + join + " GROUP BY 1": false,
		"SELECT t.url, o.latency FROM t LEFT JOIN objects o USING (size)":      false,

		"SELECT count(*) FROM (SELECT o.url" + join + " UNION ALL SELECT 'x') q":                            true,
		"SELECT count(*)" + join + " UNION ALL SELECT 0":                                                    false,
		"SELECT count(*) FROM t LEFT JOIN (SELECT o.url" + join + ") q USING (url)":                         true,
		"SELECT sum(n) FROM t LEFT JOIN (SELECT o.url, count(*) AS n" + join + " GROUP BY 1) q USING (url)": false,
	} {
		environment := newEnvironment()
		environment.Table, environment.Catalog = nil, purgedCatalog{recordCount: 100}
		_, err := runText(text, environment)
		require.NoError(t, err, "the table is still the larger one: %s", text)

		environment.Catalog = purgedCatalog{recordCount: 10}
		if _, err = runText(text, environment); dependsOnOrder {
			require.Equal(t, errcode.Expired, errcode.Get(err), text)
		} else {
			require.NoError(t, err, text)
		}
	}
}

func TestSmallerTableIsTheLookupIfTheLargerOneIsRefused(t *testing.T) {
	const join = " FROM t JOIN (SELECT size AS point FROM objects WHERE size < 3) o ON point BETWEEN size AND size + 1"
	environment := newEnvironment()
	environment.Table, environment.Catalog = nil, purgedCatalog{recordCount: 100, isComplete: true}
	run := environment.RunSubquery
	environment.RunSubquery = func(ctx context.Context, query *plan.Query) ([][]value.Value, error) {
		if query.Table == testTable.ID && query.Records != nil && query.Records.IsLookup {
			return nil, errcode.New(errcode.TooLarge, "the lookup exceeds the memory")
		}
		return run(ctx, query)
	}
	requireRows(t, environment, "SELECT point, count(*)"+join+" GROUP BY 1", "1 | 1", "2 | 2")
	_, err := runText("SELECT point, url"+join+" LIMIT 1", environment)
	require.ErrorContains(t, err, "the lookup exceeds the memory", "the other side could select another row")
}

func TestUngroupedJoinUsesTheSmallerTableIfTheRangesOfTheLargerOneOverlapTooMuch(t *testing.T) {
	const nestedRangeCount = 4100 // Its square exceeds maxLookupMatches.
	environment := newCatalogEnvironment(purgedCatalog{recordCount: 100, isComplete: true})
	runSubquery, lookupCount := environment.RunSubquery, 0
	environment.RunSubquery = func(ctx context.Context, query *plan.Query) ([][]value.Value, error) {
		if query.Table != testTable.ID || query.Records == nil || !query.Records.IsLookup {
			return runSubquery(ctx, query)
		}
		lookupCount++
		var rows [][]value.Value
		for size := range int64(nestedRangeCount) {
			rows = append(rows, []value.Value{value.NewInt(size)})
		}
		return rows, nil
	}
	const points = "(SELECT size AS point FROM objects WHERE size < 3) o ON point BETWEEN 0 - size AND size"
	expected, err := runText("SELECT point, size FROM (SELECT size FROM t) t LEFT JOIN "+points+" WHERE point IS NOT NULL ORDER BY 1, 2", environment)
	require.NoError(t, err)
	require.NotEmpty(t, expected)
	actual, err := runText("SELECT point, size FROM (SELECT size FROM t) t JOIN "+points+" ORDER BY 1, 2", environment)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Equal(t, 1, lookupCount)

	// The memory of the matches is not reserved, and the workers send only the records that have one.
	ctx := memory.WithReservation(t.Context(), memory.NewBudget(32<<20).NewReservation(memory.Query, "the query"))
	bound, err := Bind(ctx, parseQueryText(t, "SELECT point, size FROM (SELECT size FROM t) t JOIN "+points), environment)
	require.NoError(t, err)
	require.NotNil(t, bound.Query.Filter)
}
