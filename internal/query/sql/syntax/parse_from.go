package syntax

import (
	"slices"
)

// systemRelations lists, padded with spaces, the relations of pg_catalog that clients name without their schema.
const systemRelations = " pg_am pg_attrdef pg_attribute pg_class pg_collation pg_constraint pg_database pg_depend pg_description" +
	" pg_enum pg_extension pg_index pg_indexes pg_inherits pg_matviews pg_namespace pg_proc pg_range pg_roles pg_sequence pg_stat_activity" +
	" pg_settings pg_tables pg_tablespace pg_trigger pg_type pg_user pg_views "

func (p *parser) parseFromList() *FromItem {
	start := p.token.start
	items := parseList(p, MaxNesting, p.parseJoinedItem)
	joined := items[0]
	for _, right := range items[1:] {
		joined = &FromItem{Kind: JoinItem, Join: &JoinClause{Left: joined, Right: right}, Location: p.getLocationSince(start)}
	}
	return joined
}

func (p *parser) parseJoinedItem() *FromItem {
	start := p.token.start
	item := p.parseFromPrimary()
	for p.isAt("join", "inner", "left", "right", "full", "cross") {
		defer p.enterLevel()() // Each join deepens the tree until the last one is parsed.
		join := &JoinClause{Left: item, KeepsLeft: p.isAt("left", "full"), KeepsRight: p.isAt("right", "full")}
		isCross := p.isAt("cross")
		if !p.accept("join") {
			p.advance()
			p.accept("outer")
			p.expect("join")
		}
		rightStart := p.token.start
		if join.Right = p.parseFromPrimary(); join.KeepsLeft {
			p.forbidRecursion(rightStart, p.previousEnd, "the nullable side of an outer join")
		}
		if join.KeepsRight {
			p.forbidRecursion(start, rightStart, "the nullable side of an outer join")
		}
		switch {
		case isCross:
		case p.accept("using"):
			if join.UsingColumns = p.parseColumnNames(); join.UsingColumns == nil {
				p.failExpected("(")
			}
		default:
			p.expect("on")
			join.Condition = p.parseExpression()
		}
		item = &FromItem{Kind: JoinItem, Join: join, Location: p.getLocationSince(start)}
	}
	return item
}

func (p *parser) parseFromPrimary() (item *FromItem) {
	defer p.enterLevel()()
	start := p.token.start
	switch {
	case p.isAtSubquery():
		item = &FromItem{Kind: SubqueryItem, Query: p.parseParenthesizedQuery()}
	case p.accept("("):
		item = p.parseJoinedItem()
		p.expect(")")
	default:
		p.accept("only")
		item = p.parseNamedItem(start)
	}
	item.Location = p.getLocationSince(start)
	if p.isAtSequence("tablesample", "system") || p.isAtSequence("tablesample", "bernoulli") {
		p.failUnsupported("TABLESAMPLE")
	}
	if alias := p.parseAlias(); alias != "" {
		item.Alias = alias
		names := p.parseColumnNames()
		item.ColumnAliases = append(names, item.ColumnAliases[min(len(names), len(item.ColumnAliases)):]...)
	}
	return item
}

// parseNamedItem parses a table, a WITH query, a system relation or a function call.
func (p *parser) parseNamedItem(start int) *FromItem {
	schemaName, name := p.parseQualifiedName()
	if p.isAt("(") {
		return &FromItem{Kind: FunctionItem, Call: p.parseCall(start, name), Alias: name}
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
			table.Query.ReferenceCount++
			return &FromItem{Kind: SubqueryItem, Query: table.Query, Alias: name, ColumnAliases: table.columnAliases}
		}
	}
	item := &FromItem{Name: name, Alias: name}
	switch {
	case schemaName != "public" && (schemaName != "" || ContainsWord(systemRelations, name)):
		item.Kind, item.Schema = SystemItem, schemaName
	case p.table == nil:
		p.table = item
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
		p.failUnsupported("schema " + Abbreviate(schemaName))
	}
	return name
}
