package syntax

import (
	"slices"
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

func (p *parser) parseStatement() Statement {
	switch {
	case p.isAt("select", "with", "values", "table", "("):
		return p.parseOutermostQuery()
	case p.accept("explain"):
		isAnalyze := p.accept("analyze") || p.accept("analyse") || p.accept("(", "analyze", ")")
		if p.isAt("verbose", "(") && !p.isAtSubquery() {
			p.failUnsupported("an option of EXPLAIN other than ANALYZE")
		}
		return &Explain{Analyze: isAnalyze, Select: p.parseOutermostQuery()}
	case p.accept("insert"):
		return p.parseInsert()
	case p.accept("create", "view"):
		return p.parseCreateView()
	case p.accept("drop", "view"):
		statement := &DropView{IfExists: p.accept("if", "exists"), Name: p.parseTableName()}
		p.parseDropEnd("DROP VIEW of several views")
		return statement
	case p.isAtSequence("create", "or", "replace"):
		p.failUnsupported("CREATE OR REPLACE")
	case p.accept("create"):
		p.expectTable("CREATE")
		return p.parseCreateTable()
	case p.accept("drop"):
		p.expectTable("DROP")
		statement := &DropTable{IfExists: p.accept("if", "exists"), Name: p.parseTableName()}
		if _ = p.accept("cascade") || p.accept("restrict"); p.isAt(",") {
			p.failUnsupported("DROP TABLE of several tables")
		}
		return statement
	case p.accept("alter"):
		p.expectTable("ALTER")
		return p.parseAlterTable()
	case p.accept("show", "tables"):
		return &ShowTables{}
	case p.accept("show", "columns", "from"), p.accept("describe"):
		return &ShowColumns{Table: p.parseTableName()}
	}
	return p.parseSessionStatement()
}

// expectTable consumes TABLE, the only kind of object that command applies to.
func (p *parser) expectTable(command string) {
	if p.token.kind == wordToken && !p.isAt("table") {
		p.failUnsupported(command + " " + strings.ToUpper(Abbreviate(p.token.text)))
	}
	p.expect("table")
}

func (p *parser) parseCreateTable() *CreateTable {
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
			p.fail(errcode.New(errcode.InvalidInput, "column %q is specified more than once", column.Name))
		}
	}
	table := &schema.Table{Name: statement.Name, Columns: statement.Columns}
	for _, column := range statement.Columns {
		if err := p.checkGeneration(table, column); err != nil {
			p.fail(err)
		}
	}
	if p.accept("with", "(") {
		for hasMore := true; hasMore; hasMore = p.accept(",") {
			p.parseTableOption(table, statement)
		}
		p.expect(")")
	}
	return statement
}

func (p *parser) parseTableOption(table *schema.Table, statement *CreateTable) {
	name := p.parseIdentifier("a table option")
	p.expect("=")
	if name == replicasOption {
		statement.ReplicaCount = p.parseReplicaCount()
		return
	}
	layout, text, found := &statement.Layout, p.parseSettingValue(), false
	switch column, isColumn := table.FindColumn(text); name {
	case "row_order":
		layout.Order, found = map[string]schema.RowOrder{
			"auto": schema.AutomaticOrder, "key": schema.KeyOrder, "hybrid": schema.HybridOrder, "time": schema.TimeOrder,
		}[strings.ToLower(text)]
	case "key_column":
		layout.KeyColumn, found = column.ID, isColumn && column.ID != layout.ClusterColumn
	case "cluster_column":
		layout.ClusterColumn, found = column.ID, isColumn && column.ID != layout.KeyColumn
	case schema.ProjectedOption, schema.UnprojectedOption:
		var err error
		if layout.Projections, err = layout.Projections.WithLists(table, map[string][]string{name: splitColumnNames(text)}); err != nil {
			p.fail(err)
		}
		found = true
	}
	if !found {
		p.fail(errcode.New(errcode.InvalidInput, "table option %s = %q is not valid: expected replicas = 2 or 3, row_order = auto, key, hybrid or time, "+
			"key_column and cluster_column with two of the table's columns, or projected_columns and unprojected_columns with lists of them", Abbreviate(name), Abbreviate(text)))
	}
}

func (p *parser) parseAlterTable() Statement {
	table := p.parseTableName()
	if p.isAt("set", "reset") {
		return p.parseOptionChange(table)
	}
	if p.accept("drop") {
		if p.isAt("constraint") {
			p.failUnsupported("DROP CONSTRAINT")
		}
		p.accept("column")
		statement := &DropColumn{Table: table, IfExists: p.accept("if", "exists"), Column: p.parseIdentifier("a column name")}
		p.parseDropEnd("ALTER TABLE with several actions")
		return statement
	}
	return p.parseAddColumn(table)
}

func (p *parser) parseAddColumn(table string) *AddColumn {
	statement := &AddColumn{Table: table}
	if p.token.kind == wordToken && !p.isAt("add") {
		p.failUnsupported("ALTER TABLE ... " + strings.ToUpper(Abbreviate(p.token.text)))
	}
	p.expect("add")
	p.accept("column")
	statement.IfNotExists = p.accept("if", "not", "exists")
	statement.Column = p.parseColumnDefinition()
	statement.Column.HasOlderRecords = statement.Column.GeneratedAs != ""
	if p.isAt(",") {
		p.failUnsupported("ALTER TABLE with several actions")
	}
	return statement
}

func (p *parser) parseColumnDefinition() schema.Column {
	column := schema.Column{Name: p.parseIdentifier("a column name")}
	start := p.token.start
	columnType := p.parseTypeName()
	column.Type, _ = value.FindType(columnType.Name)
	if column.Type == value.Varchar && len(columnType.Modifiers) == 1 && columnType.Modifiers[0] > 0 {
		column.MaxLength, columnType.Modifiers = int(columnType.Modifiers[0]), nil
	}
	if modifiers := slices.Concat(columnType.Modifiers, []int64{0}); column.Type == value.Numeric && modifiers[0] > 0 && max(modifiers[0], modifiers[1]) <= value.MaxNumericDigits {
		column.Precision, column.Scale, columnType.Modifiers = int(modifiers[0]), int(modifiers[1]), nil
	}
	if !column.Type.IsColumnType() || columnType.IsArray || columnType.Modifiers != nil {
		p.fail(errcode.New(errcode.Unsupported, "type %s of column %q is not supported: use bigint, integer, smallint, double precision, real, "+
			"numeric, text, varchar, timestamptz, date, boolean, inet or cidr", Abbreviate(p.getLocationSince(start).GetText()), column.Name))
	}
	p.parseCollation()
	if p.accept("generated", "always", "as", "(") {
		start := p.token.start
		p.parseExpression()
		column.GeneratedAs, column.EvaluatorVersion = p.getLocationSince(start).GetText(), schema.EvaluatorVersion
		p.expect(")", "stored")
	}
	if p.isAt("generated") {
		p.failUnsupported("an identity column")
	} else if p.isAt("not") {
		p.failUnsupported("NOT NULL")
	}
	p.accept("null")
	p.parseCollation()
	return column
}

// parseDropEnd parses what may follow the name in a DROP. listFeature names the form with a list.
func (p *parser) parseDropEnd(listFeature string) {
	if p.isAt("cascade") {
		p.failUnsupported("CASCADE")
	}
	if p.accept("restrict"); p.isAt(",") {
		p.failUnsupported(listFeature)
	}
}

func (p *parser) parseCreateView() *CreateView {
	statement := &CreateView{Name: p.parseTableName(), ColumnNames: p.parseColumnNames()}
	p.expect("as")
	start := p.token.start
	statement.Query = p.parseOutermostQuery()
	if statement.Text = p.getLocationSince(start).GetText(); p.parameterCount > 0 {
		p.failUnsupported("a parameter in a view")
	}
	return statement
}

func (p *parser) parseInsert() *Insert {
	p.expect("into")
	statement := &Insert{Table: p.parseTableName()}
	if !p.isAtSubquery() {
		statement.ColumnNames = p.parseColumnNames()
	}
	if !p.accept("values") {
		p.failUnsupported("INSERT without VALUES")
	}
	p.table = nil
	statement.Rows = parseList(p, maxValueListLength, func() []*Node { return p.parseExpressionList(MaxListLength) })
	switch {
	case p.table != nil:
		p.failUnsupported("a subquery of a table in INSERT")
	case p.isAt("on"):
		p.failUnsupported("ON CONFLICT")
	case p.isAt("returning"):
		p.failUnsupported("RETURNING")
	}
	return statement
}
