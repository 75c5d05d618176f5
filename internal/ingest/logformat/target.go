package logformat

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
)

// targetParts are the fields that every access log derives from the request target, which fills object_id.
var targetParts = map[string]func(target []byte) []byte{
	"path":  getTargetPath,
	"query": func(target []byte) []byte { _, query, _ := bytes.Cut(target, []byte("?")); return query },
}

// splitAbsoluteTarget divides scheme://authority/rest, which proxies and some HTTP/2 servers log. Any other target is all rest.
func splitAbsoluteTarget(target []byte) (authority, rest []byte) {
	schemeLength := 0
	for schemeLength < len(target) && isAlphanumeric(target[schemeLength]) {
		schemeLength++
	}
	if schemeLength == 0 || !bytes.HasPrefix(target[schemeLength:], []byte("://")) {
		return nil, target
	}
	rest = target[schemeLength+len("://"):]
	end := bytes.IndexAny(rest, "/?#")
	if end < 0 {
		end = len(rest)
	}
	return rest[:end], rest[end:]
}

func getTargetPath(target []byte) []byte {
	authority, rest := splitAbsoluteTarget(target)
	path, _, _ := bytes.Cut(rest, []byte("?"))
	if len(path) == 0 && len(authority) > 0 {
		return []byte("/")
	}
	return path
}

func getTargetHost(target []byte) []byte {
	authority, _ := splitAbsoluteTarget(target)
	if len(authority) == 0 {
		return nil
	}
	return canonicalizeHost(authority[bytes.LastIndexByte(authority, '@')+1:])
}

// bindAccessLog is bindFields for a log that must have the time, the object and the size.
func (b *binder) bindAccessLog(names []string) ([]binding, error) {
	for _, column := range b.listRequiredColumns() {
		if fields := b.listColumnFields(column); !slices.ContainsFunc(fields, func(field string) bool { return findName(names, field) >= 0 }) {
			return nil, newInputError("the log %s", b.describeMissingField(column))
		}
	}
	bindings, err := b.bindFields(names)
	b.addLogConversions(bindings, names)
	return b.bindTargetHost(bindings, names), err
}

// addLogConversions makes the values of host fields canonical, and selects the parts of an access log's target.
func (b *binder) addLogConversions(bindings []binding, names []string) {
	for index := range bindings {
		binding := &bindings[index]
		field := cmp.Or(b.options.FieldByColumn[binding.column.Name], binding.column.Name)
		if b.isHostField(names[binding.cellIndexes[0]], binding.column) {
			binding.extractPart = canonicalizeHost
		} else if b.isTargetPart(field) {
			binding.extractPart = targetParts[field]
		}
	}
}

// isTargetPart is false for a part that the log has as a field of its own.
func (b *binder) isTargetPart(field string) bool {
	return b.aliases != nil && b.aliases[field] == nil && targetParts[field] != nil
}

// bindTargetHost fills the customer from an absolute target if nothing else fills it.
func (b *binder) bindTargetHost(bindings []binding, names []string) []binding {
	column, found := b.table.FindColumn(customerColumn)
	_, isPartitioned := b.findPartitionKey(column)
	if !found || isPartitioned || b.listColumnFields(column) == nil || findName(b.options.IgnoredFields, customerColumn) >= 0 ||
		slices.ContainsFunc(bindings, func(binding binding) bool { return binding.column.ID == column.ID }) {
		return bindings
	}
	for _, field := range b.aliases["object_id"] {
		if cellIndex := findName(names, field); cellIndex >= 0 {
			// The vectors of a batch are in the order of the table's columns.
			position, _ := slices.BinarySearchFunc(bindings, column, func(other binding, _ schema.Column) int { return cmp.Compare(other.column.ID, column.ID) })
			return slices.Insert(bindings, position, binding{column: column, cellIndexes: []int{cellIndex}, extractPart: getTargetHost, isFallback: true})
		}
	}
	return bindings
}
