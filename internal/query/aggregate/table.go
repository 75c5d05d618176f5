// Package aggregate holds partial results of count, sum, min and max per group.
// They are exact, so the final result does not depend on the order of merges.
package aggregate

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/errcode"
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

	// indexes[keys[group]] == group, and the states of a group are contiguous.
	indexes     map[string]int
	keys        []string
	states      []State
	memoryBytes int
}

// NewTable returns a Table that has seen no record. Without groupBy, it has
// its one group already. Every aggregate must be mergeable.
func NewTable(groupBy []plan.GroupKey, aggregates []plan.Aggregate) *Table {
	table := &Table{groupBy: groupBy, aggregates: aggregates, indexes: map[string]int{}}
	if len(groupBy) == 0 {
		table.addGroup("")
	}
	return table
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
	group, found := t.indexes[string(key)]
	if !found {
		if len(t.keys) == plan.MaxResultRows {
			return nil, NewTooManyGroupsError()
		}
		if t.memoryBytes += len(key) + len(t.aggregates)*stateBytes; t.memoryBytes > MaxTableBytes {
			return nil, errcode.New(errcode.TooLarge, "the keys and aggregates of %d groups exceed %d bytes", len(t.keys), MaxTableBytes)
		}
		group = t.addGroup(string(key))
	}
	return t.getStates(group), nil
}

// GetMemoryBytes returns the size of the keys and states.
func (t *Table) GetMemoryBytes() int { return t.memoryBytes }

// NewTooManyGroupsError returns the error of a query with more than plan.MaxResultRows groups.
func NewTooManyGroupsError() error {
	return errcode.New(errcode.TooLarge, "GROUP BY produces more than %d groups: narrow the filter, "+
		"or group by one column and use ORDER BY count(*) DESC or sum(column) DESC with LIMIT", plan.MaxResultRows)
}

// Reserve allocates for a total of groupCount groups at once, which is faster than growing.
func (t *Table) Reserve(groupCount int) {
	groupCount = min(groupCount, plan.MaxResultRows, MaxTableBytes/(1+len(t.aggregates)*stateBytes))
	if len(t.keys) == 0 {
		t.indexes = make(map[string]int, groupCount)
	}
	if extraCount := groupCount - len(t.keys); extraCount > 0 {
		t.keys, t.states = slices.Grow(t.keys, extraCount), slices.Grow(t.states, extraCount*len(t.aggregates))
	}
}

func (t *Table) addGroup(key string) int {
	group := len(t.keys)
	t.indexes[key] = group
	t.keys = append(t.keys, key)
	t.states = append(t.states, make([]State, len(t.aggregates))...)
	return group
}

func (t *Table) getStates(group int) []State {
	return t.states[group*len(t.aggregates) : (group+1)*len(t.aggregates)]
}

// ListRows returns the group rows, in no particular order.
func (t *Table) ListRows() ([][]value.Value, error) {
	width := len(t.groupBy) + len(t.aggregates)
	cells := make([]value.Value, len(t.keys)*width)
	rows := make([][]value.Value, len(t.keys))
	for group, key := range t.keys {
		row := cells[group*width : (group+1)*width : (group+1)*width]
		for index := range t.groupBy {
			row[index], key = cutCell(key)
		}
		for index, state := range t.getStates(group) {
			result, err := state.GetResult(t.aggregates[index].Function)
			if err != nil {
				return nil, err
			}
			row[len(t.groupBy)+index] = result
		}
		rows[group] = row
	}
	return rows, nil
}
