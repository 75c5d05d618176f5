package workload

import (
	"fmt"
	"strings"
	"time"
)

// Dialect is the spelling of what differs between SQL engines.
type Dialect struct {
	FormatTime       func(microseconds int64) string
	FormatBucket     func(key GroupKey) string
	FormatPercentile func(column string, permille int) string
}

// PostgreSQL is the dialect of PostgreSQL and of shardstat.
var PostgreSQL = Dialect{
	FormatTime: func(microseconds int64) string { return "'" + FormatTime(microseconds) + "'" },
	FormatBucket: func(key GroupKey) string {
		if key.Zone != "" {
			return fmt.Sprintf("date_trunc('day', ts, '%s')", key.Zone)
		} else if key.BucketWidth == Hour {
			return "date_trunc('hour', ts)"
		}
		return fmt.Sprintf("date_bin('%d seconds', ts, '2000-01-01')", key.BucketWidth/1e6)
	},
	FormatPercentile: func(column string, permille int) string {
		return fmt.Sprintf("percentile_disc(%g) WITHIN GROUP (ORDER BY %s)", float64(permille)/1000, column)
	},
}

// FormatTime returns Unix microseconds as RFC 3339 in UTC.
func FormatTime(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format(time.RFC3339Nano)
}

// FormatSQL returns query as a statement that shardstat and PostgreSQL both accept.
func (d *Dataset) FormatSQL(query Query) string {
	if query.OuterPermille == 0 {
		return d.FormatSelect(&PostgreSQL, query)
	}
	bucket, window := query.GroupBy[len(query.GroupBy)-1], query.Filter
	percentile, total := PostgreSQL.FormatPercentile("coalesce(total, 0)", query.OuterPermille), d.formatAggregate(&PostgreSQL, query.Aggregates[0])
	intervals := fmt.Sprintf("generate_series(timestamptz '%s', timestamptz '%s', interval '%d seconds') AS intervals(start)",
		FormatTime(window.StartTime), FormatTime(window.EndTime-bucket.BucketWidth), bucket.BucketWidth/1e6)
	source := d.TableName + " WHERE " + d.FormatFilter(&PostgreSQL, query.Filter)
	traffic := fmt.Sprintf("%s AS start, %s AS total FROM %s", PostgreSQL.FormatBucket(bucket), total, source)
	if len(query.GroupBy) == 1 {
		return fmt.Sprintf("SELECT %s FROM %s LEFT JOIN (SELECT %s GROUP BY 1) AS traffic USING (start)", percentile, intervals, traffic)
	}
	return fmt.Sprintf("SELECT %[1]s, %[2]s FROM (SELECT DISTINCT %[1]s FROM %[3]s) AS customers CROSS JOIN %[4]s "+
		"LEFT JOIN (SELECT %[1]s, %[5]s GROUP BY 1, 2) AS traffic USING (%[1]s, start) GROUP BY 1 HAVING %[2]s > 0 ORDER BY 1",
		d.GetColumn(query.GroupBy[0].Column).Name, percentile, source, intervals, traffic)
}

// FormatSelect returns query in dialect, apart from its OuterPermille.
func (d *Dataset) FormatSelect(dialect *Dialect, query Query) string {
	var keys, aggregates []string
	for _, key := range query.GroupBy {
		if key.BucketWidth > 0 {
			keys = append(keys, dialect.FormatBucket(key))
		} else {
			keys = append(keys, d.GetColumn(key.Column).Name)
		}
	}
	for _, aggregate := range query.Aggregates {
		aggregates = append(aggregates, d.formatAggregate(dialect, aggregate))
	}
	keyList, source := strings.Join(keys, ", "), " FROM "+d.TableName
	if condition := d.FormatFilter(dialect, query.Filter); condition != "" {
		source += " WHERE " + condition
	}
	if len(keys) == 0 {
		return "SELECT " + strings.Join(aggregates, ", ") + source
	}
	selected, source := "SELECT "+keyList+", "+strings.Join(aggregates, ", "), source+" GROUP BY "+keyList
	switch {
	case query.Limit == 0:
		return selected + source + " ORDER BY " + keyList
	case len(keys) == 1:
		return fmt.Sprintf("%s%s ORDER BY %s DESC, %s LIMIT %d", selected, source, aggregates[0], keyList, query.Limit)
	}
	return fmt.Sprintf("SELECT part, item, total FROM (SELECT %s AS part, %s AS item, %s AS total, "+
		"row_number() OVER (PARTITION BY %[1]s ORDER BY %[3]s DESC, %[2]s) AS n%[4]s) AS ranked WHERE n <= %[5]d ORDER BY part, n",
		keys[0], keys[1], aggregates[0], source, query.Limit)
}

func (d *Dataset) formatAggregate(dialect *Dialect, aggregate Aggregate) string {
	if aggregate.Function == Count {
		return "count(*)"
	}
	switch name := d.GetColumn(aggregate.Column).Name; aggregate.Function {
	case Mode:
		return "mode() WITHIN GROUP (ORDER BY " + name + ")"
	case Percentile:
		return dialect.FormatPercentile(name, aggregate.Permille)
	default:
		return string(aggregate.Function) + "(" + name + ")"
	}
}

// FormatFilter returns the condition of a WHERE clause, which is empty if filter matches every record.
func (d *Dataset) FormatFilter(dialect *Dialect, filter Filter) string {
	var conditions []string
	if filter.StartTime != 0 {
		conditions = append(conditions, "ts >= "+dialect.FormatTime(filter.StartTime))
	}
	if filter.EndTime != 0 {
		conditions = append(conditions, "ts < "+dialect.FormatTime(filter.EndTime))
	}
	for _, condition := range filter.Conditions {
		conditions = append(conditions, condition.SQL)
	}
	return strings.Join(conditions, " AND ")
}
