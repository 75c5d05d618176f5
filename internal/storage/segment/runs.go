package segment

import (
	"math/bits"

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
	// Starts is a bitpack.Set of the first row of each run, and of RowCount.
	Starts Vector[uint64]

	// runsBelow holds, for each key code and for DistinctCount, the number of runs with a smaller key code.
	// firstRows holds the first row of each run, ordered by key code and then by row. Where every key has a run,
	// they are stored as differences from a prediction, and take no bits if the key determines the cluster.
	runsBelow, firstRows Array
	clusterStarts        Array
}

// GetTimeColumn returns the ID of the column whose order the rows follow last, or 0.
func (s *Segment) GetTimeColumn() schema.ColumnID { return s.header.timeColumn }

// GetKeyColumn returns the ID of the column that the segment expects to be ranked, or 0. It need not be in runs.
func (s *Segment) GetKeyColumn() schema.ColumnID { return s.header.keyColumn }

// GetClusterColumn returns the ID of the column whose equal values are stored together, or 0.
func (s *Segment) GetClusterColumn() schema.ColumnID { return s.header.clusterColumn }

// OpenRuns returns nil if no row is in key order. It reads no page.
func (s *Segment) OpenRuns() *Runs {
	if s.header.runRowCount == 0 {
		return nil
	}
	r := &Runs{
		Key: s.GetColumn(s.header.keyColumn), Cluster: s.GetColumn(s.header.clusterColumn),
		RowCount: int(s.header.runRowCount), MinKeyCount: int(s.header.minRunKeyCount),
		Starts: Vector[uint64]{s.openSection(newTag(0, runBitmapSection))},
	}
	r.runsBelow = s.openArray(newTag(0, runsBelowSection), r.Key.DistinctCount+1)
	r.firstRows = s.openArray(newTag(0, runStartsSection), int(s.header.runCount))
	r.clusterStarts = s.openArray(newTag(0, clusterStartsSection), r.Cluster.DistinctCount+2)
	return r
}

// CountRuns returns the number of runs of all keys.
func (r *Runs) CountRuns() int { return r.firstRows.valueCount }

// FindClusterRows returns the rows in runs that have a code of Cluster, which may be that of NULL.
func (r *Runs) FindClusterRows(code uint32) RowRange {
	return RowRange{r.clusterStarts.Get(int(code)), r.clusterStarts.Get(int(code) + 1)}
}

// AppendRuns appends the runs of a non-NULL code of Key in ascending order. It appends none if the key is not in runs.
func (r *Runs) AppendRuns(runs []RowRange, code uint32) []RowRange {
	start, end, prediction := r.runsBelow.Get(int(code)), r.runsBelow.Get(int(code)+1), uint32(0)
	if r.MinKeyCount == 1 {
		start, end, prediction = start+code, end+code+1, uint32(r.Key.CountRowsBelow(int(code))-r.RowCount)
	}
	for run := start; run < end; run++ {
		first := r.firstRows.Get(int(run)) + prediction
		if end-start == 1 {
			return append(runs, RowRange{first, first + uint32(r.Key.CountRows(code))})
		}
		runs = append(runs, RowRange{first, r.FindRunEnd(first)})
	}
	return runs
}

// FindRunEnd returns the first row after the run that contains row, which is below RowCount.
func (r *Runs) FindRunEnd(row uint32) uint32 {
	word, mask := (row+1)/64, ^uint64(0)<<((row+1)%64)
	for {
		for _, starts := range r.Starts.ReadPage(int(word / VectorPageSize))[word%VectorPageSize:] {
			if starts&mask != 0 {
				return word*64 + uint32(bits.TrailingZeros64(starts&mask))
			}
			word, mask = word+1, ^uint64(0)
		}
	}
}

// writeRuns indexes the rows in key order, given their codes. keyCounts has the number of rows of each key code.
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
	firstRows := make([]uint32, runCount)
	for row := range starts.ScanValues() {
		firstRows[runsBelow[keys[row]]] = uint32(row)
		runsBelow[keys[row]]++
	}
	// Each offset has advanced to the next key's.
	copy(runsBelow[1:], runsBelow)
	if runsBelow[0] = 0; b.header.minRunKeyCount == 1 {
		subtractPredictions(runsBelow, firstRows, keyCounts, uint32(len(keys)))
	}
	starts.Add(uint32(len(keys)))
	b.header.runRowCount, b.header.runCount = uint32(len(keys)), uint32(runCount)
	writeVector(b.output, newTag(0, runBitmapSection), starts)
	b.writeCompressibleArray(newTag(0, runsBelowSection), runsBelow)
	writeArray(b.output, newTag(0, runStartsSection), firstRows)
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
