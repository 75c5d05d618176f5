// Package keyed is the keyed exchange: a GROUP BY of any size, of which each verifier holds and reduces the
// groups in one range of hashes. It runs in as many slices of the hash space as memory requires, and performs no I/O.
package keyed

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// Request is one round's question to every task.
type Request struct {
	Slice Slice `cbor:"1,keyasint"`
	// Column selects one of the slice's ColumnCount columns.
	Column    int       `cbor:"2,keyasint,omitempty"`
	Reduction Reduction `cbor:"3,keyasint"`
	// SkipsMerges leaves all merging to the verifiers. It saves time, and costs few bytes, if few entries share a group.
	SkipsMerges bool `cbor:"4,keyasint,omitempty"`
	// IsEstimate asks for no entries, but only for an estimate of the size of all of them.
	IsEstimate bool `cbor:"5,keyasint,omitempty"`
}

// Slice is the groups whose hash lies in [Start, End), divided among ColumnCount columns.
type Slice struct {
	_           struct{} `cbor:",toarray"`
	Start, End  uint64
	ColumnCount int
	// HasSeries states that each entry is a series of groups, as a SeriesWriter writes it.
	HasSeries bool
	// IsNarrowedRepeatedly states that few divisions of the slice remain, so a task should use the method that needs the least memory.
	IsNarrowedRepeatedly bool
}

// HashLimit is above every hash of a group.
const HashLimit = 1 << 32

// Contains reports whether the slice has the groups with the given hash.
func (s Slice) Contains(hash uint32) bool { return uint64(hash)-s.Start < s.End-s.Start }

// FindColumn returns the column of a hash that the slice contains.
func (s Slice) FindColumn(hash uint32) int {
	return int((uint64(hash) - s.Start) * uint64(s.ColumnCount) / (s.End - s.Start))
}

// findPiece returns the verifier of a hash. It is independent of the hash's slice and column.
func findPiece(hash uint32, pieceCount int) int {
	return int(keyhash.Mix(int64(hash)) % uint64(pieceCount))
}

// HashCell returns the term that the key at keyIndex adds to the hash of a group.
// The hash is a sum, so that a scan can compute each term once per dictionary entry.
func HashCell(cell aggregate.GroupKey, keyIndex int) uint32 {
	return uint32(keyhash.Mix(int64(xxh3.Hash(cell)) + int64(keyIndex)))
}

// Table describes the groups of an exchange.
type Table struct {
	GroupBy []plan.GroupKey
	// Aggregates are mergeable.
	Aggregates []plan.Aggregate
	// HashKeys are ascending indexes in GroupBy. Groups that are equal in these keys reach the same verifier.
	HashKeys []int
}

// HashGroup returns the hash of a group. It only routes the group: merges compare full keys.
func (t *Table) HashGroup(key aggregate.GroupKey) (hash uint32) {
	for index, remaining := 0, t.HashKeys; len(remaining) > 0; index++ {
		var cell aggregate.GroupKey
		if cell, key = key.Cut(); index == remaining[0] {
			hash, remaining = hash+HashCell(cell, index), remaining[1:]
		}
	}
	return hash
}

// Entries is a list of groups with partial aggregates, in which a group may repeat.
// Each entry is a key and the encoded states, both length-prefixed.
type Entries struct {
	Count int
	wire.Writer
}

// Add appends one group.
func (e *Entries) Add(key aggregate.GroupKey, aggregates []plan.Aggregate, states []aggregate.State) {
	// The states are encoded in place, after a length of one byte. Longer ones are moved.
	const maxShortLength = 127
	e.addEncoded(key, nil)
	start := len(e.Buffer)
	for index := range aggregates {
		states[index].Encode(&e.Writer, &aggregates[index])
	}
	if length := len(e.Buffer) - start; length <= maxShortLength {
		e.Buffer[start-1] = byte(length)
	} else {
		var encoded [binary.MaxVarintLen64]byte
		e.Buffer = slices.Replace(e.Buffer, start-1, start, binary.AppendUvarint(encoded[:0], uint64(length))...)
	}
}

func (e *Entries) addEncoded(key, states []byte) {
	if size := len(key) + len(states) + 2*binary.MaxVarintLen32; cap(e.Buffer)-len(e.Buffer) < size {
		e.Buffer = growByDoubling(e.Buffer, size)
	}
	e.Count++
	e.PutBytes(key)
	e.PutBytes(states)
}

// DistributeEntries adds those entries of encoded, the Buffer of an Entries, that slice contains to their columns.
func (t *Table) DistributeEntries(encoded []byte, slice Slice, columns []Entries) error {
	reader := wire.NewReader(encoded)
	for reader.HasMore() {
		key, states := reader.ReadBytes(), reader.ReadBytes()
		if hash := t.HashGroup(key); slice.Contains(hash) {
			columns[slice.FindColumn(hash)].addEncoded(key, states)
		}
	}
	return reader.Finish()
}

// growByDoubling is slices.Grow, which like append grows a large slice by only a quarter, and would copy each element four times.
func growByDoubling[T any](elements []T, extraCount int) []T {
	if cap(elements)-len(elements) >= extraCount {
		return elements
	}
	return slices.Grow(elements, len(elements)+extraCount)
}

// NewEntryLists returns count lists, with room for about byteCount bytes between them.
func NewEntryLists(count, byteCount int) []Entries {
	const slackDivisor = 8
	lists := make([]Entries, count)
	for index := range lists {
		lists[index].Buffer = make([]byte, 0, (byteCount+byteCount/slackDivisor)/count)
	}
	return lists
}

func (e *Entries) write(writer *wire.Writer) {
	writer.PutCount(e.Count)
	writer.PutBytes(e.Buffer)
}

func readEntries(reader *wire.Reader) Entries {
	return Entries{Count: reader.ReadCount(), Writer: wire.Writer{Buffer: reader.ReadBytes()}}
}
