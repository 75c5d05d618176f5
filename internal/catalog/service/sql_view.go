package service

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// CreateView stores a view.
func (s *Service) CreateView(ctx context.Context, view *schema.View) error {
	err := s.execute(ctx, &state.CreateView{View: *view, Nonce: consensus.DrawNonce()})
	s.LogAction(ctx, err, "create view", "view", view.Name)
	return err
}

// DropView frees the name of a view. Earlier snapshots keep it.
func (s *Service) DropView(ctx context.Context, name string, ifExists bool) error {
	err := s.execute(ctx, &state.DropView{Name: name, IfExists: ifExists})
	s.LogAction(ctx, err, "drop view", "view", name)
	return err
}

// DropColumn removes a column from table, whose definition the caller has checked. Earlier snapshots keep it.
func (s *Service) DropColumn(ctx context.Context, table *schema.Table, column string, ifExists bool) error {
	err := s.execute(ctx, &state.DropColumn{Table: table.Name, Column: column, CheckedDefinition: table.ComputeDigest(), IfExists: ifExists})
	s.LogAction(ctx, err, "drop column", "table", table.Name, "column", column)
	return err
}

// ListSQLViews returns the views that exist now.
func (s *Service) ListSQLViews(ctx context.Context) ([]*schema.View, error) {
	return readLatestUrgently(ctx, s, func(store kv.Reader) ([]*schema.View, error) { return state.ListSQLViews(store), nil })
}

// MayBeSQLView reports whether this member's state, which may be stale, has a view with the given name.
func (s *Service) MayBeSQLView(name string) bool {
	view, _ := readLocal(s, func(store kv.Reader) (*schema.View, error) { return state.FindCurrentSQLView(store, name), nil })
	return view != nil
}

// Relation is what a name means in a snapshot. Exactly one field is set.
type Relation struct {
	Table   *View
	SQLView *schema.View
}

// AcquireRelation is AcquireView for a further name of a statement, which may be that of a view.
// isNew states that this member has taken the snapshot for that statement, and so has current replicas.
func (s *Service) AcquireRelation(ctx context.Context, name string, taken catalog.Snapshot, isNew bool) (Relation, error) {
	acquire := guardSnapshot(taken, func(store kv.Reader) (Relation, error) {
		if view := state.FindSQLView(store, name, catalog.Revision(taken.ID)); view != nil {
			return Relation{SQLView: view}, nil
		}
		view, err := s.machine.GetView(store, name, taken)
		switch code := errcode.Get(err); {
		case isNew && code == errcode.Expired:
			// The name has got its table since the snapshot, so it had none at some time during the statement.
			return Relation{}, errcode.New(errcode.NotFound, "table %q does not exist", name)
		case !isNew && code == errcode.NotFound && state.FindCurrentSQLView(store, name) != nil:
			return Relation{}, errcode.New(errcode.Expired, "view %q was created after snapshot %d", name, taken.ID)
		case err != nil:
			return Relation{}, err
		}
		return Relation{Table: &View{View: view, Release: s.leases.acquire(taken.ID)}}, nil
	})
	if isNew {
		if relation, err := readLocal(s, acquire); errcode.Get(err) != errcode.CatalogUnavailable {
			return relation, err
		}
	}
	return readLatestUrgently(ctx, s, acquire)
}
