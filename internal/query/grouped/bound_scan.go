package grouped

import (
	"cmp"
	"math"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/weightbound"
)

// boundScan answers bound subrequests on one part.
// An entry has its code for a hash until it is certain to be listed, because hashing a text costs far more than counting it.
type boundScan struct {
	*partScan
	*Request
	// skippedCode is the code of NULL if SkipsNullKey is set. Otherwise it is greater than every code, so that no key is skipped.
	skippedCode uint32
	err         error

	// list and limits belong to the current group. The list is shortened when it has maxGrownCount entries.
	list          boundList
	limits        listLimits
	maxGrownCount int
	runs          runList
	scratch       []uint64

	// pending are the sections whose entries wait for the dictionary.
	pending []pendingList
	entries []boundEntry
	codes   []uint32
}

type pendingList struct {
	subrequestIndex, endEntry int
	recordCount, residual     uint64
	hasShortHashes            bool
}

func (h *boundHandler) reportSections(scan *partScan) error {
	s := &h.scan
	s.partScan, s.Request, s.skippedCode = scan, h.Request, h.getSkippedCode(scan.part)
	err := s.runBatches(s.addSection, s.writeSections)
	return cmp.Or(err, s.err)
}

// getSkippedCode returns the code that is no key.
func (r *Request) getSkippedCode(part Part) uint32 {
	if r.SkipsNullKey {
		return part.GetNullCode()
	}
	return math.MaxUint32
}

func (s *boundScan) addSection(position int) (codeCount int) {
	body := wire.NewReader(s.subrequests[position].body)
	question := readBoundSubrequest(body)
	if body.Finish() != nil {
		s.err = wire.ErrMalformed
	}
	codes, weightCodes := s.part.ReadRuns(s.subrequests[position].group)
	if len(codes) == 0 {
		return len(s.entries)
	}
	list := &s.list
	list.recordCount, list.Entries = uint64(len(codes)), list.Entries[:0]
	s.limits, s.maxGrownCount = question.computeLimits(s.Ranking.K, list.recordCount), minGrownCount
	s.limits.maxResidual = max(s.limits.maxResidual, s.subrequests[position].minResidual)
	switch list.Residual = s.limits.maxResidual; {
	case weightCodes != nil:
		s.listSums(codes, weightCodes)
	case list.Residual == 0 && len(codes) <= maxLoadedCodes/4:
		s.listAllCounts(codes)
	default:
		s.listCounts(codes)
	}
	list.applyLimits(s.limits, &s.scratch)
	s.entries = append(s.entries, list.Entries...)
	s.pending = append(s.pending, pendingList{s.subrequests[position].index, len(s.entries), list.recordCount, list.Residual, question.hasShortHashes})
	return len(s.entries)
}

// minGrownCount makes the cost of shortening a list small beside that of adding its entries.
const minGrownCount = 64

// addCode lists a code whose total exceeds the residual. Whenever the list has doubled, it raises the residual as far as the limits allow.
// The k-th total of the codes so far is at most that of all, so an exploratory residual is never too large.
func (s *boundScan) addCode(code uint32, total, estimate uint64) {
	if list := &s.list; code != s.skippedCode {
		if list.Entries = append(list.Entries, newBoundEntry(uint64(code), total-list.Residual, estimate)); len(list.Entries) >= s.maxGrownCount {
			list.applyLimits(s.limits, &s.scratch)
			s.maxGrownCount = 2*len(list.Entries) + minGrownCount
		}
	}
}

// listAllCounts is listCounts for a few codes and a residual of 0.
func (s *boundScan) listAllCounts(codes []uint32) {
	s.runs.load(codes)
	entries, entryCount, start := resize(s.list.Entries, len(s.runs.codes)), 0, uint32(0)
	for run, code := range s.runs.codes {
		count := uint64(s.runs.ends[run] - start)
		if entries[entryCount], start = (newBoundEntry(uint64(code), count, count)), s.runs.ends[run]; code != s.skippedCode {
			entryCount++
		}
	}
	s.list.Entries = entries[:entryCount]
}

// listCounts lists the codes whose count exceeds the residual. Equal codes are adjacent, so it needs to compare only codes that are
// half a residual apart: a run that is longer than the residual includes at least two of them.
func (s *boundScan) listCounts(codes []uint32) {
	list := &s.list
	list.Residual = min(list.Residual, uint64(len(codes)))
	for start := 0; ; {
		step := int(list.Residual+1) / 2
		for start+step < len(codes) && codes[start] != codes[start+step] {
			start += step
		}
		if start+step >= len(codes) {
			return
		}
		code, end := codes[start], findRunEnd(codes, start+step)
		for start > 0 && codes[start-1] == code {
			start--
		}
		if count := uint64(end - start); count > list.Residual {
			s.addCode(code, count, count)
		}
		start = end
	}
}

func (s *boundScan) listSums(codes, weightCodes []uint32) {
	for start, end := 0, 0; start < len(codes); start = end {
		end = findRunEnd(codes, start)
		sum, isValid := s.part.SumWeights(weightCodes[start:end])
		// Every key gets a weight of at least 1, so that a list with a residual of 0 has all keys, even those whose sum is not positive.
		bound := max(sum.Clamp(), 1)
		if !isValid && s.Ranking.NullSumsFirst {
			bound = math.MaxUint64
		}
		if bound > s.list.Residual {
			s.addCode(codes[start], bound, sum.Clamp())
		}
	}
}

func (s *boundScan) writeSections() {
	s.codes, s.scratch = resize(s.codes, len(s.entries)), resize(s.scratch, len(s.entries))
	for index := range s.entries {
		s.codes[index] = uint32(s.entries[index].Item.hash)
	}
	s.part.HashCodes(s.codes, s.scratch)
	start := 0
	for _, pending := range s.pending {
		format := s.getHashFormat(pending.hasShortHashes)
		for index := start; index < pending.endEntry; index++ {
			s.entries[index].Item.hash = format.shortenHash(s.scratch[index])
		}
		list := boundList{pending.recordCount, weightbound.List[hashedKey]{Residual: pending.residual, Entries: s.entries[start:pending.endEntry]}}
		list.write(&s.section, format)
		s.finishSection(pending.subrequestIndex)
		start = pending.endEntry
	}
	s.pending, s.entries = s.pending[:0], s.entries[:0]
}
