package grouped

import (
	"context"
	"math"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/query/keyed"
)

// LeaderQuery describes a ranking of keys within each group.
type LeaderQuery struct {
	Ranking keyed.Ranking
	// SkipsNullKey applies to a single column, as a mode has.
	SkipsNullKey bool
	// IsWeighted states that the totals are sums. HashBytes is the width of KeyReader.HashCodes.
	IsWeighted bool
	HashBytes  int
	Groups     []Group
	Sizes
}

// stage selects the next subrequest for a group. A group only moves to later stages, with one exception: if its proof fails,
// it returns to stageThreshold, once for full hashes and once for a verified total.
type stage uint8

const (
	// stageHeavy lists the keys that come near each node's own leaders. That estimates the smallest leader's total, and usually bounds all other keys well enough.
	stageHeavy stage = iota
	// stageThreshold lists enough keys that the residual stays well below that estimate.
	stageThreshold
	// stageAllHashes lists every key's hash.
	stageAllHashes
	// stageCandidates computes the exact totals of the keys that the bounds have not excluded.
	stageCandidates
	// stageAllKeys sends the group whole.
	stageAllKeys
	stageDone
	stageUnresolved
)

type groupState struct {
	stage          stage
	hasShortHashes bool
	// isMinTotalVerified is that of a boundSubrequest.
	isMinTotalVerified bool
	boundOutcome
}

type leaderSearch struct {
	LeaderQuery
	cluster Cluster
	states  []groupState
	leaders [][]keyed.KeyTotal
	// allowance covers leaders.
	allowance *memory.Allowance
}

// FindLeaders returns the leaders of each group, best first, in at most five rounds, and three more after each of two failed proofs, if they fit in memory.
// It also returns the groups that bounds cannot prune and that are too large for one verifier. Those need a keyed exchange.
// The reservation of ctx keeps the memory of the leaders.
func FindLeaders(ctx context.Context, cluster Cluster, query LeaderQuery) (leaders [][]keyed.KeyTotal, unresolved []int, err error) {
	s := &leaderSearch{LeaderQuery: query, cluster: cluster, states: make([]groupState, len(query.Groups)), allowance: memory.NewAllowance(ctx)}
	s.leaders = make([][]keyed.KeyTotal, len(query.Groups))
	for group := range s.states {
		s.startGroup(group)
	}
	// The groups that are ready for verification wait for the others, so that all share its round.
	for err == nil {
		if groups := s.listGroups(stageHeavy, stageAllHashes); len(groups) > 0 {
			err = s.boundGroups(ctx, groups)
		} else if groups := s.listGroups(stageCandidates, stageAllKeys); len(groups) > 0 {
			err = s.verifyGroups(ctx, groups)
		} else {
			break
		}
	}
	if err != nil {
		s.allowance.Release()
		return nil, nil, err
	}
	return s.leaders, s.listGroups(stageUnresolved, stageUnresolved), nil
}

func (s *leaderSearch) listGroups(first, last stage) (groups []int) {
	for group := range s.states {
		if current := s.states[group].stage; first <= current && current <= last {
			groups = append(groups, group)
		}
	}
	return groups
}

func (s *leaderSearch) newRequest(kind Kind) Request {
	return Request{Kind: kind, Ranking: s.Ranking, SkipsNullKey: s.SkipsNullKey, HashBytes: s.HashBytes}
}

func (s *leaderSearch) startGroup(group int) {
	state, count := &s.states[group], s.Groups[group].Count
	if state.hasShortHashes = s.allowsShortHashes(group); s.Ranking.MinTotal != nil {
		state.minTotal = s.Ranking.MinTotal.Clamp()
	}
	switch {
	case count == 0 || !s.IsWeighted && count < state.minTotal:
		state.stage = stageDone
	case count <= uint64(s.Ranking.K+minSpareCandidates):
		state.stage = stageAllKeys
	case s.Ranking.K == 0:
		state.stage = stageThreshold
	}
}

// sendWhole gives up pruning a group.
func (s *leaderSearch) sendWhole(group int) {
	if s.states[group].stage = stageAllKeys; float64(s.Groups[group].Count)*s.KeyBytes > s.MaxGroupBytes {
		s.states[group].stage = stageUnresolved
	}
}

func (s *leaderSearch) verifyGroups(ctx context.Context, groups []int) error {
	subrequests := make([]subrequest, len(groups))
	for index, group := range groups {
		state, recordCount := &s.states[group], float64(s.Groups[group].Count)
		var body wire.Writer
		keyCount := recordCount
		body.PutUint(getFlag(state.stage == stageAllKeys, flagAllKeys) | getFlag(state.hasShortHashes, flagShortHashes))
		if state.stage == stageCandidates {
			body.Buffer, keyCount = append(body.Buffer, state.candidates...), float64(len(state.candidates)/s.getFormat(group).hashBytes)
		}
		subrequests[index] = subrequest{
			group: s.Groups[group].Key, body: body.Buffer,
			taskBytes: sectionBytes + s.KeyBytes*min(recordCount, keyCount*float64(s.TaskCount)), mergedBytes: sectionBytes + s.KeyBytes*keyCount,
		}
	}
	request := s.newRequest(kindVerify)
	request.IsCompressed = s.isWorthCompressing(subrequests)
	sections, err := runSubrequests(ctx, s.cluster, s.Sizes, "grouped verify", request, subrequests)
	for index := 0; index < len(sections) && err == nil; index++ {
		var leaders []keyed.KeyTotal
		group := groups[index]
		if leaders, err = decodeLeaders(sections[index], s.allowance); s.states[group].stage == stageAllKeys || s.areProven(leaders, s.states[group].otherBound) {
			s.leaders[group], s.states[group].stage = leaders, stageDone
		} else {
			s.retryGroup(group, leaders)
		}
	}
	return err
}

// isWorthCompressing reports whether the tasks would send the texts of so many records that the search could exceed 1% of
// the raw bytes. Compression takes more time than it saves on a link; see journal/grouped-pilot-and-short-hashes.md.
func (s *leaderSearch) isWorthCompressing(subrequests []subrequest) bool {
	const minTextBytes, minSentShare = 24, 0.01
	sentBytes := 0.0
	for index := range subrequests {
		sentBytes += subrequests[index].taskBytes
	}
	return s.TaskCount > 1 && s.KeyBytes >= minTextBytes && sentBytes >= minSentShare*s.KeyBytes*sumCounts(s.Groups)
}

// retryGroup follows a failed proof. With short hashes its likely cause is a collision, which full hashes avoid at less cost than the whole group.
// Otherwise the estimate of the smallest leader was too high, as with negative values, or with retracted records that a day file still has.
// The verified total of the k-th candidate is not, so the keys that can reach it include all leaders.
func (s *leaderSearch) retryGroup(group int, leaders []keyed.KeyTotal) {
	state, verifiedTotal := &s.states[group], uint64(0)
	if k := s.Ranking.K; k > 0 && len(leaders) >= k {
		verifiedTotal = leaders[k-1].Sum.Clamp()
	}
	if !state.hasShortHashes && (state.isMinTotalVerified || verifiedTotal == 0) {
		s.sendWhole(group)
		return
	}
	*state = groupState{stage: stageThreshold, isMinTotalVerified: !state.hasShortHashes}
	if s.Ranking.MinTotal != nil {
		state.minTotal = s.Ranking.MinTotal.Clamp()
	}
	state.minTotal = max(state.minTotal, verifiedTotal)
}

// areProven reports whether leaders, which are the best of the candidates, are also the best of their whole group, given that no other
// key exceeds otherBound. It compares only exact totals with that bound. An estimate that a hash collision has inflated can therefore
// cost a round, but cannot change the answer.
func (s *leaderSearch) areProven(leaders []keyed.KeyTotal, otherBound uint64) bool {
	switch k := s.Ranking.K; {
	case otherBound == 0:
		return true
	case otherBound == math.MaxUint64:
		return false
	case s.Ranking.MinTotal != nil && s.Ranking.MinTotal.Clamp() > otherBound:
		return true
	case k == 0 || len(leaders) < k:
		return false
	case !leaders[k-1].Valid:
		return s.Ranking.NullSumsFirst
	default:
		return leaders[k-1].Sum.Clamp() > otherBound
	}
}
