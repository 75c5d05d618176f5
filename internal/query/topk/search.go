package topk

import (
	"context"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/keyhash"
)

// Method selects an algorithm. The baselines exist for comparison; see journal/top-k.md.
type Method uint8

// The methods.
const (
	// Planned chooses each step and its parameters from the earlier ones.
	Planned Method = iota
	// Shuffle is the baseline that sends every (task, key) pair to a verifier.
	Shuffle
	// TPUT is the baseline of Cao and Wang: local top k, one threshold, verification.
	TPUT
)

// Query describes a search. Only K, Order, Format, IsWeighted and IncludesNullKey
// affect the answer; the other fields choose the plan.
type Query struct {
	K      int
	Order  Order
	Format KeyFormat
	// IsWeighted states that totals are sums, which may be zero, negative or NULL.
	IsWeighted bool
	// IncludesNullKey ranks the group whose key is NULL, as GROUP BY does and mode does not.
	IncludesNullKey bool
	Method          Method

	// TaskCount is the number of tasks, at least 1.
	TaskCount int
	// Parallelism is the number of records over that of the largest task, at least 1.
	Parallelism float64
	// RecordCount is the number of records before the filter.
	RecordCount uint64
	// KeyBytes estimates the size of a key.
	KeyBytes float64
	// MemoryBytes is the most that a query may reserve on one node, or 0 if that is unknown.
	MemoryBytes float64
	// SizeShift divides the volumes, list lengths and record counts of the cost model by 2^SizeShift.
	SizeShift uint
}

// Result is the outcome of a search.
type Result struct {
	// Groups holds the best K groups in order, or all groups if there are fewer.
	Groups []Group
	// Bounds is set if the search was expensive enough to be worth reusing in Update.
	Bounds *Bounds
}

// limits holds the constants of the cost model. Tests shrink them to reach every step with little data.
type limits struct {
	// keyLimit and bucketLimit are a task's list length in the first round, with keys and without.
	keyLimit, bucketLimit int
	// firstListShare is the part of a task's raw size up to which its first list may be longer than that.
	firstListShare float64
	// candidateLimit bounds the buckets that one node lists or keeps between rounds.
	candidateLimit int
	// shuffleBytes is the volume below which one exact round beats any pruning.
	shuffleBytes float64
	// tightenBytes is the size of the needless keys in a report above which tightening pays.
	tightenBytes float64
	// pilotRecordCount is the size of the pilot slice.
	pilotRecordCount uint64
	// nodeMemoryBytes is what one node may hold for one round.
	nodeMemoryBytes float64
	// largeTaskRecordCount is the size of a task from which rounds and its time matter more than the bytes of its reports.
	largeTaskRecordCount uint64
	// minProbedTaskCount is the number of tasks from which a round takes much longer than one task.
	minProbedTaskCount int
}

var defaultLimits = limits{
	keyLimit:         32,
	bucketLimit:      256,
	firstListShare:   0.004,
	candidateLimit:   1 << 16,
	shuffleBytes:     128 << 10,
	tightenBytes:     24 << 10,
	pilotRecordCount: 1 << 19,
	nodeMemoryBytes:  12 << 20,

	largeTaskRecordCount: 1 << 22,
	minProbedTaskCount:   16,
}

func (l limits) shiftSizes(shift uint) limits {
	divisor := float64(uint64(1) << shift)
	l.shuffleBytes, l.tightenBytes, l.nodeMemoryBytes = l.shuffleBytes/divisor, l.tightenBytes/divisor, l.nodeMemoryBytes/divisor
	l.candidateLimit, l.pilotRecordCount, l.largeTaskRecordCount = l.candidateLimit>>shift, l.pilotRecordCount>>shift, l.largeTaskRecordCount>>shift
	l.keyLimit, l.bucketLimit, l.firstListShare = max(l.keyLimit>>shift, 2), max(l.bucketLimit>>shift, 4), l.firstListShare/divisor
	l.minProbedTaskCount = max(l.minProbedTaskCount>>shift, 2)
	return l
}

// search is the state between rounds. After each round, at least one of the following holds for every key:
//
//   - It is in best, with its exact total.
//   - Its exact total has been counted, and ranks after the K groups of best.
//   - Its hash prefix is in verified, so it has been counted exactly.
//   - Its weight is limited by bounds.
type search struct {
	Query
	limits  limits
	cluster Cluster
	summary Summary
	// best holds the best K groups with exact totals so far, in order.
	best   []Group
	bounds Bounds
	// verified holds the prefixes, of bounds.bitCount bits, whose keys were counted exactly.
	verified map[uint64]bool
	// thresholdBound is the estimate on which a threshold round was based, or 0.
	thresholdBound uint64
	// hasSweptDirectly keeps a later step from repeating sweepDirectly.
	hasSweptDirectly bool
	// hasUnresolvedTies states that a sweep is unproven only because too many keys tie with the K-th, which no other hashes change.
	hasUnresolvedTies bool
	// isReusable states that bounds came from a sweep.
	isReusable bool
	// speculation is nil unless a task is probed.
	speculation *speculativeSweep
	// scale, if it is set, defines the hashes of all rounds, and so the prefixes of bounds and verified.
	scale KeyScale
	// isOverlapping is Round.IsOverlapping.
	isOverlapping bool
}

// newSubsearch returns a search of the same query without any results, whose rounds may run beside those of s.
func (s *search) newSubsearch() *search {
	return &search{Query: s.Query, limits: s.limits, cluster: s.cluster}
}

// minBitCount is the shortest prefix of a candidate.
const minBitCount = 16

func newSearch(cluster Cluster, query Query, limits limits) *search {
	// Two bits more than the record count make most buckets hold one key.
	bitCount := uint8(min(max(bits.Len64(query.RecordCount)+2, minBitCount), keyhash.Bits))
	limits.candidateLimit = max(limits.candidateLimit, 4*query.K)
	s := &search{Query: query, limits: limits, cluster: cluster, bounds: Bounds{bitCount: bitCount}, verified: map[uint64]bool{}}
	// A segment finds a whole hash among its frequent values, but has to search its dictionary for a prefix.
	// And large tasks are on separate machines, between which a round costs as much as many more bytes.
	if s.isLarge() {
		const roundCostFactor = 4
		s.bounds.bitCount, s.limits.tightenBytes = keyhash.Bits, roundCostFactor*limits.tightenBytes
	}
	return s
}

func (s *search) isLarge() bool {
	return s.RecordCount/uint64(s.TaskCount) >= s.limits.largeTaskRecordCount
}

// hasFewRecords reports whether the filter leaves a large task so few records that it reads them all in less time than a round takes.
func (s *search) hasFewRecords() bool {
	const maxShare = 16
	return s.isLarge() && s.summary.RecordCount/uint64(s.TaskCount) <= s.limits.largeTaskRecordCount/maxShare
}

// Search returns the exact best K groups. K must be at least 1.
func Search(ctx context.Context, cluster Cluster, query Query) (Result, error) {
	return newSearch(cluster, query, defaultLimits.shiftSizes(query.SizeShift)).run(ctx)
}

// step runs some rounds, and reports whether best is then proven to be the answer.
type step func(context.Context) (bool, error)

// run tries steps of increasing cost. The last one always succeeds.
func (s *search) run(ctx context.Context) (Result, error) {
	switch s.Method {
	case Shuffle:
		return s.runSteps(ctx, s.findHeavyHitters, s.shuffle)
	case TPUT:
		return s.runSteps(ctx, s.runTPUT, s.shuffle)
	default:
		s.speculation = s.maybeStartSweep(ctx)
		defer s.speculation.stop()
		return s.runSteps(ctx, s.findHeavyHitters, s.findNullSums, s.verifySurvivors, s.shuffleIfSmall,
			s.verifyLeadersIfClose, s.sweepIfFlat, s.pruneByThreshold, s.sweepDirectly, s.sweepIfSmall, s.sweep, s.shuffle)
	}
}

func (s *search) runSteps(ctx context.Context, steps ...step) (Result, error) {
	for _, runStep := range steps {
		isProven, err := runStep(ctx)
		if err != nil {
			return Result{}, err
		}
		if isProven {
			break
		}
	}
	result := Result{Groups: s.best}
	if s.IncludesNullKey && s.summary.NullKeyRecordCount > 0 {
		result.Groups = s.Order.selectBest(append(s.best, Group{Total: s.summary.NullKeyTotal}), s.K)
	}
	if s.isReusable {
		s.bounds.scale = s.scale
		result.Bounds = &s.bounds
	}
	return result, nil
}

// getProvenBound returns the weight that a key must reach to enter best.
func (s *search) getProvenBound() uint64 {
	if len(s.best) < s.K {
		return 0
	}
	return s.Order.getWeight(s.best[s.K-1].Total)
}

// shuffle counts every key exactly. Its slices allow for a distinct key in every record, whereas the
// number of pages in key order follows the actual keys. So it first spends a share of its rounds on pages.
func (s *search) shuffle(ctx context.Context) (bool, error) {
	return s.shuffleKeys(ctx, Request{Range: keyhash.All})
}

// shuffleKeys is shuffle for at least the keys that request selects.
func (s *search) shuffleKeys(ctx context.Context, request Request) (bool, error) {
	recordCount := float64(s.summary.RecordCount)
	if s.Method == Planned {
		const slicesPerPage = 4
		sliceCount := s.countExactSlices(recordCount, recordCount)
		if isComplete, err := s.listAllKeys(ctx, sliceCount/slicesPerPage); err != nil || isComplete {
			return true, err
		}
	}
	return true, s.countExactly(ctx, "shuffle", request, recordCount, recordCount)
}

func (s *search) estimateShuffleBytes() float64 {
	return float64(s.summary.RecordCount) * (s.KeyBytes + totalBytes)
}

func (s *search) shuffleIfSmall(ctx context.Context) (bool, error) {
	if s.estimateShuffleBytes() > s.limits.shuffleBytes {
		return false, nil
	}
	return s.shuffle(ctx)
}
