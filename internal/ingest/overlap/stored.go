package overlap

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/ingest/remotetable"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// errOutdated marks a failure after which the comparison can start again: a load has been retracted, or the claim revoked.
var errOutdated = errors.New("the loads changed during the comparison")

func markOutdated(err error) error {
	if code := errcode.Code(client.GetErrorCode(err)); code == errcode.NotFound || code == errcode.Conflict {
		return fmt.Errorf("%w: %w", errOutdated, err)
	}
	return err
}

// selection is the stored records of some loads that have a time in times.
type selection struct {
	scope client.LoadScope
	times client.TimeRange
	// rowLimit, unless 0, limits the rows of the result.
	rowLimit int
}

func selectLoads(times client.TimeRange, loads ...client.Load) selection {
	selected := selection{times: times}
	for _, load := range loads {
		selected.scope.Loads = append(selected.scope.Loads, load.ID)
	}
	return selected
}

// storedReader reads selections. It is safe for concurrent use.
type storedReader struct {
	cluster Cluster
	table   *schema.Table
	// snapshot is that of an earlier read. Any snapshot that follows the claim would do, but each new one costs a commit.
	snapshot atomic.Pointer[string]
	// retainedSince is the latest cutoff of any read. It stays nil while retention has removed nothing.
	retainedSince atomic.Pointer[time.Time]
}

func quoteColumnNames(columns []schema.Column) (names []string) {
	for _, column := range columns {
		names = append(names, remotetable.QuoteIdentifier(column.Name))
	}
	return names
}

func (r *storedReader) formatSelect(selected selection, expressions []string) string {
	// The constant keeps a row of NULLs from being an empty line, which the CSV reader would skip.
	text := fmt.Sprintf("SELECT 1, %s FROM public.%s", strings.Join(expressions, ", "), remotetable.QuoteIdentifier(r.table.Name))
	if selected.times != client.UnboundedTimes {
		timeColumn, _ := r.table.FindTimeColumn()
		formatTime := func(microseconds int64) string { return time.UnixMicro(microseconds).UTC().Format(time.RFC3339Nano) }
		text += fmt.Sprintf(" WHERE %s BETWEEN '%s' AND '%s'", remotetable.QuoteIdentifier(timeColumn.Name), formatTime(selected.times.Oldest), formatTime(selected.times.Newest))
	}
	if selected.rowLimit > 0 {
		text += fmt.Sprint(" LIMIT ", selected.rowLimit)
	}
	return text
}

// scanRows calls visit with the values of expressions in each row of the result. It reuses the slice.
func (r *storedReader) scanRows(ctx context.Context, selected selection, expressions []string, visit func(cells []string)) error {
	request := client.ExportRequest{SQL: r.formatSelect(selected, expressions), Raw: true, Scope: &selected.scope}
	if snapshot := r.snapshot.Load(); snapshot != nil {
		request.Snapshot = *snapshot
	}
	output, input := io.Pipe()
	parseResult := make(chan error, 1)
	panics.Go(panics.Exit, func() {
		err := parseRows(output, visit)
		output.CloseWithError(err)
		parseResult <- err
	})
	result, err := r.cluster.Export(ctx, request, input)
	input.CloseWithError(err)
	if parseErr := <-parseResult; err == nil {
		err = parseErr
	}
	if err != nil {
		return markOutdated(fmt.Errorf("read the stored records to compare the file with: %w", err))
	}
	r.snapshot.Store(&result.Snapshot)
	for since := result.RetainedSince; since != nil; {
		if previous := r.retainedSince.Load(); (previous != nil && !since.After(*previous)) || r.retainedSince.CompareAndSwap(previous, since) {
			break
		}
	}
	return nil
}

// getOldestRetainedTime returns the time before which the reads so far have seen no record, or math.MinInt64.
func (r *storedReader) getOldestRetainedTime() int64 {
	if since := r.retainedSince.Load(); since != nil {
		return since.UnixMicro()
	}
	return math.MinInt64
}

func parseRows(output io.Reader, visit func(cells []string)) error {
	reader := csv.NewReader(output)
	reader.ReuseRecord = true
	for isHeader := true; ; isHeader = false {
		switch cells, err := reader.Read(); {
		case errors.Is(err, io.EOF) && !isHeader:
			return nil
		case err != nil:
			return err
		case !isHeader:
			visit(cells[1:])
		}
	}
}

// aggregate returns the values of aggregates, of which NULL is empty.
func (r *storedReader) aggregate(ctx context.Context, selected selection, aggregates ...string) (cells []string, err error) {
	err = r.scanRows(ctx, selected, aggregates, func(row []string) { cells = append(cells, row...) })
	if err == nil && len(cells) != len(aggregates) {
		err = fmt.Errorf("a query of %d aggregates has returned %d values", len(aggregates), len(cells))
	}
	return cells, err
}

func (r *storedReader) countRecords(ctx context.Context, selected selection) (uint64, error) {
	cells, err := r.aggregate(ctx, selected, "count(*)")
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(cells[0], 10, 64)
}

// measureTimes returns the exact time range of a load, or nil if none of its records remains.
func (r *storedReader) measureTimes(ctx context.Context, load client.Load) (*client.TimeRange, error) {
	timeColumn, hasTime := r.table.FindTimeColumn()
	if !hasTime {
		return new(client.UnboundedTimes), nil
	}
	name := remotetable.QuoteIdentifier(timeColumn.Name)
	cells, err := r.aggregate(ctx, selectLoads(client.UnboundedTimes, load), "count(*)", "count("+name+")", "min("+name+")", "max("+name+")")
	switch {
	case err != nil || cells[0] == "0":
		return nil, err
	case cells[0] != cells[1]:
		return new(client.UnboundedTimes), nil
	}
	oldest, oldestErr := time.Parse(time.RFC3339Nano, cells[2])
	newest, newestErr := time.Parse(time.RFC3339Nano, cells[3])
	return &client.TimeRange{Oldest: oldest.UnixMicro(), Newest: newest.UnixMicro()}, errors.Join(oldestErr, newestErr)
}

// filledColumns describes the NULLs of some stored records.
type filledColumns struct {
	// inAnyRecord have a value in at least one record, and inAllRecords in each.
	inAnyRecord, inAllRecords []schema.Column
}

// listComparedColumns returns the columns on which a copy must have the same rows.
// With mayLackValues it omits those with a NULL, unless no other remains.
func (f filledColumns) listComparedColumns(mayLackValues bool) []schema.Column {
	if mayLackValues && len(f.inAllRecords) > 0 {
		return f.inAllRecords
	}
	return f.inAnyRecord
}

// findFilledColumns considers only the given columns.
func (r *storedReader) findFilledColumns(ctx context.Context, selected selection, columns []schema.Column) (filled filledColumns, _ error) {
	aggregates := []string{"count(*)"}
	for _, column := range columns {
		aggregates = append(aggregates, "count("+remotetable.QuoteIdentifier(column.Name)+")")
	}
	cells, err := r.aggregate(ctx, selected, aggregates...)
	if err != nil {
		return filled, err
	}
	for index, cell := range cells[1:] {
		if cell == "0" {
			continue
		}
		if filled.inAnyRecord = append(filled.inAnyRecord, columns[index]); cell == cells[0] {
			filled.inAllRecords = append(filled.inAllRecords, columns[index])
		}
	}
	return filled, nil
}

// scanRowHashes is the function of that name for stored records.
func (r *storedReader) scanRowHashes(ctx context.Context, selected selection, columns []schema.Column, visit func(uint64)) error {
	hasher := rowHasher{columns: columns}
	return r.scanRows(ctx, selected, quoteColumnNames(columns), func(cells []string) { visit(hasher.hashRow(cells)) })
}
