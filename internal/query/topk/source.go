// Package topk finds the exact k keys with the largest totals over many tasks. It excludes most keys by upper bounds, whose invariant
// package weightbound states, and counts the remaining keys exactly. It performs no I/O.
//
// First lists are long enough that one verification usually follows: longer for a sum, and complete if the filter leaves few records. A
// threshold whose lists might be long is first tried on 1/256 of the hash space. Large rounds run in slices of the hash space, of about 12
// MB per node, or over large tasks up to a third of a query's memory.
package topk

import (
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// Source is the totals per non-NULL key of one task's matching records. A total
// is a record count, or the sum of a bigint column. A Source is safe for
// concurrent use, and keeps no argument beyond a call.
type Source interface {
	// GetSummary returns the task's scalar totals. Its estimates may improve with each other call.
	GetSummary() Summary
	// FindResidual returns a weight that at most limit entries of ScanBounds exceed, as small as the source can
	// find cheaply. rank, if not 0, is the number of keys that the query returns: a residual far below their weights is small enough.
	FindResidual(limit, rank int) uint64
	// ScanBounds calls visit with entries whose hashes lie in ranges and whose Weight exceeds residual, in ascending
	// order, in chunks that are valid only during the call. Every key in ranges whose weight exceeds residual has an entry
	// with its hash and at least its weight. ranges is ascending and disjoint.
	ScanBounds(ranges []keyhash.Range, residual uint64, visit func([]Entry))
	// ScanKeys calls visit once for each key whose hash lies in ranges, with its
	// value.Key, which is valid only during the call, and its exact total.
	ScanKeys(ranges []keyhash.Range, visit func(key []byte, total aggregate.Total))
	// ScanFirstKeys is ScanKeys for the keys of page, in order.
	ScanFirstKeys(page Page, visit func(key []byte, total aggregate.Total))
}

// Entry bounds the keys that have one hash.
type Entry struct {
	Hash keyhash.Hash
	// Weight is at least the weight of a key: its total clamped to [0, math.MaxUint64], or 0 for a NULL sum.
	// It exceeds that by at most the residual of the scan, unless hashes collide or sums have negative parts.
	Weight uint64
}

// Page is the first Size keys that follow After, or the first of all if After is NULL.
type Page struct {
	After        value.Value
	Size         int
	IsDescending bool
	// OnlyNullSums allows a source to skip keys whose sum is not NULL, and to return any total for the others.
	OnlyNullSums bool
}

// Summary describes a Source.
type Summary struct {
	// RecordCount estimates the number of matching records with a non-NULL key. It only guides the plan.
	RecordCount uint64
	// Weight estimates the sum of all entries' weights. It only guides the plan.
	Weight uint64
	// NullKeyRecordCount and NullKeyTotal describe the group whose key is NULL.
	NullKeyRecordCount uint64
	NullKeyTotal       aggregate.Total
	// MayHaveNullSums is false only if no key has a NULL sum.
	MayHaveNullSums bool
}

// Add includes the summary of other records.
func (s *Summary) Add(other Summary) {
	s.RecordCount += other.RecordCount
	s.Weight = saturating.Add(s.Weight, other.Weight)
	s.NullKeyRecordCount += other.NullKeyRecordCount
	s.NullKeyTotal = s.NullKeyTotal.Add(other.NullKeyTotal)
	s.MayHaveNullSums = s.MayHaveNullSums || other.MayHaveNullSums
}
