package exporter

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/tablefile"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/export"
)

const (
	// stallInterval is how long a write is blocked before its client counts as idle.
	stallInterval = time.Second
	// outputShareDivisor limits the part of the memory for queries that exports can hold while their clients are idle.
	outputShareDivisor = 4
	// A batch is formatted in the writer's buffers, copied to fileOutput.pending, and may grow by quoting.
	batchCopyCount = 3
)

// fileOutput formats rows into a buffer, so that no row is in use while a write to the client is blocked.
type fileOutput struct {
	client    io.Writer
	columns   []tablefile.Column
	writer    tablefile.Writer
	pending   bytes.Buffer
	allowance *memory.Allowance
	// fixedBytes is the memory that the export holds apart from its pages, writer and pending.
	fixedBytes int
	rowCount   int
}

// countBytes returns the memory that formatting a batch of batchBytes needs.
func (o *fileOutput) countBytes(batchBytes int) int64 {
	return int64(o.fixedBytes + o.writer.EstimateMemory() + batchCopyCount*max(batchBytes, export.BatchBytes))
}

// admitOutput reserves the memory of output, unless other exports hold their whole share.
func (e *Exporter) admitOutput(ctx context.Context, output *fileOutput, reservation *memory.Reservation) (release func(), _ error) {
	byteCount, maxBytes := output.countBytes(0), reservation.GetMaxBytes()/outputShareDivisor
	release = func() {
		reservation.Release()
		e.outputBytes.Add(-byteCount)
	}
	if otherBytes := e.outputBytes.Add(byteCount) - byteCount; otherBytes >= maxBytes {
		return release, errcode.New(errcode.Overloaded, "other exports on this worker hold %s of memory for their output; its --memory allows %s",
			memory.Size(otherBytes).Describe(), memory.Size(maxBytes).Describe())
	}
	output.allowance = memory.NewAllowance(memory.WithReservation(ctx, reservation))
	return release, output.allowance.Cover(byteCount)
}

func (o *fileOutput) writeRows(rows [][]value.Value) error {
	batchBytes := export.CountBytes(rows...)
	for _, row := range rows {
		for index, cell := range row {
			batchBytes += o.columns[index].Type.CountExpansionBytes(cell.Key)
		}
	}
	if err := o.allowance.Cover(o.countBytes(batchBytes)); err != nil {
		return err
	}
	o.rowCount += len(rows)
	return o.writer.WriteRows(rows)
}

// writeResult writes a result that the coordinator has computed.
func (o *fileOutput) writeResult(rows [][]value.Value) (err error) {
	for len(rows) > 0 && err == nil {
		batch := export.ListBatch(rows, 0, len(rows))
		if rows, err = rows[len(batch):], o.writeRows(batch); err == nil {
			err = o.flushPending(func() {})
		}
	}
	return err
}

// flushPending implements export.Config.Flush.
func (o *fileOutput) flushPending(onStall func()) error {
	if o.pending.Len() == 0 {
		return nil
	}
	result := make(chan error, 1)
	panics.Go(func(err error) { result <- err }, func() {
		_, err := o.pending.WriteTo(o.client)
		result <- err
	})
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(stallInterval):
			onStall()
		}
	}
}

func (o *fileOutput) closeFile() error {
	if err := o.writer.Close(); err != nil {
		return err
	}
	return o.flushPending(func() {})
}
