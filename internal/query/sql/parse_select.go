package sql

import (
	"cmp"
	"slices"
	"strings"
)

// commonTable is a WITH query that is in scope.
type commonTable struct {
	name          string
	columnAliases []string
	// recursion is set instead of query while a recursive query itself is parsed.
	query     *Select
	recursion *recursion
	// scope identifies this element together with those before it: it is the offset from which the element is visible.
	scope int
	// hasParameter states that the text of query has a parameter.
	hasParameter bool
}

// parseOutermostQuery parses the query of a statement.
func (p *parser) parseOutermostQuery() *Select {
	p.table, p.comparedRows = nil, nil
	query := p.parseQuery()
	query.table, query.comparedRows = p.table, p.comparedRows
	return query
}

func (p *parser) parseQuery() *Select {
	defer p.enterLevel()()
	outerTables := p.commonTables
	defer func() { p.commonTables = outerTables }()
	if p.accept("with") {
		isRecursive, nameCount := p.accept("recursive"), len(p.relationNames)
		parseList(p, MaxListLength, func() commonTable {
			if isRecursive && slices.Contains(p.relationNames[nameCount:], p.token.text) {
				p.failUnsupported("a reference to the later WITH query " + abbreviate(p.token.text))
			}
			return p.parseCommonTable(isRecursive)
		})
	}
	query := p.parseSetOperations(func() *Select { return p.parseSetOperations(p.parseUnionBranch, "intersect") }, "union", "except")
	if query.commonTables == nil {
		query.commonTables = p.commonTables
	}
	p.commonTables = query.commonTables
	p.parseOrderAndLimit(query)
	return query
}

// parseOrderAndLimit adds the last clauses to query. As in PostgreSQL, parentheses around query do not make it a subquery of them.
func (p *parser) parseOrderAndLimit(query *Select) {
	checkRepetition := func(isPresent bool, keywords ...string) {
		if isPresent && p.isAt(keywords...) {
			p.fail(p.lexer.newError(p.token.start, "the query already has this clause"))
		}
	}
	parseOffset := func() {
		checkRepetition(query.offset != nil, "offset")
		query.offset = cmp.Or(p.parseOffset(), query.offset)
	}
	checkRepetition(query.orderBy != nil, "order")
	query.orderBy = append(query.orderBy, p.parseOrderBy()...)
	parseOffset()
	checkRepetition(query.limit != nil, "limit", "fetch")
	query.limit = cmp.Or(p.parseLimit(query), query.limit)
	parseOffset()
}

// parseSetOperations parses operands that any of operators connect.
func (p *parser) parseSetOperations(parseOperand func() *Select, operators ...string) *Select {
	start := p.token.start
	query := parseOperand()
	if !p.isAt(operators...) {
		return query
	}
	union := &fromItem{kind: unionItem, branches: []unionBranch{{query: query}}}
	for p.isAt(operators...) {
		branch := unionBranch{operator: strings.ToUpper(p.advance().text)}
		branch.isDistinct = p.accept("distinct") || !p.accept("all")
		branchStart := p.token.start
		if branch.query = parseOperand(); branch.operator != "UNION" && !branch.isDistinct {
			p.forbidRecursion(start, p.previousEnd, branch.operator+" ALL")
		} else if branch.operator == "EXCEPT" {
			p.forbidRecursion(branchStart, p.previousEnd, "the right side of EXCEPT")
		}
		union.branches = append(union.branches, branch)
	}
	return p.newSelectAll(start, union)
}

// parseCommonTable parses a WITH query and brings it into scope.
func (p *parser) parseCommonTable(isRecursive bool) commonTable {
	table := commonTable{name: p.parseIdentifier("the name of a WITH query"), columnAliases: p.parseColumnNames()}
	p.expect("as")
	_ = p.accept("materialized") || p.accept("not", "materialized")
	p.expect("(")
	earlierTables, self := p.commonTables, &recursion{}
	if isRecursive {
		p.commonTables = slices.Concat(earlierTables, []commonTable{{name: table.name, columnAliases: table.columnAliases, recursion: self, scope: p.previousEnd}})
	}
	start := p.token.start
	table.query = p.parseQuery()
	table.hasParameter = p.lastParameterEnd > start
	p.expect(")")
	if table.query.subqueryDepth, table.scope = p.subqueryDepth, p.previousEnd; self.isReferenced {
		p.linkRecursion(table.query, self)
	}
	p.commonTables = slices.Concat(earlierTables, []commonTable{table})
	return table
}

func (p *parser) parseUnionBranch() *Select {
	switch start := p.token.start; {
	case p.isAt("("):
		return p.parseParenthesizedQuery()
	case p.accept("values"):
		rows := parseList(p, maxValueListLength, func() []*syntaxNode { return p.parseExpressionList(MaxListLength) })
		return p.newSelectAll(start, &fromItem{kind: valuesItem, rows: rows})
	case p.accept("table"):
		return p.newSelectAll(start, p.parseFromPrimary())
	}
	return p.parseSelect()
}

func (p *parser) newSelectAll(start int, from *fromItem) *Select {
	from.location = p.getLocationSince(start)
	return &Select{items: []selectItem{{node: p.newNode(start, star, "")}}, from: from}
}

// parseSelect parses a SELECT up to its ORDER BY.
func (p *parser) parseSelect() *Select {
	p.expect("select")
	query := &Select{windows: map[string]*windowClause{}}
	if p.accept("distinct", "on") {
		query.distinctOn = p.parseExpressionList(MaxListLength)
	} else {
		query.isDistinct = !p.accept("all") && p.accept("distinct")
	}
	if p.isAt("from") {
		p.failUnsupported("an empty select list")
	}
	query.items = parseList(p, MaxListLength, p.parseSelectItem)
	if p.accept("from") {
		query.from = p.parseFromList()
	}
	if p.accept("where") {
		query.where = p.parseExpression()
	}
	if p.accept("group") {
		p.expect("by")
		p.parseGroupBy(query)
	}
	if p.accept("having") {
		query.having = p.parseExpression()
	}
	for hasMore := p.accept("window"); hasMore; hasMore = p.accept(",") {
		name := p.parseIdentifier("a window name")
		p.expect("as")
		query.windows[name] = p.parseWindow()
		query.windowClauses = append(query.windowClauses, query.windows[name])
	}
	return query
}

func (p *parser) parseSelectItem() selectItem {
	start := p.token.start
	if p.accept("*") {
		return selectItem{node: p.newNode(start, star, "")}
	}
	item := selectItem{node: p.parseExpression(), alias: p.parseAlias()}
	item.hasParameter = p.lastParameterEnd > start
	return item
}

// parseAlias parses an optional alias. After AS, a reserved word is one too.
func (p *parser) parseAlias() string {
	switch {
	case p.accept("as"):
		return p.parseLabel("an alias")
	case p.isAtIdentifier():
		return p.advance().text
	}
	return ""
}

// parseColumnNames parses an optional list of names in parentheses.
func (p *parser) parseColumnNames() []string {
	if !p.accept("(") {
		return nil
	}
	names := parseList(p, MaxListLength, func() string { return p.parseIdentifier("a column name") })
	p.expect(")")
	return names
}

func (p *parser) parseOrderBy() []orderItem {
	if !p.accept("order") {
		return nil
	}
	p.expect("by")
	return parseList(p, MaxListLength, p.parseOrderItem)
}

func (p *parser) parseOrderItem() orderItem {
	item := orderItem{node: p.parseExpression()}
	if p.isAt("using") {
		p.failUnsupported("ORDER BY ... USING")
	}
	item.descending = !p.accept("asc") && p.accept("desc")
	item.nullsFirst = p.accept("nulls", "first") || !p.accept("nulls", "last") && item.descending
	return item
}

func (p *parser) parseOffset() *syntaxNode {
	if !p.accept("offset") {
		return nil
	}
	offset := p.parseExpression()
	if p.isAt("row", "rows") {
		p.advance()
	}
	return offset
}

func (p *parser) parseLimit(query *Select) *syntaxNode {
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
		if query.keepsTies = p.accept("with", "ties"); !query.keepsTies {
			p.expect("only")
		} else if query.orderBy == nil {
			p.fail(newInvalidError("WITH TIES requires ORDER BY"))
		}
		return limit
	}
	return nil
}
