package collective

import (
	"cmp"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// gridCell is a worker's position in the grid. A rowGroup is the rows that share a parent in the narrow tree.
type gridCell struct{ rowGroup, row, column int }

// getCell arranges the workers by ID. If the directory has zones, each has rows and groups of its own, so
// only the root's calls leave a zone, and a round through a tree takes one round trip to the most distant one.
func (d *Directory) getCell(worker snapshot.WorkerID) gridCell {
	if int(worker) >= len(d.Zones) {
		// A worker that is newer than a directory with zones thus follows all others.
		width := d.GetWidth()
		row := int(worker)/width + len(d.Zones)
		return gridCell{row/getSquareSide(width) + len(d.Zones), row, int(worker) % width}
	}
	cells := d.zonedCells.Load()
	if cells == nil {
		cells = new(arrangeByZone(d.Zones, d.GetWidth()))
		d.zonedCells.Store(cells)
	}
	return (*cells)[worker]
}

// arrangeByZone divides each zone evenly into rows of at least width workers, where it has as many.
// In a shorter row, one worker would be the relay and the verifier of several columns.
func arrangeByZone(zones []ZoneNumber, width int) []gridCell {
	members := make([][]int, int(slices.Max(zones))+1)
	for worker, zone := range zones {
		members[zone] = append(members[zone], worker)
	}
	cells, side, rowGroup, row := make([]gridCell, len(zones)), getSquareSide(width), 0, 0
	for _, workers := range members {
		rowCount := max(1, len(workers)/width)
		groupCount := (rowCount + side - 1) / side
		for offset := range rowCount {
			for column, worker := range workers[offset*len(workers)/rowCount : (offset+1)*len(workers)/rowCount] {
				cells[worker] = gridCell{rowGroup + offset*groupCount/rowCount, row + offset, column}
			}
		}
		rowGroup, row = rowGroup+groupCount, row+rowCount
	}
	return cells
}

// sortByRow orders tasks, which are sorted by worker, as the trees and the grid need them.
func (d *Directory) sortByRow(tasks []task) []task {
	if len(d.Zones) > 0 {
		slices.SortStableFunc(tasks, func(a, b task) int { return cmp.Compare(d.getCell(a.worker).row, d.getCell(b.worker).row) })
	}
	return tasks
}

// isSameZone is true for all workers if the directory has no zones.
func (d *Directory) isSameZone(a, b snapshot.WorkerID) bool {
	return int(max(a, b)) >= len(d.Zones) || d.Zones[a] == d.Zones[b]
}
