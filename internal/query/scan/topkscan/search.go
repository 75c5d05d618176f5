package topkscan

import (
	"context"
	"math"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/base/cutoff"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan/bufferpool"
	"github.com/shardstat/shardstat/internal/query/scan/rowfilter"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Approximate costs in nanoseconds, which choose between a directory and a scan.
const (
	scannedBlockCost = 20
	scannedRowCost   = 4
	streamedRowCost  = 3
	visitedKeyCost   = 120
	// neighborKeyCost replaces visitedKeyCost for consecutive codes.
	neighborKeyCost = 16
)

// chooseResiduals returns the residual that meets the goal, and the largest one that is still likely to prove the answer.
// findResidual(n) is about the weight of the key that follows the n heaviest.
func (g leaderGoal) chooseResiduals(findResidual func(limit int) uint64) (ideal, tolerable uint64) {
	ideal = max(g.residual, findResidual(g.limit))
	if g.rank == 0 {
		return ideal, max(ideal, g.maxResidual)
	}
	// The margins allow for keys that are popular on a few workers only: their totals grow less than the sum of all residuals.
	const rankMargin, firstMargin = 8, 64
	last := findResidual(g.rank - 1)
	ideal = max(ideal, min(last/rankMargin, findResidual(0)/firstMargin))
	return ideal, max(ideal, last/g.minMargin)
}

// keySearch visits the keys of a part by descending bound, until the next bound is a low enough residual.
type keySearch struct {
	*totalsPart
	keys directory
	// levels is nil unless it continues keys.
	levels *segment.Levels
	goal   leaderGoal
	tester keyTester
	// leaders is in no order. If needsCorrection, its totals still include the few rows that the filter rejects.
	leaders         keyList
	needsCorrection bool
	// weights has the weight of each of leaders. ideal and tolerable are the residuals that chooseResiduals returns for these weights.
	weights          cutoff.Histogram
	ideal, tolerable uint64
}

// searchDirectory returns false if a scan is cheaper, or if the directory ends too early.
func (p *totalsPart) searchDirectory(ctx context.Context, goal leaderGoal) (keyList, bool) {
	// A directory takes longer to read than so few rows.
	const minShare = 1.0 / 64
	if p.subset != nil && p.subset.share < minShare {
		return keyList{}, false
	}
	// planSearch would choose a scan too, but only after reading a directory that is larger than the rows.
	if p.subset == nil && goal.residual == 0 && p.rows.maxCount <= min(goal.scanLimit, int(minShare*float64(p.rows.segment.CountRows()))) {
		return keyList{}, false
	}
	if keys, isSufficient := p.maybeOpenLeadingDirectory(goal); isSufficient {
		return p.searchKeys(ctx, keys, goal)
	}
	if keys, isStored := p.maybeOpenTermDirectory(goal); isStored {
		if leaders, isFound := p.searchKeys(ctx, keys, goal); isFound {
			return leaders, true
		}
	}
	keys, isStored := p.openDirectory(func(subset computedSubset) segment.Directory {
		return subset.listHeaviestKeys(ctx, p.chooseDirectoryLimit(goal))
	})
	if !isStored {
		return keyList{}, false
	}
	if leaders, isFound := p.searchKeys(ctx, keys, goal); isFound || keys.subset == nil {
		return leaders, isFound
	}
	// The directory of the whole segment may be longer than that of a subset that has most of the heavy rows.
	// Histograms end with that directory, and only it has levels.
	if whole, isStored := p.openWholeDirectory(); isStored && (whole.Residual < keys.Residual || p.subset.isMeasured()) {
		return p.searchKeys(ctx, whole, goal)
	}
	return keyList{}, false
}

// maybeOpenLeadingDirectory returns a short directory that has all the keys that searchKeys would list from the whole one.
func (p *totalsPart) maybeOpenLeadingDirectory(goal leaderGoal) (keys directory, isSufficient bool) {
	if p.subset != nil || p.weight != nil || len(p.patterns) > 0 || !p.hasFewRejectedRows() {
		return directory{}, false
	}
	leading, isStored := p.key.ReadLeadingDirectory(goal.limit)
	keys = directory{Directory: leading, isExact: true}
	isSufficient = isStored && keys.findResidual(goal.limit) > keys.Residual
	return keys, isSufficient
}

func (p *totalsPart) searchKeys(ctx context.Context, keys directory, goal leaderGoal) (keyList, bool) {
	s := &keySearch{totalsPart: p, keys: keys, goal: goal, tester: p.newKeyTester(ctx), leaders: emptyKeyList, needsCorrection: keys.isExact}
	if keys.subset == nil && !keys.hasOnlyTermKeys {
		s.levels = p.key.OpenLevels(p.query.weight.ID)
	}
	if keys.isExact && len(p.patterns) == 0 {
		s.visitListedKeys(ctx, keys.findResidual(goal.limit))
		if s.leaders.residual > keys.Residual {
			return s.finish(ctx), true
		}
	} else if next, isPromising := s.planSearch(); isPromising {
		s.descendDirectory(ctx, next)
	} else {
		return keyList{}, false
	}
	// The leaders so far predict the weight at the rank better than the plan has, unless patterns select lighter keys.
	if len(p.patterns) == 0 && len(s.leaders.totals) > goal.rank && s.tolerable < min(s.leaders.residual, s.estimateReachableResidual()) && !keys.isExact {
		return keyList{}, false
	}
	if s.descendLevels(ctx); !s.isTolerable() {
		return keyList{}, false
	}
	return s.finish(ctx), true
}

// descendDirectory starts with the keys above residual.
func (s *keySearch) descendDirectory(ctx context.Context, residual uint64) {
	for s.visitListedKeys(ctx, residual); s.leaders.residual > max(s.ideal, s.keys.Residual); s.visitListedKeys(ctx, residual) {
		// The ideal residual rises with each batch, but only runs make several batches as cheap as one.
		if residual = s.ideal; s.runs != nil || s.keys.isExact {
			residual = max(s.ideal, s.leaders.residual/2)
		}
	}
}

// visitListedKeys lowers the residual of the leaders to residual, or as far as the directory reaches.
func (s *keySearch) visitListedKeys(ctx context.Context, residual uint64) {
	residual = max(residual, s.keys.Residual, s.goal.residual)
	batch := s.tester.keepMatches(s.keys.listKeys(residual, s.leaders.residual))
	if !s.keys.isExact {
		batch = s.computeTotals(ctx, batch)
	}
	s.addLeaders(batch, residual)
}

func (s *keySearch) addLeaders(batch []keyTotal, residual uint64) {
	if s.leaders.residual = residual; s.leaders.totals == nil {
		s.leaders.totals = batch
	} else {
		s.leaders.totals = append(s.leaders.totals, batch...)
	}
	for index := range batch {
		s.weights.AddWeight(batch[index].getWeight())
	}
	s.ideal, s.tolerable = s.goal.chooseResiduals(s.weights.FindResidual)
}

// descendLevels continues beyond the end of the directory, for as long as the next level costs less than a scan.
func (s *keySearch) descendLevels(ctx context.Context) {
	for level := uint32(1); s.levels != nil && level <= s.levels.MaxLevel && s.needsNextLevel(); level++ {
		maxKeyCount := s.estimateScanCost() / visitedKeyCost
		// A barely tolerable residual leaves thousands of candidates to a later round. Below that, a lower one gains little.
		if s.leaders.residual <= s.tolerable-s.tolerable/3 || s.goal.rank == 0 && s.leaders.residual <= s.tolerable {
			maxKeyCount = min(maxKeyCount/2, s.goal.limit)
		}
		batch, isListed := s.listLevel(ctx, level, maxKeyCount)
		if !isListed {
			return
		}
		if batch = s.tester.keepMatches(batch); s.needsCorrection && s.weight == nil {
			batch = s.readStoredCounts(batch)
		} else {
			s.correctLeaders(ctx)
			batch = s.computeTotals(ctx, batch)
		}
		s.addLeaders(batch, s.keys.Residual>>level)
	}
}

// needsNextLevel stops short of the ideal residual, because each level has more keys than all before it.
func (s *keySearch) needsNextLevel() bool {
	// At a small rank, the weight in one part says too little about that in the cluster.
	const rankMargin, minRank = 4, 64
	return s.leaders.residual > s.ideal && (s.goal.rank < minRank || s.leaders.residual > s.weights.FindResidual(s.goal.rank-1)/rankMargin)
}

// listLevel returns the ascending keys of one level, without those that the index of a pattern excludes, unless there are more than maxCount.
func (s *keySearch) listLevel(ctx context.Context, level uint32, maxCount int) (keys []keyTotal, isListed bool) {
	decided := s.listDecidedMatches()
	buffer, listed := make([]bitpack.Mask, 0, segment.PageBlocks), bufferpool.Get[uint32](min(maxCount, s.key.DistinctCount)+segment.PageValues)
	defer bufferpool.Put(listed)
	s.levels.PrefetchAllPages()
	for pageIndex := range s.levels.CountPages() {
		yield(ctx)
		firstCode := pageIndex * segment.PageValues
		masks := rowfilter.AppendMasks(buffer, s.key.DistinctCount-firstCode)
		codes := bitpack.ViewSet(masks)
		for _, matches := range decided {
			for word := range codes {
				codes[word] &= matches[firstCode/64+word]
			}
		}
		page := s.levels.ReadPage(pageIndex)
		page.MatchBlocks(0, bitpack.Range{Min: level, Max: level}, masks)
		for offset := range codes.ScanValues() {
			listed = append(listed, uint32(firstCode+offset))
		}
		// The margin allows for heavy keys that are neighbors, as those of one directory are.
		const margin = 4
		if len(listed) > min(maxCount, margin*maxCount*(pageIndex+margin)/s.levels.CountPages()) {
			return nil, false
		}
	}
	keys = make([]keyTotal, len(listed))
	for index, code := range listed {
		keys[index].digest = segment.Digest(code)
	}
	return keys, true
}

func (s *keySearch) correctLeaders(ctx context.Context) {
	if s.needsCorrection {
		s.leaders.totals, s.needsCorrection = s.correctWeights(ctx, &s.keys, sortByCode(s.leaders.totals)), false
	}
}

func (s *keySearch) finish(ctx context.Context) keyList {
	s.correctLeaders(ctx)
	return keyList{totals: sortByCode(s.leaders.totals), residual: s.leaders.residual, isComplete: s.leaders.residual == 0 && s.weight == nil}
}

func (s *keySearch) isTolerable() bool {
	// No scan lowers a residual of one row, which a flat column has.
	isFlat := s.weight == nil && s.leaders.residual <= 1 && s.goal.rank > 0
	return s.leaders.residual <= s.tolerable || isFlat && s.keys.isExact && s.estimate.keyCount > s.goal.scanLimit
}

func (p *totalsPart) estimateScanCost() int {
	rowCost := scannedRowCost
	if p.canStreamRuns() {
		rowCost = streamedRowCost
	}
	return bitpack.CountBlocks(p.rows.segment.CountRows())*scannedBlockCost + p.rows.maxCount*rowCost
}

// planSearch returns the residual of the first batch. It assumes that the filter keeps an equal share of each key.
func (s *keySearch) planSearch() (residual uint64, isPromising bool) {
	share := float64(s.rows.maxCount) / float64(s.rows.segment.CountRows())
	if s.keys.subset != nil {
		share = s.keys.subset.share
	}
	// Without runs, a directory spares only the counting of the light keys' rows.
	const minShareWithoutRuns = 1.0 / 16
	if !s.keys.isExact && s.keys.Residual > s.goal.residual && s.rows.maxCount <= s.goal.scanLimit || s.runs == nil && share < minShareWithoutRuns {
		return 0, false
	}
	if s.keys.subset == nil || !s.keys.subset.isMeasured() {
		share = min(share*s.compareWeights(), 1)
	}
	ideal, tolerable := s.goal.chooseResiduals(func(limit int) uint64 { return scaleWeight(s.keys.findResidual(limit), share) })
	if s.keys.isExact {
		return ideal, true
	}
	if tolerable < s.estimateReachableResidual() || s.keys.findResidual(s.estimateScanCost()/visitedKeyCost) > ideal {
		return 0, false
	}
	if s.runs == nil {
		return ideal - ideal/4, true
	}
	return ideal, true
}

// estimateReachableResidual returns the residual at which visiting all heavier keys costs as much as a scan.
func (s *keySearch) estimateReachableResidual() uint64 {
	maxKeyCount := s.estimateScanCost() / visitedKeyCost
	if s.levels == nil || maxKeyCount <= len(s.keys.Digests) {
		return max(s.keys.Residual, s.keys.findResidual(maxKeyCount))
	}
	// Beyond the directory, the number of keys above a weight is about inversely proportional to that.
	return max(scaleWeight(s.keys.Residual, float64(len(s.keys.Digests))/float64(maxKeyCount)), s.keys.Residual>>s.levels.MaxLevel)
}

// compareWeights returns the mean weight of the rows that the conditions on the summed column keep, over that of all rows.
func (p *totalsPart) compareWeights() (ratio float64) {
	ratio = 1
	for _, conjunct := range plan.ListConjuncts(p.query.rowFilter) {
		if p.getCellKind() != narrowCell || conjunct.Operator != plan.InIntervals || conjunct.Column != p.query.weight || len(conjunct.Intervals) != 1 {
			continue
		}
		codes := rowfilter.FindInterval(p.weight, conjunct.Intervals[0])
		if total, isStored := p.weight.MaybeSumRows(p.weight, codes.Start, max(codes.Start, codes.End)); isStored && total.Sum.Low > 0 {
			ratio = float64(total.Sum.Low) / float64(total.ValueCount) * float64(p.rows.segment.CountRows()) / float64(p.weight.Sum.Low)
		}
	}
	return ratio
}

func scaleWeight(weight uint64, factor float64) uint64 {
	return uint64(min(float64(weight)*factor, math.MaxInt64))
}
