package pgcatalog

import (
	"slices"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// constantFunctions have the same result for all arguments, because every object is visible and has no such property.
var constantFunctions = map[string]*expression.Node{
	"pg_table_is_visible": expression.NewBoolean(true), "pg_type_is_visible": expression.NewBoolean(true),
	"pg_collation_is_visible": expression.NewBoolean(true), "pg_relation_is_publishable": expression.NewBoolean(false),
	"pg_is_in_recovery": expression.NewBoolean(false), "pg_advisory_unlock_all": expression.NewText(""),
	"has_schema_privilege": expression.NewBoolean(true), "pg_get_userbyid": expression.NewText(databaseAndUser),
	"pg_encoding_to_char": expression.NewText("UTF8"), "pg_table_size": expression.NewNull(value.Bigint),
	"pg_partition_ancestors": expression.NewNull(value.OID),
	"obj_description":        nullText, "col_description": nullText, "shobj_description": nullText, "pg_get_constraintdef": nullText,
	"pg_get_indexdef": nullText, "pg_get_statisticsobjdef_columns": nullText, "pg_get_serial_sequence": nullText,
}

var (
	nullText = expression.NewNull(value.Text)
	// systemRelationOIDs are those that clients compare the class of a description or a dependency with.
	systemRelationOIDs = map[string]int64{"pg_type": 1247, "pg_class": 1259, "pg_constraint": 2606, "pg_namespace": 2615}
)

// BindFunction implements sql.System.
func (c *Catalog) BindFunction(builder *expression.Builder, name string, arguments []*expression.Node) *expression.Node {
	if name == "pg_backend_pid" && len(arguments) == 0 {
		return c.session.bindProcessID()
	} else if constant := constantFunctions[name]; constant != nil || len(arguments) == 0 {
		return constant
	}
	// newCall returns a function of the first argument, which is NULL if that is.
	newCall := func(argumentType, resultType value.Type, compute func(key value.Key, others []value.Value) (value.Value, error)) *expression.Node {
		operands := append([]*expression.Node{builder.Cast(arguments[0], argumentType)}, arguments[1:]...)
		return expression.NewCallback(name, resultType, func(cells []value.Value) (value.Value, error) {
			if !cells[0].Valid {
				return value.Value{}, nil
			}
			return compute(cells[0].Key, cells[1:])
		}, operands...)
	}
	switch isOID := arguments[0].Type.IsInteger() || arguments[0].Type == value.OID; {
	case name == "pg_get_expr": // An expression is stored as its text.
		return builder.Cast(arguments[0], value.Text)
	case name == "regproc" && !isOID: // A function is stored as its unqualified name.
		return builder.Call("regexp_replace", builder.Cast(arguments[0], value.Text), expression.NewText(`^pg_catalog\.`), expression.NewText(""))
	case name == "regproc" || name == "regnamespace" && isOID:
		return builder.Cast(arguments[0], value.Text)
	case name == "current_schemas":
		return expression.NewConstant(value.Text.GetArrayType(), value.New(value.NewArrayKey([]value.Value{value.NewText("pg_catalog"), value.NewText("public")})))
	case name == "format_type" || name == "regtype" && isOID:
		return newCall(value.OID, value.Text, formatTypeCell)
	case name == "regtype" || name == "to_regtype":
		return newCall(value.Text, value.OID, findTypeOID)
	case name == "regclass" && isOID:
		return newCall(value.OID, value.Text, c.findTableName)
	case name == "regclass" || name == "to_regclass":
		return newCall(value.Text, value.OID, func(key value.Key, _ []value.Value) (value.Value, error) {
			return c.findTableOID(string(key), name == "regclass")
		})
	case name == "pg_get_viewdef" && isOID:
		return newCall(value.OID, value.Text, c.findViewDefinition)
	case name == "pg_get_viewdef":
		return newCall(value.Text, value.Text, func(key value.Key, _ []value.Value) (value.Value, error) {
			oid, err := c.findTableOID(string(key), true)
			if err != nil {
				return value.Value{}, err
			}
			return c.findViewDefinition(oid.Key, nil)
		})
	case name == "current_setting":
		return newCall(value.Text, value.Text, c.getSetting)
	case name == "set_config" && len(arguments) == 3:
		return newCall(value.Text, value.Text, c.confirmSetting)
	case name == "pg_terminate_backend" && len(arguments) == 1:
		return newCall(value.Integer, value.Boolean, c.session.recordTermination)
	case name == "parse_ident":
		return newCall(value.Text, value.Text.GetArrayType(), parseIdentifiers)
	case name == "json_build_object" && len(arguments)%2 == 0:
		return bindJSONObject(arguments)
	case name == "quote_ident":
		return newCall(value.Text, value.Text, func(key value.Key, _ []value.Value) (value.Value, error) {
			return value.NewText(quoteIdentifier(string(key))), nil
		})
	}
	return nil
}

func formatTypeCell(oid value.Key, others []value.Value) (value.Value, error) {
	modifier := int64(-1)
	if len(others) > 0 && len(others[0].Key) == len(oid) {
		modifier = others[0].Key.Int()
	}
	return value.NewText(formatType(oid.Int(), modifier)), nil
}

func findTypeOID(name value.Key, _ []value.Value) (value.Value, error) {
	if found, exists := value.FindType(string(name)); exists {
		return value.NewInt(int64(GetTypeOID(found))), nil
	}
	return value.Value{}, nil
}

func (c *Catalog) findTable(isMatch func(*schema.Table) bool) (*schema.Table, error) {
	tables, err := c.listTables()
	if index := slices.IndexFunc(tables, isMatch); index >= 0 {
		return tables[index], err
	}
	return nil, err
}

func (c *Catalog) findTableName(oid value.Key, _ []value.Value) (value.Value, error) {
	table, err := c.findTable(func(table *schema.Table) bool { return int64(getTableOID(table)) == oid.Int() })
	if table == nil {
		return value.NewText(strconv.FormatInt(oid.Int(), 10)), err
	}
	return value.NewText(quoteIdentifier(table.Name)), nil
}

// findViewDefinition returns NULL unless oid is that of a view.
func (c *Catalog) findViewDefinition(oid value.Key, _ []value.Value) (value.Value, error) {
	view, err := c.findTable(func(table *schema.Table) bool { return int64(getTableOID(table)) == oid.Int() })
	if view == nil || view.ViewQuery == "" {
		return value.Value{}, err
	}
	return value.NewText(view.ViewQuery), nil
}

// findTableOID resolves an OID, or a name as it is written in SQL. An unknown one is NULL, or an error if isRequired.
func (c *Catalog) findTableOID(name string, isRequired bool) (value.Value, error) {
	if oid, err := strconv.ParseUint(name, 10, 32); err == nil {
		return value.NewInt(int64(oid)), nil
	}
	if oid, isSystem := systemRelationOIDs[strings.TrimPrefix(name, "pg_catalog.")]; isSystem {
		return value.NewInt(oid), nil
	}
	unqualified := strings.TrimPrefix(strings.TrimPrefix(name, "public."), `"public".`)
	table, err := c.findTable(func(table *schema.Table) bool {
		return unqualified == `"`+strings.ReplaceAll(table.Name, `"`, `""`)+`"` || strings.ToLower(unqualified) == table.Name
	})
	if table != nil {
		return value.NewInt(int64(getTableOID(table))), nil
	} else if err == nil && isRequired {
		err = errcode.New(errcode.NotFound, "table %q does not exist", name)
	}
	return value.Value{}, err
}

// getSetting is current_setting. With a second argument of true, an unknown setting is NULL.
func (c *Catalog) getSetting(name value.Key, others []value.Value) (value.Value, error) {
	for known, setting := range c.settings {
		if strings.EqualFold(known, string(name)) {
			return value.NewText(setting), nil
		}
	}
	if len(others) > 0 && others[0] == value.NewInt(1) {
		return value.Value{}, nil
	}
	return value.Value{}, errcode.New(errcode.InvalidInput, "unrecognized configuration parameter %q", name)
}

// confirmSetting is set_config, which drivers call to turn off what is already off. A query cannot change a setting.
func (c *Catalog) confirmSetting(name value.Key, others []value.Value) (value.Value, error) {
	current, err := c.getSetting(name, nil)
	if err == nil && current != others[0] {
		err = errcode.New(errcode.Unsupported, "changing %q with set_config is not supported: use SET", name)
	}
	return current, err
}
