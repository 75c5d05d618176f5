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
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/worker"
)

// insertRows stores the rows of statement as one batch, through any worker. All attempts of one request share the batch's
// idempotency key, so it is stored once even if a worker that seemed to have failed commits it later.
func (c *Coordinator) insertRows(ctx context.Context, request *Request, statement *sql.Insert) error {
	table, records, err := c.bindFirstAttempt(ctx, request, statement)
	if err != nil {
		return err
	}
	insertion := &worker.Insertion{
		Table: table.Name, Definition: table.ComputeClientDigest().String(),
		Key: fmt.Sprintf("insert-%x", service.GetRequestID(ctx)), Batch: batch.Encode(records),
	}
	// The same worker takes all rows of a table while it is up, so that they share few extents.
	for attempt := int(table.ID); ; attempt++ {
		err = c.tryInsertion(ctx, insertion, attempt)
		switch code := errcode.Get(err); {
		case err == nil, code == errcode.InvalidInput, code == errcode.TooLarge, code == errcode.Conflict, code == errcode.NotFound, code == errcode.Expired:
			return err
		case clock.Sleep(ctx, insertionRetryDelay) != nil:
			return errcode.New(errcode.Timeout, "the rows may or may not be stored, because no worker has confirmed them in time: %s", err.Error())
		}
	}
}

// bindFirstAttempt returns the table and the records of statement as the first attempt of its request has bound them, on any coordinator.
func (c *Coordinator) bindFirstAttempt(ctx context.Context, request *Request, statement *sql.Insert) (*schema.Table, *batch.Batch, error) {
	environment, bindingContext := c.newEnvironment(ctx, request), memory.WithReservation(ctx, request.ResultMemory)
	own := state.Insertion{Time: environment.Now.UnixMicro()}
	table, records, err := bindInsert(bindingContext, statement, environment)
	if table != nil {
		own.Table = table.ID
	}
	first, firstErr := c.catalog.BeginInsertion(ctx, own, err)
	switch {
	case firstErr != nil:
		return nil, nil, firstErr
	case first.Table != own.Table:
		return nil, nil, errcode.New(errcode.NotFound, "table %q was dropped after an earlier attempt of this INSERT, which may have stored its rows", statement.Table)
	case first.Time != own.Time:
		environment.Now = time.UnixMicro(first.Time)
		if records, err = sql.BindInsert(bindingContext, statement, table, environment); err != nil {
			err = fmt.Errorf("an earlier attempt of this INSERT may have stored its rows: %w", err)
		}
	}
	return table, records, err
}

// bindInsert also returns the table if only the rows of statement are invalid.
func bindInsert(ctx context.Context, statement *sql.Insert, environment sql.Environment) (*schema.Table, *batch.Batch, error) {
	table, _, err := environment.Catalog.FindRelation(ctx, statement.Table)
	if err != nil {
		return nil, nil, err
	} else if table == nil {
		return nil, nil, errcode.New(errcode.Unsupported, "INSERT into the view %q is not supported", statement.Table)
	}
	records, err := sql.BindInsert(ctx, statement, table.Schema, environment)
	return table.Schema, records, err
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
