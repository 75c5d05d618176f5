package postgres

import (
	"math/rand/v2"
	"testing"

	"github.com/shardstat/shardstat/internal/tools/shorttest"
)

// drawFloatSelection has no sum, which PostgreSQL would round at each step.
func (g *generator) drawFloatSelection() string {
	subject := g.oneOf("latency", "ratio", "ratio::float8", "latency::real", "latency * 1000", "ratio * 3", "latency / 7", "latency + 0.1", "-ratio",
		"latency::numeric", "round(ratio::numeric, 1)", "floor(latency * 10)", "latency - ratio")
	constant := format("(%s)%s", g.drawInexactCell, g.oneOf("", "", "::real", "::float8"))
	condition := func() string {
		return g.choose(format("%s %s %s", subject, g.oneOf("=", "<>", "<", "<=", ">", ">="), constant),
			format("%s IN (%s, %s)", subject, constant, constant), format("%s BETWEEN SYMMETRIC %s AND %s", subject, constant, constant))
	}
	return g.choose(
		format("SELECT count(DISTINCT %[1]s), min(%[1]s), mode() WITHIN GROUP (ORDER BY %[1]s), percentile_disc(0.75) WITHIN GROUP (ORDER BY %[1]s), "+
			"percentile_cont(0.3) WITHIN GROUP (ORDER BY %[1]s) FROM requests WHERE %[2]s", subject, condition),
		format("SELECT %s, count(*) FROM requests WHERE %s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20", subject, condition),
		format("SELECT to_char(nullif(%s, '0'), '%s'), count(*) FROM requests WHERE %s GROUP BY 1 ORDER BY 1", subject, g.drawNumberPicture, condition))
}

// drawInexactCell returns one of a few hundred numbers, some of which differ only in digits that a real or a cast to numeric drops.
func (g *generator) drawInexactCell() string {
	return format("%s.%s%s", g.oneOf("0", "0", "1", "2", "-1", "19"), g.oneOf("1", "3", "005", "675", "7", "25"),
		g.oneOf("", "", "", "0000001", "00000000000001", "999999999999999", "4142135623730951"))()
}

func TestSameAnswersOnInexactFloats(t *testing.T) {
	shorttest.Skip(t)
	g := &generator{Rand: rand.New(rand.NewPCG(*seed, 3)), hasInexactFloats: true}
	newComparison(t, g).compareFamilies(t, g, []queryFamily{
		{"selections", g.drawFloatSelection, 0, mustSucceed},
		{"expressions", g.drawRecordExpression, 3, mustFailAlike},
	})
}
