package service

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/schema"
)

const (
	// endCheckTimeout is short, because the leader ends a check that remains.
	endCheckTimeout     = 2 * time.Second
	columnCheckInterval = 500 * time.Millisecond
	// unconfirmedCheckTimeout is how long a check lasts while its statement may be running on an unreachable coordinator.
	unconfirmedCheckTimeout = 30 * time.Second
)

// checkedColumn identifies a check by what its statement knows before the catalog has assigned a schema.ColumnCheckID.
type checkedColumn struct {
	_     struct{} `cbor:",toarray"`
	Table schema.TableID
	Name  string
}

// runningChecks counts the statements of one coordinator by the column that they check.
type runningChecks struct {
	mu     sync.Mutex
	counts map[checkedColumn]int
}

func (r *runningChecks) addCount(column checkedColumn, delta int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.counts == nil {
		r.counts = map[checkedColumn]int{}
	}
	if r.counts[column] += delta; r.counts[column] == 0 {
		delete(r.counts, column)
	}
}

func (r *runningChecks) listColumns() []checkedColumn {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Keys(r.counts))
}

// BeginColumnCheck makes the workers compute a generated column for each later batch of table.
// The leader ends the check after ctx has ended or this coordinator has stopped.
func (s *Service) BeginColumnCheck(ctx context.Context, table schema.TableID, column schema.Column) (schema.ColumnCheckID, error) {
	checked := checkedColumn{Table: table, Name: column.Name}
	s.runningChecks.addCount(checked, 1)
	context.AfterFunc(ctx, func() { s.runningChecks.addCount(checked, -1) })
	// The ID of the client's request is reserved for the command that adds the column.
	return propose[schema.ColumnCheckID](WithAttempt(ctx, Attempt{}), s, &state.BeginColumnCheck{Table: table, Column: column})
}

// EndColumnCheck ends a check whose column was not added. It takes no context, because the request's may have ended.
func (s *Service) EndColumnCheck(table schema.TableID, check schema.ColumnCheckID) error {
	ctx, cancel := context.WithTimeout(context.Background(), endCheckTimeout)
	defer cancel()
	return s.execute(ctx, &state.EndColumnCheck{Table: table, Check: check})
}

// newColumnCheckCleanup returns the control step that ends the checks without a running statement.
// Ending a check too early is safe: its statement then fails with errcode.Conflict.
func (s *Service) newColumnCheckCleanup() func(context.Context) error {
	var term uint64
	var unconfirmedSince map[schema.ColumnCheckID]time.Time
	return func(ctx context.Context) error {
		previous := unconfirmedSince
		if currentTerm := s.node.GetStatus().Term; currentTerm != term {
			term, previous = currentTerm, nil
		}
		unconfirmedSince = map[schema.ColumnCheckID]time.Time{}
		tables, err := readLocal(s, func(kv.Reader) ([]*schema.Table, error) { return s.machine.ListTablesWithColumnChecks(), nil })
		if len(tables) == 0 {
			return err
		}
		// A statement is counted before it proposes its check, so statuses that are read after the checks include it.
		var running []checkedColumn
		isAnyUnreachable := false
		for _, member := range s.listMemberStatuses(ctx) {
			running, isAnyUnreachable = append(running, member.CheckedColumns...), isAnyUnreachable || member.Role == unreachableRole
		}
		for _, table := range tables {
			for _, check := range table.ColumnChecks {
				if slices.Contains(running, checkedColumn{Table: table.ID, Name: check.Column.Name}) {
					continue
				}
				unconfirmedSince[check.ID] = cmp.Or(previous[check.ID], time.Now())
				if err == nil && (!isAnyUnreachable || time.Since(unconfirmedSince[check.ID]) >= unconfirmedCheckTimeout) {
					err = s.executeOnce(ctx, &state.EndColumnCheck{Table: table.ID, Check: check.ID})
				}
			}
		}
		return err
	}
}

// AddCheckedColumn is AddColumn for a column that is valid only in table, and not in another that
// has taken its name. It fails if a batch has failed check, which is zero if the column exists.
func (s *Service) AddCheckedColumn(ctx context.Context, table *schema.Table, column schema.Column, check schema.ColumnCheckID, ifNotExists bool) error {
	command := &state.AddColumn{Table: table.Name, Column: column, IfNotExists: ifNotExists, CheckedTable: table.ID, Check: check}
	_, err := propose[*catalog.Table](ctx, s, command)
	return err
}
