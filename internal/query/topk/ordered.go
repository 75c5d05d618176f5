package topk

import (
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
)

// maxOrderedRounds bounds a search in key order, each round of which scans every key.
const maxOrderedRounds = 6

// scanInKeyOrder passes pages of keys in tie-break order to visit, starting with
// pageSize keys, until visit accepts or no key is left. It reports whether it got that far.
func (s *search) scanInKeyOrder(
	ctx context.Context, method string, request Request, pageSize int, visit func([]keyEntry) (bool, error),
) (bool, error) {
	for range maxOrderedRounds {
		request.MergeLimit = min(pageSize, s.getMaxPageSize())
		page, err := s.requestPage(ctx, method, request)
		if err != nil || len(page) == 0 {
			return true, err
		}
		if isAccepted, err := visit(page); err != nil || isAccepted || len(page) < request.MergeLimit {
			return true, err
		}
		request.After, pageSize = value.New(page[len(page)-1].key), 4*request.MergeLimit
	}
	return false, nil
}

// requestPage returns the first request.MergeLimit keys after request.After.
func (s *search) requestPage(ctx context.Context, method string, request Request) ([]keyEntry, error) {
	request.Kind, request.Range = FirstKeys, keyhash.All
	pageBytes := float64(request.MergeLimit) * (s.KeyBytes + totalBytes)
	_, page, err := s.requestKeys(ctx, method, request, Volume{TaskBytes: pageBytes * float64(s.TaskCount), MergedBytes: pageBytes})
	return page, err
}

func (s *search) getMaxPageSize() int {
	return max(min(s.limits.candidateLimit/16, int(s.limits.nodeMemoryBytes/s.KeyBytes)), s.K)
}

// countAllKeys finishes a search that no bound can prune: in one round if the keys fit a page, and otherwise by a shuffle.
func (s *search) countAllKeys(ctx context.Context) (bool, error) {
	page, err := s.requestPage(ctx, "ties", Request{MergeLimit: s.getMaxPageSize()})
	s.addVerified(page)
	if err == nil && len(page) >= s.getMaxPageSize() {
		return s.shuffle(ctx)
	}
	return true, err
}

// resolveTies finishes a search whose K-th weight may equal the residual. Once
// every candidate is verified, an unlisted key can at best tie, and it then
// enters best only if it precedes the K-th key. pageSize estimates how many keys precede that one.
func (s *search) resolveTies(ctx context.Context, pageSize int) (bool, error) {
	if s.bounds.residual == math.MaxUint64 {
		return false, nil // a saturated residual is not a tie
	}
	if err := s.verify(ctx, s.listSurvivors(s.getProvenBound())); err != nil || s.isProven() {
		return true, err
	}
	return s.scanInKeyOrder(ctx, "ties", Request{}, pageSize, func(page []keyEntry) (bool, error) {
		s.addVerified(page)
		bound := s.getProvenBound()
		return s.isProven() ||
			bound == s.bounds.residual && bound > 0 && s.Order.compareKeys(s.best[s.K-1].Key.Key, page[len(page)-1].key) <= 0, nil
	})
}

// findNullSums verifies the first groups whose sum is NULL, if those rank first.
// No weight bounds them, but every task that has such a key has a NULL sum for it.
func (s *search) findNullSums(ctx context.Context) (bool, error) {
	if !s.Order.NullSumsFirst || !s.summary.MayHaveNullSums {
		return false, nil
	}
	hasOnlyNullSums := func(lastKey value.Key) bool {
		return len(s.best) == s.K && !s.best[s.K-1].Total.Valid && s.Order.compareKeys(s.best[s.K-1].Key.Key, lastKey) <= 0
	}
	isProven := false
	request, pageSize := Request{OnlyNullSums: true}, 2*s.K+s.limits.keyLimit
	isComplete, err := s.scanInKeyOrder(ctx, "NULL sums", request, pageSize, func(page []keyEntry) (bool, error) {
		candidates := make([]candidate, len(page))
		for index, entry := range page {
			candidates[index] = candidate{prefix: getPrefix(s.Format.hashKey(entry.key), s.bounds.bitCount), upperBound: math.MaxUint64}
		}
		slices.SortFunc(candidates, comparePrefixes)
		err := s.verify(ctx, slices.Compact(candidates))
		isProven = hasOnlyNullSums(page[len(page)-1].key)
		return isProven, err
	})
	if err == nil && !isComplete {
		return s.shuffle(ctx)
	}
	return isProven, err
}
