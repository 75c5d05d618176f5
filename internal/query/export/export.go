// Package export streams a result of any size as a sequence of ordinary queries on one snapshot.
//
// Each query restricts the plan to a range of one key, and the ranges follow each other in the result's
// order. So an export needs no protocol of its own: every page is exact, is read from the other copy
// if a worker fails, and stays within the limits of a query. Percentiles of the key give the ranges.
package export

import (
	"context"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/errcode"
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
	// GroupPaging is nil unless the query has groups or partitions that can be divided.
	GroupPaging *plan.GroupPaging
	// TimeColumn is the table's time column, or 0.
	TimeColumn schema.ColumnID
	// PageRecords is the number of records that a page should have at most, and PageBytes the same for its CountBytes.
	PageRecords, PageBytes int
	// OverloadTimeout is how long a query is retried after errcode.Overloaded.
	OverloadTimeout time.Duration
	// RunQuery is called concurrently. It fails with errcode.TooLarge if the result exceeds a limit.
	RunQuery func(context.Context, *plan.Query) (Page, error)
	// WriteRows receives the rows in order, and must neither keep them nor wait for the client.
	WriteRows func([][]value.Value) error
	// Flush follows each WriteRows. It calls onStall at intervals, on the calling goroutine, while it waits for the client.
	Flush func(onStall func()) error
	// IsMemoryScarce reports whether pages that can be requested again should be released.
	IsMemoryScarce func() bool
}

// exporter runs one export.
type exporter struct {
	Config
	paging
	// queue has the parts that are yet to be written, in order.
	queue []queuedPart
	// pageRecords is PageRecords, or fewer if the last page had wide rows.
	pageRecords int
	// hasSmallPages states that the last page was small enough for several to be held at once.
	hasSmallPages bool
}

// Run passes the whole result of the query to WriteRows, or returns an error.
func Run(ctx context.Context, config Config) error {
	config.PageRecords = min(config.PageRecords, plan.GetMaxPageRows())
	e := &exporter{Config: config, paging: paging{pageQuery: config.Query, remaining: plan.Limit{Count: plan.Unlimited}}, pageRecords: config.PageRecords}
	if paged, found := planPaging(e.Query, e.GroupPaging); found && !paged.isSmall() {
		e.paging = paged
	}
	e.queue = []queuedPart{{part: part{filter: e.Query.Filter, window: e.Query.Window, recordCount: unknownCount}}}
	defer func() { releasePages(e.queue) }()
	for len(e.queue) > 0 && e.remaining.Count > 0 {
		rest, err := e.writeFirstPart(ctx)
		if err != nil {
			return err
		}
		releasePages(e.queue[:1])
		e.queue = slices.Replace(e.queue, 0, 1, make([]queuedPart, len(rest))...)
		for index, p := range rest {
			e.queue[index].part = p
		}
	}
	return nil
}

// isWorthTrying reports whether a part may fit one page. Only running it tells how many groups it has.
func (e *exporter) isWorthTrying(p part) bool {
	return len(e.keys) == 0 || e.pageQuery.Records == nil || e.hasPartitions() && p.recordLimit == 0 || p.isIdentical || p.recordCount <= e.pageRecords
}

// writeFirstPart writes or divides the first part of the queue, and returns the parts that replace it.
func (e *exporter) writeFirstPart(ctx context.Context) ([]part, error) {
	p := e.queue[0].part
	if e.queue[0].request == nil && !e.isWorthTrying(p) {
		return e.dividePart(ctx, p, nil)
	}
	page, err := e.waitForFirstPage(ctx)
	if errcode.Get(err) == errcode.TooLarge {
		return e.dividePart(ctx, p, err)
	} else if err != nil {
		return nil, err
	}
	if byteCount := CountBytes(page.Rows...); byteCount > 0 {
		e.pageRecords, e.hasSmallPages = min(e.PageBytes*len(page.Rows)/byteCount+1, e.PageRecords), byteCount <= 2*e.PageBytes
	}
	return e.writePage(p, page)
}

// dividePart returns parts with smaller pages than p. refusal is nil, or the error of the page of p.
func (e *exporter) dividePart(ctx context.Context, p part, refusal error) ([]part, error) {
	if e.pageQuery == e.Query {
		paged, found := planPaging(e.Query, e.GroupPaging)
		if !found {
			return nil, errcode.New(errcode.TooLarge, "%w; an export can exceed that only with records or groups, "+
				"which for groups are ordered by their keys or not at all, and for records with a window function or DISTINCT ON by its partition; "+
				"with unnest, the first sort key of records must not be an element; "+
				"if a key of a JOIN matches several rows, only records can, ordered first by a column of the larger side", refusal)
		}
		writtenCount := e.remaining.Offset
		e.paging = paged
		e.remaining.Offset, e.remaining.Count = e.remaining.Offset+writtenCount, e.remaining.Count-writtenCount
	}
	switch {
	case p.keyIndex < len(e.keys) && e.hasPartitions() && e.countEqualWindowKeys(p) >= 0:
		return e.splitPartition(ctx, p, refusal != nil)
	case p.keyIndex < len(e.keys):
		return e.splitPart(ctx, p, refusal != nil)
	case p.recordLimit == 1:
		return nil, refusal
	case e.hasPartitions() && e.GroupPaging.DividesIdenticalRecords:
		return e.divideIdenticalRecords(ctx, p)
	case e.hasPartitions() && e.Query.Steps[0].Expand != nil:
		return nil, errcode.New(errcode.TooLarge, "an export needs all rows with equal sort keys before the first element of unnest in one page, "+
			"as it does before a column of a JOIN with repeated keys, "+
			"but they exceed %d rows or the worker's memory: add a more selective key before the element in ORDER BY, or remove the element from ORDER BY", plan.MaxResultRows)
	case e.hasPartitions():
		return nil, errcode.New(errcode.TooLarge, "an export needs all records with equal leading sort keys in one page if the query has a window function, "+
			"but they exceed %d records or the worker's memory: add a key, such as the hour, to both PARTITION BY and the start of ORDER BY. "+
			"A partition can be divided only for row_number, rank, lag, lead, and totals or running aggregates without a sum of floats, in the order of the result", plan.MaxResultRows)
	case p.isIdentical || p.cursor != nil && p.cursor.rowLimit == 1:
		return nil, refusal
	case e.pageQuery.Records != nil:
		counts, err := e.aggregate(ctx, p, plan.Aggregate{Function: plan.Count})
		if err != nil {
			return nil, err
		}
		p.isIdentical, p.identicalCount = true, int(counts[0].Key.Int())
	case p.cursor == nil:
		p.cursor = &cursor{rowLimit: max(1, e.PageRecords-1)} // Its query returns one more row.
	default:
		p.cursor = &cursor{rowLimit: max(1, p.cursor.rowLimit/4), lastKeys: p.cursor.lastKeys}
	}
	return []part{p}, nil
}

// writePage applies the query's OFFSET and LIMIT, which span the pages. It returns what remains of p.
func (e *exporter) writePage(p part, page *pageResult) ([]part, error) {
	rowIndex, isReleased := min(e.remaining.Offset, page.rowCount), false
	e.remaining.Offset -= rowIndex
	onStall := func() { isReleased = isReleased || e.IsMemoryScarce() && releasePages(e.queue) }
	for rowIndex < page.rowCount && e.remaining.Count > 0 {
		e.maybeReleasePrefetchedPages()
		batch := ListBatch(page.Rows, rowIndex, min(page.rowCount-rowIndex, e.remaining.Count))
		rowIndex, e.remaining.Count = rowIndex+len(batch), e.remaining.Count-len(batch)
		if err := e.WriteRows(batch); err != nil {
			return nil, err
		}
		if err := e.Flush(onStall); err != nil {
			return nil, err
		}
	}
	switch {
	case isReleased: // The order of a result is determined, so the repeated page begins with the rows that were written.
		e.remaining.Offset = rowIndex
	case page.next != nil:
		p.cursor = page.next
	default:
		return nil, nil
	}
	return []part{p}, nil
}
