package main

import (
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// The plan "tiers" is shardstat's pruning by bounds, written as a client of a tuned peer. Tier n has the records of the
// 8^n heaviest URLs of all days. The client adds tiers until the k-th total exceeds that of every URL outside them.
const (
	tiersPlanName = "tiers"
	tierBits      = 3
	tierCount     = 6
)

// tierTables names the table of the tiers for each aggregate that a ranking can order by.
var tierTables = map[string]string{"count(*)": "count_tiers", "sum(response_bytes)": "byte_tiers"}

// listTierStatements builds each table of tierTables, and one with the suffix _keys that has its URLs and those of the next tier.
func listTierStatements(dialect *tunedDialect) (statements []string) {
	for total, table := range tierTables {
		heaviest := fmt.Sprintf("SELECT url_id, %s AS total FROM by_time GROUP BY 1 ORDER BY total DESC LIMIT %d", total, 1<<(tierBits*tierCount)+1)
		tier := fmt.Sprintf("greatest(1, CAST(ceil(log2(row_number() OVER (ORDER BY total DESC)) / %d) AS TINYINT))", tierBits)
		statements = slices.Concat(statements,
			dialect.formatCreateTable(table+"_keys", "tier", fmt.Sprintf("SELECT url_id, total, %s AS tier FROM (%s)", tier, heaviest)),
			dialect.formatCreateTable(table, "tier, ts", fmt.Sprintf("SELECT by_time.*, tier FROM by_time JOIN %s_keys USING (url_id)", table)))
	}
	return statements
}

func (b *testBed) newTiersPlan(dialect *tunedDialect) plan {
	// bounds[table][n] is the largest total in tier n+1. A client would keep these few numbers.
	bounds := map[string][][]string{}
	return plan{
		name: tiersPlanName,
		isSuitable: func(query workload.Query) bool {
			ranking, isRanking := b.newRanking(dialect, query)
			return isRanking && ranking.key.ID == workload.KeyColumn && !fixesCustomer(query)
		},
		runQuery: func(session *shellSession, query workload.Query) (_ [][]string, err error) {
			ranking, _ := b.newRanking(dialect, query)
			table := tierTables[ranking.total]
			if bounds[table] == nil {
				if bounds[table], err = session.run("SELECT max(total) FROM " + table + "_keys GROUP BY tier ORDER BY tier"); err != nil {
					return nil, err
				}
			}
			for tier := 1; tier < len(bounds[table]); tier++ {
				if 1<<(tierBits*tier) < ranking.limit {
					continue
				}
				source := fmt.Sprintf("(SELECT * FROM %s WHERE tier <= %d)", table, tier)
				leaders, err := ranking.fetchLeaders(session, source)
				if err != nil {
					return nil, err
				}
				if len(leaders) >= ranking.limit && parseInteger(leaders[ranking.limit-1][1]) > parseInteger(bounds[table][tier][0]) {
					return ranking.completeAnswer(session, source, leaders)
				}
			}
			return ranking.runOnTable(session, "by_time")
		},
	}
}
