package pgcatalog

import (
	"encoding/json"
	"regexp"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

var (
	unquotedIdentifier = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)
	// The groups are a quoted identifier, an unquoted one, and what follows it.
	leadingIdentifier = regexp.MustCompile(`^\s*(?:"((?:[^"]|"")+)"|([\pL_][\pL\d_$]*))\s*(\.|$)`)
)

func quoteIdentifier(name string) string {
	if unquotedIdentifier.MatchString(name) {
		return name
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

// parseIdentifiers is parse_ident: it splits a qualified name.
func parseIdentifiers(name value.Key, _ []value.Value) (value.Value, error) {
	var parts []value.Value
	for rest, hasMore := string(name), true; hasMore; {
		match := leadingIdentifier.FindStringSubmatch(rest)
		if match == nil {
			return value.Value{}, errcode.New(errcode.InvalidInput, "string is not a valid identifier: %.80q", name)
		}
		parts = append(parts, value.NewText(strings.ReplaceAll(match[1], `""`, `"`)+expression.ToLower(match[2])))
		rest, hasMore = rest[len(match[0]):], match[3] != ""
	}
	return value.New(value.NewArrayKey(parts)), nil
}

// bindJSONObject binds json_build_object. There is no JSON type, so the result is the object's text.
func bindJSONObject(arguments []*expression.Node) *expression.Node {
	return expression.NewCallback("json_build_object", value.Text, func(cells []value.Value) (value.Value, error) {
		var members []string
		for index := 1; index < len(cells); index += 2 {
			if !cells[index-1].Valid {
				return value.Value{}, errcode.New(errcode.InvalidInput, "argument %d of json_build_object, a key, is NULL", index)
			}
			name := formatJSON(value.Text, value.NewText(arguments[index-1].Type.Format(cells[index-1].Key)))
			members = append(members, name+" : "+formatJSON(arguments[index].Type, cells[index]))
		}
		return value.NewText("{" + strings.Join(members, ", ") + "}"), nil
	}, arguments...)
}

func formatJSON(cellType value.Type, cell value.Value) string {
	var decoded any
	switch {
	case !cell.Valid:
	case cellType == value.Boolean:
		decoded = cell.Key.Int() != 0
	case cellType.IsInteger():
		decoded = cell.Key.Int()
	default:
		decoded = cellType.Format(cell.Key)
	}
	encoded, _ := json.Marshal(decoded) // These types always encode.
	return string(encoded)
}
