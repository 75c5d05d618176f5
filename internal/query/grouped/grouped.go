// Package grouped finds percentiles and leading keys for all groups of a GROUP BY in shared rounds.
//
// A request has one subrequest per unfinished group. It asks for the counts around a bracket of values, for bounds on the totals of
// keys, or for the exact totals of candidate keys. A report has one section per subrequest. Sections merge on the way to the group's
// verifier, which reduces them to a few numbers for the driver, so no node holds more than its share of the groups.
//
// Packages narrowing and weightbound state the invariants that make the answers exact. This package performs no I/O.
package grouped

import (
	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// Source is the matching records of one task, in disjoint parts.
type Source interface {
	CountParts() int
	// ScanParts calls visit once for each part, possibly concurrently. A Part is valid only during its call.
	// mayStream states that the request's ReadPlan describes its whole round, so that one pass over a part can serve that.
	ScanParts(mayStream bool, visit func(index int, part Part) error) error
}

// Part is some records by group. A code stands for a value of the searched column, or for a tuple of the
// ranked keys. The codes of a single column ascend with its values. A returned slice is valid until the next call.
//
// Methods that read a dictionary take the codes of many groups at once, so that their cache misses overlap.
type Part interface {
	// FindGroup returns the part's number for a group, or false if the group is certain to have no record in the part.
	FindGroup(key aggregate.GroupKey) (group int, found bool)
	// GetNullCode returns the code of NULL, which is above all others, if there is a single column.
	GetNullCode() uint32
	ValueReader
	KeyReader
}

// ValueReader is what a search for percentiles reads of a Part.
type ValueReader interface {
	// AnnounceReads precedes all calls of ReadCodes and MaybeSample.
	AnnounceReads(reads ReadPlan)
	// ReadCodes returns those codes of the group's records that lie in bounds, and the number of those below bounds.
	ReadCodes(group int, bounds bitpack.Range) (codes []uint32, belowCount int)
	// MaybeSample appends a Sampler's sample of a whole group, and returns the exact number of its values, if the part need not read them all for that.
	MaybeSample(sample []uint32, group int, sampler Sampler) (_ []uint32, valueCount int, isSampled bool)
	// FindNumbers sets positions[i] to the position of numbers[i].
	FindNumbers(numbers []int64, positions []Position)
	FindText(text string) Position
	ReadNumbers(codes []uint32, numbers []int64)
	ReadText(code uint32) []byte
}

// Position locates a value in a dictionary. Code is the number of codes with smaller values.
type Position struct {
	Code    uint32
	IsFound bool
}

// KeyReader is what a search for leaders reads of a Part.
type KeyReader interface {
	// ReadRuns returns the codes of the group's records such that equal codes are adjacent, and their weights if there are any.
	ReadRuns(group int) (codes, weightCodes []uint32)
	// ReadMatchedRuns is ReadRuns, but may leave out records whose codes are not in the result of MatchHashes.
	ReadMatchedRuns(group int) (codes, weightCodes []uint32)
	// SumWeights returns the sum of the weights that are not NULL.
	SumWeights(weightCodes []uint32) (sum value.Int128, isValid bool)
	// ScanKeys calls visit with the index of each of codes and the cells that it stands for, in any order.
	ScanKeys(codes []uint32, visit func(index int, key aggregate.GroupKey))
	// HashCodes sets hashes[i] to a hash of the cells of codes[i], which is the same in every part.
	HashCodes(codes []uint32, hashes []uint64)
	// IsHashingCheaper reports whether hashing all codes of the group costs less than matching hashCount hashes.
	IsHashingCheaper(group, hashCount int, isShort bool) bool
	// MatchHashes returns at least the codes with any of hashes, and that of NULL. The set is valid until the next call, or the end of the visit.
	MatchHashes(hashes HashList) bitpack.Set
}

// HashList is some results of HashCodes, and the first ShortHashBits of others. Only a single column has short hashes.
type HashList struct {
	Full, Short []uint64
}

// Read is the arguments of a later ReadCodes.
type Read struct {
	Group  int
	Bounds bitpack.Range
	// MayThin states that the read is for a sample of the whole group, whose stride is a multiple of ThinningStride.
	MayThin bool
}

// ReadPlan is the reads of one request, and what it knows of those of the round's other requests.
type ReadPlan struct {
	Reads []Read
	// IsUndivided states that there are no other requests.
	IsUndivided bool
	// Common, unless it is nil, covers the reads of the groups that have most of the records. Its Group is unused.
	Common *Read
}

// ThinningStride is the factor by which a part may reduce a group before it is sampled. It divides 64.
const ThinningStride = 16

// Group is one group of a search. A search names groups by their indexes in its list.
type Group struct {
	Key aggregate.GroupKey
	// Count is the exact number of the group's non-NULL values, or for leaders that of its records.
	Count uint64
}

func sumCounts(groups []Group) (sum float64) {
	for _, group := range groups {
		sum += float64(group.Count)
	}
	return sum
}
