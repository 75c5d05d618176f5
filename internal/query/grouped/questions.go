package grouped

import (
	"bytes"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/saturating"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
)

// This file serves a source that stores totals per group and key, and so has no rows to offer as a Part. It answers the
// questions of a request itself, and passes the resulting reports to JoinParts.

// IsForLeaders reports whether the request belongs to a search for leaders.
func (r *Request) IsForLeaders() bool {
	return r.Kind == kindBound || r.Kind == kindVerify || r.Kind == kindNullSums
}

// IsVerification reports whether the request asks for exact totals, and not for bounds.
func (r *Request) IsVerification() bool { return r.Kind == kindVerify }

// Question is a decoded subrequest of a search for leaders.
type Question struct {
	Group aggregate.GroupKey
	// In a verification, IsWhole asks for all keys of the group. Otherwise Hashes has those of the candidates, in ascending order.
	IsWhole bool
	Hashes  []uint64
	// HasShortHashes states that Hashes has only the first ShortHashBits of each.
	HasShortHashes bool

	format hashFormat
	bound  boundSubrequest
}

// ListQuestions decodes the subrequests of a search for leaders.
func (o *Operator) ListQuestions() ([]Question, error) {
	subrequests, err := new(subrequestList).decodeSubrequests(o.Subrequests)
	questions := make([]Question, len(subrequests))
	for index := 0; index < len(subrequests) && err == nil; index++ {
		question, body := &questions[index], wire.NewReader(subrequests[index].body)
		if question.Group = subrequests[index].group; o.IsVerification() {
			var decoded verifyQuestion
			question.HasShortHashes, err = decoded.read(&o.Request, body, new([]uint64))
			question.IsWhole, question.Hashes = decoded.isWhole, decoded.hashes
		} else {
			question.bound = readBoundSubrequest(body)
			question.HasShortHashes, err = question.bound.hasShortHashes, body.Finish()
		}
		question.format = o.getHashFormat(question.HasShortHashes)
	}
	return questions, err
}

// AsksForHash reports whether a verification asks for the keys with the given result of KeyReader.HashCodes.
func (q *Question) AsksForHash(hash uint64) bool {
	_, isFound := slices.BinarySearch(q.Hashes, q.format.shortenHash(hash))
	return q.IsWhole || isFound
}

// IsExploratory reports whether GetAllowedResidual depends on the leaders' weight, and not on the number of records.
func (q *Question) IsExploratory() bool { return q.bound.isExploratory }

// GetAllowedResidual returns the weight up to which a part may leave out the keys of the group. The part has at least recordCount
// of its records, and the k-th largest weight among them is at least leaderWeight, where k is that of the request's Ranking.
func (q *Question) GetAllowedResidual(recordCount, leaderWeight uint64) uint64 {
	if q.bound.isExploratory {
		return leaderWeight / exploratoryDivisor
	}
	return q.bound.computeShare(q.bound.maxResidual, min(recordCount, q.bound.recordCount))
}

// HashWeight is the weight of one key, as a boundList defines it, with the key's result of KeyReader.HashCodes.
type HashWeight struct{ Hash, Weight uint64 }

// Bounds is what a part knows of some records of one group: any key that Keys lacks weighs at most Residual in them.
type Bounds struct {
	QuestionIndex int
	// RecordCount only guides how far relays shorten the list.
	RecordCount, Residual uint64
	Keys                  []HashWeight
}

// ReportBounds returns the report of one part. It has a section for every question for which isAsked is true, because a verifier needs
// one even if all its keys are skipped. The elements of bounds describe disjoint records, and ReportBounds reorders them.
func (o *Operator) ReportBounds(questions []Question, bounds []Bounds, isAsked func(questionIndex int) bool) []byte {
	buffers := acquireWorkspace()
	report, section, handler := &buffers.resetWriters(1, false)[0], &buffers.scan.section, &buffers.bounds
	slices.SortFunc(bounds, func(a, b Bounds) int { return a.QuestionIndex - b.QuestionIndex })
	for index := range questions {
		end := 0
		for end < len(bounds) && bounds[end].QuestionIndex == index {
			end++
		}
		if question := &questions[index]; isAsked(index) {
			handler.addBounds(bounds[:end], question.format)
			// The caller has chosen the residual, so only the length limits the list.
			handler.list.Shorten(0, question.bound.computeLimits(o.Ranking.K, handler.list.recordCount).maxCount, &handler.scratch)
			handler.list.write(section, question.format)
			report.putSection(o.FirstIndex+index, section.Buffer)
			section.Buffer = section.Buffer[:0]
		}
		bounds = bounds[end:]
	}
	defer buffers.release()
	return bytes.Clone(report.Buffer)
}

// addBounds sets h.list to the sum of bounds.
func (h *boundHandler) addBounds(bounds []Bounds, format hashFormat) {
	keyCount := 0
	for index := range bounds {
		keyCount += len(bounds[index].Keys)
	}
	h.resetList(keyCount, len(bounds) > 1)
	for _, part := range bounds {
		h.list.recordCount, h.list.Residual = h.list.recordCount+part.RecordCount, saturating.Add(h.list.Residual, part.Residual)
		for _, key := range part.Keys {
			switch entry := newBoundEntry(format.shortenHash(key.Hash), key.Weight-part.Residual, key.Weight); {
			case key.Weight <= part.Residual:
			case len(bounds) > 1:
				h.addEntry(entry)
			default:
				h.list.Entries = append(h.list.Entries, entry)
			}
		}
	}
}

// BoundSummary describes the merged list of one question. LeaderWeight estimates the k-th largest weight, and is 0 if fewer keys are listed.
type BoundSummary struct{ RecordCount, LeaderWeight uint64 }

// MergeBounds merges results of ReportBounds, and also describes the list of each of questions.
func (o *Operator) MergeBounds(reports [][]byte, questions []Question) (merged []byte, summaries []BoundSummary, err error) {
	if reports, err = o.combineReports(reports, 1, false); err != nil {
		return nil, nil, err
	}
	handler, summaries := boundHandler{Request: &o.Request}, make([]BoundSummary, len(questions))
	for reader := newReportReader(reports[0]); reader.section != nil; reader.advance() {
		index := reader.index - o.FirstIndex
		handler.addSections([]wire.Reader{*wire.NewReader(reader.section)}, questions[index].format)
		if summaries[index].RecordCount = handler.list.recordCount; o.Ranking.K > 0 {
			summaries[index].LeaderWeight = handler.list.findEstimate(o.Ranking.K, 0, &handler.scratch)
		}
	}
	return reports[0], summaries, nil
}

// RemoveSections returns a copy of a report without the sections of the questions for which isRemoved is set.
func (o *Operator) RemoveSections(report []byte, isRemoved []bool) []byte {
	var kept reportWriter
	kept.reset(false)
	for reader := newReportReader(report); reader.section != nil; reader.advance() {
		if !isRemoved[reader.index-o.FirstIndex] {
			kept.putSection(reader.index, reader.section)
		}
	}
	return kept.Buffer
}

// ReportTotals returns the report of one part in a verification. totals has an element for each question.
func (o *Operator) ReportTotals(totals [][]keyed.KeyTotal) []byte {
	var report reportWriter
	var section wire.Writer
	handler := verifyHandler{Request: &o.Request}
	report.reset(false)
	for index := range totals {
		section.Buffer = section.Buffer[:0]
		handler.putSection(&section, totals[index])
		report.putSection(o.FirstIndex+index, section.Buffer)
	}
	return report.Buffer
}

// ScanTotals answers a verification on source, and calls visit with the index of a question and the total of a key in one part.
func (o *Operator) ScanTotals(ctx context.Context, source Source, visit func(index int, total keyed.KeyTotal)) error {
	reports, err := o.ReportParts(ctx, source, 0)
	if err != nil {
		return err
	}
	handler := verifyHandler{Request: &o.Request, memory: newBufferMemory(ctx)}
	defer handler.memory.release()
	for _, report := range reports {
		for reader := newReportReader(report); reader.section != nil; reader.advance() {
			handler.addSections([]wire.Reader{*wire.NewReader(reader.section)})
			for _, total := range handler.totals {
				visit(reader.index-o.FirstIndex, total)
			}
		}
	}
	return handler.memory.err
}
