package bench

import (
	"context"
	"fmt"

	"github.com/shardstat/shardstat/client"
)

// retractBatches retracts the steps of a completed load that the dataset lists as retracted.
// It follows the compaction, because a correction arrives after its day has been stored.
func (s *session) retractBatches(ctx context.Context, steps []*loadStep) error {
	for _, step := range steps {
		if !step.isRetracted {
			continue
		}
		if _, err := s.cluster.getCoordinator(0).Retract(ctx, s.dataset.TableName, client.RetractRequest{Batch: step.batchID}); err != nil {
			return fmt.Errorf("retract rows [%d, %d) of shard %d: %w", step.startRow, step.endRow, step.shard, err)
		}
	}
	return s.waitForCompaction(ctx)
}

// addRetractedRows turns the record counts in s.rowCounts into the numbers of rows that were sent.
// The batch IDs of an interrupted load are lost, so a shard with retractions must be empty or complete.
func (s *session) addRetractedRows(wasLoaded bool) error {
	for shard, recordCount := range s.rowCounts {
		retractedCount := s.dataset.CountRetractedRows(shard)
		if recordCount == 0 || retractedCount == 0 {
			continue
		}
		if s.rowCounts[shard] += retractedCount; s.rowCounts[shard] < s.dataset.GetRowCount(shard) || s.config.isLocal() && !wasLoaded {
			return fmt.Errorf("the load of shard %d was interrupted at %d records, and one with retractions cannot be resumed; delete the data", shard, recordCount)
		}
	}
	return nil
}

// countRetractedRows returns the number of sent rows that no snapshot of a query has.
func (s *session) countRetractedRows() (rowCount int) {
	for shard := range s.rowCounts {
		rowCount += s.dataset.CountRetractedRows(shard)
	}
	return rowCount
}
