package sql

import (
	"slices"
)

// systemRelations lists, padded with spaces, the relations of pg_catalog that clients name without their schema.
const systemRelations = " pg_am pg_attrdef pg_attribute pg_class pg_collation pg_constraint pg_database pg_depend pg_description" +
	" pg_enum pg_extension pg_index pg_indexes pg_inherits pg_matviews pg_namespace pg_proc pg_range pg_roles pg_sequence" +
	" pg_settings pg_tables pg_tablespace pg_trigger pg_type pg_user pg_views "

func (p *parser) parseFromList() *fromItem {
	start := p.token.start
	items := parseList(p, MaxNesting, p.parseJoinedItem)
	joined := items[0]
	for _, right := range items[1:] {
		joined = &fromItem{kind: joinItem, join: &joinClause{left: joined, right: right}, location: p.getLocationSince(start)}
	}
	return joined
}

func (p *parser) parseJoinedItem() *fromItem {
	start := p.token.start
	item := p.parseFromPrimary()
	for p.isAt("join", "inner", "left", "right", "full", "cross") {
		defer p.enterLevel()() // Each join deepens the tree until the last one is parsed.
		join := &joinClause{left: item, keepsLeft: p.isAt("left", "full"), keepsRight: p.isAt("right", "full")}
		isCross := p.isAt("cross")
		if !p.accept("join") {
			p.advance()
			p.accept("outer")
			p.expect("join")
		}
		rightStart := p.token.start
		if join.right = p.parseFromPrimary(); join.keepsLeft {
			p.forbidRecursion(rightStart, p.previousEnd, "the nullable side of an outer join")
		}
		if join.keepsRight {
			p.forbidRecursion(start, rightStart, "the nullable side of an outer join")
		}
		switch {
		case isCross:
		case p.accept("using"):
			if join.usingColumns = p.parseColumnNames(); join.usingColumns == nil {
				p.failExpected("(")
			}
		default:
			p.expect("on")
			join.condition = p.parseExpression()
		}
		item = &fromItem{kind: joinItem, join: join, location: p.getLocationSince(start)}
	}
	return item
}

func (p *parser) parseFromPrimary() (item *fromItem) {
	defer p.enterLevel()()
	start := p.token.start
	switch {
	case p.isAtSubquery():
		item = &fromItem{kind: subqueryItem, query: p.parseParenthesizedQuery()}
	case p.accept("("):
		item = p.parseJoinedItem()
		p.expect(")")
	default:
		p.accept("only")
		item = p.parseNamedItem(start)
	}
	item.location = p.getLocationSince(start)
	if p.isAtSequence("tablesample", "system") || p.isAtSequence("tablesample", "bernoulli") {
		p.failUnsupported("TABLESAMPLE")
	}
	if alias := p.parseAlias(); alias != "" {
		item.alias = alias
		names := p.parseColumnNames()
		item.columnAliases = append(names, item.columnAliases[min(len(names), len(item.columnAliases)):]...)
	}
	return item
}

// parseNamedItem parses a table, a WITH query, a system relation or a function call.
func (p *parser) parseNamedItem(start int) *fromItem {
	schemaName, name := p.parseQualifiedName()
	if p.isAt("(") {
		return &fromItem{kind: functionItem, call: p.parseCall(start, name), alias: name}
	}
	if schemaName == "" {
		p.relationNames = append(p.relationNames, name)
	}
	for _, table := range slices.Backward(p.commonTables) {
		switch {
		case schemaName != "" || table.name != name:
		case table.recursion != nil:
			return p.referenceWorkingTable(start, table)
		default:
			table.query.referenceCount++
			return &fromItem{kind: subqueryItem, query: table.query, alias: name, columnAliases: table.columnAliases}
		}
	}
	item := &fromItem{name: name, alias: name}
	switch {
	case schemaName != "public" && (schemaName != "" || containsWord(systemRelations, name)):
		item.kind, item.schema = systemItem, schemaName
	case p.table == nil:
		p.table = item
	case p.table.name != name:
		p.failUnsupported("a query of two tables, " + abbreviate(p.table.name) + " and " + abbreviate(name) + ",")
	}
	return item
}

// parseQualifiedName parses [[database.]schema.]name. There is only one database.
func (p *parser) parseQualifiedName() (schemaName, name string) {
	name = p.parseIdentifier("a table name")
	for range 2 {
		if p.accept(".") {
			schemaName, name = name, p.parseLabel("a table name")
		}
	}
	return schemaName, name
}

// parseTableName parses the name of a user's table. All of those are in the schema "public".
func (p *parser) parseTableName() string {
	schemaName, name := p.parseQualifiedName()
	if schemaName != "" && schemaName != "public" {
		p.failUnsupported("schema " + abbreviate(schemaName))
	}
	return name
}
