package daytopk

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/quickselect"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/grouped"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// groupState is the progress of one question in one day.
type groupState struct {
	*grouped.Question
	questionIndex int
	code          int64
	tierBounds
	// depth is the number of tiers that have been read.
	depth int
	// recordCount describes those tiers. leaderWeight is their k-th largest weight or 0, and leaderWeights has the larger ones.
	recordCount, leaderWeight uint64
	leaderWeights             []uint64
	// allowedResidual is the weight up to which the question does not need a key.
	allowedResidual uint64
	// droppedWeight is the largest weight of a key that was read and is not listed.
	droppedWeight uint64
}

// questionBytes is the memory of a groupState and of the bounds that it is computed from.
const questionBytes = 1024

// groupReader answers the questions of one request for one day.
type groupReader struct {
	*day
	cache     *leaderCache
	operator  *grouped.Operator
	questions []grouped.Question
	// groups has the questions whose group the day may have, in ascending order of code. codes has those codes.
	groups []groupState
	codes  []int64
	// rankedCells excludes the NULL key if the request does.
	rankedCells *dayscan.Cover
	memory      *memory.Allowance
}

func newGroupReader(ctx context.Context, source *day, cache *leaderCache, operator *grouped.Operator, questions []grouped.Question) *groupReader {
	r := &groupReader{day: source, cache: cache, operator: operator, questions: questions, rankedCells: source.cells, memory: memory.NewAllowance(ctx)}
	if operator.SkipsNullKey {
		r.rankedCells = source.selectKeys(false)
	}
	findCode := r.newGroupFinder()
	r.groups = make([]groupState, 0, len(questions))
	for index := range questions {
		if code, isFound := findCode(&questions[index]); isFound {
			r.groups = append(r.groups, groupState{Question: &questions[index], questionIndex: index, code: int64(code)})
		}
	}
	slices.SortFunc(r.groups, func(a, b groupState) int { return cmp.Compare(a.code, b.code) })
	for index := range r.groups {
		r.codes = append(r.codes, r.groups[index].code)
	}
	if len(r.groups) > 0 {
		for index, bounds := range r.readBounds(ctx, r.codes) {
			r.groups[index].tierBounds = bounds
		}
	}
	return r
}

// newGroupFinder returns the function that finds the code of a question's group.
func (d *day) newGroupFinder() func(*grouped.Question) (code int, isFound bool) {
	if d.group == nil {
		return func(*grouped.Question) (int, bool) { return 0, true }
	}
	dictionary := d.OpenDictionary(d.group.ID)
	return func(question *grouped.Question) (int, bool) {
		if key, isValid := question.Group.GetContent(); isValid {
			return dictionary.FindCode(value.Key(key))
		}
		return d.group.DistinctCount, d.group.HasNulls
	}
}

func (r *groupReader) findGroup(total *keyTotal) *groupState {
	index, _ := slices.BinarySearch(r.codes, int64(total.group))
	return &r.groups[index]
}

// getListedWeight is at least 1, so that a list with a residual of 0 has all keys, even those whose sum is not positive.
func getListedWeight(total *keyTotal) uint64 { return max(total.getWeight(), 1) }

// getResidual returns a bound on getListedWeight of the keys that have not been read.
func (g *groupState) getResidual() uint64 {
	if slices.Contains(g.isEmpty[g.depth:], false) {
		return max(g.residuals[g.depth], 1)
	}
	return 0
}

// restrictGroups returns the ranked cells of the groups with the given codes.
func (r *groupReader) restrictGroups(codes []int64) *dayscan.Cover {
	if r.group == nil {
		return r.rankedCells
	}
	return r.rankedCells.Restrict(newCodeFilter(r.group, codes))
}

// readTiers reads each group's tiers for as long as needsMore is true for it. It returns the hashed totals that remain after two
// filters: keepUnhashed gets them in chunks, and keepHashed gets those of a tier. Both work in place. The result is from bufferpool.
func (r *groupReader) readTiers(ctx context.Context, needsMore func(*groupState) bool, keepUnhashed, keepHashed func([]keyTotal) []keyTotal) (kept []keyTotal) {
	for tier := range r.tierCount {
		var codes []int64
		for index := range r.groups {
			if group := &r.groups[index]; group.depth == tier && needsMore(group) {
				if group.depth++; !group.isEmpty[tier] {
					codes = append(codes, group.code)
				}
			}
		}
		if len(codes) == 0 {
			continue
		}
		scans, start := r.findScans(ctx, r.restrictGroups(codes), tier, tier+1), len(kept)
		r.scanTierTotals(ctx, scans, func(totals []keyTotal) {
			totals = keepUnhashed(totals)
			segment.RaiseReadError(r.memory.Cover(3 * int64(len(kept)+len(totals)) * keyTotalBytes))
			kept = append(bufferpool.Grow(kept, len(totals)), totals...)
		})
		r.setHashes(ctx, tier, scans, kept[start:])
		kept = kept[:start+len(keepHashed(kept[start:]))]
	}
	return kept
}

func keepAll(totals []keyTotal) []keyTotal { return totals }

// forEachGroup calls visit with each run of totals that has one group.
func (r *groupReader) forEachGroup(totals []keyTotal, visit func(group *groupState, own []keyTotal)) {
	for start, end := 0, 0; start < len(totals); start = end {
		for end++; end < len(totals) && totals[end].group == totals[start].group; {
			end++
		}
		visit(r.findGroup(&totals[start]), totals[start:end])
	}
}

// filterTotals removes the totals for which isKept is false, in place.
func (r *groupReader) filterTotals(totals []keyTotal, isKept func(*groupState, *keyTotal) bool) []keyTotal {
	kept := totals[:0]
	r.forEachGroup(totals, func(group *groupState, own []keyTotal) {
		for index := range own {
			if isKept(group, &own[index]) {
				kept = append(kept, own[index])
			}
		}
	})
	return kept
}

// addTotals updates allowedResidual by some more totals of the group.
func (g *groupState) addTotals(totals []keyTotal, leaderCount int) {
	previousCount := len(g.leaderWeights)
	for index := range totals {
		if g.recordCount += uint64(totals[index].recordCount); leaderCount > 0 && totals[index].getWeight() > g.leaderWeight {
			g.leaderWeights = append(g.leaderWeights, totals[index].getWeight())
		}
	}
	if start := len(g.leaderWeights) - leaderCount; start >= 0 && len(g.leaderWeights) > previousCount {
		g.leaderWeight = quickselect.Select(g.leaderWeights, start)
		g.leaderWeights = slices.DeleteFunc(g.leaderWeights, func(weight uint64) bool { return weight <= g.leaderWeight })
	}
	g.allowedResidual = g.GetAllowedResidual(g.recordCount, g.leaderWeight)
}

// keepHeavyKeys removes the totals that their groups need not list, in place.
func (r *groupReader) keepHeavyKeys(totals []keyTotal) []keyTotal {
	kept := totals[:0]
	r.forEachGroup(totals, func(group *groupState, own []keyTotal) {
		group.addTotals(own, r.operator.Ranking.K)
		for index := range own {
			if weight := getListedWeight(&own[index]); weight > group.allowedResidual {
				kept = append(kept, own[index])
			} else {
				group.droppedWeight = max(group.droppedWeight, weight)
			}
		}
	})
	return kept
}

// reportBounds returns the day's report. Only the keys that it lists are hashed.
func (r *groupReader) reportBounds(ctx context.Context, cacheMemory *memory.Reservation) []byte {
	listed := r.readTiers(ctx, func(group *groupState) bool { return group.getResidual() > group.allowedResidual }, r.keepHeavyKeys, keepAll)
	defer bufferpool.Put(listed)
	bounds := make([]grouped.Bounds, len(r.questions))
	for index := range r.groups {
		group := &r.groups[index]
		bounds[group.questionIndex] = grouped.Bounds{RecordCount: group.recordCount, Residual: max(group.getResidual(), group.droppedWeight)}
	}
	r.forEachGroup(listed, func(group *groupState, own []keyTotal) {
		keys := slices.Grow(bounds[group.questionIndex].Keys, len(own))
		for index := range own {
			keys = append(keys, grouped.HashWeight{Hash: uint64(own[index].hash), Weight: getListedWeight(&own[index])})
		}
		bounds[group.questionIndex].Keys = keys
	})
	// A key that is far behind the leaders of one day is seldom a candidate.
	const leaderRatio = 2
	r.cache.addTotals(r.filterTotals(listed, func(group *groupState, total *keyTotal) bool {
		return total.getWeight() >= group.leaderWeight/leaderRatio
	}), cacheMemory)
	return r.operator.ReportBounds(r.questions, bounds)
}

// findCandidates returns the totals of the keys that a verification asks for.
func (r *groupReader) findCandidates(ctx context.Context) []keyTotal {
	hasIndex := r.findHashIndex() != nil
	// The index has neither short hashes nor NULL.
	isReadWhole := func(group *groupState) bool {
		return group.IsWhole || len(group.Hashes) > 0 && (!hasIndex || group.HasShortHashes || group.Hashes[0] == 0)
	}
	keepCandidates := func(totals []keyTotal) []keyTotal {
		return r.filterTotals(totals, func(group *groupState, total *keyTotal) bool { return group.AsksForHash(uint64(total.hash)) })
	}
	read := r.readTiers(ctx, isReadWhole, keepAll, keepCandidates)
	defer bufferpool.Put(read)
	var groups []*groupState
	for index := range r.groups {
		if group := &r.groups[index]; len(group.Hashes) > 0 && !isReadWhole(group) && group.getResidual() > 0 {
			groups = append(groups, group)
		}
	}
	return append(r.lookUpCandidates(ctx, groups), read...)
}

// lookUpCandidates finds the codes of the candidates of groups, and reads the cells of those whose totals the cache lacks.
func (r *groupReader) lookUpCandidates(ctx context.Context, groups []*groupState) (found []keyTotal) {
	var hashes []keyhash.Hash
	askers := map[keyhash.Hash][]*groupState{}
	for _, group := range groups {
		for _, hash := range group.Hashes {
			hashes, askers[keyhash.Hash(hash)] = append(hashes, keyhash.Hash(hash)), append(askers[keyhash.Hash(hash)], group)
		}
	}
	defer scan.ReserveScratch(ctx, lookupBytes*len(hashes))()
	for tier, keys := range r.lookUpHashes(ctx, convertHashes(hashes), 0) {
		var groupCodes []int64
		missingIDs := map[uint64]bool{}
		maps.DeleteFunc(keys.hashes, func(code uint32, hash keyhash.Hash) (isKnown bool) {
			isKnown = true
			for _, group := range askers[hash] {
				candidate := keyTotal{code: code, group: uint32(group.code)}
				if cached, isCached := r.cache.findTotal(candidate.getID()); isCached {
					found = append(found, cached)
				} else if !group.isEmpty[tier] {
					groupCodes, missingIDs[candidate.getID()], isKnown = append(groupCodes, group.code), true, false
				}
			}
			return isKnown
		})
		totals := r.sumTierKeys(ctx, r.restrictGroups(groupCodes), tier, keys)
		found = append(found, slices.DeleteFunc(totals, func(total keyTotal) bool { return !missingIDs[total.getID()] })...)
	}
	return found
}

// leaderCache holds the totals of the heaviest keys of each group in one day, from the rounds that have listed them.
type leaderCache struct {
	mu sync.Mutex
	// totals is by getID.
	totals map[uint64]keyTotal
}

// addTotals does nothing if cacheMemory is short.
func (c *leaderCache) addTotals(totals []keyTotal, cacheMemory *memory.Reservation) {
	const cachedTotalBytes = 2 * keyTotalBytes
	if !cacheMemory.MaybeGrow(int64(len(totals)) * cachedTotalBytes) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.totals == nil {
		c.totals = make(map[uint64]keyTotal, len(totals))
	}
	for _, total := range totals {
		c.totals[total.getID()] = total
	}
}

func (c *leaderCache) findTotal(id uint64) (_ keyTotal, isCached bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	total, isCached := c.totals[id]
	return total, isCached
}
