package batch

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

const numberBytes = 8

// GetRawBytes returns the uncompressed size that queries report: 8 bytes per
// number or timestamp, plus the length of each text. A NULL or a line hash counts nothing.
func (b *Batch) GetRawBytes() uint64 {
	rawBytes := 0
	for index := range b.Vectors {
		if vector := &b.Vectors[index]; vector.Type == value.Text {
			rawBytes += len(vector.TextBytes)
		} else if vector.Column != schema.LineHashColumn.ID {
			rawBytes += numberBytes * (len(vector.Numbers) - len(vector.NullRows))
		}
	}
	return uint64(rawBytes)
}

// GetMemoryBytes returns the approximate size in memory: 8 bytes per cell, plus the length of each text.
func (b *Batch) GetMemoryBytes() int {
	memoryBytes := 0
	for index := range b.Vectors {
		memoryBytes += numberBytes*b.Vectors[index].Len() + len(b.Vectors[index].TextBytes)
	}
	return memoryBytes
}

// GetTimeRange returns the bounds of the non-NULL values of timeColumn.
// Without such a value, minTime > maxTime.
func (b *Batch) GetTimeRange(timeColumn schema.ColumnID) (minTime, maxTime int64) {
	minTime, maxTime = math.MaxInt64, math.MinInt64
	vector := b.FindVector(timeColumn)
	if vector == nil {
		return minTime, maxTime
	}
	nullRows := vector.NullRows
	for row, number := range vector.Numbers {
		if len(nullRows) > 0 && int(nullRows[0]) == row {
			nullRows = nullRows[1:]
			continue
		}
		minTime, maxTime = min(minTime, number), max(maxTime, number)
	}
	return minTime, maxTime
}

// Digest identifies the records of a batch, in their order.
type Digest [16]byte

// ComputeDigest returns the XXH3-128 digest of the records. It does not depend on
// the order of the vectors or on columns that are NULL in every row, so a retry
// has the same digest in any input format and after ADD COLUMN.
func (b *Batch) ComputeDigest() Digest {
	digests := b.ListPrefixDigests()
	return digests[len(digests)-1].Digest
}

// PrefixDigest is the digest that a batch would have without the columns after LastColumn.
type PrefixDigest struct {
	LastColumn schema.ColumnID
	Digest     Digest
}

// ListPrefixDigests returns the digest for no column, and then one for each column with a value, in the order of their IDs.
func (b *Batch) ListPrefixDigests() []PrefixDigest {
	vectors := slices.DeleteFunc(slices.Clone(b.Vectors), func(vector Vector) bool { return len(vector.NullRows) == b.RowCount })
	slices.SortFunc(vectors, func(a, b Vector) int { return cmp.Compare(a.Column, b.Column) })
	hasher := xxh3.New()
	hashIntegers(hasher, []int{b.RowCount})
	digests := append(make([]PrefixDigest, 0, 1+len(vectors)), PrefixDigest{Digest: hasher.Sum128().Bytes()})
	for _, vector := range vectors {
		hashIntegers(hasher, []int{int(vector.Column), len(vector.NullRows)})
		hashIntegers(hasher, vector.NullRows)
		hashIntegers(hasher, vector.Numbers)
		hashIntegers(hasher, vector.TextEnds)
		_, _ = hasher.Write(vector.TextBytes) // A hash never fails.
		digests = append(digests, PrefixDigest{LastColumn: vector.Column, Digest: hasher.Sum128().Bytes()})
	}
	return digests
}

func hashIntegers[Integer int | uint32 | int64](hasher *xxh3.Hasher, integers []Integer) {
	const chunkLength = 512
	var buffer [chunkLength * numberBytes]byte
	for chunk := range slices.Chunk(integers, chunkLength) {
		for index, integer := range chunk {
			binary.LittleEndian.PutUint64(buffer[index*numberBytes:], uint64(integer))
		}
		_, _ = hasher.Write(buffer[:len(chunk)*numberBytes]) // A hash never fails.
	}
}
