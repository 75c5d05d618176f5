package keyed

import (
	"bytes"
	"slices"
	"sync"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// groupSet holds the states of distinct groups. Only its user's memory reservation limits their number.
type groupSet struct {
	aggregates []plan.Aggregate
	keys       keyindex.Index
	states     []aggregate.State
	// entryBytes is the size of the entries that have been merged into the set.
	entryBytes int
	// recentGroups is a cache for findRepeatedGroup.
	recentGroups [64]int32
}

const stateBytes = int(unsafe.Sizeof(aggregate.State{}))

// groupSetPool spares the garbage collector the thousands of short-lived sets of an exchange, whose states it would have to scan.
var groupSetPool = sync.Pool{New: func() any { return new(groupSet) }}

func newGroupSet(aggregates []plan.Aggregate, expectedCount int) *groupSet {
	groups := &groupSet{aggregates: aggregates}
	if expectedCount > 0 {
		groups = groupSetPool.Get().(*groupSet)
		groups.aggregates, groups.states = aggregates, slices.Grow(groups.states[:0], expectedCount*len(aggregates))
		groups.keys.Reset(expectedCount)
		groups.entryBytes = 0
	}
	return groups
}

// release recycles the set. Its keys and states are invalid afterwards, and so are the rows that it has listed.
func (s *groupSet) release() { groupSetPool.Put(s) }

func (s *groupSet) countGroups() int { return s.keys.CountKeys() }

func (s *groupSet) countBytes() int { return s.keys.CountBytes() + cap(s.states)*stateBytes }

func (s *groupSet) getKey(group int) aggregate.GroupKey { return s.keys.GetKey(group) }

func (s *groupSet) getStates(group int) []aggregate.State {
	return s.states[group*len(s.aggregates):][:len(s.aggregates)]
}

// findGroup returns the number of a group, and adds the group if it is new.
func (s *groupSet) findGroup(key aggregate.GroupKey) int {
	group, isNew := s.keys.Add(key)
	if isNew {
		s.states = append(s.states, make([]aggregate.State, len(s.aggregates))...)
	}
	return group
}

// findRepeatedGroup is findGroup for a few keys that repeat and differ in their last byte. key is not empty.
func (s *groupSet) findRepeatedGroup(key aggregate.GroupKey) int {
	recent := &s.recentGroups[int(key[len(key)-1])%len(s.recentGroups)]
	if int(*recent) >= s.countGroups() || !bytes.Equal(s.getKey(int(*recent)), key) {
		*recent = int32(s.findGroup(key))
	}
	return int(*recent)
}

func (s *groupSet) mergeEntries(entries Entries) error {
	reader := wire.NewReader(entries.Buffer)
	s.entryBytes += len(entries.Buffer)
	for range entries.Count {
		states := s.getStates(s.findGroup(reader.ReadBytes()))
		reader.ReadCount() // The states delimit themselves.
		for index := range states {
			states[index].MergeEncoded(reader, &s.aggregates[index])
		}
	}
	return reader.Finish()
}

// splitEntries returns the groups in count lists, of which findList chooses one for each key.
func (s *groupSet) splitEntries(count int, findList func(aggregate.GroupKey) int) []Entries {
	lists := NewEntryLists(count, s.entryBytes)
	for group := range s.countGroups() {
		list, key := 0, s.getKey(group)
		if count > 1 {
			list = findList(key)
		}
		lists[list].Add(key, s.aggregates, s.getStates(group))
	}
	return lists
}

func (s *groupSet) listEntries() *Entries { return &s.splitEntries(1, nil)[0] }

// appendRow appends the keys and the aggregates of a group to cells.
func (s *groupSet) appendRow(cells []value.Value, group int) ([]value.Value, error) {
	cells = s.getKey(group).AppendCellViews(cells)
	for index, states := 0, s.getStates(group); index < len(states); index++ {
		result, err := states[index].GetResult(s.aggregates[index].Function)
		if err != nil {
			return nil, err
		}
		cells = append(cells, result)
	}
	return cells, nil
}

// listRows returns the rows of groups, which have keyCount keys.
func (s *groupSet) listRows(groups []int, keyCount int) (_ [][]value.Value, err error) {
	width := keyCount + len(s.aggregates)
	rows, cells := make([][]value.Value, len(groups)), make([]value.Value, len(groups)*width)
	for index := 0; index < len(groups) && err == nil; index++ {
		rows[index], err = s.appendRow(cells[index*width:][:0:width], groups[index])
	}
	return rows, err
}

func (s *groupSet) listGroups() []int {
	groups := make([]int, s.countGroups())
	for group := range groups {
		groups[group] = group
	}
	return groups
}
