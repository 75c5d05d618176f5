// Package aggregate holds partial results of count, sum, min and max per group.
// They are exact, so the final result does not depend on the order of merges.
package aggregate

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// MaxTableBytes bounds the memory of the keys and states of a Table.
const MaxTableBytes = 64 << 20

const stateBytes = int(unsafe.Sizeof(State{}))

// Table maps group keys to one State per aggregate. It is not safe for
// concurrent use, and must be discarded after any method returns an error.
type Table struct {
	groupBy    []plan.GroupKey
	aggregates []plan.Aggregate

	// keys numbers the groups, and the states of a group are contiguous.
	keys        keyindex.Index
	states      []State
	memoryBytes int
	// extremeBytes is the size of the texts in the states. It is 0 unless hasTextExtremes.
	extremeBytes    int
	hasTextExtremes bool
	// collections has an element for each aggregate. That of a Collect replaces its states, which stay empty.
	collections []collection
	// nextGroup follows the group that was found last. Tables that are merged list their groups in about the same order.
	nextGroup int
	// memory may be nil.
	memory *MergeMemory
}

// NewTable returns a Table that has seen no record. Without groupBy, it has
// its one group already. Every aggregate must be mergeable.
func NewTable(groupBy []plan.GroupKey, aggregates []plan.Aggregate) *Table {
	if len(groupBy) == 0 {
		table := &Table{aggregates: aggregates, states: make([]State, len(aggregates)), collections: make([]collection, len(aggregates))}
		table.hasTextExtremes = slices.ContainsFunc(aggregates, isTextExtreme)
		table.keys.Add(nil)
		return table
	}
	table := releasedTables.Get().(*Table)
	table.groupBy, table.aggregates, table.hasTextExtremes = groupBy, aggregates, slices.ContainsFunc(aggregates, isTextExtreme)
	table.collections = append(table.collections, make([]collection, max(0, len(aggregates)-len(table.collections)))...)[:len(aggregates)]
	return table
}

// releasedTables holds empty tables. Growing one anew takes longer than filling it.
var releasedTables = sync.Pool{New: func() any { return new(Table) }}

// Release recycles the memory of t. Its rows are invalid afterwards, but not its encoding.
func (t *Table) Release() {
	const maxRecycledBytes = 4 << 20
	if len(t.groupBy) > 0 && cap(t.states)*stateBytes+t.keys.CountBytes() <= maxRecycledBytes {
		t.DiscardCollected()
		clear(t.states)
		t.keys.Reset(0)
		*t = Table{keys: t.keys, states: t.states[:0], collections: t.collections}
		releasedTables.Put(t)
	}
}

// GroupKey is the concatenated cells that identify a group. A NULL cell is a zero
// byte; any other is the uvarint of its value.Key's length plus one, then the key.
type GroupKey []byte

// AppendNull appends a NULL cell.
func (k GroupKey) AppendNull() GroupKey { return append(k, 0) }

// AppendInt appends a physical int64.
func (k GroupKey) AppendInt(number int64) GroupKey { return value.AppendIntKey(append(k, 8+1), number) }

// AppendText appends a text, or the bytes of any other value.Key.
func (k GroupKey) AppendText(text []byte) GroupKey {
	return append(binary.AppendUvarint(k, uint64(len(text))+1), text...)
}

// AppendValue appends a cell of any type.
func (k GroupKey) AppendValue(cell value.Value) GroupKey {
	if !cell.Valid {
		return k.AppendNull()
	}
	return k.AppendText([]byte(cell.Key))
}

// cutCell returns the first cell of a GroupKey and the rest of it.
func cutCell(key string) (cell value.Value, rest string) {
	length, size := binary.Uvarint([]byte(key[:min(len(key), binary.MaxVarintLen32)]))
	if length == 0 {
		return value.Value{}, key[size:]
	}
	end := size + int(length) - 1
	return value.New(value.Key(key[size:end])), key[end:]
}

// FindStates returns the states of a group, adding it if it is new. They are
// valid until the next call.
func (t *Table) FindStates(key GroupKey) ([]State, error) {
	group, err := t.FindGroup(key)
	return t.GetStates(group), err
}

// FindGroup returns the number of a group, adding it if it is new.
func (t *Table) FindGroup(key GroupKey) (int, error) {
	group, isNew := t.nextGroup, false
	if group == t.keys.CountKeys() || !bytes.Equal(t.keys.GetKey(group), key) {
		group, isNew = t.keys.Add(key)
	}
	if t.nextGroup = group + 1; isNew {
		// The states are added even past a limit, because other goroutines may use the table until they learn of the error.
		t.growStates(1)
		t.states, t.memoryBytes = append(t.states, make([]State, len(t.aggregates))...), t.memoryBytes+len(key)+len(t.aggregates)*stateBytes
		if group >= plan.MaxResultRows {
			return group, NewTooManyGroupsError()
		}
		if t.memoryBytes > MaxTableBytes {
			return group, errcode.New(errcode.TooLarge, "the keys and aggregates of %d groups exceed %d bytes", group, MaxTableBytes)
		}
		return group, t.coverGroups(0)
	}
	return group, nil
}

// Merge adds the records that other, which has the same definition, has seen.
func (t *Table) Merge(other *Table) error {
	numbering := make([]uint32, other.CountGroups())
	for group := range numbering {
		number, err := t.FindGroup(other.keys.GetKey(group))
		if err != nil {
			return err
		}
		states, otherStates := t.GetStates(number), other.GetStates(group)
		previousBytes := t.CountExtremeBytes(states)
		for index := range states {
			states[index].Merge(t.aggregates[index].Function, &otherStates[index])
		}
		if err := t.AddExtremeBytes(t.CountExtremeBytes(states) - previousBytes); err != nil {
			return err
		}
		numbering[group] = uint32(number)
	}
	t.mergeCollections(other, numbering)
	return nil
}

// CountGroups returns the number of groups.
func (t *Table) CountGroups() int { return t.keys.CountKeys() }

// GetMemoryBytes returns the size of the keys and states.
func (t *Table) GetMemoryBytes() int { return t.memoryBytes + t.extremeBytes }

var errTooManyGroups = errcode.New(errcode.TooLarge, "GROUP BY produces more than %d groups: narrow the filter, "+
	"or group by one column and use ORDER BY count(*) DESC or sum(column) DESC with LIMIT", plan.MaxResultRows)

// NewTooManyGroupsError returns the error of a query with more than plan.MaxResultRows groups. errors.Is recognizes it.
func NewTooManyGroupsError() error { return errTooManyGroups }

// Reserve allocates for a total of groupCount groups at once, which is faster than growing.
func (t *Table) Reserve(groupCount int) {
	groupCount = min(groupCount, plan.MaxResultRows, MaxTableBytes/(1+len(t.aggregates)*stateBytes))
	if t.keys.CountKeys() == 0 {
		t.keys.Reset(groupCount)
	}
	t.growStates(max(groupCount-t.keys.CountKeys(), 0))
}

// growStates at least doubles a full slice, where append would add only a quarter.
func (t *Table) growStates(groupCount int) {
	if count := groupCount * len(t.aggregates); cap(t.states)-len(t.states) < count {
		t.states = slices.Grow(t.states, max(count, len(t.states)))
	}
}

// getKey does not copy, because the index never changes the bytes of a key.
func (t *Table) getKey(group int) string { return string(viewAsKey(t.keys.GetKey(group))) }

// GetKey returns the key of the group with the given number. It is read-only, and valid until Release.
func (t *Table) GetKey(group int) GroupKey { return t.keys.GetKey(group) }

// GetStates returns the states of the group with the given number. They are valid until a group is added.
func (t *Table) GetStates(group int) []State {
	return t.states[group*len(t.aggregates) : (group+1)*len(t.aggregates)]
}

// ListRows returns the group rows, in no particular order.
func (t *Table) ListRows() ([][]value.Value, error) {
	if err := t.coverRows(); err != nil {
		return nil, err
	}
	width := len(t.groupBy) + len(t.aggregates)
	cells := make([]value.Value, t.keys.CountKeys()*width)
	rows := make([][]value.Value, t.keys.CountKeys())
	for group := range rows {
		row, key := cells[group*width:(group+1)*width:(group+1)*width], t.getKey(group)
		for index := range t.groupBy {
			row[index], key = cutCell(key)
		}
		for index, states := 0, t.GetStates(group); index < len(states); index++ {
			result, err := states[index].GetResult(t.aggregates[index].Function)
			if err != nil {
				return nil, err
			}
			row[len(t.groupBy)+index] = result
		}
		rows[group] = row
	}
	for index := range t.collections {
		t.collections[index].fillCells(rows, len(t.groupBy)+index)
	}
	return rows, nil
}
