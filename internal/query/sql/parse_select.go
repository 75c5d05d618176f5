package sql

func (p *parser) parseSelect() *Select {
	p.depth++
	defer func() { p.depth-- }()
	p.checkNesting(p.depth)

	p.expect("select")
	query := &Select{isDistinct: !p.accept("all") && p.accept("distinct")}
	if query.isDistinct && p.isAt("on") {
		p.failUnsupported("DISTINCT ON")
	}
	query.items = parseList(p, MaxListLength, p.parseSelectItem)
	if p.accept("from") {
		query.from = p.parseFrom()
	}
	if p.accept("where") {
		query.where = p.parseExpression()
	}
	if p.accept("group") {
		p.expect("by")
		query.groupBy = parseList(p, MaxListLength, p.parseExpression)
	}
	if p.accept("having") {
		query.having = p.parseExpression()
	}
	if p.accept("order") {
		p.expect("by")
		query.orderBy = parseList(p, MaxListLength, p.parseOrderItem)
	}
	query.offset = p.parseOffset()
	query.limit = p.parseLimit()
	if query.offset == nil {
		query.offset = p.parseOffset()
	}
	return query
}

func (p *parser) parseSelectItem() selectItem {
	if start := p.token.start; p.accept("*") {
		return selectItem{expression: p.newNode(start, star, "")}
	}
	return selectItem{expression: p.parseExpression(), alias: p.parseAlias()}
}

// parseAlias parses an optional alias. After AS, a reserved word is one too.
func (p *parser) parseAlias() string {
	switch hasKeyword := p.accept("as"); {
	case hasKeyword && p.token.kind == wordToken:
		return p.advance().text
	case hasKeyword || p.isAtIdentifier():
		return p.parseIdentifier("an alias")
	}
	return ""
}

func (p *parser) parseOrderItem() orderItem {
	item := orderItem{expression: p.parseExpression()}
	item.descending = !p.accept("asc") && p.accept("desc")
	item.nullsFirst = p.accept("nulls", "first") || !p.accept("nulls", "last") && item.descending
	return item
}

func (p *parser) parseOffset() *expression {
	if !p.accept("offset") {
		return nil
	}
	offset := p.parseExpression()
	if p.isAt("row", "rows") {
		p.advance()
	}
	return offset
}

func (p *parser) parseLimit() *expression {
	switch start := p.token.start; {
	case p.accept("limit", "all"):
	case p.accept("limit"):
		return p.parseExpression()
	case p.accept("fetch", "first"), p.accept("fetch", "next"):
		limit := p.newNode(start, numberLiteral, "1")
		if !p.isAt("row", "rows") {
			limit = p.parseExpression()
		}
		if !p.accept("row") {
			p.expect("rows")
		}
		if p.isAt("with") {
			p.failUnsupported("WITH TIES")
		}
		p.expect("only")
		return limit
	}
	return nil
}

func (p *parser) parseFrom() *fromClause {
	from := &fromClause{}
	switch {
	case p.isAt("generate_series"):
		p.parseSeriesJoin(from)
	case p.isAt("("):
		p.parseSubquery(from)
	default:
		from.table = p.parseTableName()
		if p.isAt("(") {
			p.failUnsupported("function " + from.table + " in FROM")
		}
		if from.alias = p.parseAlias(); from.alias == "" {
			from.alias = from.table
		}
	}
	if p.isAt(",", "join", "inner", "left", "right", "full", "cross", "natural") {
		p.failUnsupported("a JOIN other than generate_series(...) LEFT JOIN (subquery)")
	}
	return from
}

func (p *parser) parseSubquery(from *fromClause) {
	p.expect("(")
	from.subquery = p.parseSelect()
	p.expect(")")
	from.alias = p.parseAlias()
	if from.subquery.from == nil {
		p.failUnsupported("a subquery without FROM")
	}
}

func (p *parser) parseSeriesJoin(from *fromClause) {
	series := &seriesJoin{call: p.parsePrimary()}
	if series.alias = p.parseAlias(); series.alias == "" {
		series.alias = "generate_series"
	}
	series.column = series.alias
	if p.accept("(") {
		series.column = p.parseIdentifier("a column name")
		p.expect(")")
	}
	if !p.accept("left", "join") && !p.accept("left", "outer", "join") || !p.isAt("(") {
		p.failUnsupported("generate_series without LEFT JOIN (subquery)")
	}
	p.parseSubquery(from)
	if p.accept("using", "(") {
		series.usingColumn = p.parseIdentifier("a column name")
		p.expect(")")
	} else {
		p.expect("on")
		series.condition = p.parseExpression()
	}
	from.series = series
}
