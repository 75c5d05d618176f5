package postgres

import (
	"math/rand/v2"
	"testing"

	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// drawGuardedSubquery returns a query with a subquery that fails, and that some row may or may not reach.
func (g *generator) drawGuardedSubquery() string {
	failing := g.oneOf("(SELECT id FROM requests)", "(SELECT sum(1 / (id - 5)) FROM requests)", "(SELECT 1 UNION SELECT 2)", "(SELECT (SELECT id FROM requests) + 1)")
	isReached := g.oneOf("id < 0", "id > 99999", "hops = 77", "ts < '1900-01-01'", "customer = 'none'", "id + hops < -9", "id = 3", "hops = 2")
	guarded := func() string {
		return g.choose(format("CASE WHEN %s THEN %s ELSE 1 END", isReached, failing), format("CASE WHEN %s THEN %s ELSE port END", isReached, failing),
			format("coalesce(%s, %s)", g.oneOf("id", "1", "port"), failing),
			format("CASE WHEN %s THEN (%s)::int ELSE 1 END", isReached, g.oneOf("id IN (SELECT 1 / (id - 5) FROM requests)", "(id, id) IN (SELECT 1 / (id - 5), id FROM requests)",
				"NOT EXISTS (SELECT 1 FROM requests WHERE 1 / (id - 5) > 1)")))
	}
	return g.choose(
		format("SELECT %s(%s) FROM requests", g.oneOf("count", "sum", "max"), guarded),
		format("SELECT %s, count(*) FROM requests GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3", guarded),
		format("SELECT count(*) FROM requests WHERE %s > 0", guarded),
		format("SELECT id, %s FROM requests ORDER BY 2, 1", guarded),
		format("SELECT %s(%s %s) FROM requests WHERE %s", g.oneOf("count", "sum"), failing, g.oneOf("", "+ id"), isReached),
		format("SELECT hops, CASE WHEN count(*) > %s THEN %s END FROM requests GROUP BY 1 ORDER BY 1", g.oneOf("0", "99999", "99999"), failing))
}

func TestSameAnswersOnFailingSubqueries(t *testing.T) {
	shorttest.Skip(t)
	g := &generator{Rand: rand.New(rand.NewPCG(*seed, 8))}
	newComparison(t, g).compareFamilies(t, g, []queryFamily{{"guards", g.drawGuardedSubquery, 0, mustFailAlike}})
}
