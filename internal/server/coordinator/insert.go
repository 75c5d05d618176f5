package coordinator

import (
	"cmp"
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/service"
	"github.com/shardstat/shardstat/internal/catalog/state"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/sql"
	"github.com/shardstat/shardstat/internal/server/worker"
)

// insertRows stores the rows of statement as one batch, through any worker, and records its progress in insertion. All attempts
// of one request share the batch's idempotency key, so it is stored once even if a worker that seemed to have failed commits it later.
func (c *Coordinator) insertRows(ctx context.Context, request *Request, statement *sql.Insert, insertion *state.Insertion) error {
	environment := c.newEnvironment(ctx, request)
	table, err := findInsertedTable(ctx, statement, environment)
	if err != nil {
		return err
	}
	first, err := c.catalog.BeginInsertion(ctx, state.Insertion{Table: table.ID, Time: environment.Now.UnixMicro()})
	if err != nil {
		return err
	}
	if *insertion = first; first.Batch.Extent != 0 {
		return nil
	}
	environment.Now = time.UnixMicro(first.Time)
	for table.ID == first.Table {
		insertion.Batch, err = c.storeRows(ctx, request, statement, table, environment)
		if errcode.Get(err) != errcode.Conflict {
			return err
		}
		// The worker refuses a batch for another definition than the current one.
		current, findErr := findInsertedTable(ctx, statement, environment)
		if findErr != nil || current.ComputeClientDigest() == table.ComputeClientDigest() {
			return cmp.Or(findErr, err)
		}
		table = current
	}
	return errcode.New(errcode.NotFound, "table %q was dropped after this INSERT had begun", statement.Table)
}

func findInsertedTable(ctx context.Context, statement *sql.Insert, environment sql.Environment) (*schema.Table, error) {
	table, _, err := environment.Catalog.FindRelation(ctx, statement.Table)
	if err != nil {
		return nil, err
	} else if table == nil {
		return nil, errcode.New(errcode.Unsupported, "INSERT into the view %q is not supported", statement.Table)
	}
	return table.Schema, nil
}

// storeRows binds statement to table, and has a worker store or refuse the batch.
func (c *Coordinator) storeRows(
	ctx context.Context, request *Request, statement *sql.Insert, table *schema.Table, environment sql.Environment,
) (catalog.BatchID, error) {
	var records *batch.Batch
	err := c.cores.compute(memory.WithReservation(ctx, request.ResultMemory), request.User, func(ctx context.Context) (err error) {
		records, err = sql.BindInsert(ctx, statement, table, environment)
		return err
	})
	if err != nil {
		return catalog.BatchID{}, err
	}
	insertion := &worker.Insertion{
		Table: table.Name, Definition: table.ComputeClientDigest().String(),
		Key: service.GetRequestID(ctx).FormatInsertionKey(), Batch: batch.Encode(records),
	}
	return c.sendInsertion(ctx, table.ID, insertion)
}
