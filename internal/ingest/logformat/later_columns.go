package logformat

import (
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/schema"
)

// MayDiscardColumnField reports whether a parse with fewer columns than table has may discard a field that fills one of the others.
func (o *Options) MayDiscardColumnField(format Format, table *schema.Table) bool {
	if format.IsAccessLog() || o.ignoresUnknownFields() {
		return true
	}
	// A field that is ignored by name fills no column, but a field that is nested in it does.
	return slices.ContainsFunc((&binder{table: table, options: o}).listFields(), func(field string) bool {
		return slices.ContainsFunc(o.IgnoredFields, func(ignored string) bool {
			return strings.HasPrefix(normalizeName(field), normalizeName(ignored)+".")
		})
	})
}

// MayShareField reports whether one field can fill either of two columns of table, or both.
func (o *Options) MayShareField(table *schema.Table) bool {
	binder, isBound := &binder{table: table, options: o}, map[string]bool{}
	for _, column := range table.Columns {
		for _, field := range binder.listColumnFields(column) {
			if isBound[normalizeName(field)] {
				return true
			}
			isBound[normalizeName(field)] = true
		}
	}
	return false
}
