package reference

import (
	"fmt"
	"sort"

	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/tools/workload"
)

// plan is what all threads share of a Pass on one checker.
type plan struct {
	dataset *workload.Dataset
	pass    *Pass
	spans   []span
	// accumulators[i] belongs to pass.Requests[i].
	accumulators []*accumulator
	selections   []*selection
	families     []*conditionFamily
}

// selection is the requests that have the same conditions.
type selection struct {
	conditions []compiledCondition
	members    []member
	// rankings holds the running totals that a counting pass keeps.
	rankings []*sharedRanking
	// suspects, if set in a listing pass, has the top maxRankingBits bits of every hash that a member lists.
	suspects bitmap
}

type member struct {
	*accumulator
	// The timely rows of spans [firstSharedSpan, endSharedSpan) reach the member through selection.rankings[rankingIndex].
	firstSharedSpan, endSharedSpan, rankingIndex int
}

func newPlan(dataset *workload.Dataset, pass *Pass, limits limits, checkerCount int) *plan {
	p := &plan{dataset: dataset, pass: pass, spans: listSpans(dataset, pass.Requests, limits.chunkRows)}
	selectionByKey, rankingCount := map[string]*selection{}, 0
	for _, request := range pass.Requests {
		a := newAccumulator(request)
		for _, search := range request.Searches {
			a.firstRankings, rankingCount = append(a.firstRankings, rankingCount), rankingCount+search.PartitionCount
		}
		if p.accumulators = append(p.accumulators, a); !pass.ListsKeys {
			a.tally = newTally(request)
		}
		conditions := request.Query.Filter.Conditions
		key := fmt.Sprint(conditions, isKeyRanking(&request.Query) && pass.ListsKeys)
		if selectionByKey[key] == nil {
			selectionByKey[key] = &selection{conditions: compileConditions(conditions, &p.families)}
			p.selections = append(p.selections, selectionByKey[key])
		}
		selectionByKey[key].members = append(selectionByKey[key].members, member{accumulator: a})
	}
	for _, family := range p.families {
		family.index = newGroupIndex(family.codes)
	}
	runParallel(len(p.selections), func(index int) {
		if s := p.selections[index]; !pass.ListsKeys {
			s.shareRankings(p.spans, limits.minSharedSpanCount*checkerCount)
		} else if isKeyRanking(&s.members[0].request.Query) {
			s.uniteSuspects()
		}
	})
	return p
}

func (s *selection) shareRankings(spans []span, minSpanCount int) {
	requestsByWeight, rankingIndexes := map[schema.ColumnID][]*Request{}, map[schema.ColumnID]int{}
	for index := range s.members {
		m := &s.members[index]
		if !isKeyRanking(&m.request.Query) || len(m.request.Groups) == 0 {
			continue
		}
		if first, end := m.findLongestCoveredRun(spans); end-first >= minSpanCount {
			column := getWeightColumn(&m.request.Query)
			if requestsByWeight[column] == nil {
				rankingIndexes[column] = len(rankingIndexes)
			}
			requestsByWeight[column] = append(requestsByWeight[column], m.request)
			m.firstSharedSpan, m.endSharedSpan, m.rankingIndex = first, end, rankingIndexes[column]
		}
	}
	s.rankings = make([]*sharedRanking, len(rankingIndexes))
	for column, index := range rankingIndexes {
		s.rankings[index] = newSharedRanking(column, requestsByWeight[column])
	}
}

func (a *accumulator) findLongestCoveredRun(spans []span) (first, end int) {
	runStart := sort.Search(len(spans), func(index int) bool { return spans[index].timelyRange.Min >= a.window.Min })
	for index := runStart; index < len(spans) && spans[index].timelyRange.Min <= a.window.Max; index++ {
		if !a.coversTimelyRows(&spans[index]) {
			runStart = index + 1
		} else if index+1-runStart > end-first {
			first, end = runStart, index+1
		}
	}
	return first, end
}

// uniteSuspects requires that all members are key rankings.
func (s *selection) uniteSuspects() {
	s.suspects = newBitmap(1 << maxRankingBits)
	for _, m := range s.members {
		search := &m.request.Searches[0]
		for prefix := range 1 << maxRankingBits {
			if search.Suspects.getBit(uint64(prefix>>(maxRankingBits-search.BucketBits))) > 0 {
				s.suspects.add(prefix)
			}
		}
	}
}
