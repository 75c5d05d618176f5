package aggregate

import (
	"fmt"

	"github.com/shardstat/shardstat/internal/errcode"
	"github.com/shardstat/shardstat/internal/plan"
	"github.com/shardstat/shardstat/internal/value"
	"github.com/shardstat/shardstat/internal/wire"
)

// An encoded Table is a sequence of varints:
//
//	version | group count | per group: key cells, then states
//
// A key cell starts with 0 for NULL, and is otherwise relative to the last
// non-NULL cell of its column:
//
//	text     1 + length of the shared prefix | suffix
//	number   1 | difference, or 2 alone if the difference is the same as the last
//
// Consecutive time buckets therefore cost one byte each.
const encodingVersion = 1

const (
	nullCell = iota
	newDifference
	sameDifference
)

// cellCoder holds what the next cell of one key column is relative to.
type cellCoder struct {
	isText             bool
	text               []byte
	number, difference int64
}

func newCellCoders(groupBy []plan.GroupKey) []cellCoder {
	coders := make([]cellCoder, len(groupBy))
	for index, key := range groupBy {
		coders[index].isText = key.Column.Type == value.Text
	}
	return coders
}

func (c *cellCoder) encode(writer *wire.Writer, cell value.Value) {
	switch {
	case !cell.Valid:
		writer.PutUint(nullCell)
	case c.isText:
		shared := 0
		for shared < min(len(c.text), len(cell.Key)) && c.text[shared] == cell.Key[shared] {
			shared++
		}
		writer.PutCount(1 + shared)
		writer.PutString(string(cell.Key[shared:]))
		c.text = append(c.text[:shared], cell.Key[shared:]...)
	case cell.Key.Int()-c.number == c.difference:
		writer.PutUint(sameDifference)
		c.number += c.difference
	default:
		c.difference = cell.Key.Int() - c.number
		c.number += c.difference
		writer.PutUint(newDifference)
		writer.PutInt(c.difference)
	}
}

// decode appends the next cell of reader to key.
func (c *cellCoder) decode(reader *wire.Reader, key GroupKey) GroupKey {
	switch header := reader.ReadUint(); {
	case header == nullCell:
		return key.AppendNull()
	case c.isText && header-1 <= uint64(len(c.text)):
		c.text = append(c.text[:header-1], reader.ReadBytes()...)
		return key.AppendText(c.text)
	case c.isText || header > sameDifference:
		reader.Fail()
	case header == newDifference:
		c.difference = reader.ReadInt()
	}
	c.number += c.difference
	return key.AppendInt(c.number)
}

// Encode returns the table in the form that MergeEncoded reads.
func (t *Table) Encode() []byte {
	var writer wire.Writer
	writer.PutUint(encodingVersion)
	writer.PutCount(len(t.keys))
	coders := newCellCoders(t.groupBy)
	for group, key := range t.keys {
		for index := range coders {
			var cell value.Value
			cell, key = cutCell(key)
			coders[index].encode(&writer, cell)
		}
		states := t.getStates(group)
		for index := range states {
			states[index].encode(&writer, &t.aggregates[index])
		}
	}
	return writer.Buffer
}

// MergeEncoded adds the records that an encoded table of the same definition has seen.
func (t *Table) MergeEncoded(encoded []byte) error {
	reader := wire.NewReader(encoded)
	if version := reader.ReadUint(); version != encodingVersion {
		return errcode.New(errcode.Unsupported, "aggregate table has format version %d, expected %d", version, encodingVersion)
	}
	groupCount := reader.ReadUint()
	if groupCount > plan.MaxResultRows {
		groupCount = 0
		reader.Fail()
	}
	coders := newCellCoders(t.groupBy)
	var key GroupKey
	for range groupCount {
		key = key[:0]
		for index := range coders {
			key = coders[index].decode(reader, key)
		}
		states, err := t.FindStates(key)
		if err != nil {
			return err
		}
		for index := range states {
			states[index].mergeEncoded(reader, &t.aggregates[index])
		}
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode aggregate table of %d bytes: %w", len(encoded), err)
	}
	return nil
}
