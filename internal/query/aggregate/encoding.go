package aggregate

import (
	"fmt"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/rowcodec"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// An encoded Table is a sequence of varints, with key cells as in package rowcodec:
//
//	version | group count | per group: key cells, then states | the numbers of each Collect
const encodingVersion = 1

// Encode returns the table in the form that MergeEncoded reads.
func (t *Table) Encode() []byte {
	var writer wire.Writer
	writer.PutUint(encodingVersion)
	writer.PutCount(t.keys.CountKeys())
	columns := make([]rowcodec.Column, len(t.groupBy))
	for group := range t.keys.CountKeys() {
		const usualGroupBytes = 64
		writer.Grow(usualGroupBytes) // It doubles the buffer, where append would add only a quarter.
		key := t.getKey(group)
		for index := range columns {
			var cell value.Value
			cell, key = cutCell(key)
			columns[index].EncodeCell(&writer, cell)
		}
		states := t.GetStates(group)
		for index := range states {
			states[index].Encode(&writer, &t.aggregates[index])
		}
	}
	for index, call := range t.aggregates {
		if call.Function == plan.Collect {
			t.collections[index].encode(&writer, t.CountGroups())
		}
	}
	return writer.Buffer
}

// MergeEncoded adds the records that an encoded table of the same definition has seen. A Collect keeps referring to encoded.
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
	columns := make([]rowcodec.Column, len(t.groupBy))
	if err := t.coverGroups(max(int(groupCount)-t.CountGroups(), 0)); err != nil {
		return err
	}
	t.Reserve(int(groupCount))
	var key GroupKey
	var cell []byte
	numbering := make([]uint32, groupCount)
	for group := range numbering {
		key = key[:0]
		for index := range columns {
			var isValid bool
			if cell, isValid = columns[index].DecodeCell(reader, cell[:0]); isValid {
				key = key.AppendText(cell)
			} else {
				key = key.AppendNull()
			}
		}
		number, err := t.FindGroup(key)
		if err != nil {
			return err
		}
		states := t.GetStates(number)
		previousBytes := t.CountExtremeBytes(states)
		for index := range states {
			states[index].MergeEncoded(reader, &t.aggregates[index])
		}
		if err := t.AddExtremeBytes(t.CountExtremeBytes(states) - previousBytes); err != nil {
			return err
		}
		numbering[group] = uint32(number)
	}
	for index, call := range t.aggregates {
		if call.Function == plan.Collect {
			t.collections[index].mergeEncoded(reader, numbering)
		}
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode aggregate table of %d bytes: %w", len(encoded), err)
	}
	return nil
}
