package topk

import (
	"cmp"
	"context"
	"math"
	"math/bits"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/nullsums"
)

// Cluster runs the rounds of a search.
type Cluster interface {
	// RunRound returns reports that together cover every task of the round exactly once for
	// each hash of the round's range. They may have passed through Merge, Split and Finalize.
	// Two rounds may run at once.
	RunRound(ctx context.Context, round Round) ([][]byte, error)
}

// Round is a request with the estimates that choose its route through the cluster.
type Round struct {
	Request Request
	Volume  Volume
	// Tasks restricts the round to some tasks.
	Tasks nullsums.TaskRange
	// Method, the estimated Bound and the CandidateCount that can reach it describe the round to the user.
	Method         string
	Bound          uint64
	CandidateCount int
	// IsOverlapping lets the round be an exchange beside another one. The search has divided its memory between the two.
	IsOverlapping bool
}

// Volume estimates the size of a round's reports.
type Volume struct {
	// TaskBytes is the size of all tasks' reports together.
	TaskBytes float64
	// MergedBytes is the size of one report that merges them all.
	MergedBytes float64
}

// Approximate encoded sizes, for estimates only.
const (
	bucketBytes         = 4
	selectedBucketBytes = 2
	totalBytes          = 2
	// textCompressionRatio is what wire.Compress achieves on a list of URLs.
	textCompressionRatio = 2.5
	// otherColumnBytes is what a record has at least besides its key.
	otherColumnBytes = 24
	// decodedKeyBytes is the memory that merging needs per distinct key, besides the key.
	decodedKeyBytes = 96
)

func (s *search) newOperator(request Request) *Operator {
	return &Operator{Request: request, Format: s.Format}
}

// runRound runs request, and returns the reports unmerged.
func (s *search) runRound(ctx context.Context, method string, request Request, volume Volume) ([][]byte, error) {
	if request.Kind != Buckets {
		request.Order = s.Order
	}
	if request.Scale.IsSet() {
		method += " in key order"
	}
	bound := max(s.estimateBound(), s.getLikelyBound())
	return s.cluster.RunRound(ctx, Round{
		Request: request, Volume: volume, IsOverlapping: s.isOverlapping,
		Method: method, Bound: bound, CandidateCount: len(s.listSurvivors(bound)),
	})
}

func (s *search) requestBuckets(ctx context.Context, method string, request Request, volume Volume) (header, []bucket, error) {
	request = s.applyScale(request)
	reports, err := s.runRound(ctx, method, request, volume)
	if err != nil {
		return header{}, nil, err
	}
	head, buckets, err := s.newOperator(request).mergeBuckets(reports, true)
	if err = cmp.Or(err, s.checkScaledReport(head)); err != nil {
		return header{}, nil, err
	}
	return head, buckets, nil
}

func (s *search) requestKeys(ctx context.Context, method string, request Request, volume Volume) (header, []keyEntry, error) {
	request = s.applyScale(request)
	reports, err := s.runRound(ctx, method, request, volume)
	if err != nil {
		return header{}, nil, err
	}
	request.Order = s.Order
	operator, bestBytes := s.newOperator(request), 0
	for _, group := range s.best {
		bestBytes += len(group.Key.Key)
	}
	// The verified keys will be copied into the result. Counting those copies now refuses one that cannot fit after few slices.
	bestMemory := memory.NewAllowance(ctx)
	defer bestMemory.Release()
	if err := bestMemory.Cover(keyCopyCount * int64(bestBytes)); err != nil {
		return header{}, nil, err
	}
	operator.Memory = memory.NewAllowance(ctx)
	defer operator.Memory.Release()
	head, entries, err := operator.mergeKeys(reports)
	if err = cmp.Or(err, s.checkScaledReport(head)); err != nil {
		return header{}, nil, err
	}
	return head, entries, nil
}

// countExactly adds the best groups among the keys that request selects to the
// verified groups. pairCount and keyCount estimate the (task, key) pairs and the distinct keys.
func (s *search) countExactly(ctx context.Context, method string, request Request, pairCount, keyCount float64) error {
	// The selected keys are a negligible part of large tasks, and each level of the tree would add the time to deflate them.
	request.Kind, request.K, request.CompressesQuickly = Keys, s.K, s.isLarge() && len(request.Selection) > 0
	entryBytes := s.KeyBytes + totalBytes
	volume := Volume{TaskBytes: pairCount * entryBytes, MergedBytes: keyCount * entryBytes}
	if s.Format.IsText {
		volume = Volume{TaskBytes: volume.TaskBytes / textCompressionRatio, MergedBytes: volume.MergedBytes / textCompressionRatio}
	}
	return s.forEachSlice(request, volume, s.countExactSlices(pairCount, keyCount), func(slice Request, volume Volume) error {
		_, entries, err := s.requestKeys(ctx, method, slice, volume)
		s.addVerified(entries)
		return err
	})
}

// countExactSlices returns the number of hash slices that countExactly needs for pairCount and keyCount.
func (s *search) countExactSlices(pairCount, keyCount float64) int {
	return s.countSlices(pairCount*(s.KeyBytes+totalBytes) + min(pairCount, keyCount*s.Parallelism)*(s.KeyBytes+decodedKeyBytes))
}

// countSlices returns the number of hash slices that keeps a step within each
// node's budget, if it needs memoryBytes over all nodes.
func (s *search) countSlices(memoryBytes float64) int {
	return max(1, int(math.Ceil(memoryBytes/s.Parallelism/s.limits.nodeMemoryBytes)))
}

// forEachSlice divides request and volume into at least sliceCount parts, and runs them in turn.
func (s *search) forEachSlice(request Request, volume Volume, sliceCount int, run func(Request, Volume) error) error {
	parts, volume, err := divideIntoSlices(request, volume, sliceCount)
	if err != nil {
		return err
	}
	for _, part := range parts {
		if err := run(part, volume); err != nil {
			return err
		}
	}
	return nil
}

// divideIntoSlices returns at least sliceCount parts of request, and the volume of each.
func divideIntoSlices(request Request, volume Volume, sliceCount int) ([]Request, Volume, error) {
	// A task hashes its keys in a power of two of passes, and no slice should need two of them.
	sliceCount = 1 << bits.Len(uint(sliceCount-1))
	parts, err := request.Divide(sliceCount)
	return parts, Volume{TaskBytes: volume.TaskBytes / float64(sliceCount), MergedBytes: volume.MergedBytes / float64(sliceCount)}, err
}

// addVerified records entries whose totals are exact.
func (s *search) addVerified(entries []keyEntry) {
	for _, entry := range entries {
		s.best = append(s.best, Group{Key: value.New(entry.Item.key), Total: entry.Item.total})
	}
	s.best = s.Order.selectBest(s.best, s.K)
}
