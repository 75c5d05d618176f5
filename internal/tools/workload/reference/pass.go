package reference

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// NewLocalCounter returns the Counter that regenerates all records in this process, within about memoryBytes.
func NewLocalCounter(dataset *workload.Dataset, memoryBytes int64) Counter {
	return newLocalCounter(dataset, computeLimits(dataset.Spec, memoryBytes))
}

func newLocalCounter(dataset *workload.Dataset, limits limits) Counter {
	return func(ctx context.Context, pass *Pass) (*PassResult, error) {
		p, table, claimCount := newPlan(dataset, pass, limits, 1), newKeyTable(dataset, pass, limits), 0
		claim := func(context.Context) (int, error) {
			claimCount++
			return claimCount - 1, nil
		}
		if _, err := p.processUnits(ctx, 1, claim, table.dense, func(_ int, entries []keyEntry) { table.addEntries(entries) }); err != nil {
			return nil, err
		}
		result := table.findRivals(dataset, pass.Requests)
		for index, a := range p.accumulators {
			if a.tally != nil {
				result.Tallies[index] = a.tally
			}
		}
		return result, nil
	}
}

// processUnits runs the plan on all cores, for the units that claim returns. A listing pass divides its keys
// among checkerCount owners, and passes them to send, except those that it counts in dense.
func (p *plan) processUnits(ctx context.Context, checkerCount int, claim claimFunc, dense *denseTable, send sendFunc) (processed coverage, err error) {
	unitSpanCount := p.getUnitSpanCount(checkerCount)
	queue := make(chan int, unitSpanCount)
	go func() {
		defer close(queue)
		err = p.claimSpans(ctx, unitSpanCount, claim, queue)
	}()
	var mutex sync.Mutex
	runParallel(runtime.GOMAXPROCS(0), func(int) {
		t := &thread{plan: p, states: make([]selectionState, len(p.selections))}
		if p.pass.ListsKeys {
			t.sender = newKeySender(p.pass.FirstSlice, checkerCount, send)
			t.dense = denseBuffer{dense, make([][]uint32, dense.blockCount)}
			defer t.sender.flush()
		}
		for index := range queue {
			t.processSpan(index)
			mutex.Lock()
			processed.SpanCount, processed.Checksum = processed.SpanCount+1, processed.Checksum+t.chunk.computeChecksum()
			mutex.Unlock()
		}
		for selectionIndex, s := range p.selections {
			t.states[selectionIndex].advanceToSpan(s, len(p.spans))
		}
	})
	for index := range p.spans {
		processed.PlanChecksum += p.spans[index].computeChecksum()
	}
	return processed, err
}

// thread is the private state of one goroutine of a pass. It sees its spans in ascending order.
type thread struct {
	plan  *plan
	chunk chunk
	// states[i] belongs to plan.selections[i].
	states []selectionState
	// sender and dense are unset in a counting pass.
	dense                              denseBuffer
	sender                             *keySender
	order                              valueOrder
	selectedRows, visibleRows, scratch rowBuffer
}

// selectionState is one thread's running totals of a selection.
type selectionState struct {
	// totals is indexed like selection.rankings, and isShared like selection.members.
	totals   []*runningTotals
	isShared []bool
}

// advanceToSpan settles the tallies of the members whose shared spans have begun or ended.
func (state *selectionState) advanceToSpan(s *selection, spanIndex int) {
	if state.isShared == nil {
		state.totals, state.isShared = make([]*runningTotals, len(s.rankings)), make([]bool, len(s.members))
	}
	for index := range s.members {
		m := &s.members[index]
		isShared := m.firstSharedSpan <= spanIndex && spanIndex < m.endSharedSpan
		if isShared == state.isShared[index] {
			continue
		}
		state.isShared[index] = isShared
		switch totals := &state.totals[m.rankingIndex]; {
		case *totals == nil:
			*totals = newRunningTotals(s.rankings[m.rankingIndex])
			(*totals).memberCount++
		case isShared:
			(*totals).addToTally(m.accumulator, -1)
			(*totals).memberCount++
		default:
			(*totals).addToTally(m.accumulator, 1)
			if (*totals).memberCount--; (*totals).memberCount == 0 {
				*totals = nil
			}
		}
	}
}

func (t *thread) processSpan(index int) {
	t.chunk.generate(t.plan.dataset, t.plan.spans[index], t.plan.families, &t.scratch)
	for selectionIndex, s := range t.plan.selections {
		t.states[selectionIndex].advanceToSpan(s, index)
		t.processSelection(s, &t.states[selectionIndex])
	}
}

func (t *thread) processSelection(s *selection, state *selectionState) {
	chunk, overlapsTimelyRows := &t.chunk, false
	rows := t.selectRows(s, &chunk.late)
	for index := range s.members {
		a := s.members[index].accumulator
		overlapsTimelyRows = overlapsTimelyRows || a.overlapsTimelyRows(&chunk.span)
		if len(rows) > 0 {
			t.processRows(s, a, a.keepVisibleRows(chunk, rows, &t.visibleRows))
		}
	}
	if !overlapsTimelyRows {
		return
	}
	if rows = t.selectRows(s, &chunk.timely); len(rows) == 0 {
		return
	}
	for _, totals := range state.totals {
		if totals != nil {
			totals.addRows(chunk, rows, &t.scratch)
		}
	}
	for index := range s.members {
		switch a := s.members[index].accumulator; {
		case state.isShared[index]:
		case a.coversTimelyRows(&chunk.span):
			t.processRows(s, a, rows)
		case a.overlapsTimelyRows(&chunk.span):
			t.processRows(s, a, a.keepVisibleRows(chunk, rows, &t.visibleRows))
		}
	}
}

func (t *thread) selectRows(s *selection, candidates *rowSet) []int32 {
	rows := candidates.selectRows(s.conditions, &t.chunk.records, &t.selectedRows)
	if s.suspects != nil {
		return keepRowsByHash(rows, t.chunk.keyHashes, s.suspects, maxRankingBits, &t.selectedRows)
	}
	return rows
}

func (t *thread) processRows(s *selection, a *accumulator, rows []int32) {
	switch {
	case len(rows) == 0:
	case t.sender == nil:
		a.countRows(&t.chunk.records, rows, &t.scratch)
	case s.suspects != nil:
		search := &a.request.Searches[0]
		rows = keepRowsByHash(rows, t.chunk.keyHashes, search.Suspects, search.BucketBits, &t.visibleRows)
		fallthrough
	default:
		t.listRows(a, rows)
	}
}

// runParallel calls process for each index in [0, count), on all cores.
func runParallel(count int, process func(index int)) {
	var nextIndex atomic.Int64
	var group sync.WaitGroup
	for range min(count, runtime.GOMAXPROCS(0)) {
		group.Go(func() {
			for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
				process(index)
			}
		})
	}
	group.Wait()
}
