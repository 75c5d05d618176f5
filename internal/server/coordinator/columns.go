package coordinator

import (
	"context"
	"errors"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// chooseColumns hides the columns of the first table that were added after the snapshot, which would change SELECT * and take the names of aliases.
// A statement that is invalid without them sees as few as it needs, so that no further column changes its meaning either.
func (e *selectExecution) chooseColumns(ctx context.Context, statement *sql.Select, replayed *storedReceipt) {
	count, currentCount := e.firstTable.view.ColumnCount, len(e.firstTable.view.Table.Schema.Columns)
	for ; count < currentCount && ctx.Err() == nil; count++ {
		if err := e.checkWithColumns(ctx, statement, count); !isMissingColumnError(err) {
			break
		}
	}
	if replayed != nil && replayed.TableColumnCount > 0 {
		count = min(replayed.TableColumnCount, currentCount)
	}
	e.firstTable.setColumnCount(count)
}

// isMissingColumnError reports whether a further column of the table could resolve err.
func isMissingColumnError(err error) bool {
	return errors.Is(err, sql.ErrUndefinedColumn) || errors.Is(err, sql.ErrExcessAliases) || errors.Is(err, sql.ErrUndefinedPosition) ||
		errors.Is(err, sql.ErrUnequalColumnCounts) || errors.Is(err, sql.ErrSubqueryColumnCount)
}

// checkWithColumns returns the error of binding statement to the first columnCount columns of the table.
func (e *selectExecution) checkWithColumns(ctx context.Context, statement *sql.Select, columnCount int) (err error) {
	defer panics.Recover(&err) // The caller still has to release the view.
	reservation := e.coordinator.memory.NewReservation(memory.Query, "the description of a query")
	defer reservation.Release()
	environment := e.environment
	environment.RunSubquery = nil
	e.firstTable.setColumnCount(columnCount)
	return e.coordinator.cores.compute(memory.WithReservation(ctx, reservation), e.request.User, func(ctx context.Context) error {
		_, _, err := sql.Describe(ctx, statement, environment)
		return err
	})
}
