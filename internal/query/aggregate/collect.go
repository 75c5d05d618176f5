package aggregate

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
)

// In a Table, plan.Collect lists physical int64s in any order. Its user can tell from a count whether it has all of a group's values.
const collectedBytes = 8

// collection is the numbers of one Collect, for all groups. A group often has only one or two
// per segment, so they are kept in order of arrival, and sorted by group only when they are read.
type collection struct {
	groups  []uint32
	numbers []int64
	// runs refer to the encoded tables that have been merged.
	runs []collectedRun
}

type collectedRun struct {
	group   uint32
	encoded []byte
}

func (c *collection) reset() {
	clear(c.runs)
	c.groups, c.numbers, c.runs = c.groups[:0], c.numbers[:0], c.runs[:0]
}

// AddCollected adds numbers[i] to the Collect with the given index, in the group numbering[groups[i]].
func (t *Table) AddCollected(aggregateIndex int, numbers []int64, groups, numbering []uint32) {
	c := &t.collections[aggregateIndex]
	if cap(c.numbers)-len(c.numbers) < len(numbers) { // Doubling copies less than append's growth by a quarter.
		c.groups, c.numbers = slices.Grow(c.groups, len(c.groups)+len(groups)), slices.Grow(c.numbers, len(c.numbers)+len(numbers))
	}
	c.numbers = append(c.numbers, numbers...)
	for _, group := range groups {
		c.groups = append(c.groups, numbering[group])
	}
}

func (t *Table) mergeCollections(other *Table, numbering []uint32) {
	for index, collected := range other.collections {
		t.AddCollected(index, collected.numbers, collected.groups, numbering)
		for _, run := range collected.runs {
			t.collections[index].runs = append(t.collections[index].runs, collectedRun{numbering[run.group], run.encoded})
		}
	}
}

// DiscardCollected empties every Collect.
func (t *Table) DiscardCollected() {
	for index := range t.collections {
		t.collections[index].reset()
	}
}

// computeStarts returns the offset of each group's bytes in the result of appendSorted, followed by its size.
func (c *collection) computeStarts(groupCount int) []int {
	starts := make([]int, groupCount+1)
	for _, group := range c.groups {
		starts[group+1] += collectedBytes
	}
	for _, run := range c.runs {
		starts[run.group+1] += len(run.encoded)
	}
	for group := range groupCount {
		starts[group+1] += starts[group]
	}
	return starts
}

// appendSorted appends the numbers in the order of their groups.
func (c *collection) appendSorted(buffer []byte, starts []int) []byte {
	offset, byteCount, positions := len(buffer), starts[len(starts)-1], slices.Clone(starts)
	buffer = slices.Grow(buffer, byteCount)[:offset+byteCount]
	for index, group := range c.groups {
		binary.LittleEndian.PutUint64(buffer[offset+positions[group]:], uint64(c.numbers[index]))
		positions[group] += collectedBytes
	}
	for _, run := range c.runs {
		positions[run.group] += copy(buffer[offset+positions[run.group]:], run.encoded)
	}
	return buffer
}

// encode writes whether there are numbers, then the count of each group, and then the numbers by group.
func (c *collection) encode(writer *wire.Writer, groupCount int) {
	hasNumbers := len(c.numbers)+len(c.runs) > 0
	if writer.PutBool(hasNumbers); !hasNumbers {
		return
	}
	starts := c.computeStarts(groupCount)
	for group := range groupCount {
		writer.PutCount((starts[group+1] - starts[group]) / collectedBytes)
	}
	writer.PutCount(starts[groupCount])
	writer.Buffer = c.appendSorted(writer.Buffer, starts)
}

// mergeEncoded adds the numbers of the encoded group g to the group numbering[g], or fails reader.
func (c *collection) mergeEncoded(reader *wire.Reader, numbering []uint32) {
	if !reader.ReadBool() {
		return
	}
	counts := *reader
	for range numbering {
		reader.ReadUint()
	}
	encoded := reader.ReadBytes()
	c.runs = slices.Grow(c.runs, len(numbering))
	for _, group := range numbering {
		if count := counts.ReadUint(); count > uint64(len(encoded)/collectedBytes) {
			reader.Fail()
		} else if count > 0 {
			c.runs, encoded = append(c.runs, collectedRun{group, encoded[:collectedBytes*count]}), encoded[collectedBytes*count:]
		}
	}
	if len(encoded) > 0 {
		reader.Fail()
	}
}

// fillCells sets the cell at cellIndex in the row of each group that has numbers. It copies none if no group has two runs.
func (c *collection) fillCells(rows [][]value.Value, cellIndex int) {
	needsSort := len(c.numbers) > 0
	for index := 0; index < len(c.runs) && !needsSort; index++ {
		cell := &rows[c.runs[index].group][cellIndex]
		needsSort, *cell = cell.Valid, value.New(viewAsKey(c.runs[index].encoded))
	}
	if !needsSort {
		return
	}
	starts := c.computeStarts(len(rows))
	sorted := viewAsKey(c.appendSorted(nil, starts))
	for group, row := range rows {
		if starts[group] < starts[group+1] {
			row[cellIndex] = value.New(sorted[starts[group]:starts[group+1]])
		}
	}
}

// viewAsKey does not copy, so content must not change while the result is in use.
func viewAsKey(content []byte) value.Key {
	return value.Key(unsafe.String(unsafe.SliceData(content), len(content)))
}

// AppendCollected appends the numbers in the result of a Collect.
func AppendCollected(numbers []int64, result value.Value) []int64 {
	for encoded := result.Key; len(encoded) >= collectedBytes; encoded = encoded[collectedBytes:] {
		numbers = append(numbers, int64(binary.LittleEndian.Uint64([]byte(encoded[:collectedBytes]))))
	}
	return numbers
}
