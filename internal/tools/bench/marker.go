package bench

import (
	"runtime"
	"slices"
	"sort"
	"sync"

	"github.com/shardstat/shardstat/internal/tools/workload"
)

// record holds the code of every column of one record, by column ID.
type record [len(workload.Records{})]int64

// marker is a record whose count in a snapshot tells which batches the snapshot includes.
//
// Two shards can generate the same record, so its presence alone proves nothing.
// A marker therefore lists every row that was sent with that content.
type marker struct {
	record record
	rows   []rowPosition
}

type rowPosition struct{ shard, row int }

// countRows returns how often a snapshot of rowCounts[shard] rows per shard has the marker.
func (m *marker) countRows(rowCounts []int) (count int) {
	for _, position := range m.rows {
		if position.row < rowCounts[position.shard] {
			count++
		}
	}
	return count
}

func (m *marker) occursOnlyIn(rows rowRange) bool {
	return !slices.ContainsFunc(m.rows, func(position rowPosition) bool {
		return position.shard != rows.shard || position.row < rows.startRow || position.row >= rows.endRow
	})
}

// isAmbiguous reports whether every record of the batch also occurs in another batch.
func (w *write) isAmbiguous() bool { return !w.markers[0].occursOnlyIn(w.rowRange) }

func getRecord(dataset *workload.Dataset, records *workload.Records, row int) (result record) {
	for _, column := range dataset.ListColumns() {
		result[column.ID] = records[column.ID][row]
	}
	return result
}

// assignMarkers gives each write one marker that occurs in no other batch or, if there is none, all its records.
// It tries the rarest key first, because locating every record of every write would need memory for all of them.
func (h *writeHistory) assignMarkers(dataset *workload.Dataset) {
	writes := slices.Concat(h.writes...)
	h.setMarkers(dataset, writes, func(records *workload.Records) (startRow, endRow int) {
		row := dataset.FindRarestKey(records)
		return row, row + 1
	})
	writes = slices.DeleteFunc(writes, func(w *write) bool { return !w.isAmbiguous() })
	h.setMarkers(dataset, writes, func(records *workload.Records) (startRow, endRow int) { return 0, len(records[workload.TimeColumn]) })
	for _, write := range writes {
		if index := slices.IndexFunc(write.markers, func(m *marker) bool { return m.occursOnlyIn(write.rowRange) }); index >= 0 {
			write.markers = write.markers[index : index+1]
		}
	}
}

// setMarkers replaces the markers of each of writes by the rows of its batch that selectRows returns.
func (h *writeHistory) setMarkers(dataset *workload.Dataset, writes []*write, selectRows func(*workload.Records) (startRow, endRow int)) {
	var records workload.Records
	markers := map[record]*marker{}
	for _, write := range writes {
		dataset.FillRecords(&records, write.shard, write.startRow, write.endRow)
		write.markers = nil
		for row, endRow := selectRows(&records); row < endRow; row++ {
			content := getRecord(dataset, &records, row)
			if markers[content] == nil {
				markers[content] = &marker{record: content}
			}
			write.markers = append(write.markers, markers[content])
		}
	}
	if len(markers) > 0 {
		h.locateMarkers(dataset, markers)
	}
}

// locateMarkers fills the rows of markers, by regenerating every sent row that can have the time of one.
func (h *writeHistory) locateMarkers(dataset *workload.Dataset, markers map[record]*marker) {
	const chunkRows = 8192
	var times []int64
	isMarkerKey := map[int64]bool{}
	for content := range markers {
		times, isMarkerKey[content[workload.KeyColumn]] = append(times, content[workload.TimeColumn]), true
	}
	minTime := slices.Min(times)
	var mutex sync.Mutex
	runConcurrently(len(h.writes), runtime.GOMAXPROCS(0), func(shard int) {
		sentCount := h.initialCounts[shard]
		if writes := h.writes[shard]; len(writes) > 0 {
			sentCount = writes[len(writes)-1].endRow
		}
		// No record is dated after the arrival of its shard's next row.
		firstRow := sort.Search(sentCount, func(row int) bool { return dataset.GetArrivalTime(shard, row+1) >= minTime })
		var records workload.Records
		for _, rows := range dataset.SplitLiveRows(shard, workload.RowRange{StartRow: firstRow, EndRow: sentCount}, chunkRows) {
			dataset.FillRecords(&records, shard, rows.StartRow, rows.EndRow)
			for row, key := range records[workload.KeyColumn] {
				if !isMarkerKey[key] {
					continue
				}
				if found := markers[getRecord(dataset, &records, row)]; found != nil {
					mutex.Lock()
					found.rows = append(found.rows, rowPosition{shard, rows.StartRow + row})
					mutex.Unlock()
				}
			}
		}
	})
}
