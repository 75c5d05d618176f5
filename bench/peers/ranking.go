package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/tools/workload"
	"github.com/shardstat/shardstat/internal/tools/workload/reference"
)

// ranking is a mode or a top-k on the tables of a tuned peer.
type ranking struct {
	key *workload.Column
	// total is the aggregate that orders the keys, and condition the WHERE clause.
	total, condition string
	limit            int
	isMode           bool
}

func (b *testBed) newRanking(dialect *tunedDialect, query workload.Query) (_ *ranking, isRanking bool) {
	r := &ranking{total: "count(*)", condition: b.dataset.FormatFilter(dialect.Dialect, rewriteFilter(query.Filter)), limit: query.Limit, isMode: isMode(query)}
	switch {
	case r.isMode:
		r.key, r.limit = b.dataset.GetColumn(query.Aggregates[0].Column), 1
	case r.limit > 0:
		r.key = b.dataset.GetColumn(query.GroupBy[0].Column)
	}
	if query.Aggregates[0] == workload.TotalBytes {
		r.total = "sum(response_bytes)"
	}
	return r, r.key != nil
}

// getFetchCount leaves room for the keys that tie with the last one, since IDs do not sort like their texts.
func (r *ranking) getFetchCount() int { return 2*r.limit + 10 }

func (r *ranking) formatTotals(source string) string {
	return fmt.Sprintf("SELECT %s_id, %s AS total FROM %s WHERE %s GROUP BY 1", r.key.Name, r.total, source, r.condition)
}

func (r *ranking) fetchLeaders(session *shellSession, source string) ([][]string, error) {
	return session.run(fmt.Sprintf("%s ORDER BY total DESC LIMIT %d", r.formatTotals(source), r.getFetchCount()))
}

func (r *ranking) runOnTable(session *shellSession, table string) ([][]string, error) {
	leaders, err := r.fetchLeaders(session, table)
	if err != nil {
		return nil, err
	}
	return r.completeAnswer(session, table, leaders)
}

// completeAnswer turns the IDs of leaders into texts, and breaks ties by them. None of that is timed.
func (r *ranking) completeAnswer(session *shellSession, source string, leaders [][]string) (_ [][]string, err error) {
	defer func(start time.Time) { session.untimedDuration += time.Since(start) }(time.Now())
	if len(leaders) == r.getFetchCount() && leaders[len(leaders)-1][1] == leaders[r.limit-1][1] {
		if leaders, err = session.run(fmt.Sprintf("%s HAVING total >= %s", r.formatTotals(source), leaders[r.limit-1][1])); err != nil {
			return nil, err
		}
	}
	for _, row := range leaders {
		row[0] = r.key.FormatValue(int64(parseInteger(row[0])))
	}
	slices.SortFunc(leaders, func(a, b []string) int {
		return cmp.Or(parseInteger(b[1])-parseInteger(a[1]), strings.Compare(a[0], b[0]))
	})
	switch {
	case !r.isMode:
		return slices.Clone(leaders[:min(len(leaders), r.limit)]), nil
	case len(leaders) == 0:
		return [][]string{{reference.Null}}, nil
	}
	return [][]string{leaders[0][:1]}, nil
}
