package logformat

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// binding says where the values of one column come from.
type binding struct {
	column schema.Column
	// cellIndexes lists cells of the record. The first that is not NULL gives the value.
	cellIndexes []int
	// extractPart, if set, returns the part of the cell's text that is the value.
	extractPart func(text []byte) []byte
	// isFallback is set if the input has no field for the column, which only some records then fill.
	isFallback bool
}

// binder matches the fields of an input with the columns of a table.
type binder struct {
	table   *schema.Table
	options *Options
	// aliases maps a standard column name to the format's own fields, preferred field first.
	aliases map[string][]string
	// timeAliases takes precedence over aliases for a timestamp column, and floatAliases for a floating-point one.
	timeAliases, floatAliases map[string][]string
}

// checkOptions verifies that the options name existing columns.
func (b *binder) checkOptions() error {
	mapped, constant := b.options.FieldByColumn, b.options.ConstantByColumn
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(mapped)), slices.Sorted(maps.Keys(constant))) {
		if _, found := b.table.FindColumn(name); !found {
			return newInputError("--map or --set names %q, which is not a column of %s", name, b.describeTable())
		}
		if _, isConstant := constant[name]; isConstant && mapped[name] != "" {
			return newInputError("--map and --set both name column %q", name)
		}
	}
	return nil
}

// checkAccessLogColumns verifies that the table receives the time, the object
// and the size. An access log's other fields are optional.
func (b *binder) checkAccessLogColumns() error {
	mappedFields := slices.Collect(maps.Values(b.options.FieldByColumn))
	for _, required := range AccessLogColumns[:requiredColumnCount] {
		_, found := b.table.FindColumn(required.Name)
		if !found && !slices.Contains(mappedFields, required.Name) && !b.options.isIgnored(required.Name) {
			return newInputError("%s", b.describeUnknownField(required.Name))
		}
	}
	return nil
}

// listRequiredColumns returns the columns that an access log must have a field for. A
// log without one would give an invoice of NULLs, so --ignore '*' does not waive them.
func (b *binder) listRequiredColumns() []schema.Column {
	var columns []schema.Column
	for _, standard := range AccessLogColumns[:requiredColumnCount] {
		column, found := b.table.FindColumn(standard.Name)
		if found && b.listColumnFields(column) != nil && findName(b.options.IgnoredFields, column.Name) < 0 {
			columns = append(columns, column)
		}
	}
	return columns
}

func (b *binder) describeMissingField(column schema.Column) string {
	return fmt.Sprintf("has no field for column %q: expected %s; name another field with --map, or pass --ignore %s to store NULL",
		column.Name, strings.Join(b.listColumnFields(column), ", or "), column.Name)
}

// listColumnFields returns the names of the fields that can fill column.
func (b *binder) listColumnFields(column schema.Column) []string {
	if _, isConstant := b.options.ConstantByColumn[column.Name]; isConstant {
		return nil
	}
	field, isMapped := b.options.FieldByColumn[column.Name]
	if !isMapped {
		field = column.Name
	}
	if b.isTargetPart(field) {
		field = "object_id"
	}
	if aliases, found := b.timeAliases[field]; found && column.Type == value.Timestamp {
		return aliases
	}
	if aliases, found := b.floatAliases[field]; found && (column.Type == value.Double || column.Type == value.Real) {
		return aliases
	}
	if aliases, found := b.aliases[field]; found {
		return aliases
	}
	// The name of a mapped column makes its field optional, even if the field is spelled like it.
	if isNamedLikeColumn := normalizeName(field) == normalizeName(column.Name); findName(b.options.IgnoredFields, field) >= 0 && (!isMapped || !isNamedLikeColumn) {
		return nil
	}
	return []string{field}
}

// findPartitionKey returns the key of Options.Partition that can fill column.
func (b *binder) findPartitionKey(column schema.Column) (key string, found bool) {
	key = normalizeName(cmp.Or(b.options.FieldByColumn[column.Name], column.Name))
	_, found = b.options.Partition[key]
	return key, found && b.listColumnFields(column) != nil
}

// listFields returns the distinct names of the fields that can fill any column.
func (b *binder) listFields() []string {
	var fields []string
	for _, column := range b.table.Columns {
		fields = append(fields, b.listColumnFields(column)...)
	}
	slices.Sort(fields)
	return slices.Compact(fields)
}

// bindFields binds the columns to records whose cells have the given names.
func (b *binder) bindFields(names []string) ([]binding, error) {
	fields := b.listFields()
	cellIndexByField := map[string]int{}
	for cellIndex, name := range names {
		if fieldIndex := findName(fields, name); fieldIndex >= 0 {
			if _, isDuplicate := cellIndexByField[fields[fieldIndex]]; isDuplicate {
				return nil, newInputError("field %q occurs twice", name)
			}
			cellIndexByField[fields[fieldIndex]] = cellIndex
		}
	}
	var bindings []binding
	for _, column := range b.table.Columns {
		var cellIndexes []int
		for _, field := range b.listColumnFields(column) {
			if cellIndex, found := cellIndexByField[field]; found {
				cellIndexes = append(cellIndexes, cellIndex)
			}
		}
		if cellIndexes != nil {
			bindings = append(bindings, binding{column: column, cellIndexes: cellIndexes})
		} else if _, isPartitioned := b.findPartitionKey(column); isPartitioned {
			continue
		} else if field, isMapped := b.options.FieldByColumn[column.Name]; isMapped {
			return nil, newInputError("--map fills column %q from field %q, but the fields are %s",
				column.Name, field, quoteNames(names))
		}
	}
	return bindings, nil
}

// bindHeader is bindFields for an input whose every named field must be used or ignored.
func (b *binder) bindHeader(names []string) ([]binding, error) {
	fields := b.listFields()
	for _, name := range names {
		if name != "" && findName(fields, name) < 0 && !b.options.isIgnored(name) {
			return nil, newInputError("%s", b.describeUnknownField(name))
		}
	}
	bindings, err := b.bindFields(names)
	if err == nil && len(bindings) == 0 {
		return nil, newInputError("none of the fields %s is a column of %s", quoteNames(names), b.describeTable())
	}
	return bindings, err
}

func (b *binder) describeUnknownField(field string) string {
	if _, isColumn := b.table.FindColumn(field); isColumn {
		return fmt.Sprintf("field %q is unused because --map or --set fills that column; discard it with --ignore", field)
	}
	return fmt.Sprintf("field %s matches no column of %s; rename it with --map or discard it with --ignore",
		quoteExcerpt(field), b.describeTable())
}

func (b *binder) describeTable() string {
	names := make([]string, len(b.table.Columns))
	for index, column := range b.table.Columns {
		names[index] = column.Name
	}
	return fmt.Sprintf("table %q (%s)", b.table.Name, quoteNames(names))
}

// findName returns the index of name in names, or -1. Without an exact match,
// letter case, outer spaces and the choice of space, hyphen or underscore do not matter.
func findName(names []string, name string) int {
	if index := slices.Index(names, name); index >= 0 {
		return index
	}
	normalized := normalizeName(name)
	return slices.IndexFunc(names, func(candidate string) bool { return normalizeName(candidate) == normalized })
}

func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if character == '-' || unicode.IsSpace(character) {
			return '_'
		}
		return unicode.ToLower(character)
	}, strings.TrimSpace(name))
}

func quoteNames(names []string) string {
	const maxNames = 40
	var quoted []string
	for _, name := range names[:min(len(names), maxNames)] {
		quoted = append(quoted, quoteExcerpt(name))
	}
	if len(names) > maxNames {
		quoted = append(quoted, "...")
	}
	return strings.Join(quoted, ", ")
}
