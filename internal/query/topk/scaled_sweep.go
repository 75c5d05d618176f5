package topk

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/base/panics"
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

// sweepInKeyOrder is sweepWithPilot with a KeyScale. It changes only best and hasUnresolvedTies, unless it proves the answer.
func (s *search) sweepInKeyOrder(ctx context.Context) (bool, error) {
	if s.IsWeighted || s.Format.IsText || !s.isLarge() {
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
	if s.best, s.hasUnresolvedTies = scaled.best, scaled.hasUnresolvedTies; isProven {
		s.bounds, s.verified, s.scale, s.isReusable = scaled.bounds, scaled.verified, scaled.scale, scaled.isReusable
	}
	return isProven, err
}

// findKeyScale returns the smallest and the largest key, or the zero KeyScale if the keys next to them are clustered.
// Unlike a probe, this sample also shows collisions between keys of different tasks.
func (s *search) findKeyScale(ctx context.Context) (KeyScale, error) {
	const sampledKeyCount = 64
	var ends [2][]int64
	rounds, ctx := panics.NewErrorGroupWithContext(ctx)
	for index := range ends {
		pager := s.newSubsearch()
		pager.Order.LargestKeyFirst = index == 1
		rounds.Go(func() error {
			page, err := pager.requestPage(ctx, "key range", Request{MergeLimit: sampledKeyCount})
			for _, entry := range page {
				ends[index] = append(ends[index], entry.Item.key.Int())
			}
			return err
		})
	}
	if err := rounds.Wait(); err != nil || min(len(ends[0]), len(ends[1])) < 2 {
		return KeyScale{}, err
	}
	scale := KeyScale{Min: ends[0][0], Max: ends[1][0]}
	scaler, sample := scale.newScaler(), collisionSample{}
	for _, keys := range ends {
		sample.addKeys(&scaler, keys)
	}
	if sample.isClustered(s.summary.RecordCount) {
		return KeyScale{}, nil
	}
	return scale, nil
}

// checkAdoptedScale discards the scale of an earlier search if the key range has changed and the hash of one of its ends is a candidate.
// All keys beyond that end share the hash, so its verification would send them all.
func (s *search) checkAdoptedScale(ctx context.Context) (bool, error) {
	if !s.scale.IsSet() {
		return false, nil
	}
	scaler := s.scale.newScaler()
	lastPrefix := getPrefix(scaler.hashKey(s.scale.Max), s.bounds.bitCount)
	if !slices.ContainsFunc(s.bounds.candidates, func(c candidate) bool { return c.prefix == 0 || c.prefix == lastPrefix }) {
		return false, nil
	}
	scale, err := s.findKeyScale(ctx)
	if err == nil && scale != s.scale {
		s.discardScale()
	}
	return false, err
}

// discardScale returns to the usual hashes, and forgets the bounds that refer to scaled ones.
func (s *search) discardScale() {
	if s.scale.IsSet() {
		s.scale, s.bounds, s.verified = KeyScale{}, Bounds{bitCount: keyhash.Bits, residual: math.MaxUint64}, map[uint64]bool{}
	}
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
