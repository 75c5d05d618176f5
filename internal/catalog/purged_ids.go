package catalog

import (
	"context"

	"github.com/shardstat/shardstat/internal/catalog/leader"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/rpc"
)

// A shard's window can outlast its table's retention. Before a purged extent is deleted, the leader therefore
// reads the digests of its IDs that are in a window, and the catalog keeps those until the window has passed them.

const (
	// IDDigestBytes is the size of the digest of a record's ID.
	IDDigestBytes = 16
	// MaxIDDigestCount limits the digests of one command or request.
	MaxIDDigestCount = 4096
)

// IDRange is the column with the IDs of some committed batches.
type IDRange struct {
	Range  snapshot.BatchRange `cbor:"1,keyasint"`
	Column schema.ColumnID     `cbor:"2,keyasint"`
}

// GetIDRange returns where run, of a shard whose window has column, has its IDs. token is that of its extent.
func (run IDRun) GetIDRange(column schema.ColumnID, token snapshot.Token) IDRange {
	if run.IsRejects {
		column = schema.RejectIDColumn
	}
	return IDRange{Range: snapshot.BatchRange{Extent: run.Extent, Token: token, Span: run.Span}, Column: column}
}

// ListIDDigestsProcedure is served by workers. Its reply has IDDigestBytes for each ID.
var ListIDDigestsProcedure = rpc.Procedure[IDRange, []byte]{Method: 92, Lane: rpc.Bulk}

// PurgedIDRequest asks which IDs a shard's window has among those of its purged records.
type PurgedIDRequest struct {
	Table schema.TableID `cbor:"1,keyasint"`
	Shard string         `cbor:"2,keyasint"`
	// Digests has IDDigestBytes for each ID.
	Digests []byte `cbor:"3,keyasint"`
}

// PurgedIDReply has indexes of PurgedIDRequest.Digests, for the IDs of valid and of quarantined records.
type PurgedIDReply struct {
	Stored   []uint32 `cbor:"1,keyasint,omitempty"`
	Rejected []uint32 `cbor:"2,keyasint,omitempty"`
}

// FindPurgedIDsProcedure is the procedure of Client.FindPurgedIDs.
var FindPurgedIDsProcedure = leader.Procedure[PurgedIDRequest, PurgedIDReply]{Method: 36}

// FindPurgedIDs is linearizable.
func (c *Client) FindPurgedIDs(ctx context.Context, request *PurgedIDRequest) (*PurgedIDReply, error) {
	return FindPurgedIDsProcedure.Call(ctx, c.leader, request)
}
