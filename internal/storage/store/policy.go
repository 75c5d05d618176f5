package store

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Policy holds the thresholds of compaction.
type Policy struct {
	// BuildRows and BuildBytes bound the decoded batches that become one segment.
	// A tail of BuildRows is indexed at once.
	BuildRows, BuildBytes int
	// IdleDelay is the longest that a committed batch stays in the tail, and the
	// time without appends after which an extent is idle.
	IdleDelay time.Duration
	// PersistBytes is the size at which an active extent's in-memory segments are written.
	PersistBytes int
	// LogBytes is the size at which an active extent starts a new log file, so that the old one can be removed.
	LogBytes int
	// MergeRows and MergeBytes bound the inputs of a merge.
	MergeRows, MergeBytes int
	// ScrubInterval is the mean time between two verifications of a file.
	ScrubInterval time.Duration
}

// DefaultPolicy is the production Policy. See journal/compaction.md.
var DefaultPolicy = Policy{
	BuildRows:     1 << 20,
	BuildBytes:    96 << 20,
	IdleDelay:     5 * time.Second,
	PersistBytes:  4 << 20,
	LogBytes:      32 << 20,
	MergeRows:     segment.MaxRows,
	MergeBytes:    768 << 20,
	ScrubInterval: 24 * time.Hour,
}

// applyJitter lowers the thresholds by up to half, as a function of seed. Workers
// with equal traffic would otherwise all build, merge and write in the same second.
func (p Policy) applyJitter(seed uint64) Policy {
	factor := 1 - rand.New(rand.NewPCG(seed, 0)).Float64()/2
	p.IdleDelay, p.PersistBytes = time.Duration(factor*float64(p.IdleDelay)), int(factor*float64(p.PersistBytes))
	return p
}

// mergeRatio decides how eagerly segments merge: a segment merges with its
// successors if its rows are at most mergeRatio times theirs.
type mergeRatio float64

const (
	// unreadRatio makes size tiers with a fan-out of 16, for a copy that no query is reading.
	unreadRatio mergeRatio = 1.0 / 15
	// readRatio makes size tiers with a fan-out of 4.
	readRatio mergeRatio = 1.0 / 3
	// idleRatio leaves few segments, but still rewrites a large one only to grow
	// it by a quarter, so a writer that pauses often cannot cause quadratic work.
	idleRatio mergeRatio = 4
	// sealedRatio merges whatever fits.
	sealedRatio mergeRatio = math.MaxInt32
)

// isActive reports whether the ratio is for an extent that is receiving appends.
func (r mergeRatio) isActive() bool { return r < idleRatio }

// partSize is what the policy knows of a part.
type partSize struct {
	rowCount, byteCount int
	durable             bool
}

// mergePlan replaces parts[start:end] with one part, which is written to disk if
// persist is set. The zero mergePlan is no work.
type mergePlan struct {
	start, end int
	persist    bool
}

// planMerge returns the next merge of parts. Durable parts precede the others,
// before and after the merge.
func (p Policy) planMerge(parts []partSize, ratio mergeRatio) mergePlan {
	durableCount := slices.IndexFunc(parts, func(part partSize) bool { return !part.durable })
	if durableCount < 0 {
		durableCount = len(parts)
	}
	mustPersist := !ratio.isActive() || sumSizes(parts[durableCount:]).byteCount >= p.PersistBytes
	for start, first := range parts {
		end, runRatio := p.findRunEnd(parts, start), ratio
		if end < len(parts) { // No later part will ever join this run.
			runRatio = max(ratio, idleRatio)
		}
		successorRows := sumSizes(parts[start+1 : end]).rowCount
		isWorthMerging := end-start > 1 && float64(first.rowCount) <= float64(runRatio)*float64(max(1, successorRows))
		if persist := start == durableCount && mustPersist; persist || isWorthMerging {
			return mergePlan{start: start, end: end, persist: persist || first.durable}
		}
	}
	return mergePlan{}
}

// findRunEnd returns the end of the longest non-empty run from start that fits one merge.
func (p Policy) findRunEnd(parts []partSize, start int) int {
	rowCount, byteCount := 0, 0
	for end := start; end < len(parts); end++ {
		rowCount, byteCount = rowCount+parts[end].rowCount, byteCount+parts[end].byteCount
		if end > start && (rowCount > p.MergeRows || byteCount > p.MergeBytes) {
			return end
		}
	}
	return len(parts)
}

func sumSizes(parts []partSize) partSize {
	var total partSize
	for _, part := range parts {
		total.rowCount += part.rowCount
		total.byteCount += part.byteCount
	}
	return total
}
