package dispatch

import (
	"math"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/query/driver"
	"github.com/shardstat/shardstat/internal/query/plan"
)

// manifestIndex summarizes consecutive blocks of a manifest's extents. Reading an extent
// is a cache miss, and with months of history those would take longer than a round.
type manifestIndex []extentBlock

const extentsPerBlock = 256

type extentBlock struct {
	extents               []*snapshot.Extent
	minTime, maxTime      int64
	recordCount, rawBytes uint64
	hasUnconfirmed        bool
}

// newManifestIndex reads only the blocks that differ from those of previous, which may be any index.
func newManifestIndex(extents []*snapshot.Extent, previous manifestIndex) (index manifestIndex) {
	for chunk := range slices.Chunk(extents, extentsPerBlock) {
		block := extentBlock{minTime: math.MaxInt64, maxTime: math.MinInt64}
		if position := len(index); position < len(previous) && slices.Equal(previous[position].extents, chunk) {
			block = previous[position]
		} else {
			for _, extent := range chunk {
				block.minTime, block.maxTime = min(block.minTime, extent.MinTime), max(block.maxTime, extent.MaxTime)
				block.recordCount += extent.RecordCount
				block.rawBytes += extent.RawBytes
				block.hasUnconfirmed = block.hasUnconfirmed || extent.Unconfirmed != nil
			}
		}
		block.extents = chunk // A reused block must not keep the previous manifest alive.
		index = append(index, block)
	}
	return index
}

// boundRecordCount returns the records of the extents that overlap window. It reads only the blocks at the window's edges.
func (index manifestIndex) boundRecordCount(window *plan.Window) (recordCount uint64) {
	for _, block := range index {
		switch {
		case window == nil || window.Min <= block.minTime && block.maxTime <= window.Max:
			recordCount += block.recordCount
		case window.Overlaps(block.minTime, block.maxTime):
			for _, extent := range block.extents {
				if window.Overlaps(extent.MinTime, extent.MaxTime) {
					recordCount += extent.RecordCount
				}
			}
		}
	}
	return recordCount
}

// getMaxTime returns the time of the newest record, or math.MinInt64.
func (index manifestIndex) getMaxTime() int64 {
	maxTime := int64(math.MinInt64)
	for _, block := range index {
		maxTime = max(maxTime, block.maxTime)
	}
	return maxTime
}

// filterExtents returns the extents that may have records in window, and that isSelected accepts.
func (index manifestIndex) filterExtents(window *plan.Window, isSelected func(*snapshot.Extent) bool) (selected []*snapshot.Extent) {
	for _, block := range index {
		if !window.Overlaps(block.minTime, block.maxTime) {
			continue
		}
		for _, extent := range block.extents {
			if extent.RecordCount > 0 && window.Overlaps(extent.MinTime, extent.MaxTime) && isSelected(extent) {
				selected = append(selected, extent)
			}
		}
	}
	return selected
}

// listSkippedExtents returns driver.Request.SkippedExtents.
func (index manifestIndex) listSkippedExtents(window *plan.Window) (skipped []snapshot.ExtentID) {
	if window == nil || driver.WidenWindow(*window) == *window {
		return nil
	}
	isOutside := func(extent *snapshot.Extent) bool { return !window.Overlaps(extent.MinTime, extent.MaxTime) }
	for _, extent := range index.filterExtents(new(driver.WidenWindow(*window)), isOutside) {
		skipped = append(skipped, extent.ID)
	}
	return skipped
}

// selectNeededExtents returns the extents that overlap window or are among known. A
// driver thus receives old days only once a query reads them, and then keeps them.
func (index manifestIndex) selectNeededExtents(known extentCursor, window *plan.Window) []*snapshot.Extent {
	needed := make([]*snapshot.Extent, 0, len(known))
	for _, block := range index {
		if length := len(block.extents); len(known) >= length && slices.Equal(known[:length], block.extents) {
			needed, known = append(needed, block.extents...), known[length:]
			continue
		}
		hasKnown := len(known) > 0 && known[0].ID <= block.extents[len(block.extents)-1].ID
		if !hasKnown && !window.Overlaps(block.minTime, block.maxTime) {
			continue
		}
		for _, extent := range block.extents {
			if known.skipPastExtent(extent) || window.Overlaps(extent.MinTime, extent.MaxTime) {
				needed = append(needed, extent)
			}
		}
	}
	return needed
}

// extentCursor is the remainder of a list of extents that is sorted by ID.
type extentCursor []*snapshot.Extent

// skipPastExtent removes the extents up to the ID of extent, and reports whether that ID was among them.
// It does not read an extent whose pointer matches.
func (c *extentCursor) skipPastExtent(extent *snapshot.Extent) bool {
	for len(*c) > 0 {
		next := (*c)[0]
		if next != extent && next.ID > extent.ID {
			break
		}
		if *c = (*c)[1:]; next == extent || next.ID == extent.ID {
			return true
		}
	}
	return false
}
