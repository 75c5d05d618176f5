package loader

import (
	"fmt"
	"slices"

	"github.com/shardstat/shardstat/internal/model/batch"
	"github.com/shardstat/shardstat/internal/model/value"
)

// rowVariety tells the rows that a file shares with its copy from the health checks that two logs share.
type rowVariety struct {
	// distinctCount is the number of the rowCount rows that differ apart from their times. Counting stops at minDistinctiveRecords.
	rowCount, distinctCount int
}

// isVaried reports whether the rows prove a copy.
func (v rowVariety) isVaried() bool { return v.distinctCount >= minDistinctiveRecords }

// isRepetitive reports whether at least half of the rows repeat another, as those of a monitor do from its second cycle on.
func (v rowVariety) isRepetitive() bool {
	return v.rowCount >= 2*max(v.distinctCount, sampleWindowRecords)
}

// measureRowVariety counts only the rows of records that have a time as distinct.
func (h *head) measureRowVariety(records []byte) (variety rowVariety) {
	distinctRows, start := map[string]bool{}, 0
	for _, end := range h.parser.AppendRecordEnds(nil, records, true) {
		if h.parseRow(records[start:end]) != nil {
			h.addTimedRow(distinctRows, records[start:end])
			variety = rowVariety{variety.rowCount + 1, len(distinctRows)}
		}
		if start = end; variety.isVaried() {
			break
		}
	}
	return variety
}

// addTimedRow adds the row of record, without its timestamps, to distinctRows if it has a time.
func (h *head) addTimedRow(distinctRows map[string]bool, record []byte) {
	if row := h.parseRow(record); getRowTime(row) != 0 {
		distinctRows[fmt.Sprint(slices.DeleteFunc(row, func(vector batch.Vector) bool { return vector.Type == value.Timestamp }))] = true
	}
}
