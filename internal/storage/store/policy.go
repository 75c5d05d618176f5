package store

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardstat/shardstat/internal/base/memory"
	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/storage/dayfile/daybuild"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// Policy holds the thresholds of compaction. A small memory budget lowers those that are sizes.
type Policy struct {
	// BuildRows and BuildBytes bound the decoded batches that become one segment.
	BuildRows, BuildBytes int
	// A batch whose decoded size reaches PrebuildBytes, or whose rows reach PrebuildRows, is built by its writer. 0 means never.
	PrebuildBytes, PrebuildRows int
	// IdleDelay is the longest that a committed batch of live traffic stays unindexed, and the
	// time without appends after which an extent is idle.
	IdleDelay time.Duration
	// PersistBytes is the size from which the result of a merge is written to the disk.
	PersistBytes int
	// LogBytes is the size at which an active extent starts a new log file, so that the old one can be removed.
	LogBytes int
	// MergeRows and MergeBytes bound the inputs of a merge, and thus the size of a segment.
	MergeRows, MergeBytes int
	// MinRankedRows, unless it is 0, replaces the size from which a segment has subsets, levels and stride counts. Tests lower it.
	MinRankedRows int
	// ScrubInterval is the time between two verifications of a file.
	ScrubInterval time.Duration
	// DayFileRows is the size from which a sealed copy gets a day file. 0 means never.
	// A smaller copy is one segment, which queries read faster than a day file. See journal/dashboards.md.
	DayFileRows int
	// DayFile has the options of the build, apart from its memory.
	DayFile *daybuild.Options
	// HasSlimSegments makes the segments of a copy with a day file drop the texts that its dictionary has. It saves 7.7
	// bytes per record of URLs, and slows queries that read all keys from rows up to 3.4 times. See journal/day-file-lifecycle.md.
	HasSlimSegments bool
	// DayFileDelay is the time after Open in which no day file is built. A restart seals every extent,
	// and workers that share a machine would otherwise take its cores from those that are still starting.
	DayFileDelay time.Duration
	// MaxPrefetchedSegments limits the segments in which the new keys of a ranking are looked up in the background,
	// and those whose sections are preloaded. 0 disables both.
	MaxPrefetchedSegments int

	// maxMergeMemory bounds the memory of a merge to the disk, and maxHeapMergeMemory that of a merge to the heap.
	maxMergeMemory, maxHeapMergeMemory int64
}

// DefaultPolicy is the production Policy. See journal/compaction.md and journal/backfill.md.
var DefaultPolicy = Policy{
	BuildRows:       1 << 20,
	BuildBytes:      32 << 20,
	PrebuildBytes:   2 << 20,
	PrebuildRows:    1 << 15,
	IdleDelay:       5 * time.Second,
	PersistBytes:    32 << 20,
	LogBytes:        32 << 20,
	MergeRows:       min(1<<22, segment.MaxRows),
	MergeBytes:      768 << 20,
	ScrubInterval:   24 * time.Hour,
	DayFileRows:     1 << 21,
	DayFile:         &daybuild.DefaultOptions,
	HasSlimSegments: true,
	DayFileDelay:    10 * time.Second,

	MaxPrefetchedSegments: 128,
}

// applyBudget lets every core have a build at once, and leaves the heap room for several extents.
func (p Policy) applyBudget(resources Resources) Policy {
	const minExtentCount = 8
	indexBytes := resources.Memory.GetMaxReservationBytes(memory.Index)
	p.BuildBytes = min(p.BuildBytes, int(indexBytes)/resources.CoreCount/buildMemoryFactor)
	p.PersistBytes = min(p.PersistBytes, int(resources.Memory.GetTotalBytes())/heapDivisor/minExtentCount)
	p.maxMergeMemory, p.maxHeapMergeMemory = resources.Memory.GetMaxReservationBytes(memory.Merge), indexBytes/4
	return p
}

// applyDiskSize keeps logs small on a small disk. A log is freed only once all its batches are in segment
// files, so with large logs a nearly full disk would spend its last bytes on segments and get nothing back.
func (p Policy) applyDiskSize(totalBytes int64) Policy {
	const minLogCount = 256
	p.LogBytes = int(min(int64(p.LogBytes), totalBytes/minLogCount))
	return p
}

// applyJitter lowers the thresholds by up to half, as a function of seed. Workers
// with equal traffic would otherwise all build, merge and write in the same second.
func (p Policy) applyJitter(seed uint64) Policy {
	factor := 1 - rand.New(rand.NewPCG(seed, 0)).Float64()/2
	p.IdleDelay, p.PersistBytes = time.Duration(factor*float64(p.IdleDelay)), int(factor*float64(p.PersistBytes))
	return p
}

func (p Policy) shouldPrebuild(records *batch.Batch) bool {
	return p.PrebuildBytes > 0 && records.GetMemoryBytes() >= p.PrebuildBytes || p.PrebuildRows > 0 && records.RowCount >= p.PrebuildRows
}

// fitsBuild reports whether a batch of size added may join batchCount batches of the given size.
func (p Policy) fitsBuild(size, added batch.Size, batchCount, maxBytes int) bool {
	total := size.Add(added)
	return max(total.RowCount, batchCount+1) <= p.BuildRows && total.MemoryBytes <= maxBytes
}

// estimateMergeShare returns the memory that input adds to a merge on one core. A merge also has a fixed cost,
// which this divides among as many such inputs as a full segment has. Counting it for each would make merges
// of small parts stop early, and their results would be merged again.
func (p Policy) estimateMergeShare(input segment.Slice) int64 {
	const maxInputCount = 64
	inputCount := min(max(1, p.MergeRows/2/max(1, int(input.CountRecords()))), maxInputCount)
	return segment.EstimateMergeMemory(slices.Repeat([]segment.Slice{input}, inputCount), segment.Options{}) / int64(inputCount)
}

// mergeRatio decides how eagerly segments merge: a segment merges with its
// successors if its rows are at most mergeRatio times theirs.
type mergeRatio float64

const (
	// bulkRatio has a fan-out of 256, so that the builds of a backfill reach their final segment in one merge.
	bulkRatio mergeRatio = 1.0 / 255
	// unreadRatio makes size tiers with a fan-out of 16.
	unreadRatio mergeRatio = 1.0 / 15
	// readRatio makes size tiers with a fan-out of 4, for live traffic that queries are reading.
	readRatio mergeRatio = 1.0 / 3
	// idleRatio leaves few segments, but still rewrites a large one only to grow
	// it by a quarter, so a writer that pauses often cannot cause quadratic work.
	idleRatio mergeRatio = 4
	// sealedRatio merges whatever fits.
	sealedRatio mergeRatio = math.MaxInt32
)

// mergeGoal is what the state of a copy asks of its merges.
type mergeGoal struct {
	ratio mergeRatio
	// isBulk means that batches arrive fast enough to fill a segment in seconds, and isHeapFull that the heap is short of room.
	isBulk, isHeapFull bool
}

// partSize is what the policy knows of a part, or of several.
type partSize struct {
	rowCount, batchCount int
	// mergeBytes is the memory that the part needs as the input of a merge.
	byteCount, mergeBytes int64
	// isDurable means that the part, or any of the parts, has a segment file. isOnHeap is not defined for several parts.
	isDurable, isOnHeap bool
}

func (s partSize) add(other partSize) partSize {
	return partSize{
		rowCount: s.rowCount + other.rowCount, batchCount: s.batchCount + other.batchCount,
		byteCount: s.byteCount + other.byteCount, mergeBytes: s.mergeBytes + other.mergeBytes, isDurable: s.isDurable || other.isDurable,
	}
}

func sumSizes(parts []partSize) (total partSize) {
	for _, part := range parts {
		total = total.add(part)
	}
	return total
}

// mergePlan replaces parts[start:end] with one part, which is written to disk if
// persist is set. The zero mergePlan is no work.
type mergePlan struct {
	start, end int
	persist    bool
}

// planMerge returns the next merge of adjacent parts.
func (p Policy) planMerge(parts []partSize, goal mergeGoal) mergePlan {
	for start, first := range parts {
		end, total := p.findRunEnd(parts, start)
		isFull := end < len(parts)
		ratio := p.chooseRatio(first, goal, isFull)
		isWorthMerging := end-start > 1 && float64(first.rowCount) <= float64(ratio)*float64(max(1, total.rowCount-first.rowCount))
		const spillDivisor = 16
		switch {
		case isWorthMerging:
			plan := p.extendMerge(parts, start, end, total)
			plan.persist = plan.persist || isFull || goal.isHeapFull || goal.ratio >= idleRatio
			return plan
		case first.isDurable || !isFull && goal.ratio < idleRatio && (!goal.isHeapFull || !first.isOnHeap):
			// The part can wait.
		case ratio == bulkRatio && first.byteCount >= int64(p.PersistBytes/spillDivisor):
			// Writing the part as it is costs no more bytes than an early merge would, and no processor time.
			return mergePlan{start: start, end: start + 1, persist: true}
		default:
			// A file that follows is not rewritten for it.
			if index := slices.IndexFunc(parts[start:end], func(part partSize) bool { return part.isDurable }); index > 0 {
				end = start + index
			}
			return mergePlan{start: start, end: end, persist: true}
		}
	}
	return mergePlan{}
}

// chooseRatio returns the ratio for a run that begins with first. isFull means that no later part will ever join it.
func (p Policy) chooseRatio(first partSize, goal mergeGoal, isFull bool) mergeRatio {
	const maxWaitingCount = 128
	switch {
	case goal.ratio >= idleRatio:
		return goal.ratio
	case isFull:
		return 1 // This is the first part's last chance to double.
	case goal.isBulk && first.rowCount >= p.MergeRows/maxWaitingCount:
		return bulkRatio
	}
	return goal.ratio
}

// extendMerge returns the merge of parts[start:end], whose size is total, and of the
// predecessors in the same tier, which would otherwise cause another merge of the result.
func (p Policy) extendMerge(parts []partSize, start, end int, total partSize) mergePlan {
	const sameTierDivisor = 8
	for start > 0 && parts[start-1].rowCount <= total.rowCount/sameTierDivisor && p.fitsMerge(total.add(parts[start-1])) {
		start, total = start-1, total.add(parts[start-1])
	}
	isLarge := total.byteCount >= int64(p.PersistBytes) || total.mergeBytes > p.maxHeapMergeMemory
	return mergePlan{start: start, end: end, persist: total.isDurable || isLarge}
}

// findRunEnd returns the end and the size of the longest non-empty run from start that fits one merge.
func (p Policy) findRunEnd(parts []partSize, start int) (end int, total partSize) {
	for end, total = start+1, parts[start]; end < len(parts) && p.fitsMerge(total.add(parts[end])); end++ {
		total = total.add(parts[end])
	}
	return end, total
}

func (p Policy) fitsMerge(size partSize) bool {
	return max(size.rowCount, size.batchCount) <= p.MergeRows && size.byteCount <= int64(p.MergeBytes) && size.mergeBytes <= p.maxMergeMemory
}
