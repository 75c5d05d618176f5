package grouped

import (
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/keyed"
)

// This file serves a source that stores totals per group and key, and so has no rows to offer as a Part. It answers the
// questions of a request itself, and passes the resulting reports to JoinParts.

// IsForLeaders reports whether the request belongs to a search for leaders.
func (r *Request) IsForLeaders() bool { return r.Kind == kindBound || r.Kind == kindVerify }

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

// Bounds is what a part knows of one group: any key that Keys lacks weighs at most Residual.
type Bounds struct {
	// RecordCount only guides how far relays shorten the list.
	RecordCount, Residual uint64
	Keys                  []HashWeight
}

// ReportBounds returns the report of one part, with a section for every group, because a verifier needs one even if all its keys are skipped.
// byQuestion has an element for each of questions.
func (o *Operator) ReportBounds(questions []Question, byQuestion []Bounds) []byte {
	var report reportWriter
	var section wire.Writer
	var list boundList
	var scratch []uint64
	report.reset(false)
	for index := range questions {
		question, bounds := &questions[index], byQuestion[index]
		list.recordCount, list.Residual, list.Entries = bounds.RecordCount, bounds.Residual, list.Entries[:0]
		for _, key := range bounds.Keys {
			if key.Weight > bounds.Residual {
				list.Entries = append(list.Entries, newBoundEntry(question.format.shortenHash(key.Hash), key.Weight-bounds.Residual, key.Weight))
			}
		}
		list.applyLimits(question.bound.computeLimits(o.Ranking.K, list.recordCount), &scratch)
		section.Buffer = section.Buffer[:0]
		list.write(&section, question.format)
		report.putSection(o.FirstIndex+index, section.Buffer)
	}
	return report.Buffer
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
	handler := verifyHandler{Request: &o.Request}
	for _, report := range reports {
		for reader := newReportReader(report); reader.section != nil; reader.advance() {
			handler.addSections([]wire.Reader{*wire.NewReader(reader.section)})
			for _, total := range handler.totals {
				visit(reader.index-o.FirstIndex, total)
			}
		}
	}
	return nil
}
