package coordinator

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// BindGrants completes the grants of a new token, which have only their names and conditions, with the IDs that those have now.
func (c *Coordinator) BindGrants(ctx context.Context, requested auth.Restriction) (bound auth.Restriction, _ error) {
	for _, grant := range requested {
		table, view, err := currentCatalog{service: c.catalog}.FindRelation(ctx, grant.Name)
		if err != nil {
			return nil, err
		}
		if view != nil {
			grant.ID, err = view.ID, checkViewGrant(view, grant, requested)
		} else {
			grant, err = c.bindTableGrant(ctx, table.Schema, grant)
		}
		if err != nil {
			return nil, err
		}
		bound = append(bound, grant)
	}
	return bound, nil
}

func checkViewGrant(view *schema.View, grant auth.TableGrant, requested auth.Restriction) error {
	if grant.Condition != "" {
		return errcode.New(errcode.InvalidInput, "%q is a view, which has the row conditions of its tables: name it with --view", view.Name)
	}
	for _, source := range view.Sources {
		if _, err := requested.FindGrant(source.Name); err != nil {
			return errcode.New(errcode.InvalidInput, "view %q reads %q, which the token also needs", view.Name, source.Name)
		}
	}
	return nil
}

func (c *Coordinator) bindTableGrant(ctx context.Context, table *schema.Table, requested auth.TableGrant) (auth.TableGrant, error) {
	grant := auth.TableGrant{Name: table.Name, ID: table.ID}
	if requested.Condition == "" {
		return grant, nil
	}
	reservation := c.memory.NewReservation(memory.Query, "the constants of a row condition")
	defer reservation.Release()
	var condition *sql.RowCondition
	err := c.cores.compute(memory.WithReservation(ctx, reservation), auth.User{}, func(ctx context.Context) (err error) {
		if condition, err = sql.BindRowCondition(ctx, table, requested.Condition); err != nil {
			return err
		}
		return sql.CheckRowConditionLiterals(ctx, table, requested.Condition, c.catalog.GetTime())
	})
	if err != nil {
		return grant, fmt.Errorf("the condition of table %q: %w", table.Name, err)
	} else if condition != nil {
		grant.Condition, grant.Columns = requested.Condition, condition.ListColumns()
	}
	return grant, nil
}

// applyGrant returns the row condition that grant puts on table, or errcode.Forbidden unless the grant still means what it meant
// when its token was created. A nil grant is that of an unrestricted token.
func applyGrant(ctx context.Context, grant *auth.TableGrant, table *schema.Table) (*sql.RowCondition, error) {
	if grant == nil {
		return nil, nil
	} else if err := grant.CheckID(table.ID); err != nil || grant.Condition == "" {
		return nil, err
	}
	// For an old snapshot, table has both a dropped column and the later one with its name.
	granted := *table
	granted.Columns = slices.DeleteFunc(slices.Clone(table.Columns), func(column schema.Column) bool {
		return slices.ContainsFunc(table.Columns, func(other schema.Column) bool {
			return other.Name == column.Name && other.ID != column.ID && slices.Contains(grant.Columns, other.ID)
		})
	})
	// The condition has fitted the memory at the token's creation, and a busy node must not make the grant look invalid.
	condition, err := sql.BindRowCondition(memory.WithReservation(ctx, nil), &granted, grant.Condition)
	if err != nil && ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if err != nil || !slices.Equal(condition.ListColumns(), grant.Columns) {
		return nil, grant.NewInvalidError("a column of its row condition was dropped or replaced")
	}
	return condition, nil
}

// explainMissingTable replaces the error for a name that has no table, if grant has that name.
func explainMissingTable(grant *auth.TableGrant, err error) error {
	if grant != nil && errcode.Get(err) == errcode.NotFound {
		return grant.NewInvalidError("it was dropped")
	}
	return err
}

// checkGrant returns errcode.Forbidden unless the token may read the table or view with the given name, as that is defined now.
func (c currentCatalog) checkGrant(ctx context.Context, name string) (err error) {
	if c.restriction.IsRestricted() {
		_, _, err = c.FindRelation(ctx, name)
	}
	return err
}
