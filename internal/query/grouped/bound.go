package grouped

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/quickselect"
	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/base/wire"
)

// boundProbe asks for a boundList of a group. Any node may leave out entries, within the share
// of maxResidual that is its share of the group's records, or to keep its share of maxEntryCount.
//
// A section is a boundList. A finalized section is a boundOutcome.
type boundProbe struct {
	recordCount, maxResidual, maxEntryCount uint64
	// minTotal is a known estimate of the smallest leader's total.
	minTotal          uint64
	maxCandidateCount uint64
}

func (p *boundProbe) write(writer *wire.Writer) {
	for _, number := range []uint64{p.recordCount, p.maxResidual, p.maxEntryCount, p.minTotal, p.maxCandidateCount} {
		writer.PutUint(number)
	}
}

func readBoundProbe(reader *wire.Reader) boundProbe {
	return boundProbe{max(reader.ReadUint(), 1), reader.ReadUint(), reader.ReadUint(), reader.ReadUint(), reader.ReadUint()}
}

// computeShare returns the part of whole that belongs to recordCount records.
func (p *boundProbe) computeShare(whole, recordCount uint64) uint64 {
	return uint64(min(float64(whole)*float64(recordCount)/float64(p.recordCount), math.MaxInt64))
}

// boundList bounds the totals of one group's keys in some of its records. Its guarantees survive merging and shortening:
//
//  1. The total of a key whose hash is listed is at most the entry's excess plus the residual.
//  2. The total of any other key is at most the residual. If that is 0, there is no other key.
//  3. A key whose sum is NULL, and so ranks first, counts as having the total math.MaxUint64.
type boundList struct {
	recordCount, residual uint64
	entries               []boundEntry
}

type boundEntry struct {
	hash, excess uint64
	// estimate adds up what has been seen of the total. It only chooses candidates, since keys may share a hash.
	estimate uint64
}

// shorten moves the largest excess that is at most maxExcess, or that maxCount others exceed, to the residual.
func (l *boundList) shorten(maxExcess uint64, maxCount int, scratch *[]uint64) {
	if len(l.entries) > maxCount {
		*scratch = (*scratch)[:0]
		for _, entry := range l.entries {
			*scratch = append(*scratch, entry.excess)
		}
		maxExcess = max(maxExcess, quickselect.Select(*scratch, len(l.entries)-maxCount-1))
	}
	if maxExcess == 0 {
		return
	}
	kept, moved := l.entries[:0], uint64(0)
	for _, entry := range l.entries {
		if entry.excess > maxExcess {
			kept = append(kept, entry)
		} else {
			moved = max(moved, entry.excess)
		}
	}
	for index := range kept {
		kept[index].excess -= moved
	}
	l.entries, l.residual = kept, saturating.Add(l.residual, moved)
}

// write stores an estimate only if it differs from the excess plus the residual, which it equals in a part's own list.
func (l *boundList) write(writer *wire.Writer, hashBytes int) {
	hasEstimates := slices.ContainsFunc(l.entries, func(entry boundEntry) bool { return entry.estimate != entry.excess+l.residual })
	writer.PutUint(l.recordCount)
	writer.PutUint(l.residual)
	writer.PutBool(hasEstimates)
	for _, entry := range l.entries {
		putHash(writer, entry.hash, hashBytes)
		if writer.PutUint(entry.excess); hasEstimates {
			writer.PutUint(entry.estimate)
		}
	}
}

func putHash(writer *wire.Writer, hash uint64, hashBytes int) {
	writer.Buffer = binary.LittleEndian.AppendUint64(writer.Buffer, hash)[:len(writer.Buffer)+hashBytes]
}

func readHash(reader *wire.Reader, hashBytes int) (hash uint64) {
	for index, digit := range reader.ReadFixed(hashBytes) {
		hash |= uint64(digit) << (8 * uint(index) & 63)
	}
	return hash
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
