package coordinator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/worker"
)

// insertRows stores the rows of statement as one batch, through any worker. All attempts of one request share the batch's
// idempotency key, so it is stored once even if a worker that seemed to have failed commits it later.
func (c *Coordinator) insertRows(ctx context.Context, request *Request, statement *sql.Insert) error {
	environment := c.newEnvironment(ctx, request)
	table, _, err := environment.Catalog.FindRelation(ctx, statement.Table)
	if err != nil {
		return err
	} else if table == nil {
		return errcode.New(errcode.Unsupported, "INSERT into the view %q is not supported", statement.Table)
	}
	records, err := sql.BindInsert(memory.WithReservation(ctx, request.ResultMemory), statement, table.Schema, environment)
	if err != nil {
		return err
	}
	insertion := &worker.Insertion{
		Table: table.Schema.Name, Definition: table.Schema.ComputeClientDigest().String(),
		Key: fmt.Sprintf("insert-%x", service.GetRequestID(ctx)), Batch: batch.Encode(records),
	}
	// The same worker takes all rows of a table while it is up, so that they share few extents.
	for attempt := int(table.Schema.ID); ; attempt++ {
		err = c.tryInsertion(ctx, insertion, attempt)
		switch code := errcode.Get(err); {
		case err == nil, code == errcode.InvalidInput, code == errcode.TooLarge, code == errcode.Conflict, code == errcode.NotFound, code == errcode.Expired:
			return err
		case clock.Sleep(ctx, insertionRetryDelay) != nil:
			return errcode.New(errcode.Timeout, "the rows may or may not be stored, because no worker has confirmed them in time: %s", err.Error())
		}
	}
}

const (
	insertionRetryDelay = 50 * time.Millisecond
	// insertionTimeout is the time after which another worker gets the batch too.
	insertionTimeout = 5 * time.Second
)

func (c *Coordinator) tryInsertion(ctx context.Context, insertion *worker.Insertion, attempt int) error {
	var candidates []snapshot.Worker
	if roster := c.catalog.GetRoster(); roster != nil {
		candidates = slices.DeleteFunc(slices.Clone(roster.Workers), func(candidate snapshot.Worker) bool { return candidate.Down })
	}
	if len(candidates) == 0 {
		return errcode.New(errcode.ShardUnavailable, "no worker is up")
	}
	ctx, cancel := context.WithTimeout(ctx, insertionTimeout)
	defer cancel()
	_, err := worker.InsertProcedure.Call(ctx, c.transport, candidates[attempt%len(candidates)].Peer, insertion)
	return err
}
