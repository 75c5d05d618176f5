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

// DiscardCollected empties every Collect.
func (t *Table) DiscardCollected() { clear(t.collections) }

// appendSorted appends the numbers in the order of their groups, of which group g has those from starts[g] to starts[g+1].
func (c *collection) appendSorted(buffer []byte, starts []uint32) []byte {
	offset, positions := len(buffer), slices.Clone(starts)
	buffer = slices.Grow(buffer, collectedBytes*len(c.numbers))[:offset+collectedBytes*len(c.numbers)]
	for index, group := range c.groups {
		binary.LittleEndian.PutUint64(buffer[offset+collectedBytes*int(positions[group]):], uint64(c.numbers[index]))
		positions[group]++
	}
	return buffer
}

func (c *collection) computeStarts(groupCount int) []uint32 {
	starts := make([]uint32, groupCount+1)
	for _, group := range c.groups {
		starts[group+1]++
	}
	for group := range groupCount {
		starts[group+1] += starts[group]
	}
	return starts
}

// encode writes the numbers by group, after the count of each group unless all are empty.
func (c *collection) encode(writer *wire.Writer, groupCount int) {
	if writer.PutBool(len(c.numbers) > 0); len(c.numbers) == 0 {
		return
	}
	starts := c.computeStarts(groupCount)
	for group := range groupCount {
		writer.PutUint(uint64(starts[group+1] - starts[group]))
	}
	writer.PutCount(collectedBytes * len(c.numbers))
	writer.Buffer = c.appendSorted(writer.Buffer, starts)
}

// mergeEncoded adds the numbers of the encoded group g to the group numbering[g], or fails reader.
func (c *collection) mergeEncoded(reader *wire.Reader, numbering []uint32) {
	if !reader.ReadBool() {
		return
	}
	maxCount := len(c.groups) + reader.CountRemainingBytes()/collectedBytes
	c.groups, c.numbers = slices.Grow(c.groups, maxCount-len(c.groups)), slices.Grow(c.numbers, maxCount-len(c.groups))
	for _, group := range numbering {
		for range min(reader.ReadUint(), uint64(maxCount-len(c.groups))) {
			c.groups = append(c.groups, group)
		}
	}
	encoded := reader.ReadBytes()
	if c.numbers = AppendCollected(c.numbers, value.New(viewAsKey(encoded))); len(c.numbers) != len(c.groups) {
		reader.Fail()
	}
}

// fillCells sets the cell at cellIndex in the row of each group that has numbers.
func (c *collection) fillCells(rows [][]value.Value, cellIndex int) {
	if len(c.numbers) == 0 {
		return
	}
	starts := c.computeStarts(len(rows))
	sorted := viewAsKey(c.appendSorted(nil, starts))
	for group, row := range rows {
		if start, end := int(starts[group]), int(starts[group+1]); start < end {
			row[cellIndex] = value.New(sorted[collectedBytes*start : collectedBytes*end])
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
