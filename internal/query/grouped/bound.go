package grouped

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/quickselect"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/weightbound"
)

// boundSubrequest asks for the boundList of a group that has recordCount records in all tasks together. A node that covers some
// fraction of those records may shorten its list until the residual reaches that fraction of maxResidual. It must shorten the list
// further if it has more than that fraction of maxEntryCount entries.
//
// A section is a boundList. A finalized section is a boundOutcome.
type boundSubrequest struct {
	recordCount, maxResidual, maxEntryCount uint64
	// minTotal is a known estimate of the smallest leader's total.
	minTotal uint64
	// isMinTotalVerified states that k keys are known to reach minTotal, so the verifier does not raise it to its own estimate.
	isMinTotalVerified bool
	// isExploratory states that no total is known yet, so there is no maxResidual to divide among the nodes. Each node then derives its
	// residual from its own k-th largest total.
	isExploratory bool
	// hasShortHashes states that the lists have only the first ShortHashBits of each hash.
	hasShortHashes bool
}

const (
	flagExploratory = 1 << iota
	flagShortHashes
	flagHasMinTotal
	flagVerifiedMinTotal
)

func getFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// write needs one byte for the usual first subrequest of a group.
func (p *boundSubrequest) write(writer *wire.Writer) {
	flags := getFlag(p.isExploratory, flagExploratory) | getFlag(p.hasShortHashes, flagShortHashes)
	writer.PutUint(flags | getFlag(p.minTotal > 0, flagHasMinTotal) | getFlag(p.isMinTotalVerified, flagVerifiedMinTotal))
	if p.minTotal > 0 {
		writer.PutUint(p.minTotal)
	}
	if !p.isExploratory {
		writer.PutUint(p.recordCount)
		writer.PutUint(p.maxResidual)
		writer.PutUint(p.maxEntryCount)
	}
}

func readBoundSubrequest(reader *wire.Reader) boundSubrequest {
	flags := reader.ReadUint()
	p := boundSubrequest{isExploratory: flags&flagExploratory != 0, hasShortHashes: flags&flagShortHashes != 0}
	p.isMinTotalVerified = flags&flagVerifiedMinTotal != 0
	if flags&flagHasMinTotal != 0 {
		p.minTotal = reader.ReadUint()
	}
	if !p.isExploratory {
		p.recordCount, p.maxResidual, p.maxEntryCount = max(reader.ReadUint(), 1), reader.ReadUint(), reader.ReadUint()
	}
	return p
}

// A group with k leaders may have about spareCandidates times k candidates. After an exploratory round, the factor is
// exploratoryDivisor.
const spareCandidates, minSpareCandidates = 16, 4

func (p *boundSubrequest) countAllowedCandidates(k int) int {
	switch {
	case k == 0:
		return 2 * plan.MaxResultRows
	case p.isExploratory:
		return exploratoryDivisor*k + minSpareCandidates
	}
	return spareCandidates * (k + minSpareCandidates)
}

// computeShare returns the part of whole that belongs to recordCount records.
func (p *boundSubrequest) computeShare(whole, recordCount uint64) uint64 {
	return uint64(min(float64(whole)*float64(recordCount)/float64(p.recordCount), math.MaxInt64))
}

// listLimits is what a node may leave out of its list.
type listLimits struct {
	maxResidual uint64
	maxCount    int
	// leaderCount is the rank of the total that sets the residual in an exploratory round, and otherwise 0.
	leaderCount int
}

func (p *boundSubrequest) computeLimits(k int, recordCount uint64) listLimits {
	if p.isExploratory {
		// A node that has few records often finds its largest total for a key that is popular only on that node, which would set the
		// residual too high. Entries with short hashes cost few bytes, so the node can afford to use its second largest total instead.
		if p.hasShortHashes {
			k = max(k, 2)
		}
		return listLimits{maxCount: countAllowedEntries(k), leaderCount: k}
	}
	return listLimits{maxResidual: p.computeShare(p.maxResidual, recordCount), maxCount: max(countAllowedEntries(k), int(p.computeShare(p.maxEntryCount, recordCount)))}
}

// countAllowedEntries returns the number of entries that a node may always list for k leaders. If a group has so few records on a node
// that its leaders do not stand out there, this number is enough to list all of its keys.
func countAllowedEntries(k int) int { return 128 + 4*k }

// exploratoryDivisor is the ratio of a node's k-th total to its residual in an exploratory round. The sum of the residuals must stay
// below the group's k-th total, or the merged list excludes no key. The sum of the nodes' k-th totals can be larger than that, because
// some keys are popular on only some nodes, so the ratio has to be well above 1.
const exploratoryDivisor = 4

// boundList bounds the totals of one group's keys in recordCount of its records. The weight of a key is its clamped total, with two exceptions:
//
//  1. A key weighs at least 1, so a residual of 0 proves that the list has every key.
//  2. A key whose sum is NULL weighs math.MaxUint64 if such sums rank first.
type boundList struct {
	recordCount uint64
	weightbound.List[hashedKey]
}

type boundEntry = weightbound.Entry[hashedKey]

// hashedKey stands for all keys of a group that have one hash.
type hashedKey struct {
	hash uint64
	// estimate adds up the totals that the listing parts have seen. Keys may share a hash, so it only chooses candidates and proves nothing.
	estimate uint64
}

func newBoundEntry(hash, excess, estimate uint64) boundEntry {
	return boundEntry{Item: hashedKey{hash, estimate}, Excess: excess}
}

// applyLimits shortens the list as far as limits allow. In an exploratory round, it first derives the allowed residual from the list.
func (l *boundList) applyLimits(limits listLimits, scratch *[]uint64) {
	if k := limits.leaderCount; k > 0 {
		// An estimate below minEstimate would not raise the residual, so findEstimate can ignore most entries before it selects the k-th.
		minEstimate := saturating.Add(min(l.Residual, math.MaxInt64/exploratoryDivisor)*exploratoryDivisor, exploratoryDivisor-1)
		if estimate := l.findEstimate(k, minEstimate, scratch); estimate > 0 {
			limits.maxResidual = max(limits.maxResidual, saturating.Add(estimate, 1)/exploratoryDivisor)
		}
	}
	l.Shorten(limits.maxResidual-min(l.Residual, limits.maxResidual), limits.maxCount, scratch)
}

// findEstimate returns the k-th largest estimate if that is at least minEstimate, and otherwise 0.
func (l *boundList) findEstimate(k int, minEstimate uint64, scratch *[]uint64) uint64 {
	estimates := (*scratch)[:0]
	for index := range l.Entries {
		if estimate := l.Entries[index].Item.estimate; estimate >= minEstimate {
			estimates = append(estimates, estimate)
		}
	}
	if *scratch = estimates; len(estimates) < k {
		return 0
	}
	return quickselect.Select(estimates, len(estimates)-k)
}

// write stores an estimate only if it differs from the excess plus the residual, which it equals in a part's own list.
func (l *boundList) write(writer *wire.Writer, format hashFormat) {
	hasEstimates := slices.ContainsFunc(l.Entries, func(entry boundEntry) bool { return entry.Item.estimate != entry.Excess+l.Residual })
	writer.PutUint(l.recordCount<<1 | getFlag(hasEstimates, 1))
	writer.PutUint(l.Residual)
	for index := range l.Entries {
		entry := &l.Entries[index]
		if format.putEntry(writer, entry.Item.hash, entry.Excess); hasEstimates {
			writer.PutUint(entry.Item.estimate)
		}
	}
}

// boundOutcome is what a verifier concludes from the list of a whole group.
type boundOutcome struct {
	residual uint64
	// minTotal estimates the smallest leader's total.
	minTotal uint64
	// If isConclusive, candidates are the hashes whose keys can reach minTotal, and no other key exceeds otherBound.
	isConclusive bool
	otherBound   uint64
	candidates   []byte
}

func readBoundOutcome(reader *wire.Reader) boundOutcome {
	return boundOutcome{reader.ReadUint(), reader.ReadUint(), reader.ReadBool(), reader.ReadUint(), reader.ReadRest()}
}
