package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/plan/choice"
)

// newJoinViewEnvironment has expiringCatalog with a view that renames its columns, and whose literals have another zone than the session's.
func newJoinViewEnvironment() Environment {
	return newCatalogEnvironment(expiringCatalog{view: &schema.View{
		Name: "v", TimeZone: "America/New_York", Query: "SELECT objects.ts, t.ts FROM objects LEFT JOIN t USING (size)",
		Columns: []schema.Column{{Name: "created_at"}, {Name: "ts"}},
	}})
}

func TestBoundOfAnOuterQueryReachesTheNullableSideOfAJoin(t *testing.T) {
	const join = " FROM objects LEFT JOIN t USING (size)"
	for _, text := range []string{
		"SELECT count(*) FROM (SELECT t.ts" + join + ") q WHERE ts >= BOUND",
		"SELECT count(*) FROM (SELECT t.ts FROM t RIGHT JOIN objects USING (size)) q WHERE q.ts >= BOUND",
		"SELECT count(*) FROM (SELECT t.*" + join + ") q WHERE ts >= BOUND",
		"SELECT count(*) FROM (SELECT size + 1 AS ts, t.ts" + join + ") q (n, instant) WHERE instant >= BOUND AND n > 0",
		"SELECT count(*) FROM (SELECT * FROM (SELECT t.ts AS instant" + join + ") p) q WHERE instant >= BOUND",
		"SELECT count(*) FROM (SELECT t.ts" + join + " LEFT JOIN (VALUES (1)) p (size) USING (size)) q WHERE ts >= BOUND",
		"WITH q AS (SELECT t.ts" + join + ") SELECT count(*) FROM q WHERE ts >= BOUND",
		"SELECT count(*) FROM v WHERE ts >= BOUND",
		"SELECT count(*) FROM (VALUES (1)) p (n) CROSS JOIN v WHERE v.ts >= BOUND",
	} {
		requireRows(t, newJoinViewEnvironment(), strings.Replace(text, "BOUND", "'2021-09-05 04:00'", 1), "40")
		_, err := runText(strings.Replace(text, "BOUND", "'2021-09-05 03:25'", 1), newJoinViewEnvironment())
		require.Equal(t, errcode.Expired, errcode.Get(err), text)
	}
}

// forcedPoint is a choice.Overrides that overrides only itself.
type forcedPoint choice.Point

func (p forcedPoint) IsOverridden(point choice.Point) bool { return point == choice.Point(p) }

func (forcedPoint) GetLimit(_ choice.Point, defaultLimit int) int { return defaultLimit }

func TestFilterOfTheNullableSideKeepsTheRowsOfAnOuterQuery(t *testing.T) {
	const join = " FROM objects o LEFT JOIN t ON t.size = o.size + 1"
	environment := newCatalogEnvironment(purgedCatalog{recordCount: 100, isComplete: true})
	for _, text := range []string{
		"(SELECT t.size AS n" + join + ") q WHERE n > 60",
		"(SELECT t.size AS n" + join + ") q WHERE n > 60 OR n IS NULL",
		"(SELECT o.size, t.size AS n" + join + ") q (n, m) WHERE n > 60",
		"(SELECT t.size AS n" + join + " LIMIT 1) q WHERE n > 1",
		"(SELECT t.size AS n" + join + " ORDER BY 1 OFFSET 50) q WHERE n > 60",
		"(SELECT t.size AS m, count(t.size) OVER () AS n" + join + ") q WHERE m > 60",
		"(SELECT DISTINCT ON (o.url) t.size AS n" + join + ") q WHERE n > 60",
		"(SELECT 120 - t.size AS size, t.size AS n" + join + ") q WHERE size > 60",
		"(SELECT t.size AS n" + join + ") q RIGHT JOIN (VALUES (5), (70)) p (m) ON n = m WHERE n > 60 OR n IS NULL",
		"(SELECT n FROM objects LEFT JOIN (SELECT size AS n FROM t) r ON n = size FULL JOIN (VALUES (70), (500)) p (n) USING (n)) q WHERE n > 60",
		"(SELECT n FROM objects LEFT JOIN (SELECT size AS n FROM t) r ON n = size JOIN (VALUES (70.0)) p (n) USING (n)) q WHERE n::text = '70.0'",
		"(SELECT * FROM (VALUES (70)) p (m) CROSS JOIN (VALUES (1)) v (k) CROSS JOIN ((SELECT size FROM objects) o LEFT JOIN t USING (size))) q (a, b, n) WHERE a > 60",
	} {
		text = "SELECT count(*), sum(n) FROM " + text
		expected, err := runText(text, environment)
		require.NoError(t, err, text)
		restore := choice.Override(forcedPoint(choice.FilterNullableSide))
		actual, err := runText(text, environment)
		restore()
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
}
