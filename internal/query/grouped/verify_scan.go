package grouped

import (
	"slices"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
)

// verifyScan answers the subrequests of a verification on one part.
type verifyScan struct {
	*partScan
	handler     *verifyHandler
	skippedCode uint32
	// questions has an element for each subrequest. Their ascending hashes are back to back in candidates.
	questions  []verifyQuestion
	candidates []uint64
	// matchedCodes has the codes that the questions with isMatched may ask for.
	matchedCodes bitpack.Set
	runs         runList
	hashes       []uint64

	// pending are the sections whose totals wait for the keys of their codes.
	pending  []pendingTotals
	codes    []uint32
	totals   []keyed.KeyTotal
	keys     []byte
	keySpans []keySpan
}

type keySpan struct{ start, end int }

type verifyQuestion struct {
	format hashFormat
	hashes []uint64
	// isWhole asks for all keys. Otherwise the group's codes are either tested against matchedCodes, or all hashed.
	isWhole, isMatched bool
}

type pendingTotals struct{ subrequestIndex, endTotal int }

func (h *verifyHandler) reportSections(scan *partScan) error {
	s := &h.scan
	s.partScan, s.handler, s.skippedCode = scan, h, h.getSkippedCode(scan.part)
	if err := s.translateSubrequests(); err != nil {
		return err
	}
	return s.runBatches(s.addSection, s.writeSections)
}

// translateSubrequests fills s.questions. It matches the hashes of all large groups at once.
func (s *verifyScan) translateSubrequests() error {
	bodyBytes := 0
	for position := range s.subrequests {
		bodyBytes += len(s.subrequests[position].body)
	}
	s.questions, s.candidates = resize(s.questions, len(s.subrequests)), slices.Grow(s.candidates[:0], bodyBytes/(ShortHashBits/8))
	var matched HashList
	for position := range s.subrequests {
		question := &s.questions[position]
		isShort, err := question.read(s.handler.Request, wire.NewReader(s.subrequests[position].body), &s.candidates)
		if err != nil {
			return err
		}
		switch question.isMatched = !question.isWhole && !s.part.IsHashingCheaper(s.subrequests[position].group, len(question.hashes), isShort); {
		case question.isMatched && isShort:
			matched.Short = append(matched.Short, question.hashes...)
		case question.isMatched:
			matched.Full = append(matched.Full, question.hashes...)
		}
	}
	if len(matched.Full)+len(matched.Short) > 0 {
		s.matchedCodes = s.part.MatchHashes(matched)
	}
	return nil
}

// read decodes body, and appends the hashes to *buffer.
func (q *verifyQuestion) read(request *Request, body *wire.Reader, buffer *[]uint64) (isShort bool, _ error) {
	flags, start := body.ReadUint(), len(*buffer)
	q.isWhole, isShort = flags&flagAllKeys != 0, flags&flagShortHashes != 0
	for q.format = request.getHashFormat(isShort); body.HasMore(); {
		*buffer = append(*buffer, q.format.readHash(body))
	}
	q.hashes = (*buffer)[start:]
	slices.Sort(q.hashes)
	return isShort, body.Finish()
}

func (s *verifyScan) addSection(position int) (codeCount int) {
	question := &s.questions[position]
	if group := s.subrequests[position].group; !question.isMatched {
		codes, weightCodes := s.part.ReadRuns(group)
		s.addHashedRuns(question, codes, weightCodes)
	} else if len(question.hashes) > 0 {
		codes, weightCodes := s.part.ReadMatchedRuns(group)
		s.addMatchedRuns(question, codes, weightCodes)
	}
	// A verifier needs a section for each subrequest, even if no key of the group is a candidate.
	s.pending = append(s.pending, pendingTotals{s.subrequests[position].index, len(s.codes)})
	return len(s.codes)
}

func (s *verifyScan) addHashedRuns(question *verifyQuestion, codes, weightCodes []uint32) {
	// A filter of one bit per candidate spares most hashes the search.
	const wordBits, wordCount = 64, 8
	var filter [wordCount]uint64
	for _, hash := range question.hashes {
		filter[getFilterBit(hash)/wordBits%wordCount] |= 1 << (getFilterBit(hash) % wordBits)
	}
	for start, end := 0, 0; start < len(codes); start = end {
		end = findChunkEnd(codes, start)
		s.runs.load(codes[start:end])
		if s.hashes = resize(s.hashes, len(s.runs.codes)); !question.isWhole {
			s.part.HashCodes(s.runs.codes, s.hashes)
		}
		for run, hash := range s.hashes {
			hash = question.format.shortenHash(hash)
			if question.isWhole || filter[getFilterBit(hash)/wordBits%wordCount]>>(getFilterBit(hash)%wordBits)&1 != 0 && question.hasHash(hash) {
				s.addTotal(codes, weightCodes, start+int(s.runs.getStart(run)), start+int(s.runs.ends[run]))
			}
		}
	}
}

// getFilterBit takes bits of a short hash and of a full one. It skips the low bits, which are the first that a keyhash.Hasher drops.
func getFilterBit(hash uint64) uint64 { return hash>>8 ^ hash>>24 }

func (q *verifyQuestion) hasHash(hash uint64) bool {
	_, found := slices.BinarySearch(q.hashes, hash)
	return found
}

// addMatchedRuns hashes each matched code, because it may be a candidate of another group only.
func (s *verifyScan) addMatchedRuns(question *verifyQuestion, codes, weightCodes []uint32) {
	s.hashes = resize(s.hashes, 1)
	for start, end := 0, 0; ; start = end {
		if start += countUnmatched(codes[start:], s.matchedCodes); start == len(codes) {
			return
		}
		end = findRunEnd(codes, start)
		if s.part.HashCodes(codes[start:start+1], s.hashes); question.hasHash(question.format.shortenHash(s.hashes[0])) {
			s.addTotal(codes, weightCodes, start, end)
		}
	}
}

// countUnmatched returns the number of leading codes that are not in matched.
func countUnmatched(codes []uint32, matched bitpack.Set) int {
	for index, code := range codes {
		if matched.GetBit(code) != 0 {
			return index
		}
	}
	return len(codes)
}

// addTotal adds the run codes[start:end] to the current section.
func (s *verifyScan) addTotal(codes, weightCodes []uint32, start, end int) {
	if codes[start] == s.skippedCode {
		return
	}
	total := keyed.KeyTotal{Total: aggregate.Total{Sum: value.NewInt128(int64(end - start)), Valid: true}}
	if weightCodes != nil {
		total.Sum, total.Valid = s.part.SumWeights(weightCodes[start:end])
	}
	if !total.Valid && s.handler.SkipsNullSums {
		return
	}
	s.codes, s.totals = append(s.codes, codes[start]), append(s.totals, total)
}

// maxDecodedKeyCount bounds the keys that are decoded at once. One group can have far more candidates than a batch has codes.
const maxDecodedKeyCount = 2 * batchCodeCount

func (s *verifyScan) writeSections() {
	next, decodedEnd := 0, 0
	for _, pending := range s.pending {
		for s.handler.startSection(&s.section); next < pending.endTotal && s.coverOutput(); next++ {
			if next == decodedEnd {
				decodedEnd = min(next+maxDecodedKeyCount, len(s.codes))
				s.decodeKeys(s.codes[next:decodedEnd], s.totals[next:decodedEnd])
			}
			s.handler.putTotal(&s.section, &s.totals[next])
			s.totals[next].Key = nil
		}
		s.finishSection(pending.subrequestIndex)
	}
	s.pending, s.codes, s.totals = s.pending[:0], s.codes[:0], s.totals[:0]
}

// decodeKeys sets the keys of totals, which are valid until the next call. It leaves some unset if s.memory refuses them.
func (s *verifyScan) decodeKeys(codes []uint32, totals []keyed.KeyTotal) {
	s.keys, s.keySpans = s.keys[:0], resize(s.keySpans, len(codes))
	totalBytes := memory.CountElementBytes[keyed.KeyTotal](len(s.totals))
	s.part.ScanKeys(codes, func(index int, key aggregate.GroupKey) {
		if s.memory.coverKeys(totalBytes + int64(len(s.keys)+len(key))) {
			s.keySpans[index] = keySpan{len(s.keys), len(s.keys) + len(key)}
			s.keys = append(s.keys, key...)
		}
	})
	// A key that pointed into s.keys before its last growth would keep the earlier array alive.
	for index := 0; index < len(totals) && s.memory.err == nil; index++ {
		totals[index].Key = s.keys[s.keySpans[index].start:s.keySpans[index].end]
	}
}
