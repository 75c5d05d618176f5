package pgcatalog

import (
	"iter"
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/expression"
)

// Session is the connection of one statement on the PostgreSQL port. Tools such as Superset note its process ID, and stop a query by terminating it from another one.
type Session struct {
	ProcessID int `cbor:"1,keyasint"`
	// PeerIDs are the process IDs of all sessions with the same token on the same coordinator. ListPeerIDs, unless it is nil, sets them at their first use.
	PeerIDs     []int        `cbor:"2,keyasint,omitempty"`
	ListPeerIDs func() []int `cbor:"-"`
	// TerminatedIDs are those of PeerIDs for which pg_terminate_backend was evaluated. The caller ends them if the statement succeeds.
	TerminatedIDs []int `cbor:"-"`
}

// getPeerIDs returns nil for a nil s, which is that of a statement over HTTP.
func (s *Session) getPeerIDs() []int {
	if s == nil {
		return nil
	} else if s.PeerIDs == nil && s.ListPeerIDs != nil {
		s.PeerIDs = s.ListPeerIDs()
	}
	return s.PeerIDs
}

func (s *Session) bindProcessID() *expression.Node {
	if s == nil {
		return expression.NewNull(value.Integer)
	}
	return expression.NewInteger(value.Integer, int64(s.ProcessID))
}

func (s *Session) recordTermination(processID value.Key, _ []value.Value) (value.Value, error) {
	id := int(processID.Int())
	isPeer := slices.Contains(s.getPeerIDs(), id)
	if isPeer && !slices.Contains(s.TerminatedIDs, id) {
		s.TerminatedIDs = append(s.TerminatedIDs, id)
	}
	return value.NewInt(value.EncodeBoolean(isPeer)), nil
}

func listActivityRows(c *Catalog, _ []*schema.Table) iter.Seq[row] {
	var rows []row
	for _, id := range c.session.getPeerIDs() {
		rows = append(rows, row{"pid": id, "datname": databaseAndUser, "usename": databaseAndUser})
	}
	return slices.Values(rows)
}
