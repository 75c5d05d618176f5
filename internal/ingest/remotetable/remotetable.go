// Package remotetable describes tables to the programs that parse records themselves, and store them through the HTTP API.
package remotetable

import (
	"fmt"
	"strings"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// FormatCreateTable returns the statement that creates a table unless it exists.
func FormatCreateTable(name string, columns []schema.Column) string {
	definitions := make([]string, len(columns))
	for index, column := range columns {
		definitions[index] = QuoteIdentifier(column.Name) + " " + column.FormatType()
	}
	return fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s (%s)", QuoteIdentifier(name), strings.Join(definitions, ", "))
}

// QuoteIdentifier returns identifier as SQL.
func QuoteIdentifier(identifier string) string {
	return `"` + strings.ReplaceAll(identifier, `"`, `""`) + `"`
}

// ConvertTable returns the columns of table that a client fills.
func ConvertTable(table *client.Table) (*schema.Table, error) {
	converted, err := ConvertDefinition(table)
	if err != nil {
		return nil, err
	}
	return converted.OmitGeneratedColumns(), nil
}

// ConvertDefinition is ConvertTable with the generated columns, which the worker fills.
func ConvertDefinition(table *client.Table) (*schema.Table, error) {
	converted := &schema.Table{ID: schema.TableID(table.ID), Name: table.Name}
	for _, column := range table.Columns {
		columnType, isKnown := value.FindType(column.Type)
		if !isKnown {
			return nil, fmt.Errorf("column %q of table %q has the unknown type %q", column.Name, table.Name, column.Type)
		}
		converted.Columns = append(converted.Columns, schema.Column{
			ID: schema.ColumnID(column.ID), Name: column.Name, Type: columnType, MaxLength: column.MaxLength, Precision: column.Precision, Scale: column.Scale,
			GeneratedAs: column.GeneratedAs, AcceptsFixedOffsets: column.GeneratedAs != "", // The cluster has accepted the expression.
		})
	}
	return converted, nil
}
