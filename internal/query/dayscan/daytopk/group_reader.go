package daytopk

import (
	"cmp"
	"context"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyindex"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// leaderRequest is a decoded request of a search for leaders.
type leaderRequest struct {
	*grouped.Operator
	questions []grouped.Question
	// groupKeys numbers the groups as questions does.
	groupKeys keyindex.Index
	// hashCount is the number of candidates of all questions.
	hashCount int
}

func newLeaderRequest(operator *grouped.Operator) *leaderRequest {
	questions, err := operator.ListQuestions()
	segment.RaiseReadError(err)
	request := &leaderRequest{Operator: operator, questions: questions}
	request.groupKeys.Reset(len(questions))
	for index := range questions {
		request.groupKeys.Add(questions[index].Group)
		request.hashCount += len(questions[index].Hashes)
	}
	return request
}

// member is the records of a question's group that have one code in day.group. A group of a derived column, such as the account
// of a customer, has a member for each code that maps to it. Any other group has at most one.
type member struct {
	*grouped.Question
	questionIndex int
	code          int64
	// depth is the number of tiers that have been read.
	depth int
}

// groupReader answers the questions of one request for one day.
type groupReader struct {
	*groupedDay
	request *leaderRequest
	// members is in ascending order of code, and codes has those codes.
	members []member
	codes   []int64
	// lastFound is the last result of findMember.
	lastFound int
	// rankedCells excludes the NULL key if the request does.
	rankedCells *dayscan.Cover
	memory      *memory.Allowance
}

// memberBytes is the memory of a member, with its bounds and those that they are computed from.
const memberBytes = 1024

// newGroupReader leaves out the questions for which isAsked is false. The caller releases the reader's memory.
func newGroupReader(ctx context.Context, source *groupedDay, request *leaderRequest, isAsked func(questionIndex int) bool) *groupReader {
	r := &groupReader{groupedDay: source, request: request, rankedCells: source.cells, memory: memory.NewAllowance(ctx)}
	if request.SkipsNullKey {
		r.rankedCells = source.selectKeys(false)
	}
	r.members = make([]member, 0, len(request.questions))
	source.scanMembers(request, func(questionIndex int, code int64) {
		if isAsked(questionIndex) {
			r.members = append(r.members, member{Question: &request.questions[questionIndex], questionIndex: questionIndex, code: code})
		}
	})
	slices.SortFunc(r.members, func(a, b member) int { return cmp.Compare(a.code, b.code) })
	r.codes = make([]int64, len(r.members))
	for index := range r.members {
		r.codes[index] = r.members[index].code
	}
	return r
}

// coverTotals reserves the memory of the members and of totalCount totals in a growing slice.
func (r *groupReader) coverTotals(totalCount int) {
	segment.RaiseReadError(r.memory.Cover(memberBytes*int64(len(r.members)) + 3*keyTotalBytes*int64(totalCount)))
}

// scanMembers calls visit with each code of d.group whose records belong to the group of a question.
func (d *groupedDay) scanMembers(request *leaderRequest, visit func(questionIndex int, code int64)) {
	var key aggregate.GroupKey
	visitRange := func(group aggregate.GroupKey, first, last int64) {
		if index, isFound := request.groupKeys.Find(group); isFound {
			for code := first; code <= last; code++ {
				visit(index, code)
			}
		}
	}
	if d.group == nil {
		visitRange(nil, 0, 0)
		return
	}
	nullValue, nullCode := value.Value{}, int64(d.group.DistinctCount)
	// A search of the dictionary takes as long as decoding about this many consecutive values.
	const valuesPerSearch = 8
	switch dictionary := d.OpenDictionary(d.group.ID); {
	case d.derivation != nil:
		nullValue = d.derivation.NullValue
		for index, run := range d.derivation.Runs {
			key = key[:0].AppendValue(d.derivation.Values[index])
			visitRange(key, run.Min, run.Max)
		}
	case d.group.DistinctCount <= valuesPerSearch*len(request.questions):
		for code, text := range dictionary.ScanAllKeys() {
			key = key[:0].AppendText(text)
			visitRange(key, int64(code), int64(code))
		}
	default:
		for index := range request.questions {
			if text, isValid := request.questions[index].Group.GetContent(); isValid {
				if code, isFound := dictionary.FindCode(value.Key(text)); isFound {
					visit(index, int64(code))
				}
			}
		}
	}
	if d.group.HasNulls {
		visitRange(key[:0].AppendValue(nullValue), nullCode, nullCode)
	}
}

// findMember returns the index of the member that has code.
func (r *groupReader) findMember(code int64) int {
	// Totals usually come in the order of their members.
	if next := r.lastFound + 1; next < len(r.codes) && r.codes[next] == code {
		r.lastFound = next
	} else if r.codes[r.lastFound] != code {
		r.lastFound, _ = slices.BinarySearch(r.codes, code)
	}
	return r.lastFound
}

// restrictGroups returns the cells of cover that have one of the given codes in r.group.
func (r *groupReader) restrictGroups(cover *dayscan.Cover, codes []int64) *dayscan.Cover {
	if r.group == nil {
		return cover
	}
	return cover.Restrict(newCodeFilter(r.group, codes))
}

// tierVisitor selects what readTiers reads and returns. Its filters work in place.
type tierVisitor struct {
	// needsMore reports whether to read the member's next tier, and isEmpty whether that is known to have no cell. isEmpty may be nil.
	needsMore, isEmpty func(memberIndex int) bool
	// keepUnhashed gets the totals in chunks, and keepHashed those of a tier that remain.
	keepUnhashed, keepHashed func([]keyTotal) []keyTotal
}

func keepAll(totals []keyTotal) []keyTotal { return totals }

// readTiers reads each member's tiers below endTier, and returns the hashed totals that visitor keeps. The result is from bufferpool.
func (r *groupReader) readTiers(ctx context.Context, endTier int, visitor tierVisitor) (kept []keyTotal) {
	for tier := range endTier {
		var codes []int64
		for index := range r.members {
			if each := &r.members[index]; each.depth == tier && visitor.needsMore(index) {
				if visitor.isEmpty == nil || !visitor.isEmpty(index) {
					codes = append(codes, each.code)
				}
				each.depth++
			}
		}
		if len(codes) == 0 {
			continue
		}
		scans, start := r.findScans(ctx, r.restrictGroups(r.rankedCells, codes), tier, tier+1), len(kept)
		r.scanTierTotals(ctx, scans, func(totals []keyTotal) {
			totals = visitor.keepUnhashed(totals)
			r.coverTotals(len(kept) + len(totals))
			kept = append(bufferpool.Grow(kept, len(totals)), totals...)
		})
		r.setHashes(ctx, tier, scans, kept[start:])
		kept = kept[:start+len(visitor.keepHashed(kept[start:]))]
	}
	return kept
}

// forEachMember calls visit with each run of totals that has one member.
func (r *groupReader) forEachMember(totals []keyTotal, visit func(memberIndex int, own []keyTotal)) {
	for start, end := 0, 0; start < len(totals); start = end {
		for end++; end < len(totals) && totals[end].group == totals[start].group; {
			end++
		}
		visit(r.findMember(int64(totals[start].group)), totals[start:end])
	}
}
