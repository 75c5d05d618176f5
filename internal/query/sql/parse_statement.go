package sql

import (
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func (p *parser) parseStatement() Statement {
	switch {
	case p.isAt("select"):
		return p.parseSelect()
	case p.accept("explain"):
		isAnalyze := p.accept("analyze") || p.accept("analyse") || p.accept("(", "analyze", ")")
		return &Explain{Analyze: isAnalyze, Select: p.parseSelect()}
	case p.accept("create"):
		return p.parseCreateTable()
	case p.accept("drop"):
		p.expect("table")
		ifExists := p.accept("if", "exists")
		return &DropTable{IfExists: ifExists, Name: p.parseTableName()}
	case p.accept("alter"):
		return p.parseAddColumn()
	case p.accept("show", "tables"):
		return &ShowTables{}
	case p.accept("show", "columns", "from"), p.accept("describe"):
		return &ShowColumns{Table: p.parseTableName()}
	}
	return p.parseSessionStatement()
}

func (p *parser) parseCreateTable() *CreateTable {
	p.expect("table")
	statement := &CreateTable{IfNotExists: p.accept("if", "not", "exists")}
	statement.Name = p.parseTableName()
	if p.isAt("as") {
		p.failUnsupported("CREATE TABLE AS")
	}
	p.expect("(")
	statement.Columns = parseList(p, MaxListLength, p.parseColumnDefinition)
	p.expect(")")
	for index, column := range statement.Columns {
		statement.Columns[index].ID = schema.ColumnID(index + 1)
		if slices.ContainsFunc(statement.Columns[:index], func(other schema.Column) bool { return other.Name == column.Name }) {
			p.fail(newInvalidError("column %q is specified more than once", column.Name))
		}
	}
	return statement
}

func (p *parser) parseAddColumn() *AddColumn {
	p.expect("table")
	statement := &AddColumn{Table: p.parseTableName()}
	if p.isAt("drop", "alter", "set") {
		p.failUnsupported("ALTER TABLE ... " + strings.ToUpper(p.token.text))
	}
	p.expect("add")
	p.accept("column")
	statement.IfNotExists = p.accept("if", "not", "exists")
	statement.Column = p.parseColumnDefinition()
	return statement
}

func (p *parser) parseColumnDefinition() schema.Column {
	column := schema.Column{Name: p.parseIdentifier("a column name")}
	typeName := p.parseTypeName()
	if column.Type, _ = value.FindType(typeName); !column.Type.IsColumnType() {
		p.fail(newUnsupportedError("type %s of column %q is not supported: use bigint, integer, smallint, double precision, real, "+
			"text, varchar, timestamptz, boolean or inet", typeName, column.Name))
	}
	if column.Type == value.Varchar && p.accept("(") {
		column.MaxLength = int(parseDigits(p.advance().text))
		p.expect(")")
	}
	if p.isAt("not") {
		p.failUnsupported("NOT NULL")
	}
	p.accept("null")
	p.acceptCollation()
	return column
}

// parseTypeName parses a type and returns its name in PostgreSQL's catalog.
func (p *parser) parseTypeName() string {
	p.accept("pg_catalog", ".")
	switch {
	case p.accept("timestamp", "with", "time", "zone"):
		return "timestamptz"
	case p.accept("timestamp", "without", "time", "zone"):
		return "timestamp"
	case p.accept("double", "precision"), p.accept("float"):
		return "float8"
	case p.accept("character", "varying"):
		return "varchar"
	case p.accept("int"), p.accept("integer"):
		return "int4"
	case p.accept("bigint"):
		return "int8"
	case p.accept("boolean"):
		return "bool"
	case p.accept("decimal"):
		return "numeric"
	}
	return p.parseIdentifier("a type name")
}

// acceptCollation consumes a COLLATE clause, which must name byte order.
func (p *parser) acceptCollation() bool {
	if !p.accept("collate") {
		return false
	}
	if name := p.parseIdentifier("a collation"); name != "C" && name != "POSIX" {
		p.fail(newUnsupportedError(`collation %q is not supported: text has the collation "C"`, name))
	}
	return true
}
