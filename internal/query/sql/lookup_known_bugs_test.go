package sql

import (
	"context"
	"testing"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

func TestCachedLookupCountsAsOneSubquery(t *testing.T) {
	const text = "WITH RECURSIVE chain (id) AS (SELECT 1::bigint UNION ALL SELECT size + 1 FROM chain JOIN t ON size = id WHERE id < 40) " +
		"SELECT max(id), (SELECT count(*) FROM t) FROM chain"
	environment := newSizedEnvironment(100)
	requireRows(t, environment, text, "40 | 100")
	environment.Lookups = NewLookupCache(1 << 20)
	_, err := runText(text, environment)
	knownbug.ExpectFailure(t, "more than 32 subqueries", err)
}

func TestJoinIgnoresAnErrorInAnUnmatchedLookupRow(t *testing.T) {
	const join = " FROM t JOIN (SELECT size AS id, 100 / (size - 50) AS price FROM objects) prices ON size = id WHERE url = '/a'"
	environment := newCatalogEnvironment(purgedCatalog{recordCount: 100, isComplete: true})
	requireRows(t, environment, "SELECT count(*) FROM t WHERE url = '/a' AND size = 50", "0")
	_, err := runText("SELECT sum(price)"+join, environment)
	knownbug.ExpectFailure(t, "division by zero", err)
}

func TestUngroupedRangeJoinUsesTheSmallerTableIfTheLargerLookupIsRefused(t *testing.T) {
	environment := newCatalogEnvironment(purgedCatalog{recordCount: 100, isComplete: true})
	runSubquery := environment.RunSubquery
	environment.RunSubquery = func(ctx context.Context, query *plan.Query) ([][]value.Value, error) {
		if query.Table == testTable.ID && query.Records != nil && query.Records.IsLookup {
			return nil, errcode.New(errcode.TooLarge, "the lookup exceeds the memory")
		}
		return runSubquery(ctx, query)
	}
	_, err := runText("SELECT point, url FROM t JOIN (SELECT size AS point FROM objects WHERE size < 3) o ON point BETWEEN size AND size + 1", environment)
	knownbug.ExpectFailure(t, "the lookup exceeds the memory", err)
}

func TestJoinIgnoresAnErrorInAnUnreadLookupColumn(t *testing.T) {
	const text = "SELECT count(*) FROM t JOIN (SELECT size AS id, 100 / (size - 50) AS price FROM objects) prices ON size = id"
	_, err := runText(text, newCatalogEnvironment(purgedCatalog{recordCount: 100, isComplete: true}))
	knownbug.ExpectFailure(t, "division by zero", err)
}

func TestExistsOverValuesInsideAnExistsOverValues(t *testing.T) {
	const text = "SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM (VALUES ('/a', 'gold')) a (url, plan) WHERE a.url = t.url " +
		"AND EXISTS (SELECT 1 FROM (VALUES ('gold')) p (plan) WHERE p.plan = a.plan))"
	_, err := runText(text, newEnvironment())
	knownbug.ExpectFailure(t, "a system function is not supported", err)
}
