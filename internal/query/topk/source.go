// Package topk finds the exact k keys with the largest totals over many tasks,
// by pruning with upper bounds and verifying the survivors. It performs no I/O.
package topk

import (
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
)

// Source is the totals per non-NULL key of one task's matching records. A total
// is a record count, or the sum of a bigint column. A Source is safe for
// concurrent use.
type Source interface {
	// GetSummary returns the task's scalar totals.
	GetSummary() Summary
	// FindMinWeight returns a weight of at least 1 that at most limit keys reach,
	// as small as the source can find cheaply. It is 1 if the task has at most limit keys.
	FindMinWeight(limit int) uint64
	// ScanEntries calls visit with every key whose hash lies in ranges and whose
	// Weight is at least minWeight: each key once, in ascending hash order, in
	// chunks that are valid only during the call. ranges is ascending and disjoint.
	ScanEntries(ranges []keyhash.Range, minWeight uint64, visit func([]Entry))
	// ScanBounds is ScanEntries for a caller that reads only Hash and Weight. Keys
	// with equal hashes may share one entry whose Weight bounds each, which spares comparing them.
	ScanBounds(ranges []keyhash.Range, minWeight uint64, visit func([]Entry))
	// AppendKey appends the value.Key of entry to buffer.
	AppendKey(buffer []byte, entry Entry) []byte
	// GetTotal returns the exact total of entry.
	GetTotal(entry Entry) Total
}

// Entry is one key of a Source.
type Entry struct {
	Hash keyhash.Hash
	// Weight is the key's total clamped to [0, math.MaxUint64]; 0 for a NULL sum.
	Weight uint64
	// Reference locates the key and its total within the Source.
	Reference uint64
}

// Total is an exact count or sum. The zero Total is a NULL sum.
type Total struct {
	Sum   value.Int128
	Valid bool
}

// Summary describes a Source.
type Summary struct {
	// RecordCount is at least the number of matching records with a non-NULL key. It only guides the plan.
	RecordCount uint64
	// Weight estimates the sum of all entries' weights. It only guides the plan.
	Weight uint64
	// NullKeyRecordCount and NullKeyTotal describe the group whose key is NULL.
	NullKeyRecordCount uint64
	NullKeyTotal       Total
	// MayHaveNullSums is false only if no key has a NULL sum.
	MayHaveNullSums bool
}
