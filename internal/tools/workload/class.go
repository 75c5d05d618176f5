package workload

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// GetQueryClass names the kind of query in reports: grouped, client, latency, flat, top-K, bytes-K, or its aggregate function.
func (d *Dataset) GetQueryClass(query Query) string {
	switch {
	case len(query.GroupBy) > 1 || len(query.GroupBy) == 1 && query.Limit == 0:
		return "grouped"
	case query.Aggregates[0].Column == ClientIPColumn || query.Limit > 0 && query.GroupBy[0].Column == ClientIPColumn:
		return "client"
	case query.Aggregates[0].Column == TTFBColumn:
		return "latency"
	case query.Limit == 0:
		return string(query.Aggregates[0].Function)
	case slices.ContainsFunc(query.Filter.Conditions, d.selectsFlatKeys):
		return "flat"
	case query.Aggregates[0] == TotalBytes:
		return fmt.Sprintf("bytes-%d", query.Limit)
	}
	return fmt.Sprintf("top-%d", query.Limit)
}

func (d *Dataset) selectsFlatKeys(condition Condition) bool {
	return condition.SQL == d.newSignaturePattern().SQL || condition.SQL == d.newDirectoryPattern(contentTypes[archiveContent].directory).SQL
}

// GetWindowClass names the length of filter's window in reports. An open end is the dataset's.
func (d *Dataset) GetWindowClass(filter Filter) string {
	filter.StartTime, filter.EndTime = cmp.Or(filter.StartTime, StartTime), cmp.Or(filter.EndTime, d.GetEndTime())
	if filter.IsLongerThanDay() {
		return "over a day"
	}
	return "up to a day"
}

// GetFilterClass names the conditions of filter in reports, without its window: each is a column, prefix, infix or "or".
func (d *Dataset) GetFilterClass(filter Filter) string {
	names := listTexts(len(filter.Conditions), func(index int) string {
		switch condition := filter.Conditions[index]; {
		case condition.Operands != nil:
			return "or"
		case strings.Contains(condition.SQL, " LIKE '%"):
			return "infix"
		case strings.Contains(condition.SQL, " LIKE "):
			return "prefix"
		default:
			return d.GetColumn(condition.Column).Name
		}
	})
	return cmp.Or(strings.Join(names, "+"), "none")
}
