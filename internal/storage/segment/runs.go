package segment

import (
	"sort"

	"github.com/shardstat/shardstat/internal/base/bitpack"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// RowRange is the rows with Start <= row < End.
type RowRange struct {
	Start, End uint32
}

// Runs describes the rows that are in key order: the first RowCount rows, which are
// sorted by the codes of Cluster, Key and the time column. A run is the rows among
// them with one cluster code and one key code.
//
// A key has either all of its rows in runs or none. The remaining rows, which include those with
// a NULL key, are sorted by time, cut into partitions, and sorted by cluster code within each.
type Runs struct {
	// Cluster is NULL in every row if the segment has no cluster column.
	Key, Cluster *Column
	RowCount     int
	// MinKeyCount is the number of rows from which a key is in runs. It is 1 in key order, and larger in hybrid order.
	MinKeyCount int

	// runsBelow holds, for each key code and for DistinctCount, the number of runs with a smaller key code.
	// firstRows holds the first row of each run, ordered by key code and then by row. Where every key has a run,
	// they are stored as differences from a prediction, and take no bits if the key determines the cluster.
	runsBelow, firstRows Array
	// lengths is in the order of firstRows. It has 0 for a key's only run, whose length is the key's count.
	lengths       Array
	clusterStarts Array
}

// GetTimeColumn returns the ID of the column whose order the rows follow last, or 0.
func (s *Segment) GetTimeColumn() schema.ColumnID { return s.getVisibleID(s.header.timeColumn) }

// GetKeyColumn returns the ID of the column that the segment expects to be ranked, or 0. It need not be in runs.
func (s *Segment) GetKeyColumn() schema.ColumnID { return s.getVisibleID(s.header.keyColumn) }

// GetClusterColumn returns the ID of the column whose equal values are stored together, or 0.
func (s *Segment) GetClusterColumn() schema.ColumnID { return s.getVisibleID(s.header.clusterColumn) }

// OpenRuns returns nil if no row is in key order. It reads no page.
func (s *Segment) OpenRuns() *Runs {
	if s.header.runRowCount == 0 {
		return nil
	}
	r := &Runs{
		Key: s.getStoredColumn(s.header.keyColumn), Cluster: s.getStoredColumn(s.header.clusterColumn),
		RowCount: int(s.header.runRowCount), MinKeyCount: int(s.header.minRunKeyCount),
	}
	r.runsBelow = s.openArray(newTag(0, runsBelowSection), r.Key.DistinctCount+1)
	r.firstRows = s.openArray(newTag(0, runStartsSection), int(s.header.runCount))
	r.lengths = s.openArray(newTag(0, runLengthsSection), int(s.header.runCount))
	r.clusterStarts = s.openArray(newTag(0, clusterStartsSection), r.Cluster.DistinctCount+2)
	return r
}

// CountRuns returns the number of runs of all keys.
func (r *Runs) CountRuns() int { return r.firstRows.valueCount }

// AppendClusterStarts appends the first row in runs of each code of Cluster and of NULL, and then RowCount.
func (r *Runs) AppendClusterStarts(rows []uint32) []uint32 { return r.clusterStarts.AppendAll(rows) }

// AddSharedKeys adds to codes the keys that have several runs. MinKeyCount must be 1.
func (r *Runs) AddSharedKeys(codes bitpack.Set) {
	// runsBelow then counts only the further runs of keys, so it rises after each shared one.
	var counts [bitpack.BlockSize]uint32
	previous := uint32(0)
	for pageIndex := range r.runsBelow.CountPages() {
		if r.runsBelow.GetPageBounds(pageIndex).Max == previous {
			continue
		}
		page := r.runsBelow.ReadPage(pageIndex)
		for block := range page.Blocks {
			if page.Blocks[block].Max == previous {
				continue
			}
			page.Unpack(block, counts[:])
			first := pageIndex*PageValues + block*bitpack.BlockSize
			for offset, count := range counts[:min(len(counts), r.runsBelow.valueCount-first)] {
				if count != previous {
					codes.Add(uint32(first + offset - 1))
				}
				previous = count
			}
		}
	}
}

// FindClusterRows returns the rows in runs that have a code of Cluster, which may be that of NULL.
func (r *Runs) FindClusterRows(code uint32) RowRange {
	start, end := r.clusterStarts.getPair(int(code))
	return RowRange{start, end}
}

// findRunIndexes returns the bounds of a key's elements of firstRows and lengths.
func (r *Runs) findRunIndexes(code uint32) (start, end int) {
	below, through := r.runsBelow.getPair(int(code))
	if r.MinKeyCount == 1 {
		return int(below + code), int(through + code + 1)
	}
	return int(below), int(through)
}

// CountKeyRuns returns the number of runs that AppendRuns appends for code.
func (r *Runs) CountKeyRuns(code uint32) int {
	start, end := r.findRunIndexes(code)
	return end - start
}

// AppendRuns appends the runs of a non-NULL code of Key in ascending order. It appends none if the key is not in runs.
func (r *Runs) AppendRuns(runs []RowRange, code uint32) []RowRange {
	start, end := r.findRunIndexes(code)
	if start == end {
		return runs
	}
	below, through := r.Key.duplicatesBelow.getPair(int(code))
	prediction := uint32(0)
	if r.MinKeyCount == 1 {
		prediction = code + below - uint32(r.RowCount)
	}
	if end-start == 1 {
		first := r.firstRows.Get(start) + prediction
		return append(runs, RowRange{first, first + 1 + through - below})
	}
	for start < end {
		pageIndex := start / PageValues
		firstRows, lengths := r.firstRows.ReadPage(pageIndex), r.lengths.ReadPage(pageIndex)
		for ; start < min(end, (pageIndex+1)*PageValues); start++ {
			first := firstRows.Get(start%PageValues) + prediction
			runs = append(runs, RowRange{first, first + lengths.Get(start%PageValues)})
		}
	}
	return runs
}

// FindRowsBetween returns the rows from the run of keys.Min to that of keys.Max, which are
// non-NULL codes of Key. It returns false unless each has exactly one run, and both are in one cluster.
func (r *Runs) FindRowsBetween(keys bitpack.Range) (_ RowRange, isInOneCluster bool) {
	if r.CountKeyRuns(keys.Min) != 1 || r.CountKeyRuns(keys.Max) != 1 {
		return RowRange{}, false
	}
	first, last := r.AppendRuns(nil, keys.Min)[0], r.AppendRuns(nil, keys.Max)[0]
	cluster := sort.Search(r.Cluster.DistinctCount, func(code int) bool { return r.FindClusterRows(uint32(code)).End > first.Start })
	return RowRange{first.Start, last.End}, first.Start <= last.Start && last.End <= r.FindClusterRows(uint32(cluster)).End
}

// writeRuns indexes the rows in key order, given their codes, and overwrites clusters. keyCounts has the number of rows of each key code.
func (b *builder) writeRuns(keys, clusters, keyCounts []uint32, clusterCodeCount int) {
	starts, runCount := make(bitpack.Set, len(keys)/64+1), 0
	runsBelow, clusterStarts := make([]uint32, len(keyCounts)+1), make([]uint32, clusterCodeCount+1)
	for row, key := range keys {
		if clusterStarts[clusters[row]]++; row == 0 || key != keys[row-1] || clusters[row] != clusters[row-1] {
			starts.Add(uint32(row))
			runsBelow[key]++
			runCount++
		}
	}
	convertToOffsets(clusterStarts)
	convertToOffsets(runsBelow)
	firstRows, lengths, previousRun := make([]uint32, runCount), clusters[:runCount], uint32(0)
	starts.Add(uint32(len(keys)))
	for row := range starts.ScanValues() {
		if row > 0 {
			lengths[previousRun] = (uint32(row) - firstRows[previousRun]) % keyCounts[keys[row-1]]
		}
		if row < len(keys) {
			previousRun = runsBelow[keys[row]]
			firstRows[previousRun], runsBelow[keys[row]] = uint32(row), previousRun+1
		}
	}
	// Each offset has advanced to the next key's.
	copy(runsBelow[1:], runsBelow)
	runsBelow[0] = 0
	if b.writeFrequentRuns(runsBelow, firstRows, keyCounts); b.header.minRunKeyCount == 1 {
		subtractPredictions(runsBelow, firstRows, keyCounts, uint32(len(keys)))
	}
	b.header.runRowCount, b.header.runCount = uint32(len(keys)), uint32(runCount)
	b.writeCompressibleArray(newTag(0, runsBelowSection), runsBelow)
	writeArray(b.output, newTag(0, runStartsSection), firstRows)
	b.writeCompressibleArray(newTag(0, runLengthsSection), lengths)
	writeArray(b.output, newTag(0, clusterStartsSection), clusterStarts)
}

// subtractPredictions predicts that each key has one run, and that the runs are in key order.
func subtractPredictions(runsBelow, firstRows, keyCounts []uint32, rowCount uint32) {
	rowsBelow := uint32(0)
	for code, count := range keyCounts {
		for run := runsBelow[code]; run < runsBelow[code+1]; run++ {
			firstRows[run] += rowCount - rowsBelow
		}
		runsBelow[code], rowsBelow = runsBelow[code]-uint32(code), rowsBelow+count
	}
	runsBelow[len(keyCounts)] -= uint32(len(keyCounts))
}
