package driver

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/collective"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// view is what a driver needs of a snapshot.Manifest. It is immutable.
type view struct {
	// digest sums the digests of extents, so the empty view has digest 0.
	digest  uint64
	extents []*extentView
	// blocks bounds the times of each extentsPerBlock extents, so that a query on one day need not read those of sixty.
	blocks []tickRange
}

const extentsPerBlock = 256

// summarizeBlocks sets v.blocks. It reads only the extents of the blocks that differ from those of base.
func (v *view) summarizeBlocks(base *view) {
	for chunk := range slices.Chunk(v.extents, extentsPerBlock) {
		index, block := len(v.blocks), chunk[0].tickRange
		if index < len(base.blocks) && slices.Equal(chunk, base.getBlockExtents(index)) {
			block = base.blocks[index]
		} else {
			for _, extent := range chunk {
				block = tickRange{min(block.minTick, extent.minTick), max(block.maxTick, extent.maxTick)}
			}
		}
		v.blocks = append(v.blocks, block)
	}
}

func (v *view) getBlockExtents(index int) []*extentView {
	return v.extents[index*extentsPerBlock : min((index+1)*extentsPerBlock, len(v.extents))]
}

// extentView is an extent with its time range in coarse ticks, which change by little.
type extentView struct {
	id          snapshot.ExtentID
	token       snapshot.Token
	replicas    []snapshot.WorkerID
	retracted   []snapshot.Span
	batchCount  snapshot.Sequence
	recordCount uint64
	tickRange
	hasIncompleteCopy bool
}

// tickLength is one second in microseconds, so that ticks select exactly for a window of whole seconds.
const tickLength = 1_000_000

func getTick(microseconds int64) int64 {
	if microseconds%tickLength < 0 {
		return microseconds/tickLength - 1
	}
	return microseconds / tickLength
}

// WidenWindow returns the times that a driver cannot tell from those of window. See Request.SkippedExtents.
func WidenWindow(window plan.Window) plan.Window {
	// The first and the last tick begin and end beyond the range of int64.
	widened := plan.Window{Min: math.MinInt64, Max: math.MaxInt64}
	if tick := getTick(window.Min); tick > getTick(math.MinInt64) {
		widened.Min = tick * tickLength
	}
	if tick := getTick(window.Max); tick < getTick(math.MaxInt64) {
		widened.Max = (tick+1)*tickLength - 1
	}
	return widened
}

func newExtentView(extent *snapshot.Extent) *extentView {
	return &extentView{
		id: extent.ID, token: extent.Token, replicas: extent.Replicas, retracted: extent.Retracted,
		batchCount: extent.BatchCount, recordCount: extent.RecordCount, hasIncompleteCopy: extent.HasIncompleteCopy,
		tickRange: tickRange{getTick(extent.MinTime), getTick(extent.MaxTime)},
	}
}

// tickRange bounds the times of some records.
type tickRange struct{ minTick, maxTick int64 }

func (r tickRange) overlaps(window *plan.Window) bool {
	return window == nil || (&plan.Window{Min: getTick(window.Min), Max: getTick(window.Max)}).Overlaps(r.minTick, r.maxTick)
}

// selectExtents returns the extents that may have records in window; all with records if it is nil.
func (v *view) selectExtents(window *plan.Window) []*extentView {
	var selected []*extentView
	for index, block := range v.blocks {
		if !block.overlaps(window) {
			continue
		}
		for _, extent := range v.getBlockExtents(index) {
			if extent.recordCount > 0 && extent.overlaps(window) {
				selected = append(selected, extent)
			}
		}
	}
	return selected
}

// selectRequestedExtents returns the extents that request reads.
func (v *view) selectRequestedExtents(request *Request) []*extentView {
	return slices.DeleteFunc(v.selectExtents(request.Query.Window), func(extent *extentView) bool {
		_, isSkipped := slices.BinarySearch(request.SkippedExtents, extent.id)
		return isSkipped
	})
}

// listLostExtents returns the IDs of the extents that have no replica.
func listLostExtents(extents []*extentView) []snapshot.ExtentID {
	var lost []snapshot.ExtentID
	for _, extent := range extents {
		if len(extent.replicas) == 0 {
			lost = append(lost, extent.id)
		}
	}
	return lost
}

func listParts(extents []*extentView) []collective.Part {
	parts, spans := make([]collective.Part, len(extents)), make([]snapshot.Span, 0, len(extents))
	for index, extent := range extents {
		start := len(spans)
		spans = snapshot.AppendLiveSpans(spans, extent.batchCount, extent.retracted)
		parts[index] = collective.Part{Extent: extent.id, Token: extent.token, Spans: spans[start:], RecordCount: extent.recordCount, Replicas: extent.replicas}
	}
	return parts
}

// listAddedParts returns the batches that after has beyond before, and reports
// whether after has all the batches of before.
func listAddedParts(before, after []*extentView) ([]collective.Part, bool) {
	var added []collective.Part
	for index, part := range listParts(after) {
		if len(before) > 0 && before[0].id == part.Extent {
			old, current := before[0], after[index]
			if old.token != current.token || old.batchCount > current.batchCount || !slices.Equal(old.retracted, current.retracted) {
				return nil, false
			}
			part.Spans, part.RecordCount = []snapshot.Span{{Start: old.batchCount, End: current.batchCount}}, current.recordCount-old.recordCount
			before = before[1:]
		}
		if part.RecordCount > 0 {
			added = append(added, part)
		}
	}
	return added, len(before) == 0
}
