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
	column := p.parseColumnDefinition()
	statement.Name, statement.Type = column.Name, column.Type
	return statement
}

func (p *parser) parseColumnDefinition() schema.Column {
	column := schema.Column{Name: p.parseIdentifier("a column name")}
	switch typeName := p.parseTypeName(); typeName {
	case "int8":
		column.Type = value.Bigint
	case "text":
		column.Type = value.Text
	case "timestamptz":
		column.Type = value.Timestamp
	case "float8":
		column.Type = value.Double
	default:
		p.fail(newUnsupportedError("type %s of column %q is not supported: use bigint, text, timestamptz or double precision",
			typeName, column.Name))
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

func (p *parser) parseSessionStatement() Statement {
	switch {
	case p.accept("set"):
		return p.parseSet()
	case p.accept("reset", "all"), p.accept("discard", "all"):
		return &Set{Name: "all", IsDefault: true}
	case p.accept("reset"):
		return &Set{Name: p.parseSettingName(), IsDefault: true}
	case p.accept("show"):
		return &Show{Name: p.parseSettingName()}
	case p.accept("begin"), p.accept("start", "transaction"):
		return p.parseTransaction("BEGIN")
	case p.accept("commit"), p.accept("end"):
		return p.parseTransaction("COMMIT")
	case p.accept("rollback"), p.accept("abort"):
		return p.parseTransaction("ROLLBACK")
	case p.accept("deallocate"):
		if p.accept("prepare"); p.accept("all") {
			return &Deallocate{}
		}
		return &Deallocate{Name: p.parseIdentifier("a prepared statement")}
	}
	p.failExpected("a statement")
	return nil
}

func (p *parser) parseSettingName() string {
	switch {
	case p.accept("time", "zone"):
		return "timezone"
	case p.accept("transaction", "isolation", "level"):
		return "transaction_isolation"
	}
	name := p.parseIdentifier("a setting")
	if p.accept(".") {
		name += "." + p.parseIdentifier("a setting")
	}
	return strings.ToLower(name)
}

func (p *parser) parseSet() *Set {
	statement := &Set{IsLocal: !p.accept("session") && p.accept("local")}
	isTimeZone := p.isAt("time")
	statement.Name = p.parseSettingName()
	if !isTimeZone && !p.accept("to") {
		p.expect("=")
	}
	if statement.IsDefault = p.accept("default") || isTimeZone && p.accept("local"); !statement.IsDefault {
		statement.Value = strings.Join(parseList(p, MaxListLength, p.parseSettingValue), ", ")
	}
	return statement
}

func (p *parser) parseSettingValue() string {
	sign := ""
	if p.accept("-") {
		sign = "-"
	}
	if p.token.kind == endToken || p.token.kind == symbolToken || p.token.kind == parameterToken {
		p.failExpected("a value")
	}
	return sign + p.advance().text
}

func (p *parser) parseTransaction(tag string) *Transaction {
	if !p.accept("work") {
		p.accept("transaction")
	}
	for tag == "BEGIN" {
		if p.accept("isolation", "level") && !p.accept("read", "committed") && !p.accept("read", "uncommitted") {
			p.fail(newUnsupportedError("isolation level %s is not supported: every statement reads a fresh snapshot",
				strings.ToUpper(p.token.text)))
		}
		if !p.accept("read", "only") && !p.accept("read", "write") && !p.accept(",") {
			break
		}
	}
	return &Transaction{Tag: tag}
}
