// Package exporter runs exports on a worker, so that no record crosses a coordinator's link.
// A coordinator binds the statement to a snapshot. The worker then dispatches its pages as a coordinator would.
package exporter

import (
	"time"

	"github.com/shardstat/shardstat/internal/base/attachment"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/rowcodec"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/model/tablefile"
	"github.com/shardstat/shardstat/internal/query/dispatch"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/rpc"
	"github.com/shardstat/shardstat/internal/server/auth"
)

// BindProcedure binds the statement of an export. The worker has already checked the client's token.
var BindProcedure = leader.Procedure[Statement, Binding]{Method: 61, Lane: rpc.Bulk}

// RelayProbeProcedure lets a worker tell its own isolation from an outage.
var RelayProbeProcedure = leader.Procedure[dispatch.RelayedProbe, driver.PingPeersReply]{Method: 62}

// Statement is a SELECT with what its meaning depends on.
type Statement struct {
	// TableName is the table whose replicas NeedsOnlyReplicas asks for.
	TableName string `cbor:"160,keyasint,omitempty"`
	SQL       string `cbor:"1,keyasint"`
	TimeZone  string `cbor:"2,keyasint,omitempty"`
	// Snapshot is an ID or a pin's name, or empty for a new snapshot.
	Snapshot string `cbor:"3,keyasint,omitempty"`
	// Timeout limits the binding, and then each page.
	Timeout time.Duration `cbor:"4,keyasint"`
	User    auth.User     `cbor:"5,keyasint"`
	// CachedDigests names the attachments whose contents the Binding may omit. Exporter.Bind sets it.
	CachedDigests []attachment.Digest `cbor:"161,keyasint,omitempty"`
	// NeedsOnlyReplicas asks for a Binding with only its Manifest and Roster.
	NeedsOnlyReplicas bool `cbor:"6,keyasint,omitempty"`
	// LoadIDs, unless empty, restricts the table to the records of these loads.
	LoadIDs []string `cbor:"7,keyasint,omitempty"`
	// LeaseID names the lease of the snapshot, which the binding takes and the worker's reports renew. Exporter.Bind sets it.
	LeaseID catalog.RequestID `cbor:"20,keyasint"`
}

// Binding is a statement whose subqueries have run.
type Binding struct {
	Columns []tablefile.Column `cbor:"1,keyasint,omitempty"`
	// Query is nil if nothing is left for the workers to do. Rows is then the result.
	Query      *plan.Query     `cbor:"2,keyasint,omitempty"`
	Rows       rowcodec.Rows   `cbor:"3,keyasint,omitzero"`
	TimeColumn schema.ColumnID `cbor:"4,keyasint,omitempty"`
	// TableName is the name of Table, the one that Query reads.
	TableName string `cbor:"161,keyasint,omitempty"`
	// Attachments is Query.Attachments, which the encoding of a plan omits. Those of Statement.CachedDigests have no content.
	Attachments []*attachment.Attachment `cbor:"160,keyasint,omitempty"`
	// Manifest is nil if the statement reads no table.
	Manifest      *snapshot.Manifest `cbor:"5,keyasint,omitempty"`
	Roster        *snapshot.Roster   `cbor:"6,keyasint,omitempty"`
	RetainedSince *int64             `cbor:"7,keyasint,omitempty"`
	Table         schema.TableID     `cbor:"8,keyasint,omitempty"`
	GroupPaging   *plan.GroupPaging  `cbor:"9,keyasint,omitempty"`
	// Generation is the generation of the coordinator's catalog. It increases with each recovery of the catalog.
	Generation uint64 `cbor:"10,keyasint,omitempty"`
}
