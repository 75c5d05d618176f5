package driver

import (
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
}

// extentView is an extent with its time range in coarse ticks, which change by little.
type extentView struct {
	id               snapshot.ExtentID
	replicas         []snapshot.WorkerID
	retracted        []snapshot.Span
	batchCount       snapshot.Sequence
	recordCount      uint64
	minTick, maxTick int64
}

// tickShift makes a tick about one second.
const tickShift = 20

func newExtentView(extent *snapshot.Extent) *extentView {
	return &extentView{
		id: extent.ID, replicas: extent.Replicas, retracted: extent.Retracted,
		batchCount: extent.BatchCount, recordCount: extent.RecordCount,
		minTick: extent.MinTime >> tickShift, maxTick: extent.MaxTime >> tickShift,
	}
}

// selectExtents returns the extents that may have records in window; all with records if it is nil.
func (v *view) selectExtents(window *plan.Window) []*extentView {
	var selected []*extentView
	for _, extent := range v.extents {
		if extent.recordCount > 0 && window.Overlaps(extent.minTick<<tickShift, extent.maxTick<<tickShift|(1<<tickShift-1)) {
			selected = append(selected, extent)
		}
	}
	return selected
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
		parts[index] = collective.Part{Extent: extent.id, Spans: spans[start:], RecordCount: extent.recordCount, Replicas: extent.replicas}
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
			if old.batchCount > current.batchCount || !slices.Equal(old.retracted, current.retracted) {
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
