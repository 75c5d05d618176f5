package topk

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// A task stores its numbers in order, but has to sort their hashes, in several passes if they exceed its memory. Hashed and
// sequential IDs are spread evenly already. For those a sweep uses a KeyScale, and a slice reads only its own part of each
// dictionary. If anything shows that the keys are uneven, the sweep starts again with hashes. See journal/flat-rounds.md.

// errUnevenKeys ends the rounds with a KeyScale.
var errUnevenKeys = errors.New("a task has declined the KeyScale, or too many buckets survive with it")

// isScaleUnsuitable reports whether the usual hashes may succeed after a round with a KeyScale has returned err.
func isScaleUnsuitable(err error) bool {
	code := errcode.Get(err)
	return errors.Is(err, errUnevenKeys) || code == errcode.TooLarge || code == errcode.Overloaded
}

// sweepInKeyOrder is sweepWithPilot with a KeyScale. It changes only best, unless it proves the answer.
func (s *search) sweepInKeyOrder(ctx context.Context) (bool, error) {
	if s.IsWeighted || s.Format.IsText || !s.isLarge() || s.scale.IsSet() {
		return false, nil
	}
	scaled := s.newSubsearch()
	scaled.summary, scaled.best, scaled.verified = s.summary, slices.Clone(s.best), map[uint64]bool{}
	scaled.bounds = Bounds{bitCount: keyhash.Bits, residual: math.MaxUint64}
	var err error
	if scaled.scale, err = s.findKeyScale(ctx); err != nil || !scaled.scale.IsSet() {
		return false, err
	}
	isProven := false
	if _, _, err = scaled.requestBuckets(ctx, "probe", Request{Range: keyhash.All, BucketBits: keyhash.Bits, IsProbe: true}, Volume{}); err == nil {
		isProven, err = scaled.sweepWithPilot(ctx)
	}
	if isScaleUnsuitable(err) {
		isProven, err = false, nil
	}
	if s.best = scaled.best; isProven {
		s.bounds, s.verified, s.scale, s.isReusable = scaled.bounds, scaled.verified, scaled.scale, scaled.isReusable
	}
	return isProven, err
}

// findKeyScale returns the smallest and the largest key.
func (s *search) findKeyScale(ctx context.Context) (KeyScale, error) {
	var ends [2]int64
	for index := range ends {
		pager := s.newSubsearch()
		pager.Order.LargestKeyFirst = index == 1
		page, err := pager.requestPage(ctx, "key range", Request{MergeLimit: 1})
		if err != nil || len(page) == 0 {
			return KeyScale{}, err
		}
		ends[index] = page[0].Item.key.Int()
	}
	return KeyScale{Min: ends[0], Max: ends[1]}, nil
}

// applyScale returns request for the hashes of the search.
func (s *search) applyScale(request Request) Request {
	if request.Kind == FirstKeys || !s.scale.IsSet() {
		return request
	}
	// The pilot is no random sample of the keys, so its bound may let far more buckets survive than the plan expects.
	const maxSurvivorFactor = 32
	if request.Scale = s.scale; request.Kind == Buckets && request.IsDivisible() {
		request.FinalLimit = maxSurvivorFactor * s.limits.candidateLimit
	}
	return request
}

// checkScaledReport fails unless head belongs to a complete list, which every request with a Scale asks for.
func (s *search) checkScaledReport(head header) error {
	if s.scale.IsSet() && (head.residual > 0 || head.maxDroppedExcess > 0) {
		return errUnevenKeys
	}
	return nil
}
