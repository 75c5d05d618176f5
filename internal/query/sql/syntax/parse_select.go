package syntax

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// CommonTable is a WITH query that is in scope.
type CommonTable struct {
	name          string
	columnAliases []string
	// recursion is set instead of query while a recursive query itself is parsed.
	Query     *Select
	recursion *Recursion
	// scope identifies this element together with those before it: it is the offset from which the element is visible.
	scope int
	// HasParameter states that the text of query has a parameter.
	HasParameter bool
}

// parseOutermostQuery parses the query of a statement.
func (p *parser) parseOutermostQuery() *Select {
	p.table, p.comparedRows = nil, nil
	query := p.parseQuery()
	query.Table, query.ComparedRows = p.table, p.comparedRows
	return query
}

func (p *parser) parseQuery() *Select {
	defer p.enterLevel()()
	outerTables := p.commonTables
	defer func() { p.commonTables = outerTables }()
	if p.accept("with") {
		isRecursive, nameCount := p.accept("recursive"), len(p.relationNames)
		parseList(p, MaxListLength, func() CommonTable {
			if isRecursive && slices.Contains(p.relationNames[nameCount:], p.token.text) {
				p.failUnsupported("a reference to the later WITH query " + Abbreviate(p.token.text))
			}
			return p.parseCommonTable(isRecursive)
		})
	}
	query := p.parseSetOperations(func() *Select { return p.parseSetOperations(p.parseUnionBranch, "intersect") }, "union", "except")
	if query.CommonTables == nil {
		query.CommonTables = p.commonTables
	}
	p.commonTables = query.CommonTables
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
		checkRepetition(query.Offset != nil, "offset")
		query.Offset = cmp.Or(p.parseOffset(), query.Offset)
	}
	checkRepetition(query.OrderBy != nil, "order")
	query.OrderBy = append(query.OrderBy, p.parseOrderBy()...)
	parseOffset()
	checkRepetition(query.Limit != nil, "limit", "fetch")
	query.Limit = cmp.Or(p.parseLimit(query), query.Limit)
	parseOffset()
}

// parseSetOperations parses operands that any of operators connect.
func (p *parser) parseSetOperations(parseOperand func() *Select, operators ...string) *Select {
	start := p.token.start
	query := parseOperand()
	if !p.isAt(operators...) {
		return query
	}
	union := &FromItem{Kind: UnionItem, Branches: []UnionBranch{{Query: query}}}
	for p.isAt(operators...) {
		branch := UnionBranch{Operator: strings.ToUpper(p.advance().text)}
		branch.IsDistinct = p.accept("distinct") || !p.accept("all")
		branchStart := p.token.start
		if branch.Query = parseOperand(); branch.Operator != "UNION" && !branch.IsDistinct {
			p.forbidRecursion(start, p.previousEnd, branch.Operator+" ALL")
		} else if branch.Operator == "EXCEPT" {
			p.forbidRecursion(branchStart, p.previousEnd, "the right side of EXCEPT")
		}
		union.Branches = append(union.Branches, branch)
	}
	return p.newSelectAll(start, union)
}

// parseCommonTable parses a WITH query and brings it into scope.
func (p *parser) parseCommonTable(isRecursive bool) CommonTable {
	table := CommonTable{name: p.parseIdentifier("the name of a WITH query"), columnAliases: p.parseColumnNames()}
	p.expect("as")
	_ = p.accept("materialized") || p.accept("not", "materialized")
	p.expect("(")
	earlierTables, self := p.commonTables, &Recursion{}
	if isRecursive {
		p.commonTables = slices.Concat(earlierTables, []CommonTable{{name: table.name, columnAliases: table.columnAliases, recursion: self, scope: p.previousEnd}})
	}
	start := p.token.start
	table.Query = p.parseQuery()
	table.HasParameter = p.lastParameterEnd > start
	p.expect(")")
	if table.Query.SubqueryDepth, table.scope = p.subqueryDepth, p.previousEnd; self.isReferenced {
		p.linkRecursion(table.Query, self)
	}
	p.commonTables = slices.Concat(earlierTables, []CommonTable{table})
	return table
}

func (p *parser) parseUnionBranch() *Select {
	switch start := p.token.start; {
	case p.isAt("("):
		return p.parseParenthesizedQuery()
	case p.accept("values"):
		rows := parseList(p, maxValueListLength, func() []*Node { return p.parseExpressionList(MaxListLength) })
		return p.newSelectAll(start, &FromItem{Kind: ValuesItem, Rows: rows})
	case p.accept("table"):
		return p.newSelectAll(start, p.parseFromPrimary())
	}
	return p.parseSelect()
}

func (p *parser) newSelectAll(start int, from *FromItem) *Select {
	from.Location = p.getLocationSince(start)
	return &Select{Items: []SelectItem{{Node: p.newNode(start, Star, "")}}, From: from}
}

// parseSelect parses a SELECT up to its ORDER BY.
func (p *parser) parseSelect() *Select {
	p.expect("select")
	query := &Select{Windows: map[string]*WindowClause{}}
	if p.accept("distinct", "on") {
		query.DistinctOn = p.parseExpressionList(MaxListLength)
	} else {
		query.IsDistinct = !p.accept("all") && p.accept("distinct")
	}
	if p.isAt("from") {
		p.failUnsupported("an empty select list")
	}
	query.Items = parseList(p, MaxListLength, p.parseSelectItem)
	if p.accept("from") {
		query.From = p.parseFromList()
	}
	if p.accept("where") {
		query.Where = p.parseExpression()
	}
	if p.accept("group") {
		p.expect("by")
		p.parseGroupBy(query)
	}
	if p.accept("having") {
		query.Having = p.parseExpression()
	}
	for hasMore := p.accept("window"); hasMore; hasMore = p.accept(",") {
		name := p.parseIdentifier("a window name")
		p.expect("as")
		query.Windows[name] = p.parseWindow()
		query.WindowClauses = append(query.WindowClauses, query.Windows[name])
	}
	return query
}

func (p *parser) parseSelectItem() SelectItem {
	start := p.token.start
	if p.accept("*") {
		return SelectItem{Node: p.newNode(start, Star, "")}
	}
	item := SelectItem{Node: p.parseExpression(), Alias: p.parseAlias()}
	item.HasParameter = p.lastParameterEnd > start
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

func (p *parser) parseOrderBy() []OrderItem {
	if !p.accept("order") {
		return nil
	}
	p.expect("by")
	return parseList(p, MaxListLength, p.parseOrderItem)
}

func (p *parser) parseOrderItem() OrderItem {
	item := OrderItem{Node: p.parseExpression()}
	if p.isAt("using") {
		p.failUnsupported("ORDER BY ... USING")
	}
	item.Descending = !p.accept("asc") && p.accept("desc")
	item.NullsFirst = p.accept("nulls", "first") || !p.accept("nulls", "last") && item.Descending
	return item
}

func (p *parser) parseOffset() *Node {
	if !p.accept("offset") {
		return nil
	}
	offset := p.parseExpression()
	if p.isAt("row", "rows") {
		p.advance()
	}
	return offset
}

func (p *parser) parseLimit(query *Select) *Node {
	switch start := p.token.start; {
	case p.accept("limit", "all"):
	case p.accept("limit"):
		return p.parseExpression()
	case p.accept("fetch", "first"), p.accept("fetch", "next"):
		limit := p.newNode(start, NumberLiteral, "1")
		if !p.isAt("row", "rows") {
			limit = p.parseExpression()
		}
		if !p.accept("row") {
			p.expect("rows")
		}
		if query.KeepsTies = p.accept("with", "ties"); !query.KeepsTies {
			p.expect("only")
		} else if query.OrderBy == nil {
			p.fail(errcode.New(errcode.InvalidInput, "WITH TIES requires ORDER BY"))
		}
		return limit
	}
	return nil
}
