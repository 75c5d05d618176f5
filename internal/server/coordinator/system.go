package coordinator

import (
	"context"
	"iter"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/pgcatalog"
)

// systemState is what a statement has read through pg_catalog. No snapshot has it, so the receipt does.
type systemState struct {
	Settings map[string]string  `cbor:"1,keyasint,omitempty"`
	Tables   []*schema.Table    `cbor:"2,keyasint,omitempty"`
	Session  *pgcatalog.Session `cbor:"290,keyasint,omitempty"`
}

// recordingSystem is the sql.System of one statement.
type recordingSystem struct {
	catalog *pgcatalog.Catalog
	state   systemState
	isUsed  bool
}

// newSystem returns a system with the state of replayed if that has one, and otherwise with the current state.
func (c *Coordinator) newSystem(ctx context.Context, request *Request, replayed *storedReceipt) *recordingSystem {
	system := &recordingSystem{state: systemState{Settings: request.Settings, Session: request.Session}}
	if replayed != nil && replayed.System != nil {
		system.state = *replayed.System
	}
	system.catalog = pgcatalog.New(ctx, func(ctx context.Context) (_ []*schema.Table, err error) {
		if system.state.Tables == nil {
			system.state.Tables, err = c.ListTables(ctx, request.User.Restriction)
		}
		return system.state.Tables, err
	}, system.state.Settings, system.state.Session)
	return system
}

// FindRelation implements sql.System.
func (s *recordingSystem) FindRelation(ctx context.Context, schemaName, name string) ([]sql.Column, iter.Seq[[]value.Value], error) {
	columns, rows, err := s.catalog.FindRelation(ctx, schemaName, name)
	s.isUsed = s.isUsed || columns != nil
	return columns, rows, err
}

// BindFunction implements sql.System.
func (s *recordingSystem) BindFunction(builder *expression.Builder, name string, arguments []*expression.Node) *expression.Node {
	node := s.catalog.BindFunction(builder, name, arguments)
	s.isUsed = s.isUsed || node != nil
	return node
}

// getUsedState returns nil if the statement has read nothing of the system.
func (s *recordingSystem) getUsedState() *systemState {
	if !s.isUsed {
		return nil
	}
	return &s.state
}
