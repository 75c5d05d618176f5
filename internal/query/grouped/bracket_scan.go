package grouped

import (
	"cmp"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/wire"
)

// bracketScan answers bracket subrequests on one part.
type bracketScan[V cmp.Ordered] struct {
	*partScan
	codec codec[V]
	// questions has an element for each subrequest.
	questions []bracketQuestion[V]
	// pending are the sections whose samples, in codes, wait for the dictionary.
	pending       []pendingBracket
	codes, inside []uint32

	bounds    []V
	positions []Position
	reads     []Read
}

// bracketQuestion is a bracketSubrequest in terms of a part's codes.
type bracketQuestion[V cmp.Ordered] struct {
	base   V
	stride uint64
	// The bracket with its bounds is the codes in [start, end). The first and the last may be those of the bounds.
	start, end                               uint32
	hasLow, hasHigh, hasLowCode, hasHighCode bool
}

// getRange turns an empty bracket into one code, which its reader ignores.
func (q *bracketQuestion[V]) getRange() bitpack.Range {
	return bitpack.Range{Min: q.start, Max: max(q.end, q.start+1) - 1}
}

type pendingBracket struct {
	position, endSample int
	counts              bracketCounts
}

// toRead returns what the part must read of a group to answer q.
func (q *bracketQuestion[V]) toRead(group int) Read {
	return Read{group, q.getRange(), !q.hasLow && !q.hasHigh && q.stride%ThinningStride == 0}
}

func (h *bracketHandler[V]) reportSections(scan *partScan) error {
	s, plan := &h.scan, ReadPlan{IsUndivided: h.IsUndivided}
	s.partScan, s.codec = scan, h.codec
	if len(h.CommonSubrequest) > 0 && !h.IsUndivided {
		if err := s.translateSubrequests([]partSubrequest{{body: h.CommonSubrequest}}); err != nil {
			return err
		}
		plan.Common = new(s.questions[0].toRead(0))
	}
	if err := s.translateSubrequests(s.subrequests); err != nil {
		return err
	}
	s.reads = resize(s.reads, len(s.subrequests))
	for position := range s.reads {
		s.reads[position] = s.questions[position].toRead(s.subrequests[position].group)
	}
	plan.Reads = s.reads
	s.part.AnnounceReads(plan)
	return s.runBatches(s.addSection, s.writeSections)
}

// translateSubrequests fills s.questions. It looks up the bounds of all brackets at once.
func (s *bracketScan[V]) translateSubrequests(subrequests []partSubrequest) error {
	var question bracketSubrequest[V]
	bounds := s.bounds[:0]
	s.questions = resize(s.questions, len(subrequests))
	body, nullCode := new(wire.Reader), s.part.GetNullCode()
	for position := range subrequests {
		*body = *wire.NewReader(subrequests[position].body)
		if question.read(body, s.codec); body.Finish() != nil {
			return wire.ErrMalformed
		}
		s.questions[position] = bracketQuestion[V]{base: question.Low, stride: question.stride, end: nullCode, hasLow: question.HasLow, hasHigh: question.HasHigh}
		if question.HasLow {
			bounds = append(bounds, question.Low)
		}
		if question.HasHigh {
			bounds = append(bounds, question.High)
		}
	}
	found := resize(s.positions, len(bounds))
	s.bounds, s.positions = bounds, found
	s.codec.findValues(s.part, bounds, found)
	for position := range s.questions {
		translated := &s.questions[position]
		if translated.hasLow {
			translated.start, translated.hasLowCode, found = found[0].Code, found[0].IsFound, found[1:]
		}
		if translated.hasHigh {
			if translated.end, translated.hasHighCode, found = found[0].Code, found[0].IsFound, found[1:]; translated.hasHighCode {
				translated.end++
			}
		}
	}
	return nil
}

func (s *bracketScan[V]) addSection(position int) (codeCount int) {
	question, asked := &s.questions[position], &s.subrequests[position]
	sampler, valueCount, isSampled := Sampler{question.stride, s.seed + uint64(asked.index)}, 0, false
	if !question.hasLow && !question.hasHigh {
		s.codes, valueCount, isSampled = s.part.MaybeSample(s.codes, asked.group, sampler)
	}
	counts := bracketCounts{inside: uint64(valueCount)}
	if !isSampled {
		var inside []uint32
		counts, inside = s.countCodes(asked.group, question)
		s.codes = sampler.AppendSample(s.codes, inside)
	}
	if counts != (bracketCounts{}) {
		s.pending = append(s.pending, pendingBracket{position, len(s.codes), counts})
	}
	return len(s.codes) + len(s.pending)
}

// countCodes returns the counts of a group, and its codes inside the bracket.
func (s *bracketScan[V]) countCodes(group int, question *bracketQuestion[V]) (counts bracketCounts, inside []uint32) {
	codes, belowCount := s.part.ReadCodes(group, question.getRange())
	if counts.below = uint64(belowCount); question.start >= question.end {
		return counts, nil
	}
	if inside = codes; question.hasLowCode || question.hasHighCode {
		inside = resize(s.inside, len(codes))[:0]
		for _, code := range codes {
			switch {
			case code == question.start && question.hasLowCode:
				counts.atLow++
			case code == question.end-1 && question.hasHighCode:
				counts.atHigh++
			default:
				inside = append(inside, code)
			}
		}
		s.inside = inside
	}
	counts.inside = uint64(len(inside))
	return counts, inside
}

func (s *bracketScan[V]) writeSections() {
	s.codec.loadCodes(s.part, s.codes)
	start := 0
	for index := range s.pending {
		pending := &s.pending[index]
		pending.counts.write(&s.section, nil)
		s.codec.putLoaded(&s.section, start, pending.endSample, s.questions[pending.position].base)
		s.finishSection(s.subrequests[pending.position].index)
		start = pending.endSample
	}
	s.pending, s.codes = s.pending[:0], s.codes[:0]
}
