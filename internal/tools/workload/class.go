package workload

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// GetQueryClass names the kind of query in reports: grouped, flat, top-K, bytes-K, or its aggregate function.
func (d *Dataset) GetQueryClass(query Query) string {
	switch {
	case len(query.GroupBy) > 1 || len(query.GroupBy) == 1 && query.Limit == 0:
		return "grouped"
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

// GetFilterClass names the conditions of filter in reports, without its window: each is a column, prefix or infix.
func (d *Dataset) GetFilterClass(filter Filter) string {
	names := listTexts(len(filter.Conditions), func(index int) string {
		switch condition := filter.Conditions[index]; {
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
