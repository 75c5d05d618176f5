package topk

import (
	"context"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
)

// maxOrderedRounds bounds a search in key order, each round of which scans every key.
const maxOrderedRounds = 6

// scanOutcome is the reason for which scanInKeyOrder has stopped.
type scanOutcome uint8

const (
	// scanIncomplete follows an error or the last permitted round.
	scanIncomplete scanOutcome = iota
	// scanAccepted means that visit needs no further page, although keys may be left.
	scanAccepted
	// scanExhausted means that visit has received every key, whatever it has returned.
	scanExhausted
)

// scanInKeyOrder passes at most maxRoundCount pages of keys in tie-break order to visit,
// starting with pageSize keys, until visit accepts or no key is left.
func (s *search) scanInKeyOrder(
	ctx context.Context, method string, request Request, pageSize, maxRoundCount int, visit func([]keyEntry) (bool, error),
) (scanOutcome, error) {
	for range maxRoundCount {
		request.MergeLimit = min(pageSize, s.getMaxPageSize())
		page, err := s.requestPage(ctx, method, request)
		isAccepted := false
		if err == nil && len(page) > 0 {
			isAccepted, err = visit(page)
		}
		switch {
		case err != nil:
			return scanIncomplete, err
		case len(page) < request.MergeLimit: // A task or an aggregator that omits a key fills the page.
			return scanExhausted, nil
		case isAccepted:
			return scanAccepted, nil
		}
		request.After, pageSize = value.New(page[len(page)-1].Item.key), 4*request.MergeLimit
	}
	return scanIncomplete, nil
}

// listAllKeys counts the keys exactly, in key order. It reports whether maxRoundCount pages held them all.
func (s *search) listAllKeys(ctx context.Context, maxRoundCount int) (bool, error) {
	outcome, err := s.scanInKeyOrder(ctx, "all keys", Request{}, s.getMaxPageSize(), maxRoundCount, func(page []keyEntry) (bool, error) {
		s.addVerified(page)
		return false, nil
	})
	// The keys of a page may be far longer than KeyBytes, whereas hash slices divide the long keys evenly.
	if code := errcode.Get(err); code == errcode.TooLarge || code == errcode.Overloaded {
		return false, nil
	}
	return outcome == scanExhausted, err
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

// resolveZeroTies finishes a search in which fewer than K sums are positive, so that no bound can prune.
// The first keys whose sum is 0 are then the rest of the answer. If those are rare, it has to count all keys.
func (s *search) resolveZeroTies(ctx context.Context) (bool, error) {
	if err := s.verify(ctx, s.listSurvivors(0)); err != nil {
		return false, err
	}
	isProven := false
	outcome, err := s.scanInKeyOrder(ctx, "ties", Request{}, 2*s.K+s.limits.keyLimit, maxOrderedRounds, func(page []keyEntry) (bool, error) {
		s.addVerified(page)
		isProven = s.winsTies(page[len(page)-1].Item.key)
		hasZeros := slices.ContainsFunc(page, func(entry keyEntry) bool { return entry.Item.total == aggregate.Total{Valid: true} })
		return isProven || !hasZeros, nil
	})
	if err != nil || isProven || outcome == scanExhausted {
		return true, err
	}
	// A NULL sum can enter best only if it is among the first K keys, which the first page had, or if findNullSums has found it.
	return s.shuffleKeys(ctx, Request{Range: keyhash.All, SkipsNullSums: true})
}

// winsTies reports whether best is safe from the keys that have no candidate, given that all keys up to lastKey have been counted.
// Such a key weighs at most the residual, so it can at most tie with the K-th group, and it loses that tie if it comes later in key
// order.
func (s *search) winsTies(lastKey value.Key) bool {
	if len(s.best) < s.K {
		return false
	}
	last := s.best[s.K-1]
	return last.Total == aggregate.Total{Sum: value.Int128{Low: s.bounds.residual}, Valid: true} && s.Order.compareKeys(last.Key.Key, lastKey) <= 0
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
	outcome, err := s.scanInKeyOrder(ctx, "ties", Request{}, pageSize, maxOrderedRounds, func(page []keyEntry) (bool, error) {
		s.addVerified(page)
		return s.isProven() || s.winsTies(page[len(page)-1].Item.key), nil
	})
	return outcome != scanIncomplete, err
}
