package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/tools/workload"
	"github.com/shardstat/shardstat/internal/tools/workload/reference"
)

// A tuned peer has the layout that an expert would build for the production mix: the records in three sort orders, a
// histogram of the sizes, and columns for the parts of a URL that filters name. A URL or a client address is stored only
// as a 64-bit ID, which the client turns back into text at no cost. That favours the peers, as does timing every plan
// that suits a query and keeping the fastest.

// tunedDialect is what differs between the tuned engines.
type tunedDialect struct {
	*workload.Dialect
	// formatCreateTable returns the statements that store the result of query in the order of sortKey.
	formatCreateTable func(table, sortKey, query string) []string
	// formatPathSegment returns segment number index of url, from 1.
	formatPathSegment func(index int) string
	// formatLowCardinality converts a text expression to the engine's type for few distinct values.
	formatLowCardinality func(expression string) string
	// formatQuantile returns the value at which fraction of the sorted values ends. No value ends exactly there.
	formatQuantile func(column string, fraction float64) string
}

var (
	tunedDuckDB = tunedDialect{
		Dialect: &duckDB,
		formatCreateTable: func(table, sortKey, query string) []string {
			return []string{fmt.Sprintf("CREATE TABLE %s AS %s ORDER BY %s", table, query, sortKey), "CHECKPOINT"}
		},
		formatPathSegment:    func(index int) string { return fmt.Sprintf("split_part(url, '/', %d)", index+1) },
		formatLowCardinality: func(expression string) string { return expression },
		formatQuantile: func(column string, fraction float64) string {
			return fmt.Sprintf("quantile_disc(%s, %.13f)", column, fraction)
		},
	}
	tunedClickHouse = tunedDialect{
		Dialect: &embeddedClickHouse,
		formatCreateTable: func(table, sortKey, query string) []string {
			return []string{
				fmt.Sprintf("CREATE TABLE %s ENGINE = MergeTree ORDER BY (%s) SETTINGS index_granularity = 4096, old_parts_lifetime = 0, "+
					"min_age_to_force_merge_seconds = 10, min_age_to_force_merge_on_partition_only = 1, lock_acquire_timeout_for_background_operations = 3600, "+
					"cleanup_delay_period = 1, max_cleanup_delay_period = 2, cleanup_delay_period_random_add = 0 AS %s "+
					"SETTINGS max_insert_threads = 8, min_insert_block_size_rows = 10000000, min_insert_block_size_bytes = 0, schema_inference_make_columns_nullable = 0", table, sortKey, query),
			}
		},
		formatPathSegment:    func(index int) string { return fmt.Sprintf("splitByChar('/', url)[%d]", index+1) },
		formatLowCardinality: func(expression string) string { return "toLowCardinality(" + expression + ")" },
		formatQuantile: func(column string, fraction float64) string {
			return fmt.Sprintf("quantileExact(%.13f)(%s)", fraction, column)
		},
	}
)

// listTunedStatements returns the statements that build the tables from the Parquet files that source names.
func (b *testBed) listTunedStatements(dialect *tunedDialect, source string) []string {
	columns := []string{"ts", "url_id", "response_bytes", "status", "url LIKE '%?s=%' AS is_signed"}
	for _, text := range [][2]string{
		{"customer", "customer"}, {"cache_status", "cache_status"}, {"owner", dialect.formatPathSegment(1)}, {"directory", dialect.formatPathSegment(2)},
	} {
		columns = append(columns, dialect.formatLowCardinality(text[1])+" AS "+text[0])
	}
	if b.dataset.HasClientColumns() {
		columns = append(columns, "ttfb", "client_ip_id")
	}
	return slices.Concat(
		dialect.formatCreateTable("by_time", "ts", "SELECT "+strings.Join(columns, ", ")+" FROM "+source),
		dialect.formatCreateTable("by_customer", "customer, directory, url_id, ts", "SELECT * FROM by_time"),
		dialect.formatCreateTable("by_size", "response_bytes, ts", "SELECT * FROM by_time"),
		dialect.formatCreateTable("size_histogram", "period, status, cache_status, directory, bucket", formatHistogramQuery()))
}

var (
	prefixPattern = regexp.MustCompile(`url LIKE '/([^/]+)/([^/]+)/%'`)
	infixPattern  = regexp.MustCompile(`url LIKE '%/([^/]+)/%'`)
)

// rewriteFilter replaces the patterns of the mixes by conditions on the tuned columns.
// A prefix also implies its customer, which the sort order of by_customer needs.
func rewriteFilter(filter workload.Filter) workload.Filter {
	filter.Conditions = slices.Clone(filter.Conditions)
	for index := range filter.Conditions {
		sql := &filter.Conditions[index].SQL
		*sql = prefixPattern.ReplaceAllString(*sql, "(customer = '$1' AND directory = '$2' AND owner = '$1')")
		*sql = infixPattern.ReplaceAllString(*sql, "directory = '$1'")
		*sql = strings.ReplaceAll(*sql, "url LIKE '%?s=%'", "is_signed")
	}
	return filter
}

// fixesCustomer reports whether query reads the records of only one customer.
func fixesCustomer(query workload.Query) bool {
	return slices.ContainsFunc(query.Filter.Conditions, func(condition workload.Condition) bool {
		return condition.Column == workload.CustomerColumn || condition.Column == workload.KeyColumn && prefixPattern.MatchString(condition.SQL)
	})
}

// getSizeBound returns the lower bound that query puts on response_bytes.
func getSizeBound(query workload.Query) (minSize int64, isFound bool) {
	for _, condition := range query.Filter.Conditions {
		if condition.Column == workload.ValueColumn {
			return condition.Ranges[0].Min, true
		}
	}
	return 0, false
}

// listTunedPlans returns the plans for the queries of the production mix and the month mix.
func (b *testBed) listTunedPlans(dialect *tunedDialect) []plan {
	newScan := func(table string, isSuitable func(workload.Query) bool) plan {
		return plan{name: table, isSuitable: isSuitable, runQuery: func(session *shellSession, query workload.Query) ([][]string, error) {
			if ranking, isRanking := b.newRanking(dialect, query); isRanking {
				return ranking.runOnTable(session, table)
			}
			return b.runScalarQuery(session.run, dialect, table, query)
		}}
	}
	return []plan{
		newScan("by_time", nil),
		newScan("by_customer", fixesCustomer),
		newScan("by_size", func(query workload.Query) bool {
			_, hasBound := getSizeBound(query)
			return hasBound
		}),
		{name: "size_histogram", isSuitable: suitsHistogram, runQuery: func(session *shellSession, query workload.Query) ([][]string, error) {
			return b.runHistogramQuery(session.run, dialect, query)
		}},
	}
}

// runScalarQuery also counts the records, because ClickHouse returns 0 where SQL has NULL.
func (b *testBed) runScalarQuery(run queryFunc, dialect *tunedDialect, table string, query workload.Query) ([][]string, error) {
	query.Filter, query.Aggregates = rewriteFilter(query.Filter), []workload.Aggregate{query.Aggregates[0], workload.RecordCount}
	rows, err := b.runPlainQuery(run, dialect.Dialect, table, query)
	if err != nil {
		return nil, err
	}
	return formatScalar(query, rows[0][0], parseInteger(rows[0][1])), nil
}

func formatScalar(query workload.Query, text string, recordCount int) [][]string {
	if recordCount == 0 && query.Aggregates[0] != workload.RecordCount {
		text = reference.Null
	}
	return [][]string{{text}}
}
