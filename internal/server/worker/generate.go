package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/query/expression"
	"github.com/shardstat/shardstat/internal/query/generation"
	"github.com/shardstat/shardstat/internal/query/sql"
)

var errInvalidGeneration = errors.New("invalid expression")

// generationError says that a generated column fails for a record.
type generationError struct{ error }

func (e generationError) Unwrap() error { return e.error }

// storeWithGeneratedColumns is parseAndStore that quarantines the records for which a generated
// column fails. The parser looks for those only after a failure, because it computes each column once more.
func (w *write) storeWithGeneratedColumns(ctx context.Context, table *catalog.Table) (*BatchResult, error) {
	w.Options.CheckedTable = nil
	result, err := w.parseAndStore(ctx, table)
	if _, isGenerationError := errors.AsType[generationError](err); !isGenerationError || !w.Options.Quarantine || w.Format == "" {
		return result, err
	}
	w.Options.CheckGeneratedColumns(table.Schema)
	w.Options.NewRowCheck = func(table *schema.Table, vectors []*batch.Vector) logformat.RowCheck {
		return generation.NewRowCheck(memory.WithReservation(ctx, w.memory), table, vectors)
	}
	return w.parseAndStore(ctx, table)
}

// addGeneratedColumns returns records with a vector for each generated column of table, or records itself if there is none.
// With isRejects a value that fails is NULL, because a reject cannot be quarantined again.
func (w *write) addGeneratedColumns(ctx context.Context, table *schema.Table, records *batch.Batch, isRejects bool) (*batch.Batch, error) {
	if table.OmitGeneratedColumns() == table {
		return records, nil
	}
	extended := &batch.Batch{RowCount: records.RowCount, Vectors: slices.Clip(records.Vectors)}
	err := w.worker.cores.NewJob().Run(ctx, func(ctx context.Context) error {
		for _, column := range table.Columns {
			if column.GeneratedAs == "" {
				continue
			}
			vector, err := w.computeVector(ctx, table, column, records, isRejects)
			if errors.Is(err, errInvalidGeneration) && column.HasOlderRecords {
				continue // An earlier release accepted the expression. No query reads the column, and it must not stop the table's ingest.
			} else if err != nil {
				return err
			}
			extended.Vectors = append(extended.Vectors, vector)
		}
		if err := extended.Validate(table); err != nil {
			return generationError{err}
		}
		return nil
	})
	return extended, err
}

// findFailedChecks computes the columns of table.ColumnChecks. A failure does not refuse records, since the column may never be added.
func (w *write) findFailedChecks(ctx context.Context, table *schema.Table, records *batch.Batch) (failed schema.ColumnCheckSet, _ error) {
	for index, check := range table.ColumnChecks {
		reservedBytes := w.memory.GetBytes()
		err := w.worker.cores.NewJob().Run(ctx, func(ctx context.Context) error {
			_, err := w.computeVector(ctx, table, check.Column, records, false)
			return err
		})
		w.memory.Shrink(w.memory.GetBytes() - reservedBytes)
		if err != nil && (ctx.Err() != nil || errcode.Get(err) == errcode.Overloaded) {
			return 0, err
		} else if err != nil {
			failed |= 1 << index
		}
	}
	return failed, nil
}

func (w *write) computeVector(ctx context.Context, table *schema.Table, column schema.Column, records *batch.Batch, isRejects bool) (batch.Vector, error) {
	vector := batch.Vector{Column: column.ID, Type: column.Type.GetStorageType()}
	node, err := sql.BindGeneration(ctx, table, column)
	if err != nil && ctx.Err() != nil {
		return vector, ctx.Err()
	}
	if err != nil {
		return vector, fmt.Errorf("%w: %w", errInvalidGeneration, err)
	}
	program, err := expression.CompileContext(memory.WithReservation(ctx, w.memory), node)
	if err != nil {
		return vector, err
	}
	defer program.Release()
	var inputs []vectorReader
	for _, input := range node.ListInputs() {
		if source := records.FindVector(schema.ColumnID(input.Input)); source != nil {
			inputs = append(inputs, vectorReader{vector: source, nullRows: source.NullRows})
		}
	}
	const chunkBytes, cellBytes = 256 << 10, 8
	row, unreservedBytes := make([]expression.Datum, table.GetMaxColumnID()), 0
	for index := range records.RowCount {
		for position := range inputs {
			row[inputs[position].vector.Column-1] = inputs[position].readNext(index)
		}
		result, err := program.Evaluate(row)
		if expression.IsMemoryError(err) { // It is no fault of the record, which must not be quarantined or get a NULL.
			return vector, fmt.Errorf("generated column %q: %w", column.Name, err)
		}
		if isRejects && ctx.Err() == nil && (err != nil || !fitsColumn(table, column, result)) {
			result, err = expression.Datum{}, nil
		}
		if errcode.Get(err) == errcode.Unsupported { // The expression is supported, so the record has the unsupported argument.
			err = errcode.New(errcode.InvalidInput, "%s", err.Error())
		}
		if err != nil {
			return vector, generationError{fmt.Errorf("record %d, generated column %q: %w", index+1, column.Name, err)}
		}
		result.AppendTo(&vector)
		// A growing slice has up to twice the capacity that it needs.
		if unreservedBytes += 2 * (cellBytes + len(result.Text)); unreservedBytes >= chunkBytes {
			if err := w.memory.TryGrow(int64(unreservedBytes)); err != nil {
				return vector, err
			}
			if unreservedBytes, err = 0, cpu.Yield(ctx); err != nil {
				return vector, err
			}
		}
	}
	return vector, nil
}

func fitsColumn(table *schema.Table, column schema.Column, datum expression.Datum) bool {
	row := batch.Batch{RowCount: 1, Vectors: []batch.Vector{{Column: column.ID, Type: column.Type.GetStorageType()}}}
	datum.AppendTo(&row.Vectors[0])
	return row.Validate(table) == nil
}

// vectorReader reads the rows of a vector in order. nullRows holds those that are still ahead.
type vectorReader struct {
	vector   *batch.Vector
	nullRows []uint32
}

func (r *vectorReader) readNext(row int) expression.Datum {
	isNull := len(r.nullRows) > 0 && int(r.nullRows[0]) == row
	if isNull {
		r.nullRows = r.nullRows[1:]
	}
	return generation.ReadDatum(r.vector, row, isNull)
}
