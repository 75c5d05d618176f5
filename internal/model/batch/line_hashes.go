package batch

import (
	"slices"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
)

// AddLineHashes gives each row the hash of the line that it was parsed from, as the vector of schema.LineHashColumn.
func (b *Batch) AddLineHashes(hashes []int64) {
	b.Vectors = append(slices.Clip(b.Vectors), Vector{Column: schema.LineHashColumn.ID, Type: value.Bigint, Numbers: hashes})
}

// GetLineHashes returns the argument of AddLineHashes, or nil.
func (b *Batch) GetLineHashes() []int64 {
	if vector := b.FindVector(schema.LineHashColumn.ID); vector != nil && len(vector.NullRows) == 0 {
		return vector.Numbers
	}
	return nil
}

// GetLoadTimes returns the range that the rows add to their load. If any row has no time, isBounded is false.
func (b *Batch) GetLoadTimes(table *schema.Table) (oldest, newest int64, isBounded bool) {
	timeColumn, _ := table.FindTimeColumn() // No vector has the zero ID.
	vector := b.FindVector(timeColumn.ID)
	if vector == nil || len(vector.NullRows) > 0 {
		return 0, 0, false
	}
	oldest, newest = b.GetTimeRange(timeColumn.ID)
	return oldest, newest, true
}
