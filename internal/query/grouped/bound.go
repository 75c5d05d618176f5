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

// boundProbe asks for a boundList of a group. Any node may leave out entries, within the share
// of maxResidual that is its share of the group's records, or to keep its share of maxEntryCount.
//
// A section is a boundList. A finalized section is a boundOutcome.
type boundProbe struct {
	recordCount, maxResidual, maxEntryCount uint64
	// minTotal is a known estimate of the smallest leader's total.
	minTotal uint64
	// isExploratory states that no total is known yet. Each node then derives its residual from its own k-th total, and has no share of anything.
	isExploratory bool
	// hasShortHashes states that the lists have only the first ShortHashBits of each hash.
	hasShortHashes bool
}

const (
	flagExploratory = 1 << iota
	flagShortHashes
	flagHasMinTotal
)

func getFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// write needs one byte for the usual first probe of a group.
func (p *boundProbe) write(writer *wire.Writer) {
	writer.PutUint(getFlag(p.isExploratory, flagExploratory) | getFlag(p.hasShortHashes, flagShortHashes) | getFlag(p.minTotal > 0, flagHasMinTotal))
	if p.minTotal > 0 {
		writer.PutUint(p.minTotal)
	}
	if !p.isExploratory {
		writer.PutUint(p.recordCount)
		writer.PutUint(p.maxResidual)
		writer.PutUint(p.maxEntryCount)
	}
}

func readBoundProbe(reader *wire.Reader) boundProbe {
	flags := reader.ReadUint()
	p := boundProbe{isExploratory: flags&flagExploratory != 0, hasShortHashes: flags&flagShortHashes != 0}
	if flags&flagHasMinTotal != 0 {
		p.minTotal = reader.ReadUint()
	}
	if !p.isExploratory {
		p.recordCount, p.maxResidual, p.maxEntryCount = max(reader.ReadUint(), 1), reader.ReadUint(), reader.ReadUint()
	}
	return p
}

// Beyond k leaders, a group may have spareCandidates times as many candidates, or exploratoryDivisor times after an exploratory round.
const spareCandidates, minSpareCandidates = 16, 4

func (p *boundProbe) countAllowedCandidates(k int) int {
	switch {
	case k == 0:
		return 2 * plan.MaxResultRows
	case p.isExploratory:
		return exploratoryDivisor*k + minSpareCandidates
	}
	return spareCandidates * (k + minSpareCandidates)
}

// computeShare returns the part of whole that belongs to recordCount records.
func (p *boundProbe) computeShare(whole, recordCount uint64) uint64 {
	return uint64(min(float64(whole)*float64(recordCount)/float64(p.recordCount), math.MaxInt64))
}

// listLimits is what a node may leave out of its list.
type listLimits struct {
	maxResidual uint64
	maxCount    int
	// leaderCount is the rank of the total that sets the residual in an exploratory round, and otherwise 0.
	leaderCount int
}

func (p *boundProbe) computeLimits(k int, recordCount uint64) listLimits {
	if p.isExploratory {
		// In a few records, the largest total is often that of a key that is popular only there. Short entries are cheap enough to go by the second.
		if p.hasShortHashes {
			k = max(k, 2)
		}
		return listLimits{maxCount: countAllowedEntries(k), leaderCount: k}
	}
	return listLimits{maxResidual: p.computeShare(p.maxResidual, recordCount), maxCount: max(countAllowedEntries(k), int(p.computeShare(p.maxEntryCount, recordCount)))}
}

// countAllowedEntries returns the number of entries that a node may always list for k leaders.
// That is all keys of a group that has too few records on the node for its leaders to stand out.
func countAllowedEntries(k int) int { return 128 + 4*k }

// exploratoryDivisor is the ratio of a node's k-th total to its residual in an exploratory round. Keys that are popular only
// on some nodes make the sum of the nodes' k-th totals larger than that of the group, which the sum of the residuals must stay below.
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

// applyLimits leaves out what limits allow.
func (l *boundList) applyLimits(limits listLimits, scratch *[]uint64) {
	if k := limits.leaderCount; k > 0 {
		// A smaller estimate would not raise the residual. That spares most entries the selection.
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
