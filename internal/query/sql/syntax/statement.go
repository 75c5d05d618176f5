// Package syntax parses a subset of PostgreSQL's dialect into immutable trees. It resolves no name and no type.
package syntax

import (
	"github.com/shardstat/shardstat/internal/model/schema"
)

// Limits on SQL text.
const (
	// MaxTextBytes is the largest text that ParseAll accepts.
	MaxTextBytes = 1 << 20
	// MaxNesting is the deepest nesting of expressions and subqueries.
	MaxNesting = 100
	// MaxListLength is the longest select list, GROUP BY, ORDER BY or column list.
	MaxListLength = 256
	// MaxParameters is the largest n in $n.
	MaxParameters = 65535
	// maxGroupingSets is the most grouping sets of one GROUP BY.
	maxGroupingSets = 32
)

// Statement is a pointer to one of the statement types below. It is immutable.
type Statement interface{ isStatement() }

// Explain is EXPLAIN [ANALYZE].
type Explain struct {
	Analyze bool
	Select  *Select
}

// CreateTable is CREATE TABLE. Columns are numbered from 1.
type CreateTable struct {
	Name        string
	IfNotExists bool
	Columns     []schema.Column
	Layout      schema.Layout
	// ReplicaCount is 0 unless the statement sets it.
	ReplicaCount int
}

// DropTable is DROP TABLE.
type DropTable struct {
	Name     string
	IfExists bool
}

// AddColumn is ALTER TABLE ... ADD COLUMN.
type AddColumn struct {
	Table       string
	IfNotExists bool
	Column      schema.Column
}

// DropColumn is ALTER TABLE ... DROP COLUMN.
type DropColumn struct {
	Table, Column string
	IfExists      bool
}

// CreateView is CREATE VIEW. ColumnNames rename the first columns of Query, and Text is that query as written.
type CreateView struct {
	Name        string
	ColumnNames []string
	Query       *Select `json:"-"`
	Text        string
}

// DropView is DROP VIEW.
type DropView struct {
	Name     string
	IfExists bool
}

// Insert is INSERT ... VALUES. Without ColumnNames, each of Rows has values for the table's first columns.
type Insert struct {
	Table       string
	ColumnNames []string
	Rows        [][]*Node `json:"-"`
}

// ShowTables is SHOW TABLES.
type ShowTables struct{}

// ShowColumns is SHOW COLUMNS FROM or DESCRIBE.
type ShowColumns struct{ Table string }

// Set is SET or RESET of a session setting. Name is lowercase, and is "all" for RESET ALL.
type Set struct {
	Name, Value string
	// IsDefault restores the initial value, and IsLocal limits the change to the transaction.
	IsDefault, IsLocal bool
	// IsReset states that the statement is spelled RESET, which is then its command tag.
	IsReset bool
}

// Show is SHOW of a session setting. Name is lowercase.
type Show struct{ Name string }

// Transaction starts or ends a transaction block. Tag is BEGIN, COMMIT or ROLLBACK.
type Transaction struct {
	Tag string
	// ReadOnly is "on" for BEGIN READ ONLY, "off" for BEGIN READ WRITE, and otherwise empty.
	ReadOnly string
	// IsStartTransaction states that BEGIN is spelled START TRANSACTION, which is then its command tag.
	IsStartTransaction bool
}

// Savepoint is SAVEPOINT, RELEASE or ROLLBACK TO. Tag is its first word.
type Savepoint struct{ Tag, Name string }

// CloseAll is CLOSE ALL, which connection pools send to reset a session.
type CloseAll struct{}

// DiscardAll is DISCARD ALL, which combines CLOSE ALL, RESET ALL and DEALLOCATE ALL.
type DiscardAll struct{}

// Unlisten is UNLISTEN, which connection pools send to reset a session.
type Unlisten struct{}

// Deallocate is DEALLOCATE of one prepared statement, or of all if Name is empty.
type Deallocate struct{ Name string }

func (*Select) isStatement()      {}
func (*Explain) isStatement()     {}
func (*CreateTable) isStatement() {}
func (*DropTable) isStatement()   {}
func (*AddColumn) isStatement()   {}
func (*DropColumn) isStatement()  {}
func (*CreateView) isStatement()  {}
func (*DropView) isStatement()    {}
func (*Insert) isStatement()      {}
func (*ShowTables) isStatement()  {}
func (*ShowColumns) isStatement() {}
func (*Set) isStatement()         {}
func (*Show) isStatement()        {}
func (*Savepoint) isStatement()   {}
func (*Transaction) isStatement() {}
func (*Deallocate) isStatement()  {}
func (*CloseAll) isStatement()    {}
func (*DiscardAll) isStatement()  {}
func (*Unlisten) isStatement()    {}
