package sql

import "testing"

func TestCachedLookupCountsAsOneSubquery(t *testing.T) {
	const text = "WITH RECURSIVE chain (id) AS (SELECT 1::bigint UNION ALL SELECT size + 1 FROM chain JOIN t ON size = id WHERE id < 40) " +
		"SELECT max(id), (SELECT count(*) FROM t) FROM chain"
	environment := newSizedEnvironment(100)
	requireRows(t, environment, text, "40 | 100")
	environment.Lookups = NewLookupCache(1 << 20)
	requireRows(t, environment, text, "40 | 100")
	requireRows(t, environment, text, "40 | 100")
}

func TestPlanOfACachedLookupRunsForALookupWithOtherKeys(t *testing.T) {
	const firstJoin = "SELECT count(*) FROM (VALUES (1)) v (id) LEFT JOIN (SELECT size FROM t) a ON a.size = id"
	environment := newSizedEnvironment(100)
	environment.Lookups = NewLookupCache(1 << 20)
	requireRows(t, environment, firstJoin, "1")
	requireRows(t, environment, firstJoin+" LEFT JOIN (SELECT size FROM t) b ON b.size / 2 = id", "2")
}
