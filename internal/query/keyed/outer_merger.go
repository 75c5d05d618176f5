package keyed

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// OuterMerger completes the OuterResult of every verifier, on the driver. A pass gives it all outputs of one exchange.
// If the distinct arguments of a mode, percentile or distinct count exceed its memory, it asks for further passes over the same snapshot.
type OuterMerger struct {
	grouping  *plan.Grouping
	allowance *memory.Allowance
	// groups has the mergeable calls, and searches one element for each other call.
	groups      *groupSet
	searches    []argumentSearch
	isFirstPass bool
	// includesGroup is nil if the merger computes all groups.
	includesGroup func(aggregate.GroupKey) bool
}

// argumentSearch computes one call for all outer groups.
type argumentSearch interface {
	// addArgument includes a non-NULL argument count times. It does not keep content.
	addArgument(group int, content []byte, count uint64) error
	// finishPass reports whether the results are final.
	finishPass() (isComplete bool, err error)
	getResult(group int) value.Value
	countBytes() int
}

// outerMemoryFactor covers the copies that growing a table and listing its rows make.
const outerMemoryFactor = 2

// NewOuterMerger returns a merger whose memory the reservation of ctx covers. The histograms take at most about maxHistogramBytes of that.
func NewOuterMerger(ctx context.Context, grouping *plan.Grouping, maxHistogramBytes int64) *OuterMerger {
	empty := NewOuterResult(grouping)
	m := &OuterMerger{grouping: grouping, allowance: memory.NewAllowance(ctx), groups: empty.groups, isFirstPass: true}
	boundedCount := len(slices.DeleteFunc(slices.Clone(grouping.Calls), func(call plan.Call) bool { return call.IsDistinct || !needsHistogram(&call) }))
	// A search notices that it is full only after its tables have doubled.
	maxBytes := int(maxHistogramBytes) / 2 / outerMemoryFactor / max(boundedCount, 1)
	for _, call := range grouping.Calls {
		if function := call.Aggregate.Function; call.IsDistinct {
			m.searches = append(m.searches, &distinctSearch{ctx: ctx, call: call})
		} else if function == plan.Percentile {
			m.searches = append(m.searches, &rankSearch{call: call.Aggregate, maxBytes: maxBytes})
		} else if !function.IsMergeable() {
			m.searches = append(m.searches, &frequencySearch{call: call.Aggregate, maxBytes: maxBytes, bucketCount: maxFrequencyPasses})
		}
	}
	return m
}

// RestrictToSlice makes the merger ignore each group unless slice contains the hash of its keys at the ascending keyIndexes.
func (m *OuterMerger) RestrictToSlice(slice Slice, keyIndexes []int) {
	if table := (&Table{HashKeys: keyIndexes}); slice.End-slice.Start < HashLimit {
		m.includesGroup = func(key aggregate.GroupKey) bool { return slice.Contains(table.HashGroup(key)) }
	}
}

// CountGroupBytes returns the memory of the groups without their histograms.
func (m *OuterMerger) CountGroupBytes() int64 {
	return outerMemoryFactor * int64(m.groups.countBytes())
}

// readIncludedEntries reads a list of entries, whose keys start with those of a group, and returns the entries of the merger's groups.
func (m *OuterMerger) readIncludedEntries(output *wire.Reader) (included Entries, _ error) {
	entries := readEntries(output)
	if m.includesGroup == nil {
		return entries, nil
	}
	reader := wire.NewReader(entries.Buffer)
	for range entries.Count {
		if key, states := reader.ReadBytes(), reader.ReadBytes(); m.includesGroup(key) {
			included.addEncoded(key, states)
		}
	}
	return included, reader.Finish()
}

// AddOutput includes the output of one verifier.
func (m *OuterMerger) AddOutput(output []byte) error {
	reader := wire.NewReader(output)
	entries, err := m.readIncludedEntries(reader)
	if err == nil && m.isFirstPass {
		err = m.groups.mergeEntries(entries)
	}
	if err != nil {
		return err
	}
	byteCount := m.groups.countBytes()
	for _, search := range m.searches {
		if err := m.addHistogram(search, reader); err != nil {
			return err
		}
		byteCount += search.countBytes()
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	return m.allowance.Cover(outerMemoryFactor * int64(byteCount))
}

func (m *OuterMerger) addHistogram(search argumentSearch, output *wire.Reader) error {
	entries, err := m.readIncludedEntries(output)
	if err != nil {
		return err
	}
	reader, stateCall := wire.NewReader(entries.Buffer), plan.Aggregate{Function: plan.Count}
	distinct, _ := search.(*distinctSearch)
	hasFirstRows := distinct != nil && dependsOnRowOrder(&distinct.call)
	if hasFirstRows {
		stateCall = firstRowAggregate
	}
	for range entries.Count {
		var state aggregate.State
		key := aggregate.GroupKey(reader.ReadBytes())
		reader.ReadCount() // The state delimits itself.
		state.MergeEncoded(reader, &stateCall)
		count, _ := state.GetTotal(plan.Count)
		argument := skipCells(key, len(m.grouping.Keys))
		content, isValid := argument.GetContent()
		if !isValid {
			continue
		}
		if group := m.groups.findGroup(key[:len(key)-len(argument)]); hasFirstRows {
			distinct.addFirstRow(group, content, getFirstRow(&state))
		} else if err := search.addArgument(group, content, count.Low); err != nil {
			return err
		}
	}
	return reader.Finish()
}

// FinishPass follows the last output of a pass. Unless it reports that the result is complete, another pass must follow.
func (m *OuterMerger) FinishPass() (isComplete bool, _ error) {
	m.isFirstPass, isComplete = false, true
	for _, search := range m.searches {
		isSearchComplete, err := search.finishPass()
		if err != nil {
			return false, err
		}
		isComplete = isComplete && isSearchComplete
	}
	return isComplete, nil
}

// ListRows returns the rows of the complete result, in no particular order.
func (m *OuterMerger) ListRows() ([][]value.Value, error) {
	keyCount, searches := len(m.grouping.Keys), m.searches
	rows, err := m.groups.listRows(m.groups.listGroups(), keyCount)
	for callIndex, call := range m.grouping.Calls {
		if !needsHistogram(&call) || err != nil {
			continue
		}
		for group := range rows {
			rows[group] = slices.Insert(rows[group], keyCount+callIndex, searches[0].getResult(group))
		}
		searches = searches[1:]
	}
	return rows, err
}
