package export

import (
	"context"
	"time"

	"github.com/shardstat/shardstat/internal/base/clock"
	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// memoryCheckInterval bounds how long prefetched pages hold memory that the awaited page needs.
const memoryCheckInterval = 50 * time.Millisecond

// pageResult is the rows of one part.
type pageResult struct {
	Page
	// rowCount exceeds len(Rows) for identical records, whose one row is repeated.
	rowCount int
	// next is set if the part has a further page.
	next *cursor
}

// request is a page that is being computed or held. result and err are valid once done is closed.
type request struct {
	cancel context.CancelFunc
	done   chan struct{}
	result pageResult
	err    error
}

// queuedPart is a part that is yet to be written. request is nil until its page is requested.
type queuedPart struct {
	part
	request *request
}

// startRequests requests the first count pages of the queue.
// Nothing is requested past a part that must be split, because its own pages need the memory first.
func (e *exporter) startRequests(ctx context.Context, count int) {
	for index, queued := range e.queue[:min(count, len(e.queue))] {
		if queued.request != nil {
			continue
		} else if !e.isWorthTrying(queued.part) {
			return
		}
		ctx, cancel := context.WithCancel(ctx)
		started := &request{cancel: cancel, done: make(chan struct{})}
		e.queue[index].request = started
		panics.Go(panics.Exit, func() {
			defer close(started.done)
			started.result, started.err = e.requestPage(ctx, queued.part)
		})
	}
}

// releasePages cancels the requests of parts and frees their pages. It reports whether there were any.
func releasePages(parts []queuedPart) (found bool) {
	for _, queued := range parts {
		if queued.request != nil {
			queued.request.cancel()
		}
	}
	for index, queued := range parts {
		if queued.request != nil {
			if <-queued.request.done; queued.request.err == nil {
				queued.request.result.Release()
			}
			queued.request.result, parts[index].request, found = pageResult{}, nil, true
		}
	}
	return found
}

// waitForFirstPage returns the page of the first part of the queue, and requests the next ones meanwhile.
func (e *exporter) waitForFirstPage(ctx context.Context) (*pageResult, error) {
	if e.startRequests(ctx, 1); e.hasSmallPages && !e.IsMemoryScarce() {
		e.startRequests(ctx, PagesInFlight)
	}
	ticker := time.NewTicker(memoryCheckInterval)
	defer ticker.Stop()
	for startTime := time.Now(); ; {
		first := e.queue[0].request
		select {
		case <-ticker.C:
			e.maybeReleasePrefetchedPages()
		case <-first.done:
			if errcode.Get(first.err) != errcode.Overloaded {
				return &first.result, first.err
			}
			if err := e.waitToRetry(ctx, startTime, first.err); err != nil {
				return nil, err
			}
			releasePages(e.queue[:1])
			e.queue[0].recordCount = 0 // It is tried again even if the pages have become smaller.
			e.startRequests(ctx, 1)
		}
	}
}

// waitToRetry precedes another try of a query for the first part that has failed with overloadErr, an errcode.Overloaded.
// It returns overloadErr if OverloadTimeout has passed since startTime, and the export holds no other page.
func (e *exporter) waitToRetry(ctx context.Context, startTime time.Time, overloadErr error) error {
	// On another node, the later pages may have taken the memory.
	hasReleasedPages := releasePages(e.queue[1:])
	if !hasReleasedPages && time.Since(startTime) >= e.OverloadTimeout {
		return overloadErr
	}
	return clock.Sleep(ctx, memoryCheckInterval)
}

// runSplitQuery is RunQuery for a query that divides the first part. Like a page, it is retried after errcode.Overloaded.
func (e *exporter) runSplitQuery(ctx context.Context, query *plan.Query) (Page, error) {
	for startTime := time.Now(); ; {
		page, err := e.RunQuery(ctx, query)
		if errcode.Get(err) != errcode.Overloaded {
			return page, err
		}
		if err := e.waitToRetry(ctx, startTime, err); err != nil {
			return Page{}, err
		}
	}
}

func (e *exporter) maybeReleasePrefetchedPages() {
	if e.IsMemoryScarce() {
		releasePages(e.queue[1:])
	}
}

func (e *exporter) requestPage(ctx context.Context, p part) (result pageResult, err error) {
	defer panics.Recover(&err)
	query := p.restrict(e.pageQuery)
	switch {
	case p.isIdentical:
		query.Records = &plan.Records{Columns: query.Records.Columns, Limit: 1}
	case p.recordLimit > 0:
		query.Records = &plan.Records{Columns: query.Records.Columns, Limit: p.recordLimit}
		query.Steps = append([]plan.Step{{Limit: &plan.Limit{Count: p.recordLimit}}}, e.listCarriedSteps(p.carries)...)
	case p.carries != nil:
		query.Steps = e.listCarriedSteps(p.carries)
	case p.cursor != nil:
		if query.Steps, err = e.listCursorSteps(p.cursor); err != nil {
			return result, err
		}
	}
	if result.Page, err = e.RunQuery(ctx, query); err != nil {
		return result, err
	}
	if p.cursor != nil {
		result.Rows, result.next, err = p.cursor.trimRows(result.Rows, len(e.GroupPaging.Order))
		if err != nil {
			result.Release()
			return pageResult{}, err
		}
	}
	if result.rowCount = len(result.Rows); p.isIdentical {
		result.rowCount = p.identicalCount
	}
	return result, nil
}
