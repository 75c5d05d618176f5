package summaryscan

import (
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/summary"
)

// periodCover is the level at which one period is read.
type periodCover struct {
	periodIndex int
	level       summary.Level
	cells       []cell
}

type cell struct {
	times summary.TimeRange
	// match is matchesAll if the cell is wholly in the window and in one bucket of each key.
	match match
	// buckets has the value of each key with a Bucket, by the key's index.
	buckets []value.Value
}

// coverPeriods chooses for each period the coarsest level at which no cell is cut, or else the finest.
// It reports whether the cells that are not cut are worth reading.
func (a *aggregation) coverPeriods(part *totalsPart) bool {
	var wholeRecords, cutRecords float64
	for periodIndex, period := range part.Periods {
		cover, cutCount := periodCover{periodIndex: periodIndex}, 0
		for level := range period.GetFinestLevel(part.groups[0]) + 1 {
			cover.level = level
			if cover.cells, cutCount = a.matchCells(part.selection, period.ListCells(level)); cutCount == 0 {
				break
			}
		}
		wholeCount := 0
		for _, each := range cover.cells {
			if each.match == matchesAll {
				wholeCount++
			}
			if each.match == matchesSome {
				part.remainder = append(part.remainder, each.times)
			}
		}
		if wholeCount > 0 {
			part.covers = append(part.covers, cover)
		}
		cellRecords := float64(period.RecordCount) / float64(len(cover.cells))
		wholeRecords, cutRecords = wholeRecords+cellRecords*float64(wholeCount), cutRecords+cellRecords*float64(cutCount)
	}
	return wholeRecords >= cutRecords
}

func (a *aggregation) matchCells(selected *selection, times []summary.TimeRange) (cells []cell, cutCount int) {
	cells = make([]cell, len(times))
	for index := range cells {
		current := &cells[index]
		if current.times = times[index]; current.times.First <= current.times.Last {
			current.match, current.buckets = selected.matchTimes(current.times), make([]value.Value, len(a.groupBy))
		}
		for keyIndex, key := range a.groupBy {
			if key.Bucket == nil || current.times.IsNull || current.match != matchesAll {
				continue
			}
			span := a.bucketers[keyIndex].FindSpan(current.times.First)
			if current.buckets[keyIndex] = value.NewInt(span.Start); span.Last < current.times.Last {
				current.match = matchesSome
			}
		}
		if current.match == matchesSome {
			cutCount++
		}
	}
	return cells, cutCount
}
