package service

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// endCheckTimeout is short, because a check that remains only costs the workers time.
const endCheckTimeout = 2 * time.Second

// BeginColumnCheck makes the workers compute a generated column for each later batch of table.
func (s *Service) BeginColumnCheck(ctx context.Context, table schema.TableID, column schema.Column) (schema.ColumnCheckID, error) {
	// The ID of the client's request is reserved for the command that adds the column.
	return propose[schema.ColumnCheckID](WithAttempt(ctx, Attempt{}), s, &state.BeginColumnCheck{Table: table, Column: column})
}

// EndColumnCheck ends a check whose column was not added. It takes no context, because the request's may have ended.
func (s *Service) EndColumnCheck(table schema.TableID, check schema.ColumnCheckID) error {
	ctx, cancel := context.WithTimeout(context.Background(), endCheckTimeout)
	defer cancel()
	return s.execute(ctx, &state.EndColumnCheck{Table: table, Check: check})
}

// AddCheckedColumn is AddColumn for a column that is valid only in table, and not in another that
// has taken its name. It fails if a batch has failed check, which is zero if the column exists.
func (s *Service) AddCheckedColumn(ctx context.Context, table *schema.Table, column schema.Column, check schema.ColumnCheckID, ifNotExists bool) error {
	command := &state.AddColumn{Table: table.Name, Column: column, IfNotExists: ifNotExists, CheckedTable: table.ID, Check: check}
	_, err := propose[*catalog.Table](ctx, s, command)
	return err
}
