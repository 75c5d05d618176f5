// Package export streams a result of any size as a sequence of ordinary queries on one snapshot.
//
// Each query restricts the plan to a range of one key, and the ranges follow each other in the result's
// order. So an export needs no protocol of its own: every page is exact, is read from the other copy
// if a worker fails, and stays within the limits of a query. Percentiles of the key give the ranges.
package export

import (
	"context"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// PagesInFlight is the number of pages that are requested or held at once.
const PagesInFlight = 4

// Page is some consecutive rows of a result. Release frees their memory.
type Page struct {
	Rows    [][]value.Value
	Release func()
}

// Config is one export.
type Config struct {
	Query *plan.Query
	// TimeColumn is the table's time column, or 0.
	TimeColumn schema.ColumnID
	// PageRecords is the number of records that a page should have at most.
	PageRecords int
	// RunQuery is called concurrently. It fails with errcode.TooLarge if the result exceeds a limit.
	RunQuery func(context.Context, *plan.Query) (Page, error)
	// WriteRows receives the rows in order, and must not keep them.
	WriteRows func([][]value.Value) error
}

// exporter runs one export.
type exporter struct {
	Config
	paging
}

// Run passes the whole result of the query to WriteRows, or returns an error.
func Run(ctx context.Context, config Config) error {
	e := &exporter{Config: config, paging: planPaging(config.Query)}
	whole := part{filter: e.pageQuery.Filter, window: e.pageQuery.Window, recordCount: unknownCount}
	return e.writeParts(ctx, []part{whole})
}

// isWorthTrying reports whether a part may fit one page. Only running it tells how many groups it has.
func (e *exporter) isWorthTrying(p part) bool {
	return len(e.keys) == 0 || e.pageQuery.Records == nil || p.recordCount <= e.PageRecords
}

type pageResult struct {
	Page
	err error
}

// writeParts writes each of parts in order, and requests the next ones meanwhile.
func (e *exporter) writeParts(ctx context.Context, parts []part) error {
	ctx, cancel := context.WithCancel(ctx)
	results := make([]chan pageResult, len(parts))
	var requests sync.WaitGroup
	defer func() {
		cancel()
		requests.Wait()
		for _, result := range results {
			if len(result) > 0 {
				(<-result).release()
			}
		}
	}()
	for index := 0; index < len(parts) && e.remaining.Count > 0; index++ {
		// Nothing is requested past a part that must be split, because its own pages need the memory first.
		for next := index; next < min(index+PagesInFlight, len(parts)) && e.isWorthTrying(parts[next]); next++ {
			if results[next] == nil {
				results[next] = make(chan pageResult, 1)
				requests.Go(func() {
					page, err := e.requestPage(ctx, parts[next])
					results[next] <- pageResult{page, err}
				})
			}
		}
		if err := e.writePart(ctx, parts[index], results[index]); err != nil {
			return err
		}
	}
	return nil
}

func (e *exporter) requestPage(ctx context.Context, p part) (_ Page, err error) {
	defer panics.Recover(&err)
	return e.RunQuery(ctx, p.restrict(e.pageQuery))
}

func (r pageResult) release() {
	if r.err == nil {
		r.Release()
	}
}

// writePart writes the page that result delivers. If result is nil or the page was too large, it splits the part.
func (e *exporter) writePart(ctx context.Context, p part, result chan pageResult) error {
	var refusal error
	if result != nil {
		page := <-result
		if refusal = page.err; refusal == nil {
			defer page.Release()
			return e.writeLimited(page.Rows)
		} else if errcode.Get(refusal) != errcode.TooLarge {
			return refusal
		}
	}
	switch {
	case p.keyIndex < len(e.keys):
		parts, err := e.splitPart(ctx, p, refusal != nil)
		if err != nil {
			return err
		}
		return e.writeParts(ctx, parts)
	case len(e.keys) > 0 && e.pageQuery.Records != nil:
		return e.writeIdenticalRecords(ctx, p)
	}
	return errcode.New(errcode.TooLarge, "%w; an export can exceed that only with records or groups, "+
		"which for groups are ordered by their keys or not at all, and without a window function over all of them", refusal)
}

// writeLimited applies the query's OFFSET and LIMIT, which span the pages.
func (e *exporter) writeLimited(rows [][]value.Value) error {
	skippedCount := min(e.remaining.Offset, len(rows))
	rows = rows[skippedCount:][:min(e.remaining.Count, len(rows)-skippedCount)]
	e.remaining.Offset, e.remaining.Count = e.remaining.Offset-skippedCount, e.remaining.Count-len(rows)
	if len(rows) == 0 {
		return nil
	}
	return e.WriteRows(rows)
}

// writeIdenticalRecords writes a part whose records are equal in every column that the query reads.
func (e *exporter) writeIdenticalRecords(ctx context.Context, p part) error {
	counts, err := e.aggregate(ctx, p, plan.Aggregate{Function: plan.Count})
	if err != nil {
		return err
	}
	query := p.restrict(e.pageQuery)
	query.Records = &plan.Records{Columns: query.Records.Columns, Limit: 1}
	page, err := e.RunQuery(ctx, query)
	if err != nil {
		return err
	}
	defer page.Release()
	for count := int(counts[0].Key.Int()); count > 0 && e.remaining.Count > 0 && err == nil; count -= e.PageRecords {
		err = e.writeLimited(slices.Repeat(page.Rows, min(count, e.PageRecords)))
	}
	return err
}
