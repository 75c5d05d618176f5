// Package grouped finds percentiles and leading keys for all groups of a GROUP BY in shared rounds.
//
// A request has one probe per group: a bracket of values, a bound on totals, or candidate keys. A report has
// one section per probe. Sections merge on the way to the probe's verifier, which reduces them to a few
// numbers for the driver. So no node holds more than its share of the groups. The package performs no I/O.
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
	ScanParts(visit func(index int, part Part) error) error
}

// Part is some records by group. A code stands for a value of the searched column, or for a tuple of the
// ranked keys. The codes of a single column ascend with its values. A returned slice is valid until the next call.
type Part interface {
	// SelectGroup chooses the group that the next reads refer to. It returns false if that is certain to have no record in the part.
	SelectGroup(group aggregate.GroupKey) bool

	// ReadCodes returns those codes of the group's records that lie in bounds, and the number of those below bounds.
	ReadCodes(bounds bitpack.Range) (codes []uint32, belowCount int)
	// AnnounceReads precedes the reads of a request that has all the probes of its round, so that one pass can serve them.
	AnnounceReads(reads []Read)
	// NeedsAnnouncement is false if announcing the reads of a group is of no use, as it is where the group has no record.
	NeedsAnnouncement(group aggregate.GroupKey) bool
	// MaybeReadThinned returns about one in ThinningStride of the group's codes, and the exact number of all, if the part has thinned them.
	MaybeReadThinned() (codes []uint32, codeCount int, isThinned bool)
	// GetNullCode returns the code of NULL, which is above all others, if there is a single column.
	GetNullCode() uint32
	// FindNumber and FindText return the number of codes with smaller values.
	FindNumber(number int64) (code int, found bool)
	FindText(text string) (code int, found bool)
	ReadNumbers(codes []uint32, numbers []int64)
	ReadText(code uint32) []byte

	// ReadRuns returns the codes of the group's records such that equal codes are adjacent, and their weights if there are any.
	ReadRuns() (codes, weightCodes []uint32)
	// SumWeights returns the sum of the weights that are not NULL.
	SumWeights(weightCodes []uint32) (sum value.Int128, isValid bool)
	// AppendKey appends the cells that code stands for.
	AppendKey(key aggregate.GroupKey, code uint32) aggregate.GroupKey
	// HashCode returns a hash of those cells that is the same in every part.
	HashCode(code uint32) uint64
	// MatchHashes returns at least the codes with any of hashes, and that of NULL. It may be called once, and the set is valid until the visit ends.
	MatchHashes(hashes []uint64) bitpack.Set
	// KeepHashes offers the hashes of all the group's codes, which need not include that of NULL, for later rounds. The part may keep a copy.
	KeepHashes(keys []HashedCode)
	// MaybeGetHashes returns what KeepHashes has kept of the group in any round, or nil.
	MaybeGetHashes() []HashedCode
}

// HashedCode is a code with its Part.HashCode.
type HashedCode struct {
	Hash uint64
	Code uint32
}

// Read is the arguments of a later SelectGroup and ReadCodes.
type Read struct {
	Group  aggregate.GroupKey
	Bounds bitpack.Range
	// MayThin states that the read is for a sample of the whole group, whose stride is a multiple of ThinningStride.
	MayThin bool
}

// ThinningStride is the factor by which a part may reduce a group before it is sampled. It divides 64.
const ThinningStride = 16

// Group is one group of a search. A search names groups by their indexes in its list.
type Group struct {
	Key aggregate.GroupKey
	// Count is the exact number of the group's non-NULL values, or for leaders that of its records.
	Count uint64
}
