package service

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/consensus"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// CreateTable creates a table and assigns the IDs of its columns. With ifNotExists,
// it returns an existing table instead of errcode.Conflict.
func (s *Service) CreateTable(ctx context.Context, name string, columns []schema.Column, layout schema.Layout, ifNotExists bool) (*catalog.Table, error) {
	return s.CreateTableWithOptions(ctx, &state.CreateTable{Name: name, Columns: columns, Layout: layout, IfNotExists: ifNotExists})
}

// CreateTableWithOptions is CreateTable with every option of the command.
func (s *Service) CreateTableWithOptions(ctx context.Context, command *state.CreateTable) (*catalog.Table, error) {
	command.Nonce = consensus.DrawNonce()
	return propose[*catalog.Table](ctx, s, command)
}

// SetReplicaCount sets the number of copies of a table. It does not wait for repair to add or remove those of stored extents.
func (s *Service) SetReplicaCount(ctx context.Context, table string, replicaCount int) error {
	err := s.execute(ctx, &state.SetReplicaCount{Table: table, ReplicaCount: replicaCount})
	s.LogAction(ctx, err, "set replicas", "table", table, "replica_count", replicaCount)
	return err
}

// SetProjectionColumns changes the lists of schema.ProjectionColumns.WithLists, for the records that are written from now on.
func (s *Service) SetProjectionColumns(ctx context.Context, table string, lists map[string][]string) error {
	err := s.execute(ctx, &state.SetProjectionColumns{Table: table, Lists: lists})
	s.LogAction(ctx, err, "set projection columns", "table", table)
	return err
}

// AddColumn appends a column to a table and assigns its ID.
func (s *Service) AddColumn(ctx context.Context, table string, column schema.Column, ifNotExists bool) (*catalog.Table, error) {
	return propose[*catalog.Table](ctx, s, &state.AddColumn{Table: table, Column: column, IfNotExists: ifNotExists})
}

// GetTable returns a table, or errcode.NotFound.
func (s *Service) GetTable(ctx context.Context, name string) (*catalog.Table, error) {
	if err := catalog.CheckName("table", name); err != nil {
		return nil, err
	}
	list, err := readLatestUrgently(ctx, s, s.newTableReader(name))
	if err != nil {
		return nil, err
	}
	return list.Tables[0], nil
}

// ListTables returns every table, sorted by name.
func (s *Service) ListTables(ctx context.Context) ([]*catalog.Table, error) {
	list, err := readLatestUrgently(ctx, s, s.newTableReader(""))
	if err != nil {
		return nil, err
	}
	return list.Tables, nil
}

func (s *Service) listTables(ctx context.Context, request *catalog.ListTablesRequest) (*catalog.TableList, error) {
	return readLatest(ctx, s, s.newTableReader(request.Name))
}

// newTableReader returns a read of the table with the given name, or of all tables if that is empty.
func (s *Service) newTableReader(name string) func(kv.Reader) (*catalog.TableList, error) {
	return func(kv.Reader) (*catalog.TableList, error) { return s.machine.ListTables(name, s.getCatalogTime()) }
}

// ListLoads returns the loads of table that filter selects, sorted by ID.
func (s *Service) ListLoads(ctx context.Context, table string, filter catalog.LoadFilter) ([]catalog.Load, error) {
	return readLatest(ctx, s, func(store kv.Reader) ([]catalog.Load, error) {
		loads, err := s.machine.ListLoads(store, table, filter)
		now := s.getCatalogTime()
		for index := range loads {
			loads[index].ApplyLeaseTimeout(now)
		}
		return loads, err
	})
}

// ReadLoadFeed returns one page of a feed.
func (s *Service) ReadLoadFeed(ctx context.Context, request *catalog.LoadFeedRequest) (*catalog.LoadFeedPage, error) {
	return readLatest(ctx, s, func(store kv.Reader) (*catalog.LoadFeedPage, error) { return s.machine.ReadLoadFeed(store, request) })
}

// RetractBatch removes a batch from later snapshots.
func (s *Service) RetractBatch(ctx context.Context, table string, batch catalog.BatchID) (catalog.Retraction, error) {
	retraction, err := propose[catalog.Retraction](ctx, s, &state.RetractBatch{Table: table, Batch: batch})
	s.LogAction(ctx, err, "retract", "table", table, "batch", batch.String(), "record_count", retraction.RecordCount)
	return retraction, err
}

// RetractLoad removes all batches of a load from later snapshots, and forgets the load's offset.
func (s *Service) RetractLoad(ctx context.Context, table, loadID string) (catalog.Retraction, error) {
	retraction, err := propose[catalog.Retraction](ctx, s, &state.RetractLoad{Table: table, Load: loadID})
	s.LogAction(ctx, err, "retract", "table", table, "load", loadID, "record_count", retraction.RecordCount)
	return retraction, err
}

// PinSnapshot names a snapshot, or a new one if id is 0, and exempts its data from retention.
func (s *Service) PinSnapshot(ctx context.Context, name string, id snapshot.ID) (catalog.Pin, error) {
	return propose[catalog.Pin](ctx, s, &state.PinSnapshot{Name: name, Snapshot: id})
}

// PinReference is PinSnapshot for the argument of ResolveSnapshot.
func (s *Service) PinReference(ctx context.Context, name, reference string) (catalog.Pin, error) {
	id, err := s.ResolveSnapshot(ctx, reference)
	if err != nil {
		return settleRequest[catalog.Pin](ctx, s, err)
	}
	return s.PinSnapshot(ctx, name, id)
}

// UnpinSnapshot deletes a pin.
func (s *Service) UnpinSnapshot(ctx context.Context, name string) error {
	err := s.execute(ctx, &state.UnpinSnapshot{Name: name})
	s.LogAction(ctx, err, "unpin", "pin", name)
	return err
}

// ListPins returns the pins, oldest first.
func (s *Service) ListPins(ctx context.Context) ([]catalog.Pin, error) {
	return readLatest(ctx, s, func(kv.Reader) ([]catalog.Pin, error) { return s.machine.ListPins(), nil })
}

// SetDraining starts or cancels the move of all copies away from a worker. It survives the worker's restart.
func (s *Service) SetDraining(ctx context.Context, worker string, isDraining bool) error {
	err := s.execute(ctx, &state.SetDraining{Worker: worker, IsDraining: isDraining})
	s.LogAction(ctx, err, "set draining", "worker", worker, "draining", isDraining)
	return err
}

// RemoveWorker forgets a worker that is drained, or down with all its copies replaced.
// Otherwise it fails with errcode.Conflict.
func (s *Service) RemoveWorker(ctx context.Context, worker string) error {
	err := s.execute(ctx, &state.RemoveWorker{Worker: worker})
	s.LogAction(ctx, err, "remove worker", "worker", worker)
	return err
}
