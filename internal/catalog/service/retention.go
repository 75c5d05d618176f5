package service

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

const (
	retentionInterval = 2 * time.Second
	// maxLeaseWait is how long extents are kept for the queries and backups of a coordinator after it has become unreachable.
	maxLeaseWait = 10 * time.Minute
	// reclaimInterval lets workers delete one table's files and report their space before another table is purged.
	reclaimInterval = 5 * retentionInterval
)

// SetRetention sets how long a table keeps its records; 0 keeps them indefinitely.
// A longer retention restores the expired records that are not purged yet.
func (s *Service) SetRetention(ctx context.Context, table string, retention time.Duration) (catalog.RetentionChange, error) {
	change, err := propose[catalog.RetentionChange](ctx, s, &state.SetRetention{Table: table, Retention: retention})
	s.LogAction(ctx, err, "set retention", "table", table, "retention", retention, "previous_retention", change.PreviousRetention)
	return change, err
}

// DropTable removes a table, which UndropTable can undo for catalog.UndoPeriod.
// It fails with errcode.Conflict while a pin holds data of the table.
func (s *Service) DropTable(ctx context.Context, name string, ifExists bool) error {
	err := s.execute(ctx, &state.DropTable{Name: name, IfExists: ifExists})
	s.LogAction(ctx, err, "drop table", "table", name)
	return err
}

// ListDroppedTables returns the tables that UndropTable can restore, in the order of their drops.
func (s *Service) ListDroppedTables(ctx context.Context) ([]catalog.DroppedTable, error) {
	return readLatest(ctx, s, func(kv.Reader) ([]catalog.DroppedTable, error) { return s.machine.ListDroppedTables(), nil })
}

// UndropTable undoes the last drop of a table with the given name. newName, if not empty, renames the table.
func (s *Service) UndropTable(ctx context.Context, name, newName string) (*catalog.Table, error) {
	table, err := propose[*catalog.Table](ctx, s, &state.UndropTable{Name: name, NewName: newName})
	s.LogAction(ctx, err, "undrop table", "table", name, "new_name", newName)
	return table, err
}

// PurgeTable makes the expiry of a table's records final, or with isDropped the drop of every table of that name.
// The latter also removes their rejects, and the rows in their receipts.
func (s *Service) PurgeTable(ctx context.Context, name string, isDropped bool) (catalog.Purge, error) {
	purge, err := propose[catalog.Purge](ctx, s, &state.PurgeTable{Name: name, IsDropped: isDropped})
	s.LogAction(ctx, err, "purge", "table", name, "dropped", isDropped, "extent_count", purge.ExtentCount, "record_count", purge.RecordCount)
	if err == nil && isDropped {
		err = s.eraseReceiptRows(ctx, false)
	}
	return purge, err
}

func (s *Service) enforceRetention(ctx context.Context) error {
	// A step that asks no member cannot tell whether one has stayed unreachable.
	unknownSince := s.unknownLeasesSince
	s.unknownLeasesSince = nil
	plan, err := readLocal(s, func(kv.Reader) (state.RetentionPlan, error) { return s.machine.PlanRetention(s.getCatalogTime()), nil })
	if err == nil && len(plan.Seal) > 0 {
		err = s.executeOnce(ctx, &state.SealExtents{Extents: plan.Seal})
	}
	for _, due := range plan.Purge {
		if err == nil {
			err = s.executePurge(ctx, due, "the undo period has ended")
		}
	}
	var runs []state.PurgedIDRun
	if err == nil {
		runs, plan.Delete, err = s.separatePurgedIDRuns(plan.Delete)
	}
	if knowsExports := s.leases.observeLeadership(s.node.GetStatus().Term); err == nil && knowsExports && len(plan.Delete) > 0 {
		err = s.deleteExtents(ctx, plan.Delete, unknownSince)
	}
	// The next step deletes the extents of these runs.
	return errors.Join(err, s.keepPurgedIDs(ctx, runs, retentionInterval))
}

// reclaimSpace ends the undo period of one table that has restorable data on a full disk.
func (s *Service) reclaimSpace(ctx context.Context) error {
	workers := s.liveness.listWorkersNeedingSpace()
	if len(workers) == 0 {
		return nil
	}
	purge, err := readLocal(s, func(kv.Reader) (*state.PlannedPurge, error) {
		return s.machine.PlanEarlyPurge(workers, s.getCatalogTime()), nil
	})
	if purge == nil {
		return err
	}
	return s.executePurge(ctx, *purge, "a worker's disk is full")
}

func (s *Service) executePurge(ctx context.Context, planned state.PlannedPurge, reason string) error {
	purge, err := proposeOnce[catalog.Purge](ctx, s, 0, planned.Command)
	s.LogAction(ctx, err, "purge", "table", planned.TableName, "reason", reason, "extent_count", purge.ExtentCount, "record_count", purge.RecordCount)
	return err
}

// deleteExtents deletes the candidates that no running query needs. A query that starts later cannot
// need them either: they are in no pin, so every coordinator that has seen the purge leaves them out.
func (s *Service) deleteExtents(ctx context.Context, candidates []state.PurgedExtent, unknownSince map[int]time.Time) error {
	oldestRead := catalog.Revision(math.MaxUint64)
	s.unknownLeasesSince = map[int]time.Time{}
	for index, member := range s.listMemberStatuses(ctx) {
		if member.OldestRead != nil {
			oldestRead = min(oldestRead, *member.OldestRead)
			continue
		}
		s.unknownLeasesSince[index] = cmp.Or(unknownSince[index], time.Now())
		if time.Since(s.unknownLeasesSince[index]) < maxLeaseWait {
			oldestRead = 0 // It may have started a backup since its last reply.
		}
	}
	var unneeded []snapshot.ExtentID
	for _, candidate := range candidates {
		if candidate.Revision <= oldestRead {
			unneeded = append(unneeded, candidate.ID)
		}
	}
	if len(unneeded) == 0 {
		return nil
	}
	return s.executeOnce(ctx, &state.DeleteExtents{Extents: unneeded})
}
