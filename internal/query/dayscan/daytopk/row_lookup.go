package daytopk

import (
	"context"
	"maps"
	"slices"

	"github.com/shardstat/shardstat/internal/base/keyhash"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/query/aggregate"
	"github.com/shardstat/shardstat/internal/query/dayscan"
	"github.com/shardstat/shardstat/internal/query/plan"
	"github.com/shardstat/shardstat/internal/query/scan"
	"github.com/shardstat/shardstat/internal/query/scan/topkscan"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// The key cells of an identifier are not in the order of its codes, so the cells of one light key may be in any page of its
// tier. Its few records are in only a few segments, which their hash indexes tell. This file adds up such keys from those rows.

// prefersRowLookup reports whether the rows of keyCount keys of tier cost less to find than scans, which have their cells.
func (r *tierReader) prefersRowLookup(tier, keyCount int, scans []dayscan.Scan) bool {
	// The rows tell no side of an OR from the other, and do not count the records that a sum with excluded ones needs.
	if r.key.Role == dayfile.KeyRole || r.tierCount == 1 || r.isSideOfDisjunction || r.HasExcludedBatches() {
		return false
	}
	// A search reads only the key column of a segment. Opening the segments of a day costs as much as a small share of its records.
	const rowsPerCell, recordsPerOpeningCell = 3, 256
	keyRecordCount := float64(keyCount) * r.countRecords(tier, tier+1) / float64(max(r.key.Tiers[tier].KeyCount, 1))
	searchedShare := min(keyRecordCount/float64(len(r.RowSpans)), 1)
	cost := searchedShare*r.estimateWindowRecords()/rowsPerCell + float64(r.RecordCount)/recordsPerOpeningCell
	return cost/float64(int(1)<<(r.sizeShift/2)) < float64(countCells(scans))
}

// sumKeyRows returns the totals of the keys of hashes, which is by code. In a ranking by weight, their counts only tell 0 from more.
func (r *tierReader) sumKeyRows(ctx context.Context, hashes map[uint32]keyhash.Hash) (totals []keyTotal) {
	if len(hashes) == 0 {
		return nil
	}
	if r.rowScan == nil {
		var weight plan.Column
		if r.weight != nil {
			weight = plan.Column{ID: r.weight.ID, Type: r.weight.Type}
		}
		r.rowScan = openScan(ctx, r.GetTask(), plan.Column{ID: r.key.ID, Type: r.key.Type}, weight, r.cells.ListCellRows())
	}
	codes, codeByKey := slices.Sorted(maps.Keys(hashes)), make(map[value.Key]uint32, len(hashes))
	for index, key := range r.OpenDictionary(r.key.ID).Dictionary.ScanKeys(codes) {
		codeByKey[value.Key(key)] = codes[index]
	}
	r.rowScan.WithContext(ctx).ScanKeys(convertHashes(slices.Collect(maps.Values(hashes))), func(key []byte, total aggregate.Total) {
		// Another key with the same hash may be in another tier.
		if code, isRequested := codeByKey[value.Key(key)]; isRequested {
			sum := int64(total.Sum.Low)
			cells := cellTotal{sum, sum, sum}
			if r.weight != nil {
				if cells = (cellTotal{recordCount: 1, sum: sum}); total.Valid {
					cells.valueCount = 1
				}
			}
			totals = append(totals, keyTotal{cellTotal: cells, hash: hashes[code], code: code})
		}
	})
	return totals
}

// openScan returns one scan of all of rows, which is not empty.
func openScan(ctx context.Context, task *dayscan.Task, key, weight plan.Column, rows ...dayscan.Rows) *topkscan.Totals {
	inputs := make([]scan.Input, len(rows))
	for index := range rows {
		var err error
		inputs[index], err = task.Segments.OpenRows(ctx, rows[index])
		segment.RaiseReadError(err)
	}
	opened, err := topkscan.NewTotals(ctx, inputs[0], key, weight, inputs[1:]...)
	segment.RaiseReadError(err)
	return opened
}
