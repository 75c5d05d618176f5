package grouping

import (
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// KeyReader decodes a group number into the cells of its keys. It holds pages, so it must not outlive a round.
type KeyReader struct {
	// Last is the last of the keys.
	Last *Key
	// Texts and Numbers read the dictionary of the last key's column.
	Texts   segment.TextReader
	numbers segment.NumberCursor

	// earlier reads the other keys, if there are any. earlierCells caches their cells, by their number modulo its length.
	earlier      *KeyReader
	earlierCells *[cachedCellCount]numberedCells
	// lastCells is the last result of earlier. One above maxCachedCellBytes is only kept here, since no reservation covers a reader.
	lastCells numberedCells
}

const cachedCellCount, maxCachedCellBytes = 1024, 512

type numberedCells struct {
	number uint32
	cells  aggregate.GroupKey
}

// NewKeyReader returns a reader for AppendKey, or nil if there are no keys. It is fastest if the group numbers ascend.
func NewKeyReader(keys []Key) *KeyReader {
	if len(keys) == 0 {
		return nil
	}
	r := &KeyReader{Last: &keys[len(keys)-1], earlier: NewKeyReader(keys[:len(keys)-1])}
	if r.Texts, r.numbers = r.Last.Column.NewTextReader(), r.Last.Column.NewNumberCursor(); r.earlier != nil {
		r.earlierCells = new([cachedCellCount]numberedCells)
	}
	return r
}

// SplitCode returns the cells of all keys but the last, and the digit of that one.
func (r *KeyReader) SplitCode(code uint32) (_ aggregate.GroupKey, digit uint32) {
	if r.earlier == nil && !r.Last.IsSparse {
		return nil, code
	}
	earlier, digit := r.Last.SplitGroup(code)
	if r.earlier == nil {
		return nil, digit
	}
	cached := &r.earlierCells[earlier%cachedCellCount]
	if cached.number == earlier && cached.cells != nil {
		return cached.cells, digit
	}
	last := &r.lastCells
	if last.number != earlier || last.cells == nil {
		last.number, last.cells = earlier, r.earlier.AppendKey(last.cells[:0], earlier)
	}
	if len(last.cells) <= maxCachedCellBytes {
		cached.number, cached.cells = earlier, append(cached.cells[:0], last.cells...)
	}
	return last.cells, digit
}

// AppendKey appends the cells of a code. A nil reader appends none.
func (r *KeyReader) AppendKey(key aggregate.GroupKey, code uint32) aggregate.GroupKey {
	if r == nil {
		return key
	}
	earlierCells, digit := r.SplitCode(code)
	key = append(key, earlierCells...)
	switch last := r.Last; {
	case digit == last.Radix-1:
		return key.AppendNull()
	case last.Buckets != nil:
		return key.AppendInt(last.Buckets.Starts[digit])
	case last.Column.IsText():
		return key.AppendText(r.Texts.ReadText(digit))
	}
	return key.AppendInt(r.numbers.GetNumber(digit))
}
