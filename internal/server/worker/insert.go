package worker

import (
	"bytes"
	"context"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/rpc"
)

// InsertProcedure stores the rows of an INSERT statement, which a coordinator has turned into a batch.
var InsertProcedure = rpc.Procedure[Insertion, catalog.BatchID]{Method: 124, Lane: rpc.Bulk}

// Insertion has the fields of a BatchRequest with an idempotency key.
type Insertion struct {
	Table      string `cbor:"1,keyasint"`
	Definition string `cbor:"2,keyasint"`
	Key        string `cbor:"3,keyasint"`
	// Batch is the result of batch.Encode.
	Batch []byte `cbor:"4,keyasint"`
}

// insertShard is the shard of all inserted rows. It must not be the worker's name, because a retry may reach another worker.
const insertShard = "sql"

func (w *Worker) serveInsertion(ctx context.Context, insertion *Insertion) (*catalog.BatchID, error) {
	result, err := w.WriteBatch(ctx, &BatchRequest{
		Table: insertion.Table, Shard: insertShard, Identity: Identity{Key: insertion.Key}, Definition: insertion.Definition,
		Body: bytes.NewReader(insertion.Batch), BodyBytes: int64(len(insertion.Batch)),
	})
	if err != nil {
		return nil, err
	}
	return &result.Batch, nil
}
